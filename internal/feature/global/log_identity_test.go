package global

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicaOfAnEarlierLogRevivesNoRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1, 'deleted'), (2, 'kept')")
	f.requireReplicated()
	stop()
	f.home.execSQL("DELETE FROM users WHERE id = 1")
	t.Log("the home starts another log, and the replica misses that, like a backup")
	require.NoError(t, Uninstall(t.Context(), f.openMember(f.home).Conn))
	f.install()

	f.startReplication()
	f.waitForError("which the home lacks and may have deleted")
	require.Equal(t, "kept", f.home.queryText("SELECT string_agg(email, ' ') FROM users"))
	_, err := f.openMember(f.replica).Conn.Exec(t.Context(), "SET cellshift.mover = on; SET session_replication_role = replica; DELETE FROM public.users WHERE id = 1")
	require.NoError(t, err)
	f.requireReplicated()
}
