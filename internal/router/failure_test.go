package router_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const terminateBackendsSQL = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND usename = 'app'"

// newServerFixture puts cell-1 on a private server.
func newServerFixture(t *testing.T, serverOptions pgtest.Options, options ...func(*router.Config)) (*fixture, *pgtest.Server) {
	t.Parallel()
	server := pgtest.NewServer(t, serverOptions)
	return newFixtureIn(t, [2]pgtest.Database{server.NewDatabase(t), pgtest.NewDatabase(t)}, options...), server
}

func TestLostBackendIsNeverRetryable(t *testing.T) {
	const sleepSQL = "SELECT pg_sleep(100)"
	cases := map[string]struct {
		statements []string
		code       string
	}{
		"autocommit":  {[]string{sleepSQL}, pgerrcode.TransactionResolutionUnknown},
		"script":      {[]string{"BEGIN; " + sleepSQL + "; COMMIT"}, pgerrcode.TransactionResolutionUnknown},
		"transaction": {[]string{"BEGIN", incrementSQL, sleepSQL}, pgerrcode.ConnectionFailure},
		"commit":      {[]string{"BEGIN", "DECLARE slow CURSOR WITH HOLD FOR " + sleepSQL, "COMMIT"}, pgerrcode.TransactionResolutionUnknown},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			conn, last := f.connectClient("app@1"), len(test.statements)-1
			f.executeSQL(conn, test.statements[:last]...)
			result := f.startSQL(conn, test.statements[last])
			f.waitForActivity(0, "wait_event = 'PgSleep'")
			f.executeSQL(f.admins[0], terminateBackendsSQL)
			f.requireCode(test.code, <-result)
			require.Equal(t, "0", f.queryText(f.connectClient("app@1"), counterSQL))
		})
	}
}

func TestSilentServerFailsItsRequests(t *testing.T) {
	const timeout = 3 * time.Second
	f, server := newServerFixture(t, pgtest.Options{}, func(config *router.Config) { config.CellTimeout = timeout })
	open, autocommit := f.connectClient("app@1"), f.connectClient("app@1")
	f.executeSQL(open, "BEGIN", counterSQL)
	f.executeSQL(autocommit, counterSQL)
	// The other cell's server answers its probes.
	slowResult := f.startSQL(f.connectClient("app@3"), fmt.Sprintf("SELECT pg_sleep(%v)", 2*timeout.Seconds()))
	require.NoError(t, server.GetPrimary().Suspend())
	defer func() { require.NoError(t, server.GetPrimary().Resume()) }()
	openResult, autocommitResult := f.startSQL(open, incrementSQL), f.startSQL(autocommit, incrementSQL)
	f.requireCode(pgerrcode.TransactionResolutionUnknown, <-autocommitResult)
	err := <-openResult
	f.requireCode(pgerrcode.ConnectionFailure, err)
	failure, _ := errors.AsType[*pgconn.PgError](err)
	require.Contains(t, failure.Detail, "answered neither the request nor a new connection for 3s")
	require.NoError(t, <-slowResult)
}

func TestBackendLostBeforeTheStatementIsReplaced(t *testing.T) {
	f := newFixture(t)
	idle, begun := f.connectClient("app@1"), f.connectClient("app@1")
	f.executeSQL(begun, "BEGIN", "SET LOCAL work_mem = '5MB'")
	f.executeSQL(idle, incrementSQL)
	f.executeSQL(f.admins[0], terminateBackendsSQL)
	f.executeSQL(idle, incrementSQL)
	f.executeSQL(begun, incrementSQL)
	require.Equal(t, "5MB", f.queryText(begun, "SHOW work_mem"))
	f.executeSQL(begun, "COMMIT")
	require.Equal(t, "3", f.queryText(idle, counterSQL))
}

// loginBufferTimeout is for a test that waits for BufferTimeout to expire, and also needs a login to a cell within it.
const loginBufferTimeout = 5 * time.Second

func TestStatementWaitsForRestartingCell(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{})
	conn := f.connectClient("app@1")
	f.startRouter(func(config *router.Config) { config.BufferTimeout = loginBufferTimeout })
	expiring := f.connectClient("app@1")
	require.NoError(t, server.Crash(f.ctx))
	result := f.startSQL(conn, incrementSQL)
	f.requireCode(pgerrcode.CannotConnectNow, f.trySQL(expiring, incrementSQL))
	f.requireCell(1, f.connectClient("app@3"))
	require.NoError(t, server.Start(f.ctx))
	require.NoError(t, <-result)
	require.Equal(t, "1", f.queryText(conn, counterSQL))
}

