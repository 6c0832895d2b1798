package eventloop

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventCount limits the events of one poll, and so the delay of their first output.
	maxEventCount = 128
	// spinDuration is about the time that blocking a thread and waking it again would take.
	spinDuration = 60 * time.Microsecond
)

// worker is a goroutine that runs jobs. It takes one at a time, because the kernel can
// preempt it for the process that a send wakes, and the other workers must then be able to continue.
type worker struct {
	*poller
	// written holds the sockets that the current job has left output in.
	written     []*Socket
	isSaturated bool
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
	var eventCount int
	if shouldBlock {
		eventCount = w.waitForEvents()
	} else {
		eventCount = w.readEvents()
	}
	w.mutex.Lock()
	for _, event := range w.events[:eventCount] {
		// An event of a closed socket can reach another with the same descriptor, and costs it one empty read.
		if socket := w.sockets[event.Fd]; socket != nil {
			w.jobs.pushJob(stageRun, job{socket: socket, events: event.Events})
		} else if int(event.Fd) == w.wakeDescriptor {
			// If the signal was for another worker, that one stays blocked.
			w.isActivating = false
		}
	}
}

// readEvents does not block, and so cannot fail with valid arguments.
func (w *worker) readEvents() int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.epollDescriptor), uintptr(unsafe.Pointer(&w.events)), maxEventCount, 0, 0, 0)
	return max(int(count), 0)
}

// waitForEvents waits in the runtime's poller. A goroutine that blocks in epoll_wait itself keeps
// the runtime's monitor thread running, which doubles the CPU time of a lightly loaded process.
func (w *worker) waitForEvents() (eventCount int) {
	_ = w.epollConn.Read(func(uintptr) bool { // The file has no deadline, and is never closed.
		eventCount = w.readEvents()
		return eventCount > 0
	})
	return eventCount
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
