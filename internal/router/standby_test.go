package router_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

const standbyCounterSQL = "SELECT n, pg_is_in_recovery() FROM item WHERE org_id = '1' AND id = 1"

// connectForStandbyReads returns once a standby has served a read.
func (f *fixture) connectForStandbyReads() *pgx.Conn {
	conn := f.connectClient("app@1", "options", "-c cellshift.standby_reads=on")
	f.waitForStandbyRead(conn)
	return conn
}

func (f *fixture) waitForStandbyRead(conn *pgx.Conn) {
	require.Eventually(f.t, func() bool { return f.queryText(conn, "SELECT pg_is_in_recovery()") == "t" }, testTimeout, 10*time.Millisecond)
}

func TestStandbyServesOnlyReadsOfClientsThatAsk(t *testing.T) {
	f, _ := newServerFixture(t, pgtest.Options{Standbys: 1})
	conn := f.connectForStandbyReads()
	require.Equal(t, "f", f.queryText(f.connectClient("app@1"), "SELECT pg_is_in_recovery()"))
	require.Equal(t, "f", f.queryText(conn, "BEGIN; SELECT pg_is_in_recovery()"))
	f.executeSQL(conn, "COMMIT", "CREATE FUNCTION increment() RETURNS int LANGUAGE sql AS $$ "+incrementSQL+" RETURNING n $$")
	require.Equal(t, "1", f.queryText(conn, "SELECT increment()"))
	f.executeSQL(conn, "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY", counterSQL, "COMMIT")
	require.Eventually(t, func() bool {
		defer f.executeSQL(conn, "COMMIT")
		f.executeSQL(conn, "BEGIN READ ONLY")
		return f.queryText(conn, "SELECT pg_is_in_recovery()") == "t"
	}, testTimeout, 10*time.Millisecond)
}

func TestStandbyReadsNeverGoBackUnderLag(t *testing.T) {
	f, _ := newServerFixture(t, pgtest.Options{Standbys: 2, Settings: map[string]string{"recovery_min_apply_delay": "10ms"}})
	primaryReader, writer := f.connectClient("app@1"), f.connectClient("app@1", "synchronous_commit", "off")
	readers := []*pgx.Conn{primaryReader, f.connectForStandbyReads()}
	f.startRouter()
	readers = append(readers, f.connectForStandbyReads(), f.connectForStandbyReads())

	// floor is the highest value that any client has written or read.
	var floor, standbyReadCount atomic.Int64
	observe := func(conn *pgx.Conn, sql string) error {
		expected, value, isStandby := floor.Load(), int64(0), false
		if err := conn.QueryRow(f.ctx, sql).Scan(&value, &isStandby); err != nil {
			return err
		}
		if value < expected {
			return fmt.Errorf("read %d after %d, from a standby: %t", value, expected, isStandby)
		}
		for current := expected; current < value && !floor.CompareAndSwap(current, value); {
			current = floor.Load()
		}
		if isStandby {
			standbyReadCount.Add(1)
		}
		return nil
	}
	group, ctx := errgroup.WithContext(f.ctx)
	repeat := func(conn *pgx.Conn, sql string) {
		group.Go(func() (err error) {
			for err == nil && standbyReadCount.Load() < 300 {
				err = ctx.Err()
				if err == nil {
					err = observe(conn, sql)
				}
				time.Sleep(time.Millisecond)
			}
			return err
		})
	}
	repeat(writer, incrementSQL+" RETURNING n, false")
	for _, reader := range readers {
		repeat(reader, standbyCounterSQL)
	}
	require.NoError(t, group.Wait())
}

