//go:build !linux

package eventloop

import (
	"io"
	"net"
	"sync/atomic"
)

// Task is a goroutine. The Linux implementation documents the methods.
type Task struct{ wakeups chan struct{} }

func RunTask(body func(*Task)) { body(&Task{wakeups: make(chan struct{}, 1)}) }

func (*Task) Attach() {}

func (*Task) Detach() {}

func (t *Task) Park(done <-chan struct{}) {
	select {
	case <-t.wakeups:
	case <-done:
	}
}

func (t *Task) Wake() {
	select {
	case t.wakeups <- struct{}{}:
	default:
	}
}

// Socket is a connection that the Go runtime polls. The Linux implementation documents the methods.
type Socket struct {
	net.Conn
	task          *Task
	isNonblocking bool
	// watcher is the task that a goroutine wakes when input arrives, or nil.
	watcher atomic.Pointer[Task]
}

func NewSocket(conn net.Conn, _ Peer) (*Socket, error) { return &Socket{Conn: conn}, nil }

func (s *Socket) SetTask(task *Task) { s.task = task }

func (s *Socket) SetNonblocking(isNonblocking bool) { s.isNonblocking = isNonblocking }

func (s *Socket) Read(buffer []byte) (int, error) {
	if !s.isNonblocking || !s.IsSilent() {
		return s.Conn.Read(buffer)
	}
	if s.watcher.Swap(s.task) == nil {
		go func() {
			if raw, err := getRawConn(s.Conn); err == nil {
				_ = raw.Read(func(descriptor uintptr) bool { return !isPeerSilent(int(descriptor)) })
			}
			s.watcher.Swap(nil).Wake()
		}()
	}
	return 0, ErrWouldBlock
}

func (*Socket) Drain() error { return nil }

func (*Socket) WriteBatched(writer io.Writer, data []byte) error {
	_, err := writer.Write(data)
	return err
}

func (s *Socket) IsSilent() (isSilent bool) {
	err := useDescriptor(s.Conn, func(descriptor uintptr) { isSilent = isPeerSilent(int(descriptor)) })
	return err == nil && isSilent
}
