package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestDeletionAfterItsKeyHasSwappedNamesSparesOtherRows(t *testing.T) {
	t.Parallel()
	const swapSQL = "ALTER TABLE teams RENAME id TO swapped; ALTER TABLE teams RENAME code TO id; ALTER TABLE teams RENAME swapped TO code;"
	f := newFixture(t, `CREATE TABLE teams (id int PRIMARY KEY, code int, name text); INSERT INTO teams VALUES (1, 2, 'first'), (2, 3, 'second'), (3, 1, 'kept');
		CREATE TABLE seats (org int, team_id int REFERENCES teams ON DELETE CASCADE); INSERT INTO seats VALUES (1, 1), (1, 2), (1, 3)`, "  teams: global\n")
	f.install()
	stopReplication := f.startReplication()
	f.waitUntilCurrent()
	stopReplication()
	f.setMigration("run")
	f.replica.execSQL(swapSQL)
	f.home.execSQL("DELETE FROM teams WHERE name = 'first'")
	f.startReplication()
	f.waitForError("its key has changed")
	f.home.execSQL(swapSQL)
	requireRefusal(t, f.home.trySQL("DELETE FROM teams WHERE name = 'second'"), "have exchanged their names")
	f.setMigration("")
	f.install()
	f.home.execSQL("DELETE FROM teams WHERE name = 'second'")
	f.waitUntilCurrent()
	require.Equal(t, "kept", f.replica.queryText("SELECT string_agg(name, ' ') FROM seats JOIN teams ON code = team_id"))
}

func TestRestoredTombstoneThatOutlivesItsTokenIsNotRepeated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "INSERT INTO users VALUES (1)", "")
	f.install()
	stopReplication := f.startReplication()
	f.waitUntilCurrent()
	f.home.execSQL("DELETE FROM users")
	f.releaseKeys("users")
	f.home.execSQL("INSERT INTO users VALUES (1)")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members VALUES (1, 1, 1)")
	stopReplication()
	t.Log("61 days later, the replica has pruned its tokens, and the home is restored from a dump")
	pgtest.Exec(t, f.replica.AdminDSN, "DELETE FROM cellshift.global_change")
	pgtest.Exec(t, f.home.AdminDSN, `DELETE FROM cellshift.global_change WHERE NOT is_tombstone; UPDATE cellshift.global_change SET created_at = now() - interval '61 days';
		UPDATE cellshift.global_checkpoint SET system_id = 0`)
	f.install()
	f.startReplication()
	f.requireReplicated()
	require.Equal(t, "1", f.replica.queryText(memberIDsSQL))
}
