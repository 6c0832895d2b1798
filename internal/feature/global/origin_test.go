package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestConsumerOfAReplicaGetsOnlyTheEffectsOfDeletions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, creditSchemaSQL+ownMemberSQL+formatTriggerSQL("TRIGGER z BEFORE DELETE ON users FOR EACH ROW", "INSERT INTO deposits VALUES (NULL);"), creditRules)
	f.install()
	f.startReplication()
	f.waitUntilCurrent()
	consumer := pgtest.Connect(t, f.replica.AdminDSN)
	_, err := consumer.Exec(t.Context(), "SELECT pg_create_logical_replication_slot('consumer_' || pg_backend_pid(), 'test_decoding', true)")
	require.NoError(t, err)
	for _, sql := range []string{"INSERT INTO users VALUES (2)", "UPDATE users SET name = 'a'", "DELETE FROM users; INSERT INTO users VALUES (3)"} {
		f.home.execSQL(sql)
		f.requireReplicated()
	}
	f.replica.execSQL("SET synchronous_commit = on; INSERT INTO deposits VALUES (NULL)")
	var changes []string
	require.NoError(t, consumer.QueryRow(t.Context(), `SELECT ARRAY(SELECT substring(data FROM '^table public[.](\w+: \w+)')
		FROM pg_logical_slot_get_changes('consumer_' || pg_backend_pid(), NULL, NULL, 'only-local', 'on') WHERE data LIKE 'table public.%')`).Scan(&changes))
	require.Equal(t, []string{"deposits: INSERT", "deposits: INSERT", "members: DELETE", "badges: DELETE", "deposits: INSERT"}, changes)
}
