package wire

import (
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is a TCP connection with cheaper reads and writes. Its system calls never block,
// so they bypass the runtime, which otherwise hands the processor to another thread during
// a slow send, and wakes the monitor thread of an idle process. See journal/router-data-path.md. At most one Read and one Write may run at a time.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// The callbacks are bound once, so that a call allocates nothing.
	receive, send, sendThenReceive func(descriptor uintptr) (isDone bool)

	// yieldsBeforeSend lets the other runnable goroutines prepare their output first, so that the sends,
	// which wake other processes, run back to back. With more processors, a yield wakes a thread itself.
	yieldsBeforeSend bool

	input, output     []byte
	receivedCount     int
	readErr, writeErr syscall.Errno
}

// OptimizeSocket returns a TCP connection as a socket, and any other unchanged.
func OptimizeSocket(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	s := &socket{TCPConn: tcp, raw: raw, yieldsBeforeSend: runtime.GOMAXPROCS(0) == 1}
	s.receive, s.send, s.sendThenReceive = s.tryReceive, s.trySend, s.trySendThenReceive
	return s
}

func transferBytes(call, descriptor uintptr, data []byte, flags uintptr) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (s *socket) tryReceive(descriptor uintptr) bool {
	s.receivedCount, s.readErr = transferBytes(unix.SYS_RECVFROM, descriptor, s.input, 0)
	return s.readErr != syscall.EAGAIN
}

func (s *socket) trySend(descriptor uintptr) bool {
	if s.yieldsBeforeSend {
		runtime.Gosched()
	}
	for s.writeErr = 0; len(s.output) > 0 && s.writeErr == 0; {
		var count int
		count, s.writeErr = transferBytes(unix.SYS_SENDTO, descriptor, s.output, unix.MSG_NOSIGNAL)
		s.output = s.output[count:]
	}
	return s.writeErr != syscall.EAGAIN
}

// trySendThenReceive sends on its first call, and then waits for the poller.
func (s *socket) trySendThenReceive(descriptor uintptr) bool {
	if len(s.output) == 0 {
		return s.tryReceive(descriptor)
	}
	s.trySend(descriptor)
	return len(s.output) > 0
}

func (s *socket) Read(buffer []byte) (int, error) { return s.readWith(s.receive, buffer) }

func (s *socket) readWith(callback func(uintptr) bool, buffer []byte) (int, error) {
	s.input, s.receivedCount, s.readErr = buffer, 0, 0
	err := s.raw.Read(callback)
	s.input = nil
	switch {
	case err != nil:
		return 0, err
	case s.readErr != 0:
		return 0, os.NewSyscallError("recvfrom", s.readErr)
	case s.receivedCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	default:
		return s.receivedCount, nil
	}
}

func (s *socket) Write(data []byte) (int, error) {
	if s.yieldsBeforeSend {
		// This second yield puts responses behind the requests of exchangeBytes, whose servers keep other cores awake.
		runtime.Gosched()
	}
	s.output = data
	err := s.raw.Write(s.send)
	if err == nil && s.writeErr != 0 {
		err = os.NewSyscallError("sendto", s.writeErr)
	}
	count := len(data) - len(s.output)
	s.output = nil
	return count, err
}

// exchangeBytes implements exchanger. The request is sent after the poller has been reset, so the
// response's event cannot be missed, and the usual first read, which finds nothing, is saved.
func (s *socket) exchangeBytes(request, buffer []byte) (int, error) {
	s.output = request
	count, err := s.readWith(s.sendThenReceive, buffer)
	if unsent := s.output; len(unsent) > 0 {
		_, err = s.Write(unsent)
	}
	return count, err
}
