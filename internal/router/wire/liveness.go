package wire

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"
)

// IsSilent reports, without blocking, that the peer has neither sent data nor closed the connection.
func (c *Conn) IsSilent() bool {
	return !c.HasInput() && testDescriptor(c.Conn, func(descriptor uintptr) bool {
		_, err := peekByte(descriptor)
		return errors.Is(err, syscall.EAGAIN)
	})
}

// HasSocketInput reports, without blocking, that the socket has bytes which have not been read. Any goroutine may call it.
func (c *Conn) HasSocketInput() bool {
	return testDescriptor(c.Conn, func(descriptor uintptr) bool {
		count, _ := peekByte(descriptor)
		return count > 0
	})
}

// HasPeerClosed reports, without blocking, that the peer has closed the connection. Any goroutine may call it.
func (c *Conn) HasPeerClosed() bool { return testDescriptor(c.Conn, hasPeerClosed) }

// testDescriptor returns the result of test for the socket of conn, and false if that is closed.
func testDescriptor(conn net.Conn, test func(descriptor uintptr) bool) (result bool) {
	if encrypted, ok := conn.(*tls.Conn); ok {
		conn = encrypted.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) { result = test(descriptor) }) == nil && result
}
