package router_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router"
)

const shortBufferTimeout = 2 * time.Second

// countAttemptSQL advances attempt_id_seq through a default, because a visible nextval would be refused before it runs.
const countAttemptSQL = "INSERT INTO attempt DEFAULT VALUES; "

func withShortBufferTimeout(config *router.Config) { config.BufferTimeout = shortBufferTimeout }

// The queue timeout, which is a minute here, would give 53300.
func TestWaitForAPooledConnectionEndsAtTheBufferTimeout(t *testing.T) {
	for name, changeRoute := range map[string]func(*fixture){
		"during an attempt":   func(f *fixture) { f.publishBuffering() },
		"after an attempt":    func(f *fixture) { f.moveTenant() },
		"without controllers": func(f *fixture) { f.authority.stopServer() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withPoolSize(1, 1), withShortBufferTimeout)
			holder, conn := f.connectClient("app@cell:cell-1"), f.connectClient("app@cell:cell-1")
			f.executeSQL(holder, "SET cellshift.tenant = '1'")
			f.executeSQL(conn, "SET cellshift.tenant = '1'")
			changeRoute(f)
			// On a slow machine, the opening of the backend can exceed the timeout.
			require.Eventually(t, func() bool { return f.trySQL(holder, "SELECT pg_advisory_lock(1)") == nil }, testTimeout, time.Millisecond)
			// A WITH clause avoids the hold, which would start the timeout by itself.
			f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, "WITH changed AS ("+incrementSQL+") SELECT"))
			require.Equal(t, "0", f.queryText(holder, counterSQL))
		})
	}
}

func TestWaitInTheFenceCountsTowardsTheBufferTimeout(t *testing.T) {
	f := newFixture(t, withShortBufferTimeout)
	conn := f.connectClient("app@1")
	// On a slow machine, the opening of the backend can exceed the timeout.
	executeUntilAccepted := func(sql string) {
		for err := f.trySQL(conn, sql); err != nil; err = f.trySQL(conn, sql) {
			require.True(t, pg.HasCode(err, pgerrcode.SerializationFailure, pgerrcode.CannotConnectNow), "%s: %v", sql, err)
		}
	}
	executeUntilAccepted("CREATE FUNCTION increment() RETURNS int LANGUAGE sql AS $$" + incrementSQL + " RETURNING n$$; CREATE VIEW hidden_write AS SELECT increment()")
	f.beginMove()
	for range 3 {
		executeUntilAccepted("TABLE hidden_write")
	}
	frozen := f.freezeTenant()
	result := f.startSQL(conn, "TABLE hidden_write")
	time.Sleep(2 * shortBufferTimeout)
	// The target lacks the view, so a replay there fails with 42P01.
	f.finishCutover(frozen)
	f.requireCode(pgerrcode.SerializationFailure, <-result)
}

func TestWaitForMemoryEndsAtTheBufferTimeout(t *testing.T) {
	f := newFixture(t, withShortBufferTimeout, func(config *router.Config) { config.MaxBufferedSize = 1 << 20 })
	holder, conn := f.connectClient("app@cell:cell-1"), f.connectClient("app@cell:cell-1")
	f.executeSQL(conn, "SET cellshift.tenant = '1'")
	// On a slow machine, the opening of the backend can exceed the timeout.
	require.Eventually(t, func() bool { return f.trySQL(holder, "SELECT pg_advisory_lock(2)") == nil }, testTimeout, time.Millisecond)
	padding := strings.Repeat(" ", 200<<10)
	f.executeSQL(f.admins[0], "SELECT pg_advisory_lock(1)")
	blocked := f.startSQL(holder, "SELECT pg_advisory_xact_lock(1)"+padding)
	f.waitForActivity(0, "wait_event = 'advisory'")
	f.publishBuffering()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, incrementSQL+padding))
	f.requireCode(pgerrcode.SerializationFailure, conn.PgConn().ExecParams(f.ctx, incrementSQL+padding, nil, nil, nil, nil).Read().Err)
	f.executeSQL(conn, "BEGIN", "COMMIT")
	f.executeSQL(f.admins[0], "SELECT pg_advisory_unlock(1)")
	require.NoError(t, <-blocked)
	require.Equal(t, "0", f.queryText(f.admins[0], counterSQL))
}

func TestNewOwnerLearnsHowLongAWriteHasWaited(t *testing.T) {
	f := newFixture(t)
	for _, cell := range f.cells {
		pgtest.Exec(t, cell.AppDSN, "CREATE TABLE attempt (id serial)")
	}
	conn := f.connectClient("app@1")
	f.beginMove()
	frozen := f.freezeTenant()
	result := f.startSQL(conn, countAttemptSQL+"UPDATE item SET n = current_setting('cellshift.max_wait_ms')::int WHERE org_id = '1'")
	f.waitUntil(0, "(SELECT last_value > 1 FROM attempt_id_seq)")
	time.Sleep(200 * time.Millisecond)
	f.finishCutover(frozen)
	require.NoError(t, <-result)
	require.Equal(t, "t", f.queryText(conn, "SELECT n <= -200 FROM item WHERE org_id = '1'"))
}

func TestWaitAtACutoverDoesNotShortenTheWaitsOfLaterRequests(t *testing.T) {
	f := newFixture(t)
	for _, cell := range f.cells {
		pgtest.Exec(t, cell.AppDSN, "CREATE TABLE attempt (id serial)")
	}
	conn := f.connectClient("app@1")
	f.beginMove()
	frozen := f.freezeTenant()
	f.executeSQL(conn, "BEGIN")
	result := f.startSQL(conn, countAttemptSQL+"UPDATE item SET n = current_setting('cellshift.max_wait_ms')::int WHERE org_id = '1'")
	f.waitUntil(0, "(SELECT last_value > 1 FROM attempt_id_seq)")
	time.Sleep(200 * time.Millisecond) // Only a wait of over 50 ms is deducted.
	f.finishCutover(frozen)
	require.NoError(t, <-result)
	require.Equal(t, "t", f.queryText(conn, "SELECT n < 0 FROM item WHERE org_id = '1'"))
	require.Equal(t, "t", f.queryText(conn, "SELECT current_setting('cellshift.max_wait_ms')::int >= 0"))
}

// The sleep stands for a wait for a global row, which the router cannot tell from it.
func TestRefusedAttemptOnACellWithGlobalTablesCountsTowardsTheBufferTimeout(t *testing.T) {
	f := newFixture(t, withShortBufferTimeout)
	f.executeSQL(f.admins[0], "CREATE FUNCTION cellshift.global_trigger_0() RETURNS int RETURN 0")
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE TABLE attempt (id serial)")
	conn := f.connectClient("app@1")
	f.beginMove()
	frozen := f.freezeTenant()
	// On a slow machine, the opening of the backend can exceed the timeout.
	for f.queryText(f.admins[0], "SELECT is_called FROM attempt_id_seq") == "f" {
		require.Error(t, f.trySQL(conn, countAttemptSQL+"SELECT pg_sleep(2); "+incrementSQL))
	}
	require.Equal(t, "1", f.queryText(f.admins[0], "SELECT last_value FROM attempt_id_seq"))
	f.finishCutover(frozen)
}
