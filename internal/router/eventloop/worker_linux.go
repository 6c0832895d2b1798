package eventloop

import (
	"errors"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventCount limits the events of one poll, and so the delay of their first output.
	maxEventCount = 128
	// spinDuration is about the time that blocking a thread and waking it again would take.
	spinDuration = 60 * time.Microsecond
	// yieldInterval is below the runtime's time slice. If that ends during a system call, the runtime
	// takes the processor away, and its monitor thread then runs every 20 µs for a millisecond.
	yieldInterval = 5 * time.Millisecond
)

// worker is a goroutine that runs jobs. It takes one at a time, because the kernel can
// preempt it for the process that a send wakes, and the other workers must then be able to continue.
type worker struct {
	*poller
	// written holds the sockets that the current job has left output in.
	written     []*Socket
	isSaturated bool
	yieldedAt   time.Time
	events      [maxEventCount]unix.EpollEvent
}

func (w *worker) runJobs() {
	w.mutex.Lock()
	w.isActivating = false
	for {
		next, backlog := w.jobs.popJob()
		if next == (job{}) {
			w.waitForJobs()
			continue
		}
		// Batching saves CPU time but adds latency, so it pays only when every worker is busy.
		w.isSaturated = !w.isBlocked && w.idleCount+w.unstartedCount == 0
		if backlog > 0 {
			w.unlockAndActivate()
		} else {
			w.mutex.Unlock()
		}
		w.runJob(next)
		w.mutex.Lock()
		for _, socket := range w.written {
			w.jobs.pushJob(stageSend+int(socket.peer), job{socket: socket})
		}
		clear(w.written)
		w.written = w.written[:0]
	}
}

func (w *worker) runJob(next job) {
	switch {
	case next.task != nil:
		next.task.runOn(w)
	case next.events == 0:
		next.socket.flushOutput()
	default:
		if task := next.socket.recordEvents(next.events); task != nil && task.markNotified() {
			task.runOn(w)
		}
	}
}

// waitForJobs is called with mutex held, and releases it while it waits. It can return without a job.
func (w *worker) waitForJobs() {
	w.pollEvents(false)
	// Another active worker indicates a load under which the next event arrives soon.
	if w.jobs.length == 0 && w.activeCount > 1 && !w.isSpinning && !w.isBlocked {
		w.isSpinning = true
		for start := time.Now(); w.jobs.length == 0 && time.Since(start) < spinDuration; {
			w.pollEvents(false)
		}
		w.isSpinning = false
	}
	if w.jobs.length > 0 {
		return
	}
	w.activeCount--
	if w.isBlocked || w.isSpinning {
		w.waitForActivation()
	} else {
		w.isBlocked = true
		w.pollEvents(true)
		w.isBlocked = false
	}
	w.activeCount++
	w.isActivating = false
}

func (w *worker) pollEvents(shouldBlock bool) {
	w.mutex.Unlock()
	// With valid arguments, the only error is EINTR.
	eventCount := 0
	if shouldBlock {
		if time.Since(w.yieldedAt) > yieldInterval {
			runtime.Gosched()
			w.yieldedAt = time.Now()
		}
		eventCount, _ = unix.EpollWait(w.epollDescriptor, w.events[:], -1)
	} else if count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.epollDescriptor), uintptr(unsafe.Pointer(&w.events)), maxEventCount, 0, 0, 0); errno == 0 {
		eventCount = int(count)
	}
	w.mutex.Lock()
	for _, event := range w.events[:max(eventCount, 0)] {
		// An event of a closed socket can reach another with the same descriptor, and costs it one empty read.
		if socket := w.sockets[event.Fd]; socket != nil {
			w.jobs.pushJob(stageRun, job{socket: socket, events: event.Events})
		} else if int(event.Fd) == w.wakeDescriptor {
			// If the signal was for another worker, that one stays blocked.
			w.isActivating = false
		}
	}
}

func (w *worker) waitForActivation() {
	w.idleCount++
	w.mutex.Unlock()
	defer w.mutex.Lock()
	var count [8]byte
	for {
		if _, err := unix.Read(w.semaphoreDescriptor, count[:]); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}
