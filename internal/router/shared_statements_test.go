package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// After an invalidation, the server converts a prepared statement's constants again, under the settings of whoever runs it next.
func TestSharedStatementKeepsNoConstantOfAnotherClientsTimeZone(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	const epochSQL = "SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int FROM org LIMIT 1"
	queryEpoch := func(conn *pgx.Conn) (epoch int) {
		require.NoError(t, conn.QueryRow(f.ctx, epochSQL).Scan(&epoch))
		return epoch
	}
	for _, assignment := range []string{"SET TIME ZONE 'Asia/Tokyo'; BEGIN", "BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'"} {
		changing, other := f.connectClient("app@1", "timezone", "UTC"), f.connectClient("app@2", "timezone", "UTC")
		require.Zero(t, queryEpoch(changing))
		require.Zero(t, queryEpoch(other))
		pgtest.Exec(t, f.cells[0].AppDSN, "GRANT SELECT ON org TO PUBLIC")
		f.executeSQL(changing, assignment)
		require.Equal(t, -9*3600, queryEpoch(changing))
		f.executeSQL(changing, "COMMIT")
		require.Zero(t, queryEpoch(other), assignment)
	}
}

func TestFunctionKeepsNoConstantOfAnotherClientsTimeZone(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	pgtest.Exec(t, f.cells[0].AppDSN, `CREATE FUNCTION get_epoch() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN extract(epoch FROM '1970-01-01'::timestamptz); END $$`)
	require.Equal(t, "-32400", f.queryText(f.connectClient("app@1", "timezone", "Asia/Tokyo"), "SELECT get_epoch()"))
	changing, other := f.connectClient("app@1", "timezone", "UTC"), f.connectClient("app@2", "timezone", "UTC")
	require.Equal(t, "0", f.queryText(other, "SELECT get_epoch()"))
	f.executeSQL(changing, "DISCARD PLANS", "BEGIN", "SET LOCAL TIME ZONE 'Asia/Tokyo'", "SELECT get_epoch()", "COMMIT")
	require.Equal(t, "0", f.queryText(other, "SELECT get_epoch()"))
}
