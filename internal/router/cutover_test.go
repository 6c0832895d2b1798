package router_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
)

// startWrites starts one increment of the counter in each style, on connections that are new.
func (f *fixture) startWrites() []<-chan error {
	extended := func(conn *pgx.Conn) error {
		_, err := conn.Exec(f.ctx, incrementSQL+" AND $1", true)
		return err
	}
	styles := []func(*pgx.Conn) error{
		extended,
		func(conn *pgx.Conn) error { return f.trySQL(conn, incrementSQL) },
		func(conn *pgx.Conn) error { return f.trySQL(conn, "SELECT 1; "+incrementSQL) },
		func(conn *pgx.Conn) error { return f.trySQL(conn, "BEGIN; "+incrementSQL+"; COMMIT") },
		func(conn *pgx.Conn) error {
			return f.trySQL(conn, "DO $$ BEGIN RAISE NOTICE 'starting'; "+incrementSQL+"; END $$")
		},
		func(conn *pgx.Conn) error {
			var batch pgx.Batch
			batch.Queue(counterSQL)
			batch.Queue(incrementSQL)
			return conn.SendBatch(f.ctx, &batch).Close()
		},
		func(conn *pgx.Conn) error {
			return pgx.BeginFunc(f.ctx, conn, func(tx pgx.Tx) error {
				if err := f.trySQL(conn, "SET LOCAL lock_timeout = '1min'; SAVEPOINT first"); err != nil {
					return err
				}
				if err := extended(tx.Conn()); err != nil {
					return err
				}
				return f.trySQL(conn, "RELEASE first; SELECT 1 / (current_setting('lock_timeout') = '1min')::int")
			})
		},
	}
	var results []<-chan error
	for _, style := range styles {
		conn := f.connectClient("app@1")
		results = append(results, runInBackground(func() error { return style(conn) }))
	}
	return results
}

func (f *fixture) requireWritesApplied(index int, results []<-chan error) {
	for style, result := range results {
		require.NoError(f.t, <-result, "style %d", style)
	}
	require.Equal(f.t, fmt.Sprint(len(results)), f.queryText(f.admins[index], counterSQL))
}

func TestWritesAreReplayedOnceOnTheNewOwner(t *testing.T) {
	for _, isAnnounced := range []bool{true, false} {
		t.Run(fmt.Sprint("announced=", isAnnounced), func(t *testing.T) {
			f := newFixture(t, withPoolSize(1, 1))
			f.beginMove()
			if isAnnounced {
				f.publishBuffering()
			} else {
				f.authority.stopServer()
			}
			frozen := f.freezeTenant()
			results := f.startWrites()
			f.requireWaiting(results...)
			// The waiting writes hold no backend, or these would find none.
			require.Equal(t, "0", f.queryText(f.connectClient("app@1"), counterSQL))
			f.executeSQL(f.connectClient("app@1"), "BEGIN READ ONLY", counterSQL, "COMMIT")
			f.executeSQL(f.connectClient("app@2"), "UPDATE item SET n = 1 WHERE org_id = '2'")

			f.finishCutover(frozen)
			f.requireWritesApplied(1, results)
			require.Equal(t, "0", f.queryText(f.admins[0], counterSQL))
		})
	}
}

func TestWritesResumeAfterAnAbortedAttempt(t *testing.T) {
	f := newFixture(t)
	f.beginMove()
	// The end of buffering is never published.
	f.publishBuffering()
	frozen := f.freezeTenant()
	results := f.startWrites()
	f.requireWaiting(results...)
	require.NoError(t, frozen.Release(f.ctx))
	f.requireWritesApplied(0, results)
}

func TestReadsWaitBetweenSealAndActivation(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.beginMove()
	f.sealTenant(f.freezeTenant())
	result := f.startSQL(conn, counterSQL)
	f.requireWaiting(result)
	f.activateTenant()
	require.NoError(t, <-result)
}

func TestStaleRouterServesNoStaleRead(t *testing.T) {
	reads := map[string][]string{
		"query":           {counterSQL},
		"script":          {"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION READ ONLY; " + counterSQL},
		"open at cutover": {"BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL work_mem = '5MB'", counterSQL},
		"after rollback":  {"BEGIN; SELECT 1", "ROLLBACK; " + counterSQL + " -- may be refused"},
	}
	for name, statements := range reads {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			conn, last := f.connectClient("app@1"), statements[len(statements)-1]
			f.executeSQL(conn, statements[:len(statements)-1]...)
			f.moveTenantUnannounced()
			f.executeSQL(f.admins[1], incrementSQL)
			if strings.HasSuffix(last, "refused") {
				f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, last))
				last = counterSQL
			}
			require.Equal(t, "1", f.queryText(conn, last))
		})
	}
}

