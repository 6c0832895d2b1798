package controller

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxReservedDescriptors suffices for etcd's files and peers, and for the sessions on a few hundred cells.
	maxReservedDescriptors = 2048
	acceptRetryDelay       = 20 * time.Millisecond
)

// limitedListener leaves file descriptors to etcd, which ends the process if it cannot open a file. Further clients wait in the kernel's queue.
type limitedListener struct {
	net.Listener
	openCount atomic.Int64
	isClosed  atomic.Bool
	// logTime is that of the latest warning.
	logTime time.Time
}

func (listener *limitedListener) Accept() (net.Conn, error) {
	for !listener.isClosed.Load() {
		descriptorLimit, openCount := getDescriptorLimit(), listener.openCount.Load()
		if openCount < descriptorLimit-min(descriptorLimit/2, maxReservedDescriptors) {
			break
		}
		if time.Since(listener.logTime) > time.Minute {
			slog.Warn("the API accepts no further connection: raise the limit of open files", "connection_count", openCount, "limit", descriptorLimit)
			listener.logTime = time.Now()
		}
		time.Sleep(acceptRetryDelay)
	}
	conn, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	listener.openCount.Add(1)
	return &countedConn{Conn: conn, release: sync.OnceFunc(func() { listener.openCount.Add(-1) })}, nil
}

func (listener *limitedListener) Close() error {
	listener.isClosed.Store(true)
	return listener.Listener.Close()
}

type countedConn struct {
	net.Conn
	release func()
}

func (conn *countedConn) Close() error {
	defer conn.release()
	return conn.Conn.Close()
}

// CloseWrite lets the HTTP server deliver its refusal of a request whose body it has not read.
func (conn *countedConn) CloseWrite() error {
	if tcpConn, ok := conn.Conn.(*net.TCPConn); ok {
		return tcpConn.CloseWrite()
	}
	return nil
}
