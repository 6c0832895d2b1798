package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const migrationSessionSQL = "SET cellshift.migration = 'run';"

// newMigrationFixture has the users 1 and 2 on both cells, a member of user 2 on the replica, and an open migration.
func newMigrationFixture(t *testing.T) *fixture {
	f := newFixture(t, "", "")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users (id, name) VALUES (1, 'ann'), (2, 'bob')")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO members (org, user_id) VALUES (1, 2)")
	f.setMigration("run")
	return f
}

func (f *fixture) setMigration(id fence.MigrationID) {
	require.NoError(f.t, fence.SetMigration(f.t.Context(), pgtest.Connect(f.t, f.replica.AdminDSN), id))
}

func TestUnmigratedHomeDoesNotUndoTheRunOfAReplica(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	const migrationSQL = migrationSessionSQL + "ALTER TABLE users ALTER name TYPE varchar(9) USING upper(name)"
	f.replica.execSQL(migrationSQL)
	f.home.execSQL("INSERT INTO users (id, name) VALUES (3, 'cy')")
	f.waitUntilCurrent()
	require.Equal(t, "ANN BOB cy", f.replica.queryText("SELECT string_agg(name, ' ' ORDER BY id) FROM users"))
	f.home.execSQL(migrationSQL)
	f.setMigration("")
	f.requireReplicated()
}

func TestMigratedDeletionDoesNotCascadeOnAReplica(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.home.execSQL(migrationSessionSQL + "DELETE FROM users WHERE id = 2")
	f.waitForError("a migration has deleted rows on the home that this cell still references")
	f.replica.execSQL(migrationSessionSQL + "UPDATE members SET user_id = 1")
	f.setMigration("")
	f.requireReplicated()
	require.Equal(t, "1", f.replica.queryText("SELECT string_agg(user_id::text, ' ') FROM members"))
}

func TestReferencedValueOfAMigrationIsNotReplaced(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	for _, cell := range []testCell{f.replica, f.home} {
		cell.execSQL(migrationSessionSQL + `ALTER TABLE users ADD token uuid UNIQUE DEFAULT gen_random_uuid();
			ALTER TABLE members ADD token uuid REFERENCES users (token); UPDATE members SET token = users.token FROM users WHERE users.id = user_id`)
	}
	f.setMigration("")
	f.waitForError("different values to the columns that the foreign key members_token_fkey")
	require.Equal(t, "bob", f.replica.queryText("SELECT name FROM members JOIN users USING (token)"))
	f.replica.execSQL("UPDATE members SET token = NULL")
	f.requireReplicated()
}

func TestMigrationCannotDeriveGlobalRowsFromAReplicasTenants(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	const derivedSQL = "UPDATE users SET name = org FROM members WHERE user_id = users.id"
	for _, sql := range []string{
		derivedSQL,
		"UPDATE users SET name = (SELECT count(*) FROM members WHERE user_id = users.id)",
		"INSERT INTO credentials SELECT user_id, 'key' FROM members",
		"DELETE FROM users WHERE NOT EXISTS (SELECT FROM members WHERE user_id = users.id)",
	} {
		require.ErrorContains(t, f.replica.trySQL(migrationSessionSQL+sql), "from tenants' rows, which the home lacks", sql)
	}
	f.replica.execSQL(migrationSessionSQL + "SET cellshift.discard_replica_writes = on;" + derivedSQL)
	f.replica.execSQL(migrationSessionSQL + "UPDATE users SET name = '' WHERE false; UPDATE members SET user_id = 1; UPDATE users SET name = upper(name); DELETE FROM members; DELETE FROM users")
}

func TestHomeRefusesTheRunOfAnotherCell(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	require.ErrorContains(t, f.home.trySQL("SET cellshift.migration = 'run@replica'; UPDATE users SET name = ''"), "the migration of another cell")
	f.home.execSQL("SET cellshift.migration = 'run@home'; UPDATE users SET name = ''")
}
