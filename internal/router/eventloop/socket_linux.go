package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// exceptionEvents are the conditions under which a short read does not imply that nothing is left to read.
const exceptionEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI

// Socket is a net.Conn that the workers poll. At most one Read may run at a time.
type Socket struct {
	descriptor                  int
	peer                        Peer
	localAddress, remoteAddress net.Addr
	task                        *Task
	isNonblocking               bool

	mutex sync.Mutex
	// changed wakes the waiting goroutines. parked is the waiting task, or nil.
	changed                     sync.Cond
	parked                      *Task
	readDeadline, writeDeadline deadlineTimer
	// isReadable is set by an event, and cleared by a read that empties the socket.
	isReadable   bool
	hasException bool
	isClosed     bool

	output  []byte
	sendErr error
	// isWritable is set by an event, and is false after the kernel has refused output.
	isWritable                        bool
	isBatching, isSending, isDraining bool
}

// deadlineTimer wakes the waiters of a socket at deadline, unless that is zero.
type deadlineTimer struct {
	deadline time.Time
	timer    *time.Timer
}

// NewSocket takes over a stream connection from the Go runtime. It closes conn, also if it fails.
func NewSocket(conn net.Conn, peer Peer) (_ *Socket, err error) {
	defer func() { _ = conn.Close() }()
	s := &Socket{peer: peer, isWritable: true, localAddress: conn.LocalAddr(), remoteAddress: conn.RemoteAddr()}
	s.changed.L = &s.mutex
	controlErr := useDescriptor(conn, func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	if err := shared.addSocket(s); err != nil {
		return nil, errors.Join(err, unix.Close(s.descriptor))
	}
	return s, nil
}

// SetTask names the caller of Read, WriteBatched and Drain. With nil, or while task is detached, any goroutine can call them.
func (s *Socket) SetTask(task *Task) { s.task = task }

// SetNonblocking makes Read return ErrWouldBlock instead of waiting. The socket's task is then woken when input arrives.
func (s *Socket) SetNonblocking(isNonblocking bool) { s.isNonblocking = isNonblocking }

// recordEvents returns the task that was waiting for the socket, or nil.
func (s *Socket) recordEvents(events uint32) *Task {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasException = s.hasException || events&exceptionEvents != 0
	s.isReadable = s.isReadable || events&(unix.EPOLLIN|exceptionEvents) != 0
	if !s.isWritable && events&(unix.EPOLLOUT|exceptionEvents) != 0 {
		s.isWritable = true
		s.sendOutput()
	}
	s.changed.Broadcast()
	task := s.parked
	s.parked = nil
	return task
}

// wakeWaiters is called with mutex held.
func (s *Socket) wakeWaiters() {
	if s.changed.Broadcast(); s.parked != nil {
		s.parked.Wake()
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
		case s.isNonblocking:
			s.parked = s.task
			return ErrWouldBlock
		case s.task != nil && s.task.isAttached:
			s.parked = s.task
			s.mutex.Unlock()
			s.task.yield(suspensionPark)
			s.mutex.Lock()
			s.parked = nil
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
	s.mutex.Lock()
	for s.sendOutput(); s.isSending; {
		s.changed.Wait()
	}
	wasClosed := s.isClosed
	s.isClosed, s.sendErr = true, net.ErrClosed
	s.wakeWaiters()
	s.mutex.Unlock()
	if wasClosed {
		return net.ErrClosed
	}
	return errors.Join(shared.removeSocket(s), s.SetDeadline(time.Time{}), os.NewSyscallError("close", unix.Close(s.descriptor)))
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
		target.timer = time.AfterFunc(time.Until(deadline), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.wakeWaiters()
		})
	}
	return nil
}
