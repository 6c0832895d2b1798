package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const (
	editsSetting = "cellshift.edit_query_strings"
	// auditSQL records the text and the tenant that a deferred trigger sees.
	auditSQL = `CREATE TABLE audit (id serial, statement text); CREATE FUNCTION increment() RETURNS void LANGUAGE sql AS $$` + incrementSQL + `$$;
		CREATE FUNCTION record_statement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO audit (statement) VALUES (current_setting('cellshift.tenant') || ' ' || current_query()); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER record_statement AFTER INSERT OR UPDATE ON item INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_statement()`
	lastAuditSQL = "SELECT statement FROM audit ORDER BY id DESC LIMIT 1"
)

// In these requests, # stands for a write. The last one of each case commits it.
func TestTriggerSeesTheTextThatTheClientHasSent(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, auditSQL)
	for _, isMoving := range []bool{false, true} {
		if isMoving {
			f.beginKnownMove()
		}
		f.startRouter()
		conn := f.connectClient("app@1", "work_mem", "9MB")
		for _, requests := range [][]string{
			{"SELECT increment(), pg_notify('jobs', '')"},
			{"#"},
			{"#; SELECT 1"},
			{"SELECT FROM item FOR UPDATE; NOTIFY jobs; # -- comment"},
			{"SET LOCAL cellshift.tenant = '1'; #"},
			{"SET work_mem = '5MB'; #; RESET work_mem"},
			{"BEGIN; #; COMMIT"},
			{"BEGIN ISOLATION LEVEL SERIALIZABLE; LOCK item; #; COMMIT"},
			{"BEGIN; SELECT 1; ROLLBACK; BEGIN; SAVEPOINT a; #; ROLLBACK TO a; #; COMMIT"},
			{"BEGIN", "SAVEPOINT a", "SET TRANSACTION READ WRITE; ROLLBACK TO a; #; COMMIT"},
			{"BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; #; COMMIT"},
			{"BEGIN; SELECT 1", "COMMIT; #"},
			{"BEGIN; SELECT 1", "ROLLBACK; #"},
			{"BEGIN; #", "SAVEPOINT a; COMMIT"},
		} {
			var sql string
			for _, template := range requests {
				sql = strings.ReplaceAll(template, "#", incrementSQL)
				f.executeSQL(conn, sql)
			}
			require.EqualValues(t, 'I', conn.PgConn().TxStatus(), requests)
			require.Equal(t, "1 "+sql, f.queryText(f.admins[0], lastAuditSQL), requests)
			require.Equal(t, "9MB", f.queryText(conn, "SHOW work_mem"), requests)
		}
		const copySQL = "COPY item (org_id, id) FROM STDIN"
		_, err := conn.PgConn().CopyFrom(f.ctx, strings.NewReader(fmt.Sprintf("1\t%d\n", 10+len(fmt.Sprint(isMoving)))), copySQL)
		require.NoError(t, err)
		require.Equal(t, "1 "+copySQL, f.queryText(f.admins[0], lastAuditSQL))
	}
}

func TestStringThatNeedsAnEditIsRefusedUntilTheClientAllowsIt(t *testing.T) {
	f := newFixture(t)
	conn, edited := f.connectClient("app@1", "work_mem", "9MB"), f.connectClient("app@1", "work_mem", "9MB", editsSetting, "on")
	for _, requests := range [][]string{
		{"RESET ALL; " + incrementSQL},
		{"RESET work_mem; " + incrementSQL},
		{"SELECT set_config(lower('shop.name'), 'x', true); " + incrementSQL},
		{"BEGIN; SAVEPOINT a; SELECT 1", "ROLLBACK TO a; " + incrementSQL + "; COMMIT"},
		{"BEGIN; SAVEPOINT b; SELECT 1", "SAVEPOINT a; SAVEPOINT b; ROLLBACK TO a; ROLLBACK TO b; " + incrementSQL + "; COMMIT"},
		{"BEGIN", "LOCK org", "LOCK item; " + incrementSQL + "; COMMIT"},
	} {
		last, counter := len(requests)-1, f.queryText(f.admins[0], counterSQL)
		f.executeSQL(conn, requests[:last]...)
		err := f.trySQL(conn, requests[last])
		f.requireCode(pgerrcode.FeatureNotSupported, err)
		require.ErrorContains(t, err, "must run a statement of its own")
		f.executeSQL(conn, "COMMIT")
		require.Equal(t, counter, f.queryText(f.admins[0], counterSQL))
		f.executeSQL(edited, requests...)
		require.NotEqual(t, counter, f.queryText(f.admins[0], counterSQL))
	}
	// The strings with which Npgsql and asyncpg reset a connection.
	f.executeSQL(conn, "SET SESSION AUTHORIZATION DEFAULT;RESET ALL;CLOSE ALL;UNLISTEN *;SELECT pg_advisory_unlock_all();DISCARD SEQUENCES;DISCARD TEMP",
		"SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;")
}

func TestStringWhoseGuardFailsLeavesItsTransactionFailed(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.executeSQL(f.admins[0], `CREATE OR REPLACE FUNCTION cellshift.admit_tenant(tenant text, max_wait_ms integer, minimum_epoch bigint) RETURNS text
		LANGUAGE plpgsql AS $$ BEGIN RAISE query_canceled; END $$`)
	for sql, status := range map[string]byte{"BEGIN; SELECT 1": 'E', "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1": 'E', "BEGIN; SELECT 1; COMMIT; SELECT 2": 'I'} {
		f.requireCode(pgerrcode.QueryCanceled, f.trySQL(conn, sql))
		require.Equal(t, status, conn.PgConn().TxStatus(), sql)
		f.executeSQL(conn, "ROLLBACK")
		require.EqualValues(t, 'I', conn.PgConn().TxStatus(), sql)
	}
}

func TestRequestThatOutlastsACutoverReportsItsNotification(t *testing.T) {
	for name, test := range map[string]struct{ sql, code string }{
		"string":               {"SELECT pg_advisory_xact_lock(1); COMMIT; NOTIFY jobs", pgerrcode.ObjectNotInPrerequisiteState},
		"procedure":            {"DO 'BEGIN PERFORM pg_advisory_xact_lock(1); COMMIT; NOTIFY jobs; END'", pgerrcode.ObjectNotInPrerequisiteState},
		"string that reads":    {"SELECT pg_advisory_xact_lock(1); COMMIT; " + counterSQL, ""},
		"procedure that reads": {"DO 'BEGIN PERFORM pg_advisory_xact_lock(1); COMMIT; PERFORM FROM item; END'", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			blocker := pgtest.Connect(t, f.cells[0].AdminDSN)
			f.executeSQL(blocker, "SELECT pg_advisory_lock(1)")
			result := f.startSQL(f.connectClient("app@1"), test.sql)
			f.waitForActivity(0, "wait_event = 'advisory'")
			f.moveTenant()
			f.executeSQL(blocker, "SELECT pg_advisory_unlock(1)")
			if test.code == "" {
				require.NoError(t, <-result)
			} else {
				f.requireCode(test.code, <-result)
			}
		})
	}
}
