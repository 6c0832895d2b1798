package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestNewTableIsFencedFromFirstRow(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, "", "")
	f.requireLogged("CREATE TABLE label (org_id int, id int, name text, PRIMARY KEY (name, id)); INSERT INTO label VALUES (1, 5, 'a'), (2, 6, 'b')", "r 1 label a 5")
	f.requireLogged("CREATE TABLE late (id int); ALTER TABLE late ADD org_id int; ALTER TABLE late ADD PRIMARY KEY (id); INSERT INTO late VALUES (7, 1)", "r 1 late 7")
	f.requireLogged("CREATE TEMPORARY TABLE scratch (org_id int); INSERT INTO scratch VALUES (1)")
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))

	f.execute(f.app, `CREATE TABLE copied AS SELECT id, org_id FROM project;
		CREATE SCHEMA extra CREATE TABLE item (org_id int);
		CREATE TABLE event (org_id int, month int) PARTITION BY LIST (month); CREATE TABLE event_1 PARTITION OF event DEFAULT;
		CREATE TABLE unrelated (id int); INSERT INTO unrelated VALUES (1)`)
	for range 2 {
		f.requireRefused(fence.StateSealed, "DELETE FROM label", "TRUNCATE label", "DELETE FROM copied", "INSERT INTO extra.item VALUES (1)", "INSERT INTO event VALUES (1, 1)")
		f.execute(f.app, "INSERT INTO event VALUES (2, 1); UPDATE label SET id = id + 1 WHERE org_id = 2")
		f.install()
	}
}

func TestSuperuserCanAddEventTriggersForUnprivilegedRole(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	f := newFixtureIn(t, useUnprivilegedRole(t, database), "", "")
	pgtest.Exec(t, database.AdminDSN, "SELECT cellshift.create_event_triggers()")
	f.install()
	f.moveAway()
	f.execute(f.app, "CREATE TABLE label (org_id int)")
	f.requireRefused(fence.StateSealed, "INSERT INTO label VALUES (1)")
	require.NoError(t, fence.Uninstall(f.ctx, f.admin))
}

func TestInstallWithOlderSchemaKeepsFenceOfNewTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	f.execute(f.app, "CREATE TABLE label (org_id int)")
	require.NoError(t, fence.Install(f.ctx, f.admin, f.schema, "cell-1"))
	f.requireRefused(fence.StateSealed, "INSERT INTO label VALUES (1)")
}

func TestMigrationsOfEqualTablesDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	migration := f.connectApp("BEGIN; CREATE TABLE first_label (org_id int)")
	f.execute(f.app, "SET LOCAL lock_timeout = '1s'; CREATE TABLE second_label (org_id int)")
	f.install()
	f.execute(migration, "COMMIT")
	f.requireRefused(fence.StateSealed, "INSERT INTO first_label VALUES (1)", "INSERT INTO second_label VALUES (1)")
}

func TestFenceDoesNotDependOnApplicationTypes(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, `CREATE DOMAIN org_key AS bigint NOT NULL; CREATE TYPE color AS ENUM ('red', 'blue');
		CREATE TABLE label (color color PRIMARY KEY, org_id org_key, n int)`, "")
	for _, migration := range []string{"", "ALTER TABLE label ALTER color TYPE text, ALTER org_id TYPE int; DROP TYPE color, org_key"} {
		f.execute(f.app, migration)
		f.requireLogged("INSERT INTO label VALUES ('red', 1), ('blue', 2); UPDATE label SET n = 1", "r 1 label red", "r 1 label red")
		f.requireLogged("DELETE FROM label WHERE org_id = 2; UPDATE label SET color = 'blue'", "r 1 label red", "r 1 label blue")
		f.requireLogged("DELETE FROM label", "r 1 label blue")
	}
}

func TestMigrationWaitsForFreeze(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	frozen := f.freeze(1)
	f.execute(f.app, "CREATE TEMPORARY TABLE scratch (org_id int); SET cellshift.max_wait_ms = 0")
	migration := f.startBlockedSQL(f.app, "ALTER TABLE project ALTER n TYPE bigint USING n + 1")
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	require.NoError(t, <-migration)
}

const (
	treeTable = `CREATE TABLE folder (id int PRIMARY KEY, parent_id int, org_id int, n int);
		INSERT INTO folder VALUES (1, NULL, 1), (2, 1, NULL), (3, NULL, 2), (4, 3, NULL)`
	treeRule = "  public.folder: {any_of: [{parent: {column: parent_id, table: public.folder}}, {column: org_id}]}"
)

