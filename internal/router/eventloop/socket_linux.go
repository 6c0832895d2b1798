package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// exceptionEvents are the conditions under which a short read does not imply that nothing is left to read.
const exceptionEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI

// Socket is a net.Conn that a loop polls. At most one Read may run at a time.
type Socket struct {
	descriptor                  int
	loop                        *loop
	peer                        Peer
	localAddress, remoteAddress net.Addr
	task                        *Task

	mutex sync.Mutex
	// changed wakes the waiting goroutines. parked is the waiting task, or nil.
	changed                     sync.Cond
	parked                      *Task
	readDeadline, writeDeadline deadlineTimer
	// isReadable is set by an event, and cleared by a read that empties the socket.
	isReadable   bool
	hasException bool

	// outputMutex is locked before mutex. Setting isClosed takes both.
	outputMutex sync.Mutex
	output      []byte
	isBatching  bool
	isClosed    bool
	sendErr     error
	// isCongested means that the kernel has refused a part of output.
	isCongested atomic.Bool
}

// deadlineTimer wakes the waiters of a socket at deadline, unless that is zero.
type deadlineTimer struct {
	deadline time.Time
	timer    *time.Timer
}

// NewSocket takes over a stream connection from the Go runtime. It closes conn, also if it fails.
func NewSocket(conn net.Conn, peer Peer) (_ *Socket, err error) {
	defer func() { _ = conn.Close() }()
	s := &Socket{peer: peer, localAddress: conn.LocalAddr(), remoteAddress: conn.RemoteAddr()}
	s.changed.L = &s.mutex
	if s.loop, err = selectLoop(peer); err != nil {
		return nil, err
	}
	controlErr := useDescriptor(conn, func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	if err := s.loop.addSocket(s); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// SetTask names the caller of Read, WriteBatched and Drain. With nil, or while task is detached, any goroutine can call them.
func (s *Socket) SetTask(task *Task) {
	if s.task = task; task != nil && task.previous == nil {
		task.previous = s.loop
	}
}

// recordEvents returns the task that was waiting for the socket, or nil.
func (s *Socket) recordEvents(events uint32) *Task {
	if events&(unix.EPOLLOUT|exceptionEvents) != 0 && s.isCongested.Load() {
		_ = s.sendOutput()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasException = s.hasException || events&exceptionEvents != 0
	s.isReadable = s.isReadable || events&(unix.EPOLLIN|exceptionEvents) != 0
	s.changed.Broadcast()
	task := s.parked
	s.parked = nil
	return task
}

func (s *Socket) wakeWaiters() {
	if task := s.recordEvents(0); task != nil {
		task.Wake()
	}
}

// waitUntil is called with mutex held.
func (s *Socket) waitUntil(isReady func() bool, limit *deadlineTimer) error {
	for {
		switch {
		case s.isClosed:
			return net.ErrClosed
		case !limit.deadline.IsZero() && time.Until(limit.deadline) <= 0:
			return os.ErrDeadlineExceeded
		case isReady():
			return nil
		case s.task != nil && s.task.isAttached:
			s.parked = s.task
			s.mutex.Unlock()
			s.task.yield(suspensionPark)
			s.mutex.Lock()
		default:
			s.changed.Wait()
		}
	}
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.task.limitReads()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		if err := s.waitUntil(func() bool { return s.isReadable }, &s.readDeadline); err != nil {
			return 0, err
		}
		count, errno := s.transferBytes(unix.SYS_RECVFROM, buffer, 0)
		if errno == unix.EAGAIN {
			s.isReadable = false
			continue
		}
		s.isReadable = count == len(buffer) || count == 0 || s.hasException
		switch {
		case errno != 0:
			return 0, os.NewSyscallError("recvfrom", errno)
		case count == 0:
			return 0, io.EOF
		default:
			return count, nil
		}
	}
}

// transferBytes never blocks, so it bypasses the runtime, which would hand the processor to another thread during a slow send.
func (s *Socket) transferBytes(call uintptr, data []byte, flags uintptr) (int, unix.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(count), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// IsSilent reports, without blocking, that the peer has neither sent data nor closed the connection.
func (s *Socket) IsSilent() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isClosed && isPeerSilent(s.descriptor)
}

// Close sends as much of the batched output as the kernel accepts, and ends every wait.
func (s *Socket) Close() error {
	_ = s.sendOutput()
	s.outputMutex.Lock()
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed, s.sendErr = true, net.ErrClosed
	s.mutex.Unlock()
	s.outputMutex.Unlock()
	if wasClosed {
		return net.ErrClosed
	}
	s.wakeWaiters()
	s.loop.removeSocket(s)
	return errors.Join(s.SetDeadline(time.Time{}), os.NewSyscallError("close", unix.Close(s.descriptor)))
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	return s.setDeadline(&s.readDeadline, deadline)
}

// SetWriteDeadline implements net.Conn. The deadline affects only a write that has to wait.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	return s.setDeadline(&s.writeDeadline, deadline)
}

func (s *Socket) setDeadline(target *deadlineTimer, deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target.timer != nil {
		target.timer.Stop()
	}
	if target.deadline, target.timer = deadline, nil; !deadline.IsZero() {
		target.timer = time.AfterFunc(time.Until(deadline), s.wakeWaiters)
	}
	return nil
}
