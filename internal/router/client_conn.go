package router

import (
	"io"
	"net"
	"time"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// clientConn is a client's connection. Other goroutines interrupt its reads with a deadline, which its own methods clear.
type clientConn struct {
	*wire.Conn
	// socket is the connection below TLS. Unlike Conn.Conn, it never changes.
	socket net.Conn
}

// interruptRead makes the current or next read fail with a timeout. Any goroutine may call it.
func (c *clientConn) interruptRead() { _ = c.socket.SetReadDeadline(time.Now()) }

// clearInterruption undoes interruptRead.
func (c *clientConn) clearInterruption() { _ = c.socket.SetReadDeadline(time.Time{}) }

// retryRead reports whether a read that has returned err should be repeated.
func (c *clientConn) retryRead(err error) bool {
	if !isTimeout(err) {
		return false
	}
	c.clearInterruption()
	return true
}

// waitForHeader ignores an interruption by the pool or a shutdown, which the request's own use of the pool or its end serves.
func (c *clientConn) waitForHeader() (messageType byte, size int, err error) {
	for {
		messageType, size, err = c.PeekHeader()
		if !c.retryRead(err) {
			return messageType, size, err
		}
	}
}

// streamMessage consumes the next message, of size bytes, without buffering it.
func (c *clientConn) streamMessage(target io.Writer, size int) error {
	for {
		var err error
		size, err = c.ForwardInput(target, size)
		if !c.retryRead(err) {
			return err
		}
	}
}
