package wire

import (
	"crypto/tls"
	"errors"
	"syscall"
)

// IsSilent reports, without blocking, that the peer has neither sent data nor closed the connection.
func (c *Conn) IsSilent() bool {
	if c.HasInput() {
		return false
	}
	transport := c.Conn
	if encrypted, ok := transport.(*tls.Conn); ok {
		transport = encrypted.NetConn()
	}
	socket, ok := transport.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	var peekErr error
	err = raw.Control(func(descriptor uintptr) {
		var first [1]byte
		_, _, peekErr = syscall.Recvfrom(int(descriptor), first[:], syscall.MSG_PEEK)
	})
	return err == nil && errors.Is(peekErr, syscall.EAGAIN)
}
