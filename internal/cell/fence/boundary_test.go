package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const (
	boundaryTables = `
		CREATE TABLE fork (id int PRIMARY KEY, org_id bigint, note_id bigint REFERENCES note, n int); INSERT INTO fork VALUES (1, 2, 200);
		CREATE TABLE export_job (id int PRIMARY KEY, note_id bigint REFERENCES note);
		CREATE TABLE price (id int PRIMARY KEY, amount int); INSERT INTO price VALUES (1, 10);
		CREATE TABLE upload (id int PRIMARY KEY, kind text, model bigint)`
	boundaryRules = `
  export_job: local
  price: reference
  upload: {any_of: [{parent: {column: model, table: note}, when: {kind: Note}}]}
references: [{from: upload, column: model, to: none, when: {kind: Visitor}}]`

	checkTenant1, checkTenant2 = "SELECT cellshift.check_owner('1');", "SELECT cellshift.check_owner('2');"
)

func (f *fixture) requireBoundaryWrites(sql, expected string) {
	f.t.Helper()
	f.execute(f.app, sql)
	require.Equal(f.t, expected, f.queryText(f.admin,
		"SELECT coalesce(string_agg(concat_ws(' ', tenant, cause, key), '; ' ORDER BY cause, key), '') FROM cellshift.boundary_write"), sql)
	f.execute(f.admin, "DELETE FROM cellshift.boundary_write")
}

func TestWritesAtTheBoundaryAreRecorded(t *testing.T) {
	t.Parallel()
	for name, migration := range map[string]string{
		"generated": "SELECT",
		"unbound":   "DROP EVENT TRIGGER cellshift_ddl_command_end; ALTER TABLE note RENAME TO memo; ALTER TABLE price RENAME id TO number",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, boundaryTables, boundaryRules)
			f.requireBoundaryWrites("INSERT INTO export_job VALUES (9, 100); UPDATE price SET amount = 11", "")
			f.beginExport()
			f.execute(f.admin, migration)

			f.requireBoundaryWrites("INSERT INTO fork VALUES (2, 2, 100)", "1 referrer {2}")
			f.requireBoundaryWrites("UPDATE fork SET note_id = 100 WHERE id = 1", "1 referrer {1}")
			f.requireBoundaryWrites("INSERT INTO export_job VALUES (1, 100), (2, 200)", "1 referrer {1}")
			f.requireBoundaryWrites("UPDATE fork SET n = 1; INSERT INTO fork VALUES (3, 1, 100), (4, 2, 200); DELETE FROM fork WHERE id = 2", "")
			f.requireBoundaryWrites("INSERT INTO fork VALUES (5, NULL, NULL)", "1 other_change {5}")

			f.requireBoundaryWrites(checkTenant1+"INSERT INTO fork VALUES (6, NULL, NULL)", "1 unowned {6}")
			f.requireBoundaryWrites(checkTenant1+"UPDATE fork SET org_id = NULL WHERE id = 3", "1 unowned {3}")
			f.requireBoundaryWrites("INSERT INTO upload VALUES (1, 'Fork', 1), (2, 'Note', 100), (3, 'Visitor', 1), (4, NULL, NULL)", "1 other_change {4}; 1 unowned {1}")
			f.requireBoundaryWrites(checkTenant1+"INSERT INTO upload VALUES (5, 'Visitor', 1), (6, 'Note', 999)", "1 unowned {6}")
			f.requireBoundaryWrites(checkTenant2+"INSERT INTO fork VALUES (7, NULL, NULL); INSERT INTO upload VALUES (7, 'Fork', 1)", "")

			f.requireBoundaryWrites(checkTenant1+"UPDATE price SET amount = 12; INSERT INTO price VALUES (2, 1)", "1 own_change {1}; 1 own_change {2}")
			f.requireBoundaryWrites(checkTenant2+"DELETE FROM price WHERE amount = 1", "1 other_change {2}")
		})
	}
}

