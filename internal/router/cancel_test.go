package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// The guard's exception handler stands for a server that discards the signal between two messages, which a test cannot time.
func TestCancellationThatPrecedesTheStatementIsRepeated(t *testing.T) {
	runInBothProtocols(t, func(f *fixture, runSQL func(*pgx.Conn, string) error) {
		f.executeSQL(f.admins[0], `CREATE OR REPLACE FUNCTION cellshift.admit_tenant(tenant text, max_wait_ms integer, minimum_epoch bigint) RETURNS text
			LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(100); EXCEPTION WHEN query_canceled THEN RETURN NULL; END $$`)
		conn := f.connectClient("app@1")
		result := runInBackground(func() error { return runSQL(conn, "SELECT pg_sleep(10)") })
		f.waitForActivity(0, "wait_event = 'PgSleep'")
		require.NoError(f.t, conn.PgConn().CancelRequest(f.ctx))
		f.requireCode(pgerrcode.QueryCanceled, <-result)
	})
}

func TestErrorOfTheNewOwnersGuardFailsTheOpenTransaction(t *testing.T) {
	runInBothProtocols(t, func(f *fixture, runSQL func(*pgx.Conn, string) error) {
		conn := f.connectClient("app@1")
		f.executeSQL(conn, "BEGIN", "SAVEPOINT before_write")
		f.moveTenantUnannounced()
		definition := f.queryText(f.admins[1], "SELECT pg_get_functiondef('cellshift.admit_tenant'::regproc)")
		f.executeSQL(f.admins[1], `CREATE OR REPLACE FUNCTION cellshift.admit_tenant(tenant text, max_wait_ms integer, minimum_epoch bigint) RETURNS text
			LANGUAGE plpgsql AS $$ BEGIN RAISE query_canceled; END $$`)
		f.requireCode(pgerrcode.QueryCanceled, runSQL(conn, incrementSQL))
		require.EqualValues(f.t, 'E', conn.PgConn().TxStatus())
		f.executeSQL(f.admins[1], definition)
		f.requireCode(pgerrcode.InFailedSQLTransaction, runSQL(conn, incrementSQL))
		f.executeSQL(conn, "ROLLBACK")
		require.Equal(f.t, "0", f.queryText(conn, counterSQL))
	})
}
