//go:build !linux

package eventloop

import (
	"io"
	"net"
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
type Socket struct{ net.Conn }

func NewSocket(conn net.Conn, _ Peer) (*Socket, error) { return &Socket{conn}, nil }

func (*Socket) SetTask(*Task) {}

func (*Socket) Drain() error { return nil }

func (*Socket) WriteBatched(writer io.Writer, data []byte) error {
	_, err := writer.Write(data)
	return err
}

func (s *Socket) IsSilent() (isSilent bool) {
	err := useDescriptor(s.Conn, func(descriptor uintptr) { isSilent = isPeerSilent(int(descriptor)) })
	return err == nil && isSilent
}
