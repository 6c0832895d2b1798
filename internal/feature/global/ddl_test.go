package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// No test of this file calls install between a migration and the writes that follow it.

const (
	teamForeignKeySQL = "ALTER TABLE members ADD team_id int REFERENCES teams ON DELETE CASCADE; UPDATE members SET team_id = id"
	memberIDsSQL      = "SELECT coalesce(string_agg(id::text, ' ' ORDER BY id), '') FROM members"
)

// newTeamFixture has the unreferenced global teams 1 and 2, and on the replica the members 1 and 2 of the users 1 and 2.
func newTeamFixture(t *testing.T) (f *fixture, stopReplication func()) {
	f = newFixture(t, "CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1), (2); INSERT INTO users VALUES (1), (2)", "  teams: global\n")
	f.install()
	stopReplication = f.startReplication()
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members VALUES (1, 1, 1), (2, 1, 2)")
	return f, stopReplication
}

func TestDeletionRunsTheActionOfAForeignKeyThatOnlyTheReplicaHas(t *testing.T) {
	t.Parallel()
	f, _ := newTeamFixture(t)
	f.replica.execSQL(teamForeignKeySQL)
	f.home.execSQL("DELETE FROM teams WHERE id = 1")
	f.waitUntilCurrent()
	require.Equal(t, "2", f.replica.queryText(memberIDsSQL))

	f.home.execSQL("UPDATE teams SET id = 3")
	f.waitForError("the home lacks rows that are referenced")
	require.Equal(t, "2", f.replica.queryText(memberIDsSQL))
}

func TestFirstForeignKeyProtectsAGlobalTableAtOnce(t *testing.T) {
	t.Parallel()
	f, _ := newTeamFixture(t)
	f.replica.execSQL(teamForeignKeySQL)
	f.home.execSQL(teamForeignKeySQL)
	requireRefusal(t, f.home.trySQL("UPDATE teams SET id = id + 2"), "cannot change")
	f.home.execSQL("DELETE FROM teams WHERE id = 1")
	requireRefusal(t, f.home.trySQL("INSERT INTO teams VALUES (1)"), reusedKeyMessage)
	f.waitUntilCurrent()
	require.Equal(t, "2", f.replica.queryText(memberIDsSQL))

	f.home.execSQL("ALTER TABLE members DROP team_id")
	f.install()
	f.home.execSQL("UPDATE teams SET id = id + 2")
}

func TestDeletionsReachTheTableThatReplacesAGlobalOne(t *testing.T) {
	t.Parallel()
	const foreignKeysSQL = `ALTER TABLE members DROP CONSTRAINT IF EXISTS members_user_id_fkey, ADD FOREIGN KEY (user_id) REFERENCES users ON DELETE CASCADE;`
	for name, migrationSQL := range map[string]string{
		"drop": `CREATE TABLE new_users (LIKE users INCLUDING ALL); INSERT INTO new_users TABLE users; DROP TABLE users CASCADE; ALTER TABLE new_users RENAME TO users;`,
		"rename": `ALTER TABLE users RENAME TO old_users; CREATE TABLE users (LIKE old_users, PRIMARY KEY (id)) PARTITION BY RANGE (id);
			CREATE TABLE all_users PARTITION OF users DEFAULT; INSERT INTO users TABLE old_users;`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := newTeamFixture(t)
			f.tenancyFile += "  old_users: global\n"
			f.setMigration("run")
			f.replica.execSQL(migrationSQL + foreignKeysSQL)
			f.home.execSQL("DELETE FROM users WHERE id = 1")
			f.waitForError("replaced")
			f.home.execSQL(migrationSQL + foreignKeysSQL)
			f.home.execSQL("DELETE FROM users WHERE id = 2")
			requireRefusal(t, f.home.trySQL("INSERT INTO users (id) VALUES (1)"), reusedKeyMessage)
			f.setMigration("")
			f.install()
			f.requireReplicated()
			require.Empty(t, f.replica.queryText(memberIDsSQL))
		})
	}
}

func TestGlobalTableCanBecomeAPartitionOfItsReplacement(t *testing.T) {
	t.Parallel()
	f, _ := newTeamFixture(t)
	for _, cell := range []testCell{f.replica, f.home} {
		cell.execSQL(`ALTER TABLE teams RENAME TO old_teams; CREATE TABLE teams (id int PRIMARY KEY) PARTITION BY RANGE (id); ALTER TABLE teams ATTACH PARTITION old_teams DEFAULT`)
	}
	f.home.execSQL("DELETE FROM teams WHERE id = 1; INSERT INTO teams VALUES (3)")
	f.install()
	f.home.execSQL("INSERT INTO teams VALUES (4)")
	f.waitUntilCurrent()
	require.Equal(t, "2 3 4", f.replica.queryText("SELECT string_agg(id::text, ' ' ORDER BY id) FROM teams"))
}

func TestOpenSessionsSurviveAWidenedKey(t *testing.T) {
	t.Parallel()
	f, stopReplication := newTeamFixture(t)
	home, replica := pgtest.Connect(t, f.home.AppDSN), pgtest.Connect(t, f.replica.AppDSN)
	_, err := home.Exec(t.Context(), "INSERT INTO users VALUES (3)")
	require.NoError(t, err)
	_, err = replica.Exec(t.Context(), "INSERT INTO members VALUES (3, 1, 1)")
	require.NoError(t, err)
	stopReplication()
	for _, cell := range []testCell{f.replica, f.home} {
		cell.execSQL("ALTER TABLE users ALTER id TYPE bigint; ALTER TABLE members ALTER user_id TYPE bigint")
	}
	_, err = home.Exec(t.Context(), "INSERT INTO users VALUES (4)")
	require.NoError(t, err)
	_, err = replica.Exec(t.Context(), "INSERT INTO members VALUES (4, 1, 4)")
	require.ErrorContains(t, err, "have not caught up with their home", "the reference waits for the stopped replicator")
}