func TestWritesAtTheBoundaryAreRefusedAfterTheSeal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, boundaryTables, boundaryRules)
	f.moveAway()
	// The transaction has passed its guard before the seal.
	const checked = "SELECT set_config('cellshift.checked_tenant', '1', true);"
	f.requireRefused(fence.StateSealed, "INSERT INTO fork VALUES (2, 2, 100)", "INSERT INTO export_job VALUES (1, 100)",
		checked+"INSERT INTO fork VALUES (2, NULL, NULL)", checked+"UPDATE price SET amount = 11")
	// The attempt can still be aborted, so the neighbour's change is recorded.
	f.requireBoundaryWrites(checkTenant2+"UPDATE price SET amount = 11; INSERT INTO fork VALUES (2, NULL, 200)", "1 other_change {1}")
}

const (
	linkTable     = "CREATE TABLE link (id int PRIMARY KEY, org_id bigint, first_id bigint REFERENCES note, second_id bigint REFERENCES note)"
	linkMigration = "ALTER TABLE link DROP CONSTRAINT link_first_id_fkey, ALTER first_id TYPE text; ALTER TABLE link RENAME second_id TO other_id;"
)

func TestDroppedForeignKeyIsNoLongerGuarded(t *testing.T) {
	t.Parallel()
	// The second cell has no event triggers.
	for _, database := range []pgtest.Database{pgtest.NewDatabase(t), newUnprivilegedDatabase(t)} {
		f := newFixtureIn(t, database, linkTable, "")
		f.moveAway()
		f.execute(f.app, linkMigration+"INSERT INTO link VALUES (1, 2, 'note:100', 200)")
		f.requireRefused(fence.StateSealed, "INSERT INTO link VALUES (2, 2, NULL, 100)")
	}
}

// A trigger function that relies on the event triggers reads a reference's column by name, as it does an owner column.
func TestMigrationBehindADroppedEventTriggerAdmitsNoReference(t *testing.T) {
	t.Parallel()
	f := newFixture(t, linkTable, "")
	f.moveAway()
	f.execute(f.admin, "DROP EVENT TRIGGER cellshift_ddl_command_end")
	f.execute(f.app, linkMigration)
	require.ErrorContains(t, f.try(f.app, "INSERT INTO link VALUES (2, 2, NULL, 100)"), "SQLSTATE 42703")
	f.install()
	f.execute(f.app, "INSERT INTO link VALUES (1, 2, 'note:100', 200)")
	f.requireRefused(fence.StateSealed, "INSERT INTO link VALUES (2, 2, NULL, 100)")
}

func TestRecordedWriteWaitsForAFreeze(t *testing.T) {
	t.Parallel()
	f := newFixture(t, boundaryTables, boundaryRules)
	f.beginExport()
	frozen := f.freeze(1)
	done := f.startBlockedSQL(f.app, "INSERT INTO fork VALUES (2, 2, 100)")
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	f.requireRefusal(<-done, fence.StateSealed)
}

func TestRecordStandsForItsTableAfterAChangeOfKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, boundaryTables, boundaryRules)
	f.beginExport()
	f.execute(f.app, "INSERT INTO fork VALUES (2, 2, 100, 5); UPDATE fork SET n = 4 WHERE id = 1; ALTER TABLE fork DROP CONSTRAINT fork_pkey, ADD PRIMARY KEY (n)")
	f.install()
	writes, err := fence.ListBoundaryWrites(f.ctx, f.admin, "1", 10)
	require.NoError(t, err)
	require.Len(t, writes, 1)
	require.Nil(t, writes[0].Key)
	require.ErrorIs(t, fence.DeleteBoundaryWrites(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 1, Generation: 99}, writes), fence.ErrSuperseded)
}

