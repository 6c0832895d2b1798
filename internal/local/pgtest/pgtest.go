// Package pgtest gives tests real PostgreSQL servers. CELLSHIFT_PG_BIN selects the installation.
package pgtest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	operationTimeout = 3 * time.Minute
	cleanupTimeout   = 10 * time.Second
	logTailLineCount = 30
)

// Options describes a private server.
type Options struct {
	Standbys int
	// Synchronous makes a commit wait for any one standby.
	Synchronous bool
	// Settings override server parameters.
	Settings map[string]string
	// BinDirectory overrides CELLSHIFT_PG_BIN and discovery.
	BinDirectory string
}

// Database is an empty database that the ordinary role app owns. With standbys,
// its DSNs list every server and select the primary.
type Database struct {
	AdminDSN, AppDSN domain.DSN
	Name             string
}

// Server is a primary with its standbys. The embedded group crashes, starts and promotes them.
type Server struct {
	*postgres.Group
	directory     string
	ports         *freeport.Range
	databaseCount atomic.Int64
}

var (
	isMainRunning bool
	sharedServer  *Server
	// startSharedServer runs on first use, so a package's other tests need no server.
	startSharedServer = sync.OnceValue(func() (err error) {
		sharedServer, err = startServer(Options{})
		return err
	})
)

// Main runs the tests and then removes the package's shared server. Call it from TestMain.
func Main(m *testing.M) {
	isMainRunning = true
	exitCode := m.Run()
	if sharedServer != nil {
		if err := sharedServer.remove(); err != nil {
			fmt.Fprintln(os.Stderr, "remove the shared PostgreSQL server:", err)
			exitCode = 1
		}
	}
	os.Exit(exitCode)
}

// NewDatabase creates a database on the package's shared server.
func NewDatabase(t testing.TB) Database {
	t.Helper()
	require.True(t, isMainRunning, "TestMain must call pgtest.Main")
	require.NoError(t, startSharedServer())
	database := sharedServer.NewDatabase(t)
	// No test stops this server, and a login can exceed the product's default timeout while all packages start at once.
	database.AdminDSN += "&connect_timeout=60"
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
		defer cancel()
		// This only frees resources early: Main removes the whole server.
		if err := sharedServer.DropDatabase(ctx, database.Name); err != nil {
			t.Logf("drop database %s: %v", database.Name, err)
		}
	})
	return database
}

// NewServer starts a private server, which is removed when the test ends.
func NewServer(t testing.TB, options Options) *Server {
	t.Helper()
	server, err := startServer(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			for _, member := range server.Servers {
				t.Logf("log of %s:\n%s", member.Name, member.GetProcess().ReadLogTail(logTailLineCount))
			}
		}
		require.NoError(t, server.remove())
	})
	return server
}

// GetSettings returns server parameters that suit small, disposable data, merged with overrides.
func GetSettings(overrides map[string]string) postgres.Settings {
	settings := postgres.Settings{
		// The tests crash processes, never the kernel.
		"fsync":          "off",
		"shared_buffers": "64MB",
		"max_wal_size":   "256MB",
		"wal_keep_size":  "256MB",
		"jit":            "off",
	}
	maps.Copy(settings, overrides)
	return settings
}

func startServer(options Options) (*Server, error) {
	ports, err := freeport.Reserve(options.Standbys + 1)
	if err != nil {
		return nil, err
	}
	server := &Server{ports: ports}
	server.directory, err = os.MkdirTemp("", "cellshift-pgtest-")
	if err != nil {
		return nil, errors.Join(err, server.remove())
	}
	server.Group, err = postgres.NewGroup(postgres.GroupOptions{
		Name: "postgres", Directory: server.directory, BinDirectory: options.BinDirectory, FirstPort: ports.First,
		Standbys: options.Standbys, Synchronous: options.Synchronous, Settings: GetSettings(options.Settings),
		// Routers log in to every cell with the same password.
		AppPassword: getAppPassword(),
	})
	if err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
		defer cancel()
		err = server.Initialize(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, server.remove())
	}
	return server, nil
}

var getAppPassword = sync.OnceValue(rand.Text)

func (s *Server) remove() error {
	defer s.ports.Release()
	var err error
	if s.Group != nil {
		ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
		defer cancel()
		err = s.Crash(ctx)
	}
	return errors.Join(err, os.RemoveAll(s.directory))
}

// NewDatabase creates a database on this server.
func (s *Server) NewDatabase(t testing.TB) Database {
	t.Helper()
	name := fmt.Sprintf("test_%d", s.databaseCount.Add(1))
	require.NoError(t, s.CreateDatabase(t.Context(), name))
	return Database{AdminDSN: s.GetAdminDSN(name), AppDSN: s.GetAppDSN(name), Name: name}
}

// Connect opens a session with default settings, which is closed when the test ends.
func Connect(t testing.TB, dsn domain.DSN) *pgx.Conn {
	t.Helper()
	conn := openConnection(t, dsn)
	t.Cleanup(func() { pg.Close(conn) })
	return conn
}

// Exec runs sql, which may have several statements, in a new session.
func Exec(t testing.TB, dsn domain.DSN, sql string) {
	t.Helper()
	conn := openConnection(t, dsn)
	defer pg.Close(conn)
	_, err := conn.Exec(context.Background(), sql)
	require.NoError(t, err)
}

// QueryValue returns the single value that sql yields in a new session.
func QueryValue[Value any](t testing.TB, dsn domain.DSN, sql string, arguments ...any) Value {
	t.Helper()
	conn := openConnection(t, dsn)
	defer pg.Close(conn)
	var value Value
	require.NoError(t, conn.QueryRow(context.Background(), sql, arguments...).Scan(&value))
	return value
}

// openConnection does not use t.Context, so that cleanup functions can call it.
func openConnection(t testing.TB, dsn domain.DSN) *pgx.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, string(dsn))
	require.NoError(t, err)
	return conn
}
