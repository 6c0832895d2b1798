package router_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
)

// flushStatements runs statements without a Sync, and waits for their tags.
func (f *fixture) flushStatements(conn *pgx.Conn, statements ...string) {
	require.NoError(f.t, conn.PgConn().Conn().SetDeadline(time.Now().Add(testTimeout)))
	frontend := conn.PgConn().Frontend()
	for _, message := range append(newUnnamed(statements...), flushMessage) {
		frontend.Send(message)
	}
	require.NoError(f.t, frontend.Flush())
	for tagCount := 0; tagCount < len(statements); {
		message, err := frontend.Receive()
		require.NoError(f.t, err)
		switch message.(type) {
		case *pgproto3.CommandComplete:
			tagCount++
		case *pgproto3.ErrorResponse:
			require.Fail(f.t, "unexpected error", "%+v", message)
		}
	}
}

func TestCutoverAfterFlushedCommitIsNotRetryable(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.flushStatements(conn, "BEGIN", incrementSQL, "COMMIT", "BEGIN")
	f.moveTenant()
	require.Contains(t, recordResponses(t, conn, []messages{newPipeline(incrementSQL)}), "error 55000 at 0")
	require.Equal(t, "1", f.queryText(conn, counterSQL))
}

func TestCommitOfCutPipelineCountsUntilItsSync(t *testing.T) {
	const raiseSQL = "DO $$ BEGIN RAISE serialization_failure USING SCHEMA = 'cellshift'; END $$"
	f := newFixture(t)
	conn := f.connectClient("app@1")
	request := newPipeline("BEGIN", incrementSQL, "COMMIT", "BEGIN", counterSQL+strings.Repeat(" ", 1<<20), counterSQL, raiseSQL)
	require.Contains(t, recordResponses(t, conn, []messages{request}), "error 55000 at 0")
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, incrementSQL+"; "+raiseSQL))
}

func TestBackendLostAfterFlushedCommitHasUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.flushStatements(conn, "BEGIN", incrementSQL, "COMMIT", "BEGIN")
	f.executeSQL(f.admins[0], terminateBackendsSQL)
	f.requireCode(pgerrcode.TransactionResolutionUnknown, f.trySQL(conn, incrementSQL))
}

func TestMemoryErrorAfterCommitHasUnknownOutcome(t *testing.T) {
	const largeNoticeSQL = "DO $$ BEGIN RAISE NOTICE '%', repeat('x', 200000); END $$"
	f := newFixture(t, func(config *router.Config) { config.MaxBufferedSize, config.QueueTimeout = 1<<20, 500*time.Millisecond })
	var conns [3]*pgx.Conn
	for index := range conns {
		// The opening of a backend can exceed QueueTimeout. A pinned session opens no other.
		require.Eventually(t, func() bool {
			conn, err := f.tryConnect("app@1", "cellshift.pinned_login", "on")
			conns[index] = conn
			return err == nil
		}, testTimeout, time.Millisecond)
	}
	holder, autocommit, explicit := conns[0], conns[1], conns[2]
	f.executeSQL(f.admins[0], "SELECT pg_advisory_lock(1)")
	blocked := f.startSQL(holder, "SELECT pg_advisory_xact_lock(1)"+strings.Repeat(" ", 200<<10))
	f.waitForActivity(0, "wait_event = 'advisory'")

	f.requireCode(pgerrcode.TransactionResolutionUnknown, f.trySQL(autocommit, incrementSQL+"; COMMIT; "+largeNoticeSQL))
	f.executeSQL(explicit, incrementSQL, "BEGIN", incrementSQL)
	f.requireCode(pgerrcode.OutOfMemory, f.trySQL(explicit, largeNoticeSQL))
	f.executeSQL(f.admins[0], "SELECT pg_advisory_unlock(1)")
	require.NoError(t, <-blocked)
	require.Equal(t, "2", f.queryText(f.admins[0], counterSQL))
}

// Parse attaches a standby for the previous tenant, and Bind attaches the next standby, whose replay is paused.
func TestStandbyReadAfterTenantChangeSeesOwnWrite(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{Standbys: 3})
	conn := f.connectForStandbyReads()
	standbys := map[string]*pgx.Conn{}
	for _, standby := range server.ListStandbys() {
		admin := pgtest.Connect(t, standby.GetAdminDSN("postgres"))
		standbys[f.queryText(admin, "SHOW port")] = admin
	}
	// Attachments rotate among the standbys, so the second of three reads predicts the Bind. A wrong prediction can only hide a failure.
	var ports []string
	for readCount := 0; readCount < 100 && len(ports) < len(standbys); readCount++ {
		if port := f.queryText(conn, "SELECT inet_server_port()"); standbys[port] == nil || slices.Contains(ports, port) {
			ports = nil
		} else {
			ports = append(ports, port)
		}
	}
	if len(ports) == len(standbys) {
		f.executeSQL(standbys[ports[1]], "SELECT pg_wal_replay_pause()")
	}
	f.executeSQL(f.admins[0], "UPDATE item SET n = 7 WHERE org_id = '2'")
	request := newPipeline("BEGIN READ ONLY", "SELECT set_config('cellshift.tenant', '2', true)", "SELECT n FROM item WHERE org_id = '2'")
	require.Contains(t, recordResponses(t, conn, []messages{request}), "row [7]")
}

// Parse attaches a standby of cell-1, and Bind attaches the primary of cell-2.
func TestWriteIsNotRepeatedAfterItsParseOnStandby(t *testing.T) {
	f, _ := newServerFixture(t, pgtest.Options{Standbys: 1})
	for _, cell := range f.cells {
		pgtest.Exec(t, cell.AppDSN, "CREATE FUNCTION increment() RETURNS int LANGUAGE sql AS $$ UPDATE item SET n = n + 1 WHERE org_id = '3' RETURNING n $$")
	}
	conn, blocker := f.connectForStandbyReads(), pgtest.Connect(t, f.cells[1].AdminDSN)
	f.executeSQL(blocker, "BEGIN", "SELECT FROM public.item FOR UPDATE")
	result := runInBackground(func() error {
		return conn.PgConn().ExecParams(f.ctx, "SELECT set_config('cellshift.tenant', '3', true), increment()", nil, nil, nil, nil).Read().Err
	})
	f.waitForActivity(1, "wait_event = 'transactionid'")
	f.executeSQL(f.admins[1], terminateBackendsSQL)
	f.executeSQL(blocker, "ROLLBACK")
	f.requireCode(pgerrcode.TransactionResolutionUnknown, <-result)
}
