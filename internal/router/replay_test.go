package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func (f *fixture) runCutover() {
	f.publishBuffering()
	f.finishCutover(f.freezeTenant())
}

// beginKnownMove returns when the router knows that tenant 1 is moving, which it shows by opening a connection to the target.
func (f *fixture) beginKnownMove() {
	conn := f.connectClient("app@1")
	f.beginMove()
	for f.queryText(f.admins[1], "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND query ~ 'pg_type|cellshift' AND usename = 'app'") == "0" {
		f.executeSQL(conn, "SELECT 1")
	}
}

func TestTransactionWithOnlyLocksDoesNotCommitAfterTheFlip(t *testing.T) {
	commits := map[string]func(*fixture, *pgx.Conn) error{
		"simple": func(f *fixture, conn *pgx.Conn) error { return f.trySQL(conn, "COMMIT") },
		"script": func(f *fixture, conn *pgx.Conn) error { return f.trySQL(conn, "SAVEPOINT a; COMMIT") },
		"extended": func(f *fixture, conn *pgx.Conn) error {
			return conn.PgConn().ExecParams(f.ctx, "COMMIT", nil, nil, nil, nil).Read().Err
		},
	}
	for name, commit := range commits {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withPoolSize(5, 5))
			var conns []*pgx.Conn
			for _, sql := range []string{counterSQL, counterSQL + " FOR UPDATE", "SELECT pg_advisory_xact_lock(1)", "LOCK org IN SHARE MODE"} {
				conns = append(conns, f.connectClient("app@1"))
				f.executeSQL(conns[len(conns)-1], "BEGIN", sql)
			}
			serializable := f.connectClient("app@1")
			f.executeSQL(serializable, "BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT count(*) FROM item")
			f.moveTenantUnannounced()
			require.NoError(t, commit(f, conns[0]))
			require.NoError(t, commit(f, serializable))
			for _, conn := range conns[1:] {
				f.requireCode(pgerrcode.SerializationFailure, commit(f, conn))
				require.EqualValues(t, 'I', conn.PgConn().TxStatus())
				f.requireCell(1, conn)
			}
		})
	}
}

func TestTransactionThatHasOnlyReadContinuesOnTheNewOwner(t *testing.T) {
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
		t.Run(isolation, func(t *testing.T) {
			f := newFixture(t)
			f.beginKnownMove()
			conn := f.connectClient("app")
			f.executeSQL(conn, "BEGIN ISOLATION LEVEL "+isolation, "SELECT set_config('cellshift.tenant', '1', true), set_config('shop.user', '7', true)", "SAVEPOINT a")
			_, err := conn.Exec(f.ctx, counterSQL+" AND $1", true)
			require.NoError(t, err)
			f.runCutover()
			f.executeSQL(conn, "UPDATE item SET n = current_setting('shop.user')::int WHERE org_id = '1'", "RELEASE a")
			var counter int
			require.NoError(t, conn.QueryRow(f.ctx, counterSQL+" AND $1", true).Scan(&counter))
			require.Equal(t, 7, counter)
			f.executeSQL(conn, "COMMIT")
			require.Equal(t, "7", f.queryText(f.admins[1], counterSQL))
			require.Equal(t, "0", f.queryText(f.admins[0], counterSQL))
		})
	}
}

func TestTransactionWhoseResultHasChangedIsNotContinued(t *testing.T) {
	for _, statements := range [][]string{
		{"BEGIN ISOLATION LEVEL REPEATABLE READ", counterSQL},
		{"BEGIN", "SET LOCAL shop.step = 5", counterSQL},
		{"BEGIN", counterSQL + " FOR UPDATE"},
		{"BEGIN", "SELECT pg_advisory_xact_lock(1)", counterSQL},
		{"BEGIN", "DECLARE items CURSOR FOR " + counterSQL, "FETCH items"},
		{"BEGIN", "SELECT set_config('shop.count', (" + counterSQL + ")::text, true)"},
	} {
		t.Run(statements[1], func(t *testing.T) {
			f := newFixture(t)
			f.beginKnownMove()
			conn := f.connectClient("app@1")
			f.executeSQL(conn, statements...)
			_, err := conn.Prepare(f.ctx, "kept", counterSQL)
			require.NoError(t, err)
			f.runCutover()
			f.executeSQL(f.connectClient("app@1"), incrementSQL)
			f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, "UPDATE item SET n = 100 WHERE org_id = '1'"))
			f.requireCode(pgerrcode.InFailedSQLTransaction, f.trySQL(conn, counterSQL))
			tag, err := conn.Exec(f.ctx, "COMMIT")
			require.NoError(t, err)
			require.Equal(t, "ROLLBACK", tag.String())
			var counter int
			require.NoError(t, conn.QueryRow(f.ctx, "kept").Scan(&counter))
			require.Equal(t, 1, counter)
		})
	}
}

