package move_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// startIdleProxy returns dsn through a proxy that resets a connection when no bytes have passed for idleTimeout.
func startIdleProxy(t *testing.T, dsn domain.DSN, idleTimeout time.Duration) string {
	t.Helper()
	config, err := pgconn.ParseConfig(string(dsn))
	require.NoError(t, err)
	serverAddress := net.JoinHostPort(config.Host, fmt.Sprint(config.Port))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", serverAddress)
			if err != nil {
				_ = client.Close()
				continue
			}
			timer := time.AfterFunc(idleTimeout, func() { _, _, _ = client.(*net.TCPConn).SetLinger(0), client.Close(), server.Close() })
			go forwardUntilClosed(client, server, func() { timer.Reset(idleTimeout) })
			go forwardUntilClosed(server, client, func() { timer.Reset(idleTimeout) })
		}
	}()
	require.Contains(t, dsn, serverAddress)
	return strings.Replace(string(dsn), serverAddress, listener.Addr().String(), 1)
}

func forwardUntilClosed(destination, source net.Conn, recordActivity func()) {
	buffer := make([]byte, 32<<10)
	for {
		byteCount, readErr := source.Read(buffer)
		recordActivity()
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			_ = destination.Close()
			return
		}
	}
}

// The socket buffers hold more of the chunk than the rate lets pass within the proxy's timeout.
func TestThrottledCopySurvivesAProxyThatClosesIdleConnections(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event SELECT i, 1, repeat('x', 1000) FROM generate_series(1, 3000) i")
	cluster.MustRun("cell", "add", "cell-1", "--dsn", startIdleProxy(t, cluster.GetAdminDSN(1), 3*time.Second))
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "300kB", "--no-reverse")
	requireEqualEvents(t, cluster)
}
