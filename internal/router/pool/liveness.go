package pool

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// GetHost returns the address of the backend's server. Any goroutine may call it.
func (c *connection) GetHost() string { return c.host }

// IsServerSilent reports that the server at host has not reacted to a new connection within timeout. PostgreSQL closes one that
// ends before its first byte without a log entry, a login or a connection slot. A refused connection is a reaction.
func IsServerSilent(ctx context.Context, host string, timeout time.Duration) bool {
	deadline := time.Now().Add(timeout)
	conn, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", host)
	if err == nil {
		defer func() { _ = conn.Close() }() // Nothing was sent.
		if err = errors.Join(conn.SetDeadline(deadline), conn.(*net.TCPConn).CloseWrite()); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
	}
	failure, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError && failure.Timeout() || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}