func TestRouterFollowsPromotion(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{Standbys: 2, Synchronous: true})
	conn := f.connectClient("app@1")
	f.executeSQL(conn, incrementSQL)
	_, err := server.Promote(f.ctx)
	require.NoError(t, err)
	require.NoError(t, server.Reattach(f.ctx))
	f.executeSQL(conn, incrementSQL)
	require.Equal(t, "2", f.queryText(conn, counterSQL))
}

func TestRouterLeavesDeposedPrimaryThatStillRuns(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{Standbys: 1})
	conn := f.connectClient("app@1")
	result := f.startSQL(conn, "SELECT pg_sleep(100)")
	f.waitForActivity(0, "wait_event = 'PgSleep'")
	standby := server.ListStandbys()[0]
	standbyConn := pgtest.Connect(t, standby.GetAdminDSN("postgres"))
	f.waitUntil(0, "(SELECT replay_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication)")
	f.executeSQL(standbyConn, "SELECT pg_promote()")
	f.requireCode(pgerrcode.TransactionResolutionUnknown, <-result)
	require.Equal(t, f.queryText(standbyConn, "SHOW port"), f.queryText(f.connectClient("app@1"), "SELECT inet_server_port()"))
}

func TestCellTLS(t *testing.T) {
	certificate, certificatePath := createCertificate(t)
	f, server := newServerFixture(t, pgtest.Options{}, func(config *router.Config) {
		config.CellTLS, config.BufferTimeout = pool.TLSOptions{Mode: "require"}, loginBufferTimeout
	})
	_, err := f.tryConnect("app@1")
	require.ErrorContains(t, err, "server refused TLS")

	directory := server.GetPrimary().GetDataDirectory()
	info, err := os.Stat(directory)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	for name, block := range map[string]*pem.Block{"server.key": {Type: "PRIVATE KEY", Bytes: key}, "server.crt": {Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(block), 0o600))
		require.NoError(t, os.Chown(filepath.Join(directory, name), int(info.Sys().(*syscall.Stat_t).Uid), -1))
	}
	f.executeSQL(f.admins[0], "ALTER SYSTEM SET ssl = on", "SELECT pg_reload_conf()")
	f.startRouter(func(config *router.Config) {
		config.CellTLS = pool.TLSOptions{Mode: "verify-full", RootCertificateFile: certificatePath}
	})
	require.Equal(t, "t", f.queryText(f.connectClient("app@1"), "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"))

	// Without options of its own, a router verifies the server as the cell's address says.
	startRouterWithRoot := func(path string) {
		f.authority.setCellTLS("verify-full", path)
		f.startRouter(func(config *router.Config) { config.BufferTimeout = loginBufferTimeout })
	}
	startRouterWithRoot("system")
	_, err = f.tryConnect("app@1")
	require.ErrorContains(t, err, "unknown authority")
	startRouterWithRoot(certificatePath)
	require.Equal(t, "t", f.queryText(f.connectClient("app@1"), "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"))
}

func (a *fakeAuthority) setCellTLS(mode, rootCertificate string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.cells = sliceutil.Map(a.cells, proto.CloneOf)
	for _, cell := range a.cells {
		cell.SslMode, cell.SslRootCertificate = mode, rootCertificate
	}
}

func TestSubstituteOfTheDefaultCellRunsNothingWithoutATenant(t *testing.T) {
	f := newFixture(t, func(config *router.Config) {
		config.DefaultCell, config.BufferTimeout = cellNames[0], loginBufferTimeout
	})
	conn := f.connectClient("app")
	f.executeSQL(f.admins[1], "ALTER DATABASE "+f.cells[0].Name+" ALLOW_CONNECTIONS false")
	f.executeSQL(f.admins[0], terminateBackendsSQL)
	const assignmentSQL = "SELECT set_config('cellshift.tenant', $1, true)"
	f.executeSQL(conn, "BEGIN")
	_, err := conn.Prepare(f.ctx, "assign", assignmentSQL)
	require.NoError(t, err)
	require.Error(t, f.trySQL(conn, "SELECT current_database()"))
}
