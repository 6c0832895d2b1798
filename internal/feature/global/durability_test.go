package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestReplicaAppliesNoCommitThatTheHomesStandbyLacks(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1, Synchronous: true})
	f := newFixtureOn(t, server.NewDatabase(t), pgtest.NewDatabase(t), "", "")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users (id) VALUES (1)")
	f.requireReplicated()
	f.replica.execSQL("INSERT INTO members (org, user_id) VALUES (1, 1)")

	standby := server.ListStandbys()[0]
	require.NoError(t, standby.Stop(t.Context()))
	f.home.execSQL("SET synchronous_commit = off; DELETE FROM users")
	f.waitForError("synchronous standbys")
	f.replica.execSQL("SET lock_timeout = '10s'; UPDATE members SET org = org")
	require.Equal(t, "1", f.replica.queryText("SELECT count(*)::text FROM members"))

	require.NoError(t, standby.Start(t.Context()))
	f.requireReplicated()
	require.Equal(t, "0", f.replica.queryText("SELECT count(*)::text FROM members"))
}

func TestReplicaAppliesNoCommitThatTheHomeHasNotFlushed(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"wal_writer_delay": "10s", "autovacuum": "off"}})
	f := newFixtureOn(t, server.NewDatabase(t), pgtest.NewDatabase(t), "", "")
	f.install()
	f.startReplication()
	f.requireReplicated()
	// An asynchronous commit wakes a hibernating WAL writer, so only a later one stays unflushed.
	for range 3 {
		position := f.home.queryText("WITH inserted AS (INSERT INTO users DEFAULT VALUES RETURNING id) " +
			"SELECT pg_current_wal_insert_lsn()::text FROM inserted, set_config('synchronous_commit', 'off', true)")
		f.requireReplicated()
		require.True(t, pgtest.QueryValue[bool](t, f.home.AdminDSN, "SELECT pg_current_wal_flush_lsn() > $1::text::pg_lsn", position))
	}
}