func TestStalledStandbyIsAvoided(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{Standbys: 1})
	conn := f.connectForStandbyReads()
	standby := pgtest.Connect(t, server.ListStandbys()[0].GetAdminDSN("postgres"))
	f.executeSQL(standby, "SELECT pg_wal_replay_pause()")
	f.executeSQL(conn, incrementSQL)
	require.Equal(t, "1", f.queryText(conn, counterSQL))
	f.executeSQL(standby, "SELECT pg_wal_replay_resume()")
	f.waitForStandbyRead(conn)

	require.NoError(t, server.ListStandbys()[0].Crash(f.ctx))
	require.Equal(t, "1", f.queryText(conn, counterSQL))
}

// The standby misses the seal, and its own guard would accept the read.
func TestStandbyOfOldCellServesNoStaleRead(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{Standbys: 1})
	conn := f.connectForStandbyReads()
	pgtest.Exec(t, server.ListStandbys()[0].GetAdminDSN("postgres"), "SELECT pg_wal_replay_pause()")
	f.moveTenantUnannounced()
	f.executeSQL(f.admins[1], incrementSQL)
	require.Equal(t, "1", f.queryText(conn, counterSQL))
}

// startWriteThatWaitsForStandby repeats sql until its commit waits for a synchronous standby, which the checkpointer
// enables some time after a reload. It returns the pending result and the number of earlier commits.
func (f *fixture) startWriteThatWaitsForStandby(conn *pgx.Conn, sql string) (<-chan error, int) {
	for commitCount := 0; ; commitCount++ {
		result := f.startSQL(conn, sql)
		for len(result) == 0 {
			if f.queryText(f.admins[0], "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == "1" {
				return result, commitCount
			}
		}
		// Unlike len, the receive orders this use of conn before the next one.
		require.NoError(f.t, <-result)
	}
}

// A commit that waits for an absent synchronous standby is visible on the other standby, but not on the primary.
func TestCommitVisibleOnlyOnStandbyIsNotReturned(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{Standbys: 1})
	conn := f.connectForStandbyReads()
	f.executeSQL(f.admins[0], "ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf()")
	f.waitUntil(0, "current_setting('synchronous_standby_names') = 'absent'")
	writer := pgtest.Connect(t, f.cells[0].AppDSN)
	write, committedCount := f.startWriteThatWaitsForStandby(writer, incrementSQL)
	standby := pgtest.Connect(t, server.ListStandbys()[0].GetAdminDSN(f.cells[0].Name))
	require.Eventually(t, func() bool { return f.queryText(standby, counterSQL) == strconv.Itoa(committedCount+1) }, testTimeout, time.Millisecond)

	require.Equal(t, strconv.Itoa(committedCount), f.queryText(conn, counterSQL))
	f.executeSQL(f.admins[0], "ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()")
	require.NoError(t, <-write)
	require.Equal(t, strconv.Itoa(committedCount+1), f.queryText(conn, counterSQL))
}

// The session waits for the visibility barrier while a second goroutine is still sending the request.
func TestStandbyStreamsResultsDuringLargeRequest(t *testing.T) {
	const parameterSize = 32 << 20
	f, _ := newServerFixture(t, pgtest.Options{Standbys: 1})
	// A slow barrier sends the transaction to the primary, or ends it with a serialization failure.
	for isStandby := false; !isStandby; {
		var batch pgx.Batch
		var length int
		batch.Queue("SELECT repeat('x', 1000) FROM generate_series(1, 100)")
		batch.Queue("SELECT length($1::text), pg_is_in_recovery()", strings.Repeat("y", parameterSize)).
			QueryRow(func(row pgx.Row) error { return row.Scan(&length, &isStandby) })
		conn := f.connectForStandbyReads()
		f.executeSQL(conn, "BEGIN READ ONLY")
		if err := conn.SendBatch(f.ctx, &batch).Close(); !pg.HasCode(err, pgerrcode.SerializationFailure) {
			require.NoError(t, err)
			require.Equal(t, parameterSize, length)
			f.executeSQL(conn, "COMMIT")
		}
	}
}

