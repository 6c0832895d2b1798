package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestReplicaRefusesAMigrationsDeletionOfAReferencedRow(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.replica.execSQL("INSERT INTO tasks (org, reviewer_id) VALUES (1, 1)")
	require.ErrorContains(t, f.replica.trySQL(migrationSessionSQL+"DELETE FROM users WHERE id = 2"), "foreign key members_user_id_fkey of public.members references")
	require.ErrorContains(t, f.replica.trySQL(migrationSessionSQL+"DELETE FROM users WHERE id = 1"), "foreign key tasks_reviewer_id_fkey of public.tasks references")
	f.replica.execSQL(migrationSessionSQL + "UPDATE tasks SET reviewer_id = 2; DELETE FROM users WHERE id = 1")

	t.Log("the deletion cascades from the home, outside the migration")
	f.home.execSQL("DELETE FROM users WHERE id = 2")
	f.setMigration("")
	f.requireReplicated()
	require.Equal(t, "0", f.replica.queryText("SELECT count(*)::text FROM members"))
}

func TestReplicaRefusesAMigrationsDeletionFromAPartition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE plans (id int, region text, PRIMARY KEY (id, region)) PARTITION BY LIST (region); CREATE TABLE other_plans PARTITION OF plans DEFAULT;
		CREATE TABLE contracts (org int NOT NULL, plan_id int, region text, FOREIGN KEY (plan_id, region) REFERENCES plans ON DELETE CASCADE) PARTITION BY LIST (org);
		CREATE TABLE other_contracts PARTITION OF contracts DEFAULT;`, "  plans: global\n")
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO plans VALUES (1, 'eu'), (1, 'us')")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO contracts VALUES (1, 1, 'eu')")
	f.setMigration("run")
	require.ErrorContains(t, f.replica.trySQL(migrationSessionSQL+"DELETE FROM plans"), "the home could keep that row")
	f.replica.execSQL(migrationSessionSQL + "DELETE FROM plans WHERE region = 'us'")
}

func TestReplicaRefusesAMigrationsReferenceToAGeneratedKey(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	const (
		insertionSQL = migrationSessionSQL + "INSERT INTO users (email) SELECT 'ghost' WHERE NOT EXISTS (SELECT FROM users WHERE email = 'ghost');"
		referenceSQL = "UPDATE members SET user_id = (SELECT id FROM users WHERE email = 'ghost')"
		refusal      = "by the value that it has generated for column id"
	)
	require.ErrorContains(t, f.replica.trySQL(insertionSQL+referenceSQL), refusal)
	require.ErrorContains(t, f.replica.trySQL(insertionSQL+"COMMIT;"+referenceSQL), refusal)

	t.Log("the remedy of the hint")
	f.setMigration("")
	f.requireReplicated()
	f.home.execSQL("INSERT INTO users (id, email) VALUES (9, 'ghost')")
	f.waitUntilCurrent()
	f.setMigration("run")
	f.replica.execSQL(insertionSQL + referenceSQL)

	t.Log("existing and explicit keys are accepted beside a generated one")
	f.replica.execSQL(migrationSessionSQL + `INSERT INTO users (id) VALUES (20); INSERT INTO users (id) VALUES (20) ON CONFLICT (id) DO NOTHING; INSERT INTO users DEFAULT VALUES;
		UPDATE members SET user_id = 1; UPDATE members SET user_id = 20`)
}

func TestHomeDoesNotReplaceARowOfAnOpenMigration(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.replica.execSQL(migrationSessionSQL + "INSERT INTO users (email) VALUES ('ghost')")
	f.home.execSQL("INSERT INTO users (id, email) VALUES (3, 'stranger')")
	f.waitForError("replication continues when the migration ends")
	require.Equal(t, "ghost", f.replica.queryText("SELECT email FROM users WHERE id = 3"))
	f.setMigration("")
	f.requireReplicated()
}

func TestUnenforcedForeignKeyDoesNotStopAReplica(t *testing.T) {
	t.Parallel()
	home := pgtest.NewDatabase(t)
	if pgtest.QueryValue[int](t, home.AppDSN, "SELECT current_setting('server_version_num')::int") < 180000 {
		t.Skip("NOT ENFORCED needs PostgreSQL 18")
	}
	f := newFixtureOn(t, home, pgtest.NewDatabase(t), "ALTER TABLE users ADD UNIQUE (name); ALTER TABLE tasks ADD author text REFERENCES users (name) NOT ENFORCED;",
		"references: [{from: tasks, column: author, to: users, key: name, dangling: true}]\n")
	f.install()
	stop := f.startReplication()
	f.home.execSQL("INSERT INTO users (id, name) VALUES (1, 'old')")
	f.waitUntilCurrent()
	f.replica.execSQL("INSERT INTO tasks (org, author) VALUES (1, 'old')")
	stop()
	f.home.execSQL("ALTER TABLE users ADD note text; UPDATE users SET name = 'new'")
	f.replica.execSQL("ALTER TABLE users ADD note text")
	f.startReplication()
	f.requireReplicated()
}