func TestTransactionOpenAcrossTheFlipGetsRetryableError(t *testing.T) {
	f := newFixture(t)
	statements := []string{counterSQL, incrementSQL, "UPDATE item SET n = 1 WHERE false"}
	var conns []*pgx.Conn
	for range statements {
		conns = append(conns, f.connectClient("app@1"))
		f.executeSQL(conns[len(conns)-1], "BEGIN", counterSQL)
	}
	f.moveTenant()
	for index, conn := range conns {
		f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, statements[index]))
		require.EqualValues(t, 'E', conn.PgConn().TxStatus())
		f.executeSQL(conn, "ROLLBACK")
		f.requireCell(1, conn)
	}
	require.Equal(t, "0", f.queryText(f.admins[1], counterSQL))
}

func TestBufferTimeout(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.BufferTimeout = 300 * time.Millisecond })
	conn := f.connectClient("app@1")
	f.beginMove()
	frozen := f.freezeTenant()
	for _, result := range f.startWrites() {
		f.requireCode(pgerrcode.SerializationFailure, <-result)
	}
	// A client that ignores the error must not commit the rest of its transaction.
	for _, statements := range [][]string{{"BEGIN", incrementSQL}, {"BEGIN; " + incrementSQL}} {
		f.executeSQL(conn, statements[:len(statements)-1]...)
		f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, statements[len(statements)-1]))
		f.requireCode(pgerrcode.InFailedSQLTransaction, f.trySQL(conn, counterSQL))
		tag, err := conn.Exec(f.ctx, "COMMIT")
		require.NoError(t, err)
		require.Equal(t, "ROLLBACK", tag.String())
	}
	f.executeSQL(conn, "BEGIN", "SAVEPOINT first")
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, incrementSQL))
	f.executeSQL(conn, "ROLLBACK TO first", counterSQL, "COMMIT")
	// These wait in the fence.
	f.executeSQL(conn, "BEGIN", counterSQL)
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, incrementSQL))
	f.executeSQL(conn, "ROLLBACK")
	_, err := conn.PgConn().CopyFrom(f.ctx, strings.NewReader("1\t2\n"), "COPY item (org_id, id) FROM STDIN")
	f.requireCode(pgerrcode.SerializationFailure, err)

	require.NoError(t, frozen.Release(f.ctx))
	require.Equal(t, "0", f.queryText(conn, "SELECT sum(n) + count(*) - 1 FROM item WHERE org_id = '1'"))
}

func TestPartlyCommittedRequestIsNotRetryable(t *testing.T) {
	for _, sql := range []string{
		"CALL insert_two(10)",
		"INSERT INTO item VALUES ('1', 10); COMMIT; SELECT pg_advisory_xact_lock(10); INSERT INTO item VALUES ('1', 11)",
		"BEGIN; INSERT INTO item VALUES ('1', 10); COMMIT; SELECT pg_advisory_xact_lock(10); COMMIT; " + counterSQL,
	} {
		t.Run(sql[:4], func(t *testing.T) {
			f := newFixture(t)
			f.beginMove()
			blocker := pgtest.Connect(t, f.cells[0].AdminDSN)
			f.executeSQL(blocker, "SELECT pg_advisory_lock(10)")
			// Only an edited string has a guard before the read that follows the cutover.
			result := f.startSQL(f.connectClient("app@1", editsSetting, strconv.FormatBool(strings.HasSuffix(sql, counterSQL))), sql)
			f.waitForActivity(0, "wait_event = 'advisory'")
			f.finishCutover(f.freezeTenant())
			f.executeSQL(blocker, "SELECT pg_advisory_unlock(10)")
			f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, <-result)
			require.Equal(t, "{1,10}", f.queryText(f.admins[1], "SELECT array_agg(id ORDER BY id) FROM item WHERE org_id = '1'"))
		})
	}
}

