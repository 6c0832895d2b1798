package eventloop

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventCount limits the events of one iteration, and so the delay of its first output.
const maxEventCount = 128

// loops are shared by the process, and never stop. Each starts with its first socket.
var (
	loopsMutex sync.Mutex
	loops      []*loop
	// socketCounts is indexed by Peer, so that the sockets of each kind are spread evenly.
	socketCounts [peerCount]int
)

type loop struct {
	epollDescriptor, wakeDescriptor int

	mutex      sync.Mutex
	sockets    map[int32]*Socket
	submitted  []*Task
	isSleeping bool

	// Only the loop's goroutine, and the task that it is running, use these.
	runnable []*Task
	unsent   [peerCount][]*Socket
	events   [maxEventCount]unix.EpollEvent
}

// selectLoop returns the loops in rotation.
func selectLoop(peer Peer) (selected *loop, err error) {
	loopsMutex.Lock()
	defer loopsMutex.Unlock()
	if loops == nil {
		loops = make([]*loop, runtime.GOMAXPROCS(0))
		// A busy loop never enters the Go scheduler. Without an additional processor, the
		// timers and connections of other goroutines would be served only every 10 ms.
		runtime.GOMAXPROCS(len(loops) + 1)
	}
	index := socketCounts[peer] % len(loops)
	socketCounts[peer]++
	if loops[index] == nil {
		loops[index], err = startLoop()
	}
	return loops[index], err
}

func startLoop() (_ *loop, err error) {
	l := &loop{sockets: map[int32]*Socket{}}
	if l.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if l.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		_ = unix.Close(l.epollDescriptor)
		return nil, os.NewSyscallError("eventfd", err)
	}
	if err := l.registerDescriptor(l.wakeDescriptor, unix.EPOLLIN); err != nil {
		_, _ = unix.Close(l.epollDescriptor), unix.Close(l.wakeDescriptor)
		return nil, err
	}
	go l.runIterations()
	return l, nil
}

func (l *loop) registerDescriptor(descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (l *loop) addSocket(socket *Socket) error {
	l.mutex.Lock()
	l.sockets[int32(socket.descriptor)] = socket
	l.mutex.Unlock()
	return l.registerDescriptor(socket.descriptor, unix.EPOLLIN|unix.EPOLLOUT|exceptionEvents)
}

func (l *loop) removeSocket(socket *Socket) {
	// This fails only if the registration did.
	_ = unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_DEL, socket.descriptor, nil)
	l.mutex.Lock()
	delete(l.sockets, int32(socket.descriptor))
	l.mutex.Unlock()
}

// submitTask queues a task from any goroutine.
func (l *loop) submitTask(task *Task) {
	l.mutex.Lock()
	wasSleeping := l.isSleeping
	l.submitted, l.isSleeping = append(l.submitted, task), false
	l.mutex.Unlock()
	if wasSleeping {
		// Each write is an edge, so the 64-bit counter is never read.
		_, _ = unix.Write(l.wakeDescriptor, binary.NativeEndian.AppendUint64(nil, 1))
	}
}

func (l *loop) runIterations() {
	for {
		l.collectTasks(l.waitForEvents())
		for _, task := range l.runnable {
			task.runOn(l)
		}
		l.runnable = resetSlice(l.runnable)
		for peer, sockets := range l.unsent {
			for _, socket := range sockets {
				_ = socket.sendOutput()
			}
			l.unsent[peer] = resetSlice(sockets)
		}
	}
}

// waitForEvents blocks only if there is neither an event nor a submitted task.
func (l *loop) waitForEvents() []unix.EpollEvent {
	readyCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epollDescriptor), uintptr(unsafe.Pointer(&l.events)), maxEventCount, 0, 0, 0)
	if errno == 0 && readyCount > 0 {
		return l.events[:readyCount]
	}
	l.mutex.Lock()
	isIdle := len(l.submitted) == 0
	l.isSleeping = isIdle
	l.mutex.Unlock()
	if !isIdle {
		return nil
	}
	// With valid arguments, the only error is EINTR.
	eventCount, _ := unix.EpollWait(l.epollDescriptor, l.events[:], -1)
	return l.events[:max(eventCount, 0)]
}

// collectTasks fills runnable.
func (l *loop) collectTasks(events []unix.EpollEvent) {
	var sockets [maxEventCount]*Socket
	l.mutex.Lock()
	for index, event := range events {
		sockets[index] = l.sockets[event.Fd]
	}
	l.runnable, l.submitted, l.isSleeping = l.submitted, l.runnable, false
	l.mutex.Unlock()
	for index, event := range events {
		if sockets[index] == nil {
			continue
		}
		if task := sockets[index].recordEvents(event.Events); task != nil && task.markNotified() {
			l.runnable = append(l.runnable, task)
		}
	}
}

func resetSlice[T any](elements []*T) []*T {
	clear(elements)
	return elements[:0]
}