// Each migration runs while the tenancy file and the sessions' cached plans are unchanged.
var migrations = []struct{ name, sql, tenantWrite, neighbourWrite, message string }{
	{"rename owner column", "ALTER TABLE project RENAME org_id TO \"new 'name\"", tenantWrite, neighbourWrite, "r 1 project 10"},
	{"rename key column", "ALTER TABLE project RENAME id TO number", "UPDATE project SET n = 1 WHERE number = 10", "UPDATE project SET n = 1 WHERE number = 20", "r 1 project 10"},
	{"retype columns", "ALTER TABLE note DROP CONSTRAINT note_project_id_fkey; ALTER TABLE project ALTER org_id TYPE int, ALTER id TYPE numeric", tenantWrite, neighbourWrite, "r 1 project 10"},
	{"rename table", "ALTER TABLE project RENAME TO repository", "UPDATE repository SET n = 1 WHERE id = 10", "UPDATE repository SET n = 1 WHERE id = 20", "r 1 repository 10"},
	{"rename ancestor", "ALTER TABLE project RENAME TO repository; ALTER TABLE repository RENAME org_id TO owner_id; ALTER TABLE note RENAME project_id TO repository_id",
		"UPDATE attachment SET n = 1 WHERE id = 1000", "INSERT INTO attachment SELECT max(id) + 1, 200 FROM attachment", "r 1 attachment 1000"},
	{"move ancestor to schema", "CREATE SCHEMA moved; ALTER TABLE project SET SCHEMA moved; ALTER SCHEMA moved RENAME TO renamed",
		"UPDATE note SET n = 1 WHERE id = 100", "UPDATE note SET n = 1 WHERE id = 200", "r 1 note 100"},
	{"swap owner column", "ALTER TABLE project ADD wide bigint DEFAULT 2; ALTER TABLE project ALTER wide TYPE bigint USING org_id; ALTER TABLE project DROP org_id; ALTER TABLE project RENAME wide TO org_id",
		"UPDATE note SET n = 1 WHERE id = 100", neighbourWrite, "r 1 note 100"},
	{"drop key column", "ALTER TABLE attachment DROP id", "UPDATE attachment SET n = 1 WHERE note_id = 100", "UPDATE attachment SET n = 1 WHERE note_id = 200", "r 1 attachment "},
	{"drop parent table", "DROP TABLE note", tenantWrite, "INSERT INTO attachment SELECT max(id) + 1, 200 FROM attachment", "r 1 project 10"},
	{"rename column of tree", "ALTER TABLE folder RENAME parent_id TO above_id", "UPDATE folder SET n = 1 WHERE id = 2", "UPDATE folder SET n = 1 WHERE id = 4", "r 1 folder 2"},
	{"rename key of shared table", "ALTER TABLE account RENAME id TO number", tenantWrite, "DELETE FROM account WHERE number = 9; UPDATE account SET name = 'c'", "r 1 project 10"},
}

func TestMigrationsKeepWritesWorkingAndFenced(t *testing.T) {
	t.Parallel()
	for mode, newDatabase := range map[string]func(*testing.T) pgtest.Database{
		"with event trigger":    func(t *testing.T) pgtest.Database { return pgtest.NewDatabase(t) },
		"without event trigger": newUnprivilegedDatabase,
	} {
		for _, migration := range migrations {
			t.Run(mode+"/"+migration.name, func(t *testing.T) {
				t.Parallel()
				f := newFixtureIn(t, newDatabase(t), treeTable, treeRule)
				f.startLog()
				f.beginExport()
				f.execute(f.app, "UPDATE project SET n = 0; UPDATE note SET n = 0; UPDATE attachment SET n = 0; UPDATE folder SET n = 0; UPDATE account SET name = ''")
				f.connectApp(migration.sql)
				f.execute(f.app, migration.neighbourWrite)
				f.readLog()
				f.requireLogged(migration.tenantWrite, migration.message)

				require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
				f.requireRefused(fence.StateSealed, migration.tenantWrite)
				f.execute(f.app, migration.neighbourWrite)
			})
		}
	}
}

func TestWriteThatWaitsForRenameOfParentSucceeds(t *testing.T) {
	t.Parallel()
	f := newExportingFixture(t, "", "")
	const write = "UPDATE attachment SET n = n + 1 WHERE id = 1000"
	f.requireLogged(write, "r 1 attachment 1000")
	migration := f.connectApp("BEGIN; ALTER TABLE project RENAME org_id TO owner_id")
	result := f.startBlockedSQL(f.app, write)
	f.execute(migration, "COMMIT")
	require.NoError(t, <-result)
	require.Equal(t, []string{"r 1 attachment 1000"}, f.readLog())
}

func TestTableThatReplacesAnotherInheritsItsRule(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	f.execute(f.app, `CREATE TABLE note_new (LIKE note INCLUDING ALL); INSERT INTO note_new TABLE note;
		ALTER TABLE note RENAME TO note_old; ALTER TABLE note_new RENAME TO note; DROP TABLE note_old`)
	for range 2 {
		f.requireRefused(fence.StateSealed, "DELETE FROM note WHERE id = 100", "DELETE FROM attachment WHERE id = 1000")
		f.execute(f.app, "UPDATE note SET n = 1 WHERE id = 200; UPDATE attachment SET n = 1 WHERE id = 2000")
		f.install()
	}
}

func TestRuleThatCannotBeEvaluatedFailsOnlyAfterMove(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.execute(f.app, "ALTER TABLE attachment ALTER note_id TYPE json USING to_json(note_id); UPDATE attachment SET n = 1")
	f.moveAway()
	require.ErrorContains(t, f.try(f.app, "UPDATE attachment SET n = 2"), "tenancy rule of table public.attachment cannot be evaluated")
}

func TestTenantCreatesNoSequenceAfterTheSeal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	stale := f.connectApp("BEGIN;" + checkTenant1)
	f.moveAway()
	f.requireRefusal(f.try(stale, "CREATE SEQUENCE ticket_1"), fence.StateSealed)
	f.execute(f.app, checkTenant2+"CREATE SEQUENCE ticket_2")
}