func TestRequestLeavesTheStandbyWhenItsTransactionEnds(t *testing.T) {
	f, _ := newServerFixture(t, pgtest.Options{Standbys: 1})
	f.executeSQL(f.connectClient("app@1"), "CREATE FUNCTION try_increment() RETURNS void LANGUAGE plpgsql AS $$ BEGIN "+incrementSQL+"; EXCEPTION WHEN OTHERS THEN END $$")
	conn := f.connectForStandbyReads()
	f.executeSQL(conn, "SET "+editsSetting+" = on")
	for index, requests := range [][]messages{
		{newQuery("COMMIT; SELECT try_increment()")},
		{newQuery("SET work_mem = '77MB'; COMMIT; " + incrementSQL)},
		{newQuery("ROLLBACK; BEGIN"), newQuery(incrementSQL), newQuery("COMMIT")},
		{newQuery("COMMIT AND CHAIN; END; " + incrementSQL)},
		{newQuery("SET absent = 1; COMMIT; " + incrementSQL), newQuery("ROLLBACK; " + incrementSQL)},
		{newPipeline("COMMIT", incrementSQL)},
		{newPipeline("COMMIT", "BEGIN", incrementSQL), newQuery("ROLLBACK; " + incrementSQL)},
		{newPipeline("SET absent = 1", "COMMIT", incrementSQL), newPipeline("ROLLBACK", "BEGIN", incrementSQL, "COMMIT")},
		{append(newUnnamed("COMMIT"), flushMessage), newPipeline(incrementSQL)},
	} {
		for isStandby := false; !isStandby; {
			f.executeSQL(conn, "ROLLBACK", "BEGIN READ ONLY")
			isStandby = f.queryText(conn, "SELECT pg_is_in_recovery()") == "t"
		}
		responses := recordResponses(t, conn, requests)
		require.Equal(t, strconv.Itoa(index+1), f.queryText(f.admins[0], counterSQL), responses)
	}
	require.Equal(t, "77MB", f.queryText(conn, "SHOW work_mem"))
}

func TestSequencePositionIsReadOnThePrimary(t *testing.T) {
	f, _ := newServerFixture(t, pgtest.Options{Standbys: 1})
	pgtest.Exec(t, f.cells[0].AppDSN, `CREATE SEQUENCE invoice_number; SELECT nextval('invoice_number');
		CREATE VIEW inner_view AS SELECT last_value AS position FROM invoice_number; CREATE VIEW outer_view AS TABLE inner_view;
		CREATE VIEW catalog_view AS SELECT last_value AS position FROM pg_sequences WHERE sequencename = 'invoice_number';
		CREATE FUNCTION get_position() RETURNS bigint LANGUAGE sql AS 'TABLE outer_view'`)
	conn := f.connectForStandbyReads()
	for _, sql := range []string{"SELECT * FROM (SELECT) AS one_row, public.invoice_number", "TABLE outer_view", "TABLE catalog_view", "SELECT get_position()"} {
		f.waitForStandbyRead(conn)
		require.Equal(t, "1", f.queryText(conn, sql), sql)
	}
}

func TestPositionOfNewSequenceIsNotReadOnStandby(t *testing.T) {
	f, _ := newServerFixture(t, pgtest.Options{Standbys: 1})
	conn := f.connectForStandbyReads()
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE SEQUENCE first_number; SELECT nextval('first_number')")
	require.Equal(t, "1", f.queryText(conn, "TABLE first_number"))

	require.Eventually(t, func() bool {
		f.executeSQL(conn, "ROLLBACK", "BEGIN READ ONLY")
		return f.queryText(conn, "SELECT pg_is_in_recovery()") == "t"
	}, testTimeout, 10*time.Millisecond)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE TABLE unrelated (id int)")
	require.Equal(t, "t", f.queryText(conn, "SELECT pg_is_in_recovery()"))
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE SEQUENCE second_number; SELECT nextval('second_number')")
	require.ErrorContains(t, f.trySQL(conn, "TABLE second_number"), "read the position of a sequence")
}