func TestIrreversibleStatementsFindTheNewOwnerBeforeTheyStart(t *testing.T) {
	f := newFixture(t)
	f.authority.stopServer()
	f.beginMove()
	f.sealTenant(f.freezeTenant())
	simple, extended, copier := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@1")
	results := []<-chan error{
		f.startSQL(simple, "CALL insert_two(10)"),
		runInBackground(func() error { _, err := extended.Exec(f.ctx, "CALL insert_two($1)", 20); return err }),
		runInBackground(func() error {
			_, err := copier.CopyFrom(f.ctx, pgx.Identifier{"item"}, []string{"org_id", "id"}, pgx.CopyFromRows([][]any{{"1", 30}}))
			return err
		}),
	}
	f.requireWaiting(results...)
	f.activateTenant()
	for _, result := range results {
		require.NoError(t, <-result)
	}
	require.Equal(t, "{1,10,11,20,21,30}", f.queryText(f.admins[1], "SELECT array_agg(id ORDER BY id) FROM item WHERE org_id = '1'"))
}

func TestWriteToAnotherTenantsFencedRowsIsRefused(t *testing.T) {
	f := newFixture(t)
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(f.connectClient("app@1"), "INSERT INTO item VALUES ('3', 2)"))
}

func TestPreparedStatementsAndTypesSurviveCutover(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	types, err := conn.LoadTypes(f.ctx, []string{"mood", "_mood"})
	require.NoError(t, err)
	conn.TypeMap().RegisterTypes(types)
	mood, _ := conn.TypeMap().TypeForName("mood")
	_, err = conn.PgConn().Prepare(f.ctx, "typed", "SELECT pg_typeof($1)::text", []uint32{mood.OID})
	require.NoError(t, err)
	requireQueries := func(suffix string) {
		var moods []string
		require.NoError(t, conn.QueryRow(f.ctx, "SELECT array_agg(mood) FROM item WHERE org_id = '1' AND mood = ANY ($1)"+suffix, []string{"calm"}).Scan(&moods))
		require.Equal(t, []string{"calm"}, moods)
		result := conn.PgConn().ExecPrepared(f.ctx, "typed", [][]byte{[]byte("busy")}, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, "mood", string(result.Rows[0][0]))
		result = conn.PgConn().ExecParams(f.ctx, "SELECT $1", [][]byte{[]byte("busy")}, []uint32{mood.OID}, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, mood.OID, result.FieldDescriptions[0].DataTypeOID)
		// Binary arrays and records embed the OIDs of their members.
		result = conn.PgConn().ExecParams(f.ctx, "SELECT ARRAY[item], ROW(1, ARRAY[mood]) FROM item WHERE org_id = '1'", nil, nil, nil, []int16{1}).Read()
		require.NoError(t, result.Err)
		for _, value := range result.Rows[0] {
			require.True(t, bytes.Contains(value, binary.BigEndian.AppendUint32(nil, mood.OID)), "%x", value)
		}
	}
	requireQueries("")
	uninformed := f.connectClient("app@1")
	f.requireCell(0, uninformed)
	f.moveTenant()
	requireQueries("")
	requireQueries(" -- prepared after the cutover")

	// A client that first meets the type on the new cell can look it up there.
	result := uninformed.PgConn().ExecParams(f.ctx, "SELECT mood FROM item", nil, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Equal(t, mood.OID, result.FieldDescriptions[0].DataTypeOID)
	require.Equal(t, "mood", f.queryText(uninformed, fmt.Sprint("SELECT typname FROM pg_type WHERE oid = ", result.FieldDescriptions[0].DataTypeOID)))
}

func TestTargetIsWarmedBeforeCutover(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn, neighbour := f.connectClient("app@1"), f.connectClient("app@3")
	f.beginMove()
	require.Eventually(t, func() bool {
		_, err := conn.Exec(f.ctx, incrementSQL+" AND $1", true)
		require.NoError(t, err)
		return f.queryText(neighbour, "SELECT count(*) FROM pg_prepared_statements WHERE statement LIKE 'UPDATE item%'") == "1"
	}, testTimeout, 10*time.Millisecond)
}

func TestCancelEndsBufferedWrite(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.beginMove()
	frozen := f.freezeTenant()
	f.requireCode(pgerrcode.QueryCanceled, f.cancelUntilDone(conn, f.startSQL(conn, incrementSQL)))
	f.finishCutover(frozen)
	require.Equal(t, "0", f.queryText(conn, counterSQL))
}

func (f *fixture) cancelUntilDone(conn *pgx.Conn, result <-chan error) error {
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(20 * time.Millisecond):
			require.NoError(f.t, conn.PgConn().CancelRequest(f.ctx))
		}
	}
}
