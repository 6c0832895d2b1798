package fence_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// delayFixture has an exporting tenant whose table project is delayed.
type delayFixture struct {
	*fixture
	delay fence.WriteDelay
}

// newDelayFixture multiplies the fence's limits of 1 s and 2 s by 3600, so that no result depends on the machine's load.
func newDelayFixture(t *testing.T) delayFixture {
	f := delayFixture{fixture: newFixture(t, "", ""), delay: fence.WriteDelay{RowDelay: 10 * time.Minute}}
	f.beginExport()
	f.execute(f.admin, `DO $$ BEGIN
		EXECUTE replace(pg_get_functiondef('cellshift.delay_write'::regproc), '''1 s''', '''1 h''');
		EXECUTE replace(pg_get_functiondef('cellshift.get_delay_deadline'::regproc), '00:00:01', '01:00:00');
		EXECUTE 'CREATE OR REPLACE VIEW cellshift.current_write_delay AS ' || replace(pg_get_viewdef('cellshift.current_write_delay'), '00:00:02', '02:00:00');
	END $$`)
	require.NoError(t, f.admin.QueryRow(f.ctx, "SELECT ARRAY['project'::regclass::oid]").Scan(&f.delay.Tables))
	f.setDelay(f.delay)
	return f
}

func (f delayFixture) setDelay(delay fence.WriteDelay) time.Duration {
	total, err := fence.SetWriteDelay(f.ctx, f.admin, lease, delay)
	require.NoError(f.t, err)
	return total
}

// listAnnouncedDelays runs sql in a session like a router's.
func (f delayFixture) listAnnouncedDelays(sql string) (delays []time.Duration) {
	config := f.app.Config()
	config.RuntimeParams[fence.RouterDelaySetting], config.RuntimeParams["client_min_messages"] = "on", "error"
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		delay, isDelay := fence.ParseDelayNotice((*pgconn.PgError)(notice))
		require.True(f.t, isDelay, notice.Message)
		delays = append(delays, delay)
	}
	conn, err := pgx.ConnectConfig(f.ctx, config)
	require.NoError(f.t, err)
	defer pg.Close(conn)
	f.execute(conn, sql)
	return delays
}

// startDelayedWrite returns when the fence delays tenantWrite on a direct connection.
func (f delayFixture) startDelayedWrite() <-chan error {
	result := make(chan error, 1)
	go func() { result <- f.try(f.app, tenantWrite) }()
	f.waitUntil("EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep' AND query LIKE 'UPDATE%')")
	return result
}

func (f delayFixture) watchBlockingWriters() {
	conn := f.connectAdmin()
	ctx, cancel := context.WithCancel(f.ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for err := error(nil); err == nil; {
			err = fence.WatchBlockingWriters(ctx, conn, lease.Tenant, 100*time.Millisecond)
		}
	})
	f.t.Cleanup(func() { cancel(); watcher.Wait() })
}

func TestWriteDelayAppliesOnlyToTheTenantsWritesOfItsTables(t *testing.T) {
	t.Parallel()
	f := newDelayFixture(t)
	for sql, expectedCount := range map[string]int{
		tenantWrite: 1,
		"BEGIN ISOLATION LEVEL SERIALIZABLE;" + tenantCheck + ";" + tenantWrite + "; COMMIT": 1,
		"UPDATE project SET id = 12 WHERE id = 11":                                           1,
		"INSERT INTO project SELECT generate_series(1001, 2024), 1":                          36,
		neighbourWrite: 0,
		"SELECT cellshift.check_owner('2');" + tenantWrite: 0,
		"UPDATE note SET n = 1 WHERE id = 100":             0,
		"UPDATE account SET name = 'c'":                    0,
		tenantCheck + "; SELECT FROM project FOR UPDATE":   0,
	} {
		require.Len(t, f.listAnnouncedDelays(sql), expectedCount, sql)
	}
	f.setDelay(fence.WriteDelay{})
	require.Empty(t, f.listAnnouncedDelays(tenantWrite))
	require.Equal(t, "SELECT false", f.queryText(f.admin, "SELECT prosrc FROM pg_proc WHERE oid = 'cellshift.is_write_delayed'::regproc"))
}

func TestWriteDelayEndsWithinASecondAndBeforeTheSessionsTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	require.Equal(t, "00:00:01", f.queryText(f.admin, "SELECT (cellshift.get_delay_deadline() - now())::text"))
	// A timeout that a statement sets does not apply to that statement.
	require.Equal(t, "true", f.queryText(f.admin, `SELECT CASE WHEN set_config('statement_timeout', '800', true) <> ''
		THEN cellshift.get_delay_deadline() <= statement_timestamp() + '400 ms' END::text`))
}

func TestWriteDelayExpiresWithoutItsMover(t *testing.T) {
	t.Parallel()
	f := newDelayFixture(t)
	f.execute(f.admin, "UPDATE cellshift.write_delay SET renewal_time = renewal_time - interval '2 h'")
	require.Empty(t, f.listAnnouncedDelays(tenantWrite))
	require.Equal(t, 2*time.Second, f.setDelay(f.delay), "the total counts only the time until the expiry")

	successor := lease
	successor.Generation++
	require.NoError(t, fence.BeginExport(f.ctx, f.admin, successor))
	_, err := fence.SetWriteDelay(f.ctx, f.admin, lease, f.delay)
	require.ErrorIs(t, err, fence.ErrSuperseded)
	delay, total, err := fence.GetWriteDelay(f.ctx, f.admin, lease.Tenant)
	require.NoError(t, err)
	require.Equal(t, f.delay, delay)
	require.Equal(t, 2*time.Second, total)
}

func TestDelayedDirectWriterYieldsItsLocks(t *testing.T) {
	t.Parallel()
	f := newDelayFixture(t)
	f.watchBlockingWriters()
	write := f.startDelayedWrite()
	f.execute(f.connectApp("SELECT"), "SELECT FROM project WHERE id = 10 FOR UPDATE")
	require.NoError(t, <-write)

	f.waitUntil("pg_sequence_last_value('cellshift.blocking_writers') = 0")
	write = f.startDelayedWrite()
	require.NoError(t, f.freeze(1).Release(f.ctx))
	require.NoError(t, <-write)
}