func TestTransactionIsNotContinuedAcrossARemap(t *testing.T) {
	f := newFixture(t)
	f.isRemap = true
	f.beginKnownMove()
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "BEGIN", counterSQL)
	f.runCutover()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, "UPDATE item SET n = 100 WHERE org_id = '1'"))
}

// Each statement depends on the counter, which is 0 when it first runs and 1 in the replay.
func TestReplayHidesNoDifference(t *testing.T) {
	f := newFixture(t, withPoolSize(12, 12))
	for _, cell := range f.cells {
		pgtest.Exec(t, cell.AppDSN, `CREATE TABLE log (n int);
			CREATE FUNCTION withdraw() RETURNS void LANGUAGE sql AS 'UPDATE item SET n = n - 1 WHERE n > 0';
			CREATE FUNCTION try_withdraw() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN UPDATE item SET n = n - 1 WHERE n > 0; RETURN FOUND; END'`)
	}
	f.beginKnownMove()
	const counter = "(" + counterSQL + ")"
	conns := map[string]*pgx.Conn{}
	for _, sql := range []string{
		"SELECT try_withdraw()",
		"SELECT withdraw()",
		"WITH withdrawn AS (UPDATE item SET n = n - 1 WHERE n > 0) SELECT 1",
		"WITH logged AS (INSERT INTO log SELECT 1 WHERE " + counter + " = 0) SELECT 1",
		"DO $$ BEGIN PERFORM pg_advisory_xact_lock(1) WHERE " + counter + " = 1; END $$",
		"DO $$ BEGIN RAISE NOTICE 'balance %', " + counter + "; END $$",
		"DO $$ BEGIN RAISE 'balance %', " + counter + "; END $$",
		"INSERT INTO log VALUES (1)",
	} {
		conns[sql] = f.connectClient("app@1")
		f.executeSQL(conns[sql], "BEGIN", "SAVEPOINT a")
		if err := f.trySQL(conns[sql], sql); err != nil {
			f.requireCode(pgerrcode.RaiseException, err)
			f.executeSQL(conns[sql], "ROLLBACK TO a")
		}
	}
	unchanged := f.connectClient("app@1")
	f.executeSQL(unchanged, "BEGIN", "UPDATE item SET n = 7 WHERE n = 5", "DO $$ BEGIN RAISE NOTICE 'constant'; END $$")
	f.runCutover()
	f.executeSQL(f.connectClient("app@1"), incrementSQL)
	for sql, conn := range conns {
		err := f.trySQL(conn, "SELECT 1")
		require.Error(t, err, sql)
		f.requireCode(pgerrcode.SerializationFailure, err)
		f.executeSQL(conn, "COMMIT")
	}
	f.executeSQL(unchanged, incrementSQL, "COMMIT")
	require.Equal(t, "2 0", f.queryText(f.admins[1], "SELECT concat(("+counterSQL+"), ' ', count(*)) FROM log"))
}

func TestRequestIsNotReplayedAfterItsNoticeIsDelivered(t *testing.T) {
	f := newFixture(t)
	config := f.connectClient("app@1").Config()
	notices := make(chan string, 2)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { notices <- notice.Message }
	conn, err := pgx.ConnectConfig(f.ctx, config)
	require.NoError(t, err)
	defer pg.Close(conn)
	f.beginMove()
	blocker := pgtest.Connect(t, f.cells[0].AdminDSN)
	f.executeSQL(blocker, "SELECT pg_advisory_lock(1)")
	result := f.startSQL(conn, "DO $$ BEGIN RAISE NOTICE 'declined'; PERFORM pg_advisory_xact_lock(1); "+incrementSQL+"; END $$")
	require.Equal(t, "declined", <-notices)
	f.finishCutover(f.freezeTenant())
	f.executeSQL(blocker, "SELECT pg_advisory_unlock(1)")
	f.requireCode(pgerrcode.SerializationFailure, <-result)
	require.Equal(t, "0", f.queryText(f.admins[1], counterSQL))
}

func TestReplayAfterNoticeRepeatsNoAcknowledgement(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.beginMove()
	frozen := f.freezeTenant()
	var responses []string
	result := runInBackground(func() error {
		responses = recordResponses(t, conn, []messages{newPipeline(fmt.Sprintf("DO $$ BEGIN RAISE WARNING 'starting'; %s; END $$", incrementSQL))})
		return nil
	})
	f.requireWaiting(result)
	f.finishCutover(frozen)
	require.NoError(t, <-result)
	require.Equal(t, []string{"*pgproto3.ParseComplete&{}", "*pgproto3.BindComplete&{}", "*pgproto3.NoData&{}", "DO", "ready I"}, responses[:5])
}

