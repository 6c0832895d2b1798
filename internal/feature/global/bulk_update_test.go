package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestBulkUpdateBlocksOnlyReferencesToRowsWithANewUniqueValue(t *testing.T) {
	t.Parallel()
	const gateLockSQL = "pg_advisory_lock(42)"
	f := newFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, login_count int); INSERT INTO accounts SELECT number, number FROM generate_series(1, 1200) number;
		CREATE TABLE zones (id int PRIMARY KEY);
		CREATE FUNCTION wait_for_test() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS 'BEGIN PERFORM `+gateLockSQL+`; RETURN NULL; END';
		CREATE TRIGGER wait_for_test AFTER INSERT ON zones EXECUTE FUNCTION wait_for_test(); ALTER TABLE zones ENABLE REPLICA TRIGGER wait_for_test`, "  accounts: global\n  zones: global\n")
	f.install()
	f.startReplication()
	f.waitUntilCurrent()
	gate := pgtest.Connect(t, f.replica.AdminDSN)
	_, err := gate.Exec(t.Context(), "SELECT "+gateLockSQL)
	require.NoError(t, err)
	// The batch writes its tables in the order of their names, so it waits with all of its locks on accounts.
	f.home.execSQL("UPDATE accounts SET login_count = 1, email = CASE WHEN id % 400 = 0 THEN 'new ' || id ELSE email END; INSERT INTO zones VALUES (1)")
	require.Eventually(t, func() bool {
		var isWaiting bool
		return gate.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))").Scan(&isWaiting) == nil && isWaiting
	}, testTimeout, minPollInterval)
	require.Equal(t, "1197", f.replica.queryText("SELECT count(*)::text FROM (SELECT FROM accounts FOR KEY SHARE SKIP LOCKED) AS referenceable"))

	require.NoError(t, gate.Close(t.Context()))
	f.waitUntilCurrent()
	const accountsSQL = "SELECT md5(string_agg(accounts::text, ' ' ORDER BY id)) FROM accounts"
	require.Equal(t, f.home.queryText(accountsSQL), f.replica.queryText(accountsSQL))
}
