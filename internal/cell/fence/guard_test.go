package fence_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestSealedCellRefusesTenantAndServesNeighbour(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	require.Equal(t, fence.Refusal{Tenant: "1", State: fence.StateSealed, Owner: "cell-2", Epoch: 1},
		f.requireRefusal(f.try(f.app, tenantWrite), fence.StateSealed))
	f.requireRefused(fence.StateSealed, tenantCheck, "SELECT cellshift.check_owner(' 01')",
		"INSERT INTO project VALUES (12, 1)", "DELETE FROM project WHERE id = 11", "DELETE FROM org WHERE id = 1",
		"INSERT INTO project VALUES (10, 2) ON CONFLICT (id) DO UPDATE SET n = 5",
		"MERGE INTO project USING (SELECT 10 AS id) AS s ON s.id = project.id WHEN MATCHED THEN DELETE",
		"UPDATE project SET org_id = 2 WHERE id = 10", "UPDATE project SET org_id = 1 WHERE id = 20", "UPDATE project SET org_id = NULL WHERE id = 10",
		"UPDATE attachment SET n = 1", "UPDATE note SET project_id = 10 WHERE id = 200", "TRUNCATE attachment", "TRUNCATE org CASCADE")
	_, err := f.app.PgConn().CopyFrom(f.ctx, strings.NewReader("101\t10\t0\n"), "COPY note FROM STDIN")
	f.requireRefusal(err, fence.StateSealed)
	require.Equal(t, "0", f.queryText(f.app, "SELECT sum(n) FROM project"))

	f.execute(f.app, neighbourWrite+"; SELECT cellshift.check_owner('2'); UPDATE account SET name = 'c'")
	f.execute(f.app, "UPDATE project SET n = 7 WHERE cellshift.is_owned(org_id::text); DELETE FROM org WHERE id = 2")
	require.ErrorContains(t, f.try(f.app, "SELECT cellshift.check_owner(NULL)"), "is NULL")
}

func TestSignUpIsAcceptedUntilRegisteredAsForeign(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.execute(f.app, "SELECT cellshift.check_owner('3'); INSERT INTO org VALUES (3); INSERT INTO project VALUES (30, 3)")
	unregistered, err := fence.ListUnexpectedRoots(f.ctx, f.admin, f.schema)
	require.NoError(t, err)
	require.Len(t, unregistered, 1)
	require.EqualValues(t, "3", unregistered[0])

	require.NoError(t, fence.Register(f.ctx, f.admin, []fence.Status{
		{Tenant: "1", State: fence.StateForeign, Epoch: 9}, {Tenant: "4", State: fence.StateForeign, Epoch: 2, Owner: "cell-2"},
	}))
	f.execute(f.app, tenantWrite)
	f.requireRefused(fence.StateForeign, "INSERT INTO org VALUES (4)", "SELECT cellshift.check_owner('4')")
	statuses, err := fence.ListStatuses(f.ctx, f.admin, fence.StateForeign, fence.StateSealed)
	require.NoError(t, err)
	require.Equal(t, []fence.Status{{Tenant: "4", State: fence.StateForeign, Epoch: 2, Owner: "cell-2", TimelineConfirmed: true}}, statuses)
	require.ErrorContains(t, fence.Register(f.ctx, f.admin, []fence.Status{{Tenant: "5", State: fence.StateSealed}}), "expected active or foreign")

	// More sign-ups than the lock table has entries.
	f.execute(f.app, "INSERT INTO org SELECT generate_series(100, 50000)")
}

func TestOnlyMoverSessionIsExempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	for _, settings := range []string{"SELECT", "SET session_replication_role = replica", "SET cellshift.mover = 'on'"} {
		f.requireRefusal(f.try(f.connectAdmin(), settings+"; "+tenantWrite), fence.StateSealed)
	}
	f.requireRefusal(f.try(f.connectAdmin(), "SET session_replication_role = replica; TRUNCATE attachment"), fence.StateSealed)

	// The application's role gets replica role for this database only.
	f.execute(f.admin, "ALTER ROLE app IN DATABASE "+f.Name+" SET session_replication_role = replica")
	f.requireRefusal(f.try(f.connectApp("SET cellshift.mover = 'on'"), tenantWrite), fence.StateSealed)
	for _, sql := range []string{"UPDATE cellshift.ownership SET state = 'active'", "SELECT cellshift.unseal('1', 1, 1)"} {
		require.ErrorContains(t, f.try(f.app, sql), "permission denied")
	}
	f.execute(f.connectMover(), tenantWrite+"; DELETE FROM note")
}

func TestSearchPathDoesNotAffectFence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	f.execute(f.app, `CREATE FUNCTION is_equal(text, text) RETURNS boolean LANGUAGE sql RETURN true;
		CREATE OPERATOR = (FUNCTION = is_equal, LEFTARG = text, RIGHTARG = text);
		CREATE DOMAIN text AS pg_catalog.text CHECK (false);
		SET search_path = public, pg_catalog`)
	f.requireRefused(fence.StateSealed, tenantWrite, tenantCheck, "DELETE FROM project WHERE id = 11", "DELETE FROM note WHERE id = 100")
	f.execute(f.app, neighbourWrite+"; UPDATE account SET name = 'c'; SELECT cellshift.check_owner('2', 10)")
}

// PostgreSQL reads parent.org_id as org_id(parent) if the column does not exist.
func TestFunctionInSearchPathDoesNotReplaceRenamedColumn(t *testing.T) {
	t.Parallel()
	f := newFixtureIn(t, newUnprivilegedDatabase(t), "", "")
	f.moveAway()
	f.execute(f.app, "ALTER TABLE project RENAME org_id TO owner_id; CREATE FUNCTION org_id(project) RETURNS int LANGUAGE sql RETURN 2")
	f.requireRefused(fence.StateSealed, tenantWrite, "UPDATE note SET n = 1 WHERE id = 100", "UPDATE attachment SET n = 1 WHERE id = 1000")
}

func TestRowSecurityDoesNotHideParent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "ALTER TABLE project ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "")
	f.moveAway()
	f.requireRefused(fence.StateSealed, "UPDATE note SET n = 1 WHERE id = 100")
	f.execute(f.app, "INSERT INTO note VALUES (201, 20)")
}

func TestOldSnapshotIsRefusedAfterSeal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.execute(f.app, "INSERT INTO org VALUES (3); INSERT INTO project VALUES (30, 3)")
	var checks []func()
	addChecks := func(statements ...string) {
		for _, level := range isolationLevels {
			state := fence.StateStale
			if level == "READ COMMITTED" {
				state = fence.StateSealed
			}
			for _, sql := range statements {
				mode := level
				if strings.HasPrefix(sql, "SELECT") {
					mode += " READ ONLY"
				}
				conn := f.openSnapshot(mode)
				checks = append(checks, func() { f.requireRefusal(f.try(conn, sql), state); f.execute(conn, "ROLLBACK") })
			}
		}
	}
	addChecks(tenantWrite, tenantCheck, "TRUNCATE attachment", "UPDATE project SET n = 1 WHERE id = 30", "SELECT cellshift.check_owner('3')")
	f.beginExport()
	addChecks(tenantWrite, tenantCheck)
	f.moveAway()

	// Tenant 3 is registered after the snapshots.
	require.NoError(t, fence.Register(f.ctx, f.admin, []fence.Status{{Tenant: "3", State: fence.StateActive, Epoch: 1}}))
	lateLease := fence.Lease{Tenant: "3", Epoch: 1, Generation: 1}
	require.NoError(t, fence.BeginExport(f.ctx, f.admin, lateLease))
	frozen, err := fence.Freeze(f.ctx, f.admin, lateLease, 1, freezeOptions)
	require.NoError(t, err)
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	for _, check := range checks {
		check()
	}
}