func TestNewKeyCannotTakeARowOfAnOldCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE remark (note_id bigint, org_id bigint); INSERT INTO remark VALUES (500, 1), (501, 2)",
		"  remark: {any_of: [{parent: {column: note_id, table: note}}, {column: org_id}]}")
	f.moveAway()
	for _, migration := range []string{"SELECT", "DROP EVENT TRIGGER cellshift_ddl_command_end; ALTER TABLE remark RENAME note_id TO memo_id"} {
		f.execute(f.admin, migration)
		f.execute(f.app, "INSERT INTO note VALUES (501, 20), (502, 20)")
		require.ErrorContains(t, f.try(f.app, "INSERT INTO note VALUES (500, 20)"), "reserved for tenant 1")
		require.ErrorContains(t, f.try(f.app, "UPDATE note SET id = 500 WHERE id = 502"), "reserved for tenant 1")
		f.execute(f.app, "DELETE FROM note WHERE id > 500")
	}
}

func TestRowMayNameAParentThatItsTransactionHasDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE history (note_id int); INSERT INTO note SELECT generate_series(1000, 4000), 20",
		"  history: {parent: {column: note_id, table: note}}")
	f.moveAway()
	f.execute(f.app, "WITH deleted AS (DELETE FROM note WHERE id > 1001 RETURNING id) INSERT INTO history SELECT id FROM deleted")
	f.execute(f.admin, "UPDATE cellshift.deleted_key SET deleted_at = deleted_at - interval '25 hours'")
	require.NoError(t, (&fence.ReleasedKeyPruner{Conn: f.admin}).PruneKeys(f.ctx))
	f.requireRefused(fence.StateForeign, "INSERT INTO history VALUES (1002)", checkTenant2+"INSERT INTO history VALUES (1002)", "DELETE FROM note WHERE id = 1000; INSERT INTO history VALUES (1000), (999)")
}

func TestCreatorOfARowIsRecordedWhileItsOwnerIsNull(t *testing.T) {
	t.Parallel()
	for _, hasEventTriggers := range []bool{true, false} {
		database := newUnprivilegedDatabase(t)
		if hasEventTriggers {
			database = pgtest.NewDatabase(t)
		}
		f := newFixtureIn(t, database, boundaryTables, boundaryRules)
		const recordsSQL = "SELECT string_agg(concat_ws(' ', tenant, key), '; ' ORDER BY key) FROM cellshift.row_creator"
		f.execute(f.app, checkTenant2+"INSERT INTO fork (id, org_id) VALUES (2, NULL), (3, NULL), (4, NULL), (5, 2); UPDATE fork SET org_id = NULL WHERE id = 1")
		f.execute(f.app, "INSERT INTO fork VALUES (6)")
		require.Equal(t, "2 {1}; 2 {2}; 2 {3}; 2 {4}", f.queryText(f.admin, recordsSQL))
		f.execute(f.app, `ALTER TABLE fork RENAME org_id TO firm_id;
			UPDATE fork SET n = 1; UPDATE fork SET firm_id = 2 WHERE id = 2; DELETE FROM fork WHERE id = 3; UPDATE fork SET id = 7 WHERE id = 4`)
		require.Equal(t, "2 {1}; 2 {7}", f.queryText(f.admin, recordsSQL))
	}
}

func TestRowMayNameADeletedParentUntilItsTenantLeaves(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE history (note_id int); INSERT INTO note VALUES (1000, 20)", "  history: {parent: {column: note_id, table: note}}")
	f.moveAway()
	f.execute(f.app, "DELETE FROM note WHERE id = 1000")
	require.NoError(t, (&fence.ReleasedKeyPruner{Conn: f.admin}).PruneKeys(f.ctx))
	f.execute(f.app, checkTenant2+"INSERT INTO history VALUES (1000)")
	f.requireRefused(fence.StateForeign, "INSERT INTO history VALUES (1000)", checkTenant2+"INSERT INTO history VALUES (1001)")
	f.execute(f.admin, "UPDATE cellshift.deleted_key SET tenant = '1'")
	f.requireRefused(fence.StateForeign, checkTenant2+"INSERT INTO history VALUES (1000)",
		"SELECT set_config('cellshift.checked_tenant', '1', true); INSERT INTO history VALUES (1000)")
}
