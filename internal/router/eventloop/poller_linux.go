package eventloop

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// shared is the poller of the process. It starts with the first socket, and never stops.
var shared poller

// poller holds the sockets and the queued jobs of all workers.
type poller struct {
	epollDescriptor int
	epollConn       syscall.RawConn
	// wakeDescriptor interrupts waitForEvents. Idle workers wait for semaphoreDescriptor.
	wakeDescriptor, semaphoreDescriptor int

	mutex   sync.Mutex
	sockets map[int32]*Socket
	jobs    jobQueue
	// isBlocked means that a worker is in waitForEvents.
	isBlocked bool
	// isSpinning means that a worker is polling repeatedly without blocking. It counts as active.
	isSpinning bool
	// isActivating means that a worker has been woken, and has not yet looked for a job.
	isActivating                           bool
	activeCount, idleCount, unstartedCount int
}

// startPolling is called with mutex held.
func (p *poller) startPolling() error {
	var epollErr, wakeErr, semaphoreErr error
	p.epollDescriptor, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.wakeDescriptor, wakeErr = unix.Eventfd(0, unix.EFD_CLOEXEC)
	p.semaphoreDescriptor, semaphoreErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_SEMAPHORE)
	if err := errors.Join(epollErr, wakeErr, semaphoreErr, unix.SetNonblock(p.epollDescriptor, true), p.registerDescriptor(p.wakeDescriptor, unix.EPOLLIN)); err != nil {
		_, _, _ = unix.Close(p.epollDescriptor), unix.Close(p.wakeDescriptor), unix.Close(p.semaphoreDescriptor)
		return err
	}
	if p.epollConn, epollErr = os.NewFile(uintptr(p.epollDescriptor), "epoll").SyscallConn(); epollErr != nil {
		return epollErr
	}
	workerCount := runtime.GOMAXPROCS(0)
	p.sockets, p.unstartedCount = map[int32]*Socket{}, workerCount-1
	// A worker keeps its processor for up to 10 ms, even while it waits. Detached tasks, and the
	// timers and connections of other goroutines, need their own processors to avoid that delay.
	runtime.GOMAXPROCS(2 * workerCount)
	p.startWorker()
	return nil
}

func (p *poller) startWorker() {
	p.activeCount++
	go (&worker{poller: p}).runJobs()
}

// unlockAndActivate releases mutex, and wakes or starts one more worker, unless one is already waking.
func (p *poller) unlockAndActivate() {
	descriptor := -1
	switch {
	case p.isActivating:
	case p.isBlocked:
		p.isActivating, descriptor = true, p.wakeDescriptor
	case p.idleCount > 0:
		p.idleCount--
		p.isActivating, descriptor = true, p.semaphoreDescriptor
	case p.unstartedCount > 0:
		p.unstartedCount--
		p.isActivating = true
		p.startWorker()
	}
	p.mutex.Unlock()
	if descriptor >= 0 {
		var increment [8]byte
		binary.NativeEndian.PutUint64(increment[:], 1)
		_, _ = unix.Write(descriptor, increment[:]) // This fails only if the 64-bit counter overflows.
	}
}

func (p *poller) registerDescriptor(descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (p *poller) addSocket(socket *Socket) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil {
		if err := p.startPolling(); err != nil {
			return err
		}
	}
	err := p.registerDescriptor(socket.descriptor, unix.EPOLLIN|unix.EPOLLOUT|exceptionEvents)
	if err == nil {
		p.sockets[int32(socket.descriptor)] = socket
	}
	return err
}

func (p *poller) removeSocket(socket *Socket) error {
	p.mutex.Lock()
	delete(p.sockets, int32(socket.descriptor))
	p.mutex.Unlock()
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_DEL, socket.descriptor, nil))
}

// submitTask queues a task from any goroutine.
func (p *poller) submitTask(task *Task) {
	p.mutex.Lock()
	p.jobs.pushJob(stageRun, job{task: task})
	if p.activeCount == 0 {
		p.unlockAndActivate()
	} else {
		p.mutex.Unlock()
	}
}