func TestOldSnapshotIsRefusedAfterMoveBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	beforeMove := f.openSnapshot("REPEATABLE READ READ ONLY")
	f.moveAway()
	returnLease := fence.Lease{Tenant: "1", Epoch: 2, Generation: 2}
	_, err := fence.BeginImport(f.ctx, f.admin, returnLease)
	require.NoError(t, err)
	duringImport := f.openSnapshot("REPEATABLE READ READ ONLY")
	writerDuringImport := f.openSnapshot("REPEATABLE READ")
	require.NoError(t, fence.MarkDrained(f.ctx, f.admin, returnLease, 2, 0))
	require.NoError(t, fence.Activate(f.ctx, f.admin, "1", 2, 2, false))
	f.install()

	f.requireRefusal(f.try(writerDuringImport, tenantWrite), fence.StateStale)
	f.requireRefusal(f.try(beforeMove, tenantCheck), fence.StateStale)
	f.requireRefusal(f.try(duringImport, tenantCheck), fence.StateStale)
	f.execute(f.openSnapshot("REPEATABLE READ"), tenantCheck+"; "+tenantWrite)
}

func TestOldSnapshotGetsNoErrorWithoutSeal(t *testing.T) {
	t.Parallel()
	for _, level := range isolationLevels {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "", "")
			beforeExport, neighbour := f.openSnapshot(level), f.openSnapshot(level)
			f.beginExport()
			duringExport := f.openSnapshot(level)
			require.NoError(t, f.freeze(1).Release(f.ctx))
			require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", 1, 1))
			// Neither a seal that is rolled back nor a row lock is a change of owner.
			f.execute(f.admin, "BEGIN; SELECT cellshift.write_seal('1', 1, 'cell-2', 2); ROLLBACK")
			f.execute(beforeExport, tenantCheck+"; "+tenantWrite+"; COMMIT")
			require.NoError(t, fence.EndExport(f.ctx, f.admin, lease))
			f.execute(duringExport, tenantCheck+"; INSERT INTO note VALUES (101, 11); COMMIT")

			f.beginExport()
			require.NoError(t, f.freeze(3).Seal(f.ctx, "cell-2"))
			f.execute(neighbour, "SELECT cellshift.check_owner('2'); UPDATE account SET name = 'c'; INSERT INTO org VALUES (3); DELETE FROM attachment WHERE id = 2000; COMMIT")
		})
	}
}

func TestOrphanIsRefusedAtCommitAfterDeparture(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.execute(f.app, "INSERT INTO attachment VALUES (9000, 900)")
	oldSnapshot := f.openSnapshot("REPEATABLE READ")
	f.moveAway()

	f.execute(f.app, "BEGIN; INSERT INTO attachment VALUES (3000, 300); UPDATE attachment SET n = 1 WHERE id = 3000")
	require.Empty(t, f.requireRefusal(f.try(f.app, "COMMIT"), fence.StateForeign).Tenant)
	f.requireRefused(fence.StateForeign, "UPDATE attachment SET note_id = 300 WHERE id = 2000")
	f.requireRefusal(f.try(oldSnapshot, "INSERT INTO attachment VALUES (3000, 300); COMMIT"), fence.StateForeign)

	// The parent arrives with an import while the child's transaction is open.
	f.execute(f.app, "BEGIN; INSERT INTO attachment VALUES (3000, 300)")
	f.execute(f.connectMover(), "INSERT INTO note VALUES (300, 10)")
	f.requireRefused(fence.StateSealed, "COMMIT")

	f.execute(f.app, "INSERT INTO attachment VALUES (4000, 400); INSERT INTO note VALUES (400, 20); ALTER TABLE attachment ADD extra int")
	f.execute(f.app, "INSERT INTO attachment VALUES (5000, 500); DELETE FROM attachment WHERE id = 5000")
	f.execute(f.app, "INSERT INTO attachment VALUES (6000, NULL); UPDATE attachment SET n = 1 WHERE id = 9000; DELETE FROM attachment WHERE id = 9000")
	require.Equal(t, "0", f.queryText(f.admin, "SELECT count(*) FROM cellshift.pending_orphan"))
}

func TestNeighbourCascadesIntoFencedCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE TABLE star (id int PRIMARY KEY, org_id int, project_id bigint REFERENCES project ON DELETE CASCADE,
			account_id bigint REFERENCES account ON DELETE SET NULL ON UPDATE CASCADE);
		INSERT INTO star VALUES (1, 1, 20, NULL), (2, 1, NULL, 1), (3, 1, 10, 2);
		CREATE VIEW star_view AS SELECT id FROM star;
		CREATE FUNCTION delete_star() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM star WHERE id = OLD.id; RETURN OLD; END';
		CREATE TRIGGER delete_star INSTEAD OF DELETE ON star_view FOR EACH ROW EXECUTE FUNCTION delete_star();`, "")
	f.moveAway()
	f.execute(f.connectMover(), "INSERT INTO star VALUES (4, 1, 999, NULL)")
	f.requireRefused(fence.StateSealed, "DELETE FROM star WHERE id = 1", "UPDATE star SET account_id = NULL WHERE id = 2",
		"DELETE FROM star WHERE id = 4", "DELETE FROM star_view WHERE id = 1", "DELETE FROM project WHERE id = 10",
		"SELECT set_config('cellshift.nested_row', concat(tableoid, ctid), true) FROM star WHERE id = 1; DELETE FROM star WHERE id = 1")

	returnLease := fence.Lease{Tenant: "1", Epoch: 2, Generation: 2}
	_, err := fence.BeginImport(f.ctx, f.admin, returnLease)
	require.NoError(t, err)
	f.execute(f.app, "DELETE FROM org WHERE id = 2; DELETE FROM account WHERE id = 1; UPDATE account SET id = 5 WHERE id = 2")
	require.Equal(t, "2: 3:5 4:", f.queryText(f.app, "SELECT string_agg(concat(id, ':', account_id), ' ' ORDER BY id) FROM star"))

	require.ErrorIs(t, fence.MarkDrained(f.ctx, f.admin, returnLease, 2, 0), fence.ErrImportChanged)
	for _, expected := range []bool{true, false} {
		found, err := fence.ClearCascadedChanges(f.ctx, f.admin, returnLease)
		require.NoError(t, err)
		require.Equal(t, expected, found)
	}
	require.NoError(t, fence.MarkDrained(f.ctx, f.admin, returnLease, 2, 0))
}

// No import is in progress, and the notes have no cascade trigger.
func TestCascadeIntoAnOldCopyRecordsTheParentsOfItsSurvivors(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "ALTER TABLE project ADD account_id bigint REFERENCES account ON DELETE CASCADE; UPDATE project SET account_id = 1 WHERE id IN (10, 20)", "")
	f.moveAway()
	f.execute(f.app, "DELETE FROM account WHERE id = 1")
	require.Equal(t, "1 public.note 100, 1 public.project 10", f.queryText(f.admin, "SELECT string_agg(concat_ws(' ', tenant, relation, key), ', ' ORDER BY relation) FROM cellshift.detached_parent"))
	f.requireRefused(fence.StateSealed, "DELETE FROM attachment WHERE note_id = 100", "SET LOCAL cellshift.has_cascaded = on; DELETE FROM project WHERE id = 11")
}

func TestTruncateIsAcceptedWithoutFencedRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE cache (org_id int); INSERT INTO cache VALUES (1), (2)", "")
	f.beginExport()
	frozen := f.freeze(1)
	truncation := f.startBlockedSQL(f.app, "TRUNCATE cache; INSERT INTO cache VALUES (2)")
	require.NoError(t, frozen.Release(f.ctx))
	require.NoError(t, <-truncation)
	f.moveAway()
	pgtest.Exec(t, f.AppDSN, "TRUNCATE cache")
}
