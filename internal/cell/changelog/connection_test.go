package changelog

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// droppingWriter discards its data while isDropping returns true.
type droppingWriter struct {
	destination io.Writer
	isDropping  func(data []byte) bool
}

func (writer droppingWriter) Write(data []byte) (int, error) {
	if writer.isDropping(data) {
		return len(data), nil
	}
	return writer.destination.Write(data)
}

// startStreamProxy returns a DSN whose replication connections lose all packets once isStreamDropped is set.
func startStreamProxy(t *testing.T, dsn domain.DSN, isStreamDropped *atomic.Bool) domain.DSN {
	address, err := url.Parse(string(dsn))
	require.NoError(t, err)
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	serverAddress := address.Host
	forwardConnection := func(client net.Conn) {
		defer func() { _ = client.Close() }()
		server, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", serverAddress)
		if err != nil {
			return
		}
		var isStream atomic.Bool
		isDropping := func(data []byte) bool {
			if bytes.Contains(data, []byte("START_REPLICATION")) {
				isStream.Store(true)
			}
			return isStream.Load() && isStreamDropped.Load()
		}
		go func() {
			_, _ = io.Copy(droppingWriter{server, isDropping}, client)
			_ = server.Close()
		}()
		_, _ = io.Copy(droppingWriter{client, isDropping}, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	address.Host = listener.Addr().String()
	return domain.DSN(address.String())
}

func TestReaderFailsIfItsStreamIsSilentlyDropped(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"wal_sender_timeout": "0"}}).NewDatabase(t)
	installFence(t, database, "cell-1")
	var isStreamDropped atomic.Bool
	reader, err := OpenReader(t.Context(), startStreamProxy(t, database.AdminDSN+"&connect_timeout=60", &isStreamDropped))
	require.NoError(t, err)
	defer reader.Close()

	isStreamDropped.Store(true)
	select {
	case <-reader.GetLifetime().Done():
		require.ErrorContains(t, context.Cause(reader.GetLifetime()), "replication connection has been silent")
	case <-time.After(3 * time.Minute):
		require.Fail(t, "the reader still waits for its stream")
	}
}

func TestReaderLeavesAWALSenderToEachAbsentStandby(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"max_wal_senders": "1"}}).NewDatabase(t)
	database.AdminDSN += "&connect_timeout=60"
	installFence(t, database, "cell-1")
	openReader := func(dsn domain.DSN) error {
		reader, err := OpenReader(t.Context(), dsn)
		if err == nil {
			reader.Close()
		}
		return err
	}
	pgtest.Exec(t, database.AdminDSN, "SELECT pg_create_physical_replication_slot('standby')")
	require.ErrorIs(t, openReader(database.AdminDSN), pg.ErrSessionLimit)
	pgtest.Exec(t, database.AdminDSN, "SELECT pg_drop_replication_slot('standby')")

	// The primary is the first host, so nothing connects to the second.
	address, err := url.Parse(string(database.AdminDSN))
	require.NoError(t, err)
	address.Host += ",localhost:" + address.Port()
	require.ErrorIs(t, openReader(domain.DSN(address.String())), pg.ErrSessionLimit)
	require.NoError(t, openReader(database.AdminDSN))
}
