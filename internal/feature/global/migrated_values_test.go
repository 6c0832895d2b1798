package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestReplicatedUpdateKeepsTheColumnsThatTheRunHasChanged(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.replica.execSQL(migrationSessionSQL + "UPDATE users SET name = upper(name)")
	f.home.execSQL("UPDATE users SET email = id; UPDATE users SET name = 'robert' WHERE id = 2")
	f.waitUntilCurrent()
	require.Equal(t, "(1,1,ANN,) (2,2,robert,)", f.replica.queryText("SELECT string_agg(users::text, ' ' ORDER BY id) FROM users"))
	f.setMigration("")
	f.requireReplicated()
}

func TestCopiedIdentifierIsNotReplaced(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	for _, cell := range []testCell{f.replica, f.home} {
		cell.execSQL(migrationSessionSQL + "ALTER TABLE users ADD token uuid; UPDATE users SET token = gen_random_uuid(); ALTER TABLE members ADD holder uuid")
		cell.execSQL(migrationSessionSQL + "UPDATE members SET holder = token FROM users WHERE users.id = user_id")
		f.waitUntilCurrent()
	}
	f.setMigration("")
	f.waitForError(`different values to column token, and column "holder"`)
	require.Equal(t, "bob", f.replica.queryText("SELECT name FROM members JOIN users ON token = holder"))
	f.replica.execSQL("UPDATE members SET holder = NULL")
	f.requireReplicated()
}

func TestMigratedKeyChangeDoesNotCascadeOnAReplica(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.replica.execSQL("ALTER TABLE members DROP CONSTRAINT members_user_id_fkey, ADD FOREIGN KEY (user_id) REFERENCES users ON UPDATE CASCADE")
	requireRefusal(t, f.replica.trySQL(migrationSessionSQL+"UPDATE users SET id = id + 100"), "the home refuses that change")
	f.replica.execSQL(migrationSessionSQL + "UPDATE users SET id = id, name = ''")
}

func TestJoiningReplicaRevivesNoRowWhoseDeletionIsPruned(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "INSERT INTO users VALUES (1); INSERT INTO credentials VALUES (1, 'revoked')", "")
	f.install()
	f.home.execSQL("DELETE FROM credentials")
	f.pruneLog(DefaultRetention.TombstoneAge)
	f.startReplication()
	f.waitForError("may have deleted")
	f.releaseKeys("credentials")
	f.requireReplicated()
	require.Equal(t, "revoked", f.home.queryText("SELECT kind FROM credentials"))
}

func TestUpdateAfterTheHomesRunIsReplicated(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	for _, cell := range []testCell{f.replica, f.home} {
		cell.execSQL(migrationSessionSQL + "ALTER TABLE users ADD workspace uuid; UPDATE users SET name = 'admin', workspace = md5('1')::uuid")
	}
	f.waitUntilCurrent()
	f.home.execSQL("UPDATE users SET name = 'ann', workspace = md5('2')::uuid WHERE id = 1")
	f.requireReplicated()
	f.setMigration("")
	f.requireReplicated()
	require.NoError(t, CheckDiscardedWrites(t.Context(), pgtest.Connect(t, f.replica.AdminDSN)))
}

func TestUpdatedUUIDIsNoGeneratedIdentifier(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `ALTER TABLE users ADD workspace uuid; INSERT INTO users (id, workspace) VALUES (1, md5('1')::uuid);
		CREATE TABLE workspaces (id uuid, org int); INSERT INTO workspaces VALUES (md5('1')::uuid, 1)`, "")
	f.install()
	stopReplication := f.startReplication()
	f.waitUntilCurrent()
	stopReplication()
	for _, cell := range []testCell{f.replica, f.home} {
		cell.execSQL("ALTER TABLE users ADD nickname text")
	}
	f.home.execSQL("UPDATE users SET workspace = md5('2')::uuid")
	f.startReplication()
	f.requireReplicated()
}