// An advisory lock protects something that the comparison of results cannot see.
func TestTransactionWithAnAdvisoryLockIsNotContinued(t *testing.T) {
	for _, sql := range []string{incrementSQL, "SELECT 1; " + incrementSQL} {
		t.Run(sql, func(t *testing.T) {
			f := newFixture(t)
			f.beginKnownMove()
			locking, reading := f.connectClient("app@1"), f.connectClient("app@1")
			f.executeSQL(locking, "BEGIN", "SELECT pg_advisory_xact_lock(1)")
			f.executeSQL(reading, "BEGIN", counterSQL)
			f.runCutover()
			f.executeSQL(f.connectClient("app@1"), "SELECT pg_advisory_xact_lock(1)")
			f.requireCode(pgerrcode.SerializationFailure, f.trySQL(locking, sql))
			f.executeSQL(reading, sql, "COMMIT")
		})
	}
}

func TestValueThatLastsForTheTransactionMustNotChange(t *testing.T) {
	for _, sql := range []string{"SELECT now()", "SELECT CURRENT_TIMESTAMP", "SELECT begin_request()"} {
		t.Run(sql, func(t *testing.T) {
			f := newFixture(t)
			for _, cell := range f.cells {
				pgtest.Exec(t, cell.AppDSN, "CREATE FUNCTION begin_request() RETURNS text RETURN set_config('shop.request', gen_random_uuid()::text, true)")
			}
			f.beginKnownMove()
			conn := f.connectClient("app@1")
			f.executeSQL(conn, "BEGIN", sql)
			f.runCutover()
			f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, incrementSQL))
		})
	}
}

func TestTransactionIsProbedIfTheAttemptIsUnannounced(t *testing.T) {
	const lockFunctionSQL = "CREATE FUNCTION take_lock() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(1)'"
	const lockViewSQL = "CREATE VIEW locking AS SELECT pg_advisory_xact_lock(1)::text"
	const updateFunctionSQL = "CREATE FUNCTION update_changed() RETURNS int LANGUAGE sql AS 'UPDATE item SET n = 5 WHERE n = 1 RETURNING n'"
	cases := map[string]struct {
		definition, firstSQL, lastSQL string
		isContinued                   bool
	}{
		"changed read":         {"", counterSQL, incrementSQL, false},
		"conditional write":    {"CREATE TABLE log (n int)", "WITH logged AS (INSERT INTO log SELECT n FROM item WHERE org_id = '1' AND n = 0) SELECT 1", incrementSQL, false},
		"equal read":           {"", "SELECT FROM item WHERE org_id = '1'", counterSQL, true},
		"row lock":             {"", "SELECT FROM item WHERE org_id = '1' FOR UPDATE", counterSQL, false},
		"table lock":           {"", "LOCK org IN SHARE MODE", counterSQL, false},
		"notification":         {"", "NOTIFY jobs", counterSQL, false},
		"notifying view":       {"CREATE FUNCTION send() RETURNS int LANGUAGE plpgsql AS 'BEGIN NOTIFY jobs; RETURN 1; END'; CREATE VIEW sending AS SELECT send()", "TABLE sending", "COMMIT", false},
		"unused lock function": {lockFunctionSQL, "SELECT 1", incrementSQL, true},
		"advisory lock":        {"", "SELECT pg_advisory_xact_lock(1)", counterSQL, false},
		"lock function":        {lockFunctionSQL, "SELECT take_lock()", counterSQL, false},
		"lock view":            {lockViewSQL, "TABLE locking", incrementSQL, false},
		"update of no row":     {"", "UPDATE item SET n = 5 WHERE n = 1", incrementSQL, false},
		"update in function":   {updateFunctionSQL, "SELECT update_changed()", incrementSQL, false},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, cell := range f.cells {
				pgtest.Exec(t, cell.AppDSN, "DROP PROCEDURE insert_two; "+test.definition)
			}
			f.beginKnownMove()
			f.authority.stopServer()
			conn := f.connectClient("app@1")
			f.executeSQL(conn, "BEGIN", test.firstSQL)
			f.sealTenant(f.freezeTenant())
			f.activateTenant()
			f.executeSQL(f.admins[1], incrementSQL)
			if test.isContinued {
				f.executeSQL(conn, test.lastSQL, "COMMIT")
			} else {
				f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, test.lastSQL))
			}
		})
	}
}
