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
