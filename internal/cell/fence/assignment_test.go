package fence_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// Person 1 is the tenant's, person 2 the neighbour's, and person 3 nobody's.
const (
	personTables = `
CREATE TABLE person (id bigint PRIMARY KEY, n int DEFAULT 0);
CREATE TABLE token (id bigint PRIMARY KEY, person_id bigint REFERENCES person, n int DEFAULT 0);
CREATE TABLE seat (org_id bigint, person_id bigint);
INSERT INTO person VALUES (1), (2), (3);
INSERT INTO token VALUES (1, 1), (2, 2), (3, 3);
INSERT INTO seat VALUES (1, 1), (2, 2), (1, 0), (2, 0);`
	personRules = `  person: shared
  token: {parent: {column: person_id, table: person}}
references:
  - {from: seat, column: person_id, to: person}
`
)

func (f *fixture) getAssigner() assignment.Assigner {
	return assignment.Assigner{Schema: f.schema, Tenant: lease.Tenant, Lease: &lease}
}

func (f *fixture) exportSharedRows() {
	f.t.Helper()
	f.beginExport()
	require.NoError(f.t, f.getAssigner().Scan(f.ctx, f.admin, func(string) {}))
}

func (f *fixture) settleAssignments() assignment.Outcome {
	f.t.Helper()
	outcome, err := f.getAssigner().Settle(f.ctx, f.admin)
	require.NoError(f.t, err)
	return outcome
}

func (f *fixture) requestPerson(id int) {
	f.t.Helper()
	f.execute(f.admin, fmt.Sprintf(`INSERT INTO cellshift.assignment_request (tenant, relation, key) VALUES ('1', '"public"."person"', '{%d}')`, id))
}

func TestOnlyAssignedRowsAreLoggedAndFrozen(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.exportSharedRows()
	f.startLog()
	f.requireLogged("UPDATE person SET n = 1; UPDATE token SET n = 1", "r 1 person 1", "r 1 token 1")

	frozen := f.freeze(1)
	f.execute(f.app, "UPDATE person SET n = 2 WHERE id > 1; UPDATE token SET n = 2 WHERE id > 1; INSERT INTO seat VALUES (2, 3), (2, 0)")
	result := f.startBlockedSQL(f.app, "UPDATE token SET n = 2 WHERE id = 1")
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	f.requireRefusal(<-result, fence.StateSealed)
	f.requireRefused(fence.StateSealed, "INSERT INTO seat VALUES (2, 1)", "UPDATE seat SET person_id = 1 WHERE person_id = 2", "INSERT INTO token VALUES (4, 1)", "INSERT INTO person VALUES (0)")
}

func TestNewRowIsAssignedToTheCheckedTenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.exportSharedRows()
	f.startLog()
	f.requireLogged("SELECT cellshift.check_owner('2'); INSERT INTO person VALUES (4)")
	f.requireLogged(tenantCheck+"; INSERT INTO person VALUES (5)", "r 1 person 5")
	f.requireLogged("INSERT INTO person VALUES (6)")
	require.Equal(t, assignment.Outcome{}, f.settleAssignments())

	// The child's trigger fires first, and finds no assignment.
	f.requireLogged(tenantCheck+"; WITH inserted AS (INSERT INTO person VALUES (7)) INSERT INTO token VALUES (7, 7)", "r 1 person 7")
	f.settleAssignments()
	require.Contains(t, f.readLog(), "d 1 person id 7")

	checked := f.connectApp("BEGIN; " + tenantCheck)
	require.NoError(t, f.freeze(2).Seal(f.ctx, "cell-2"))
	f.requireRefusal(f.try(checked, "INSERT INTO person VALUES (8)"), fence.StateSealed)
}

func TestNeighbourReferencePreventsTheSeal(t *testing.T) {
	t.Parallel()
	for _, level := range isolationLevels {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, personTables, personRules)
			f.exportSharedRows()
			f.execute(f.openSnapshot(level), "INSERT INTO seat VALUES (2, 1); COMMIT")
			require.ErrorIs(t, f.freeze(1).Seal(f.ctx, "cell-2"), fence.ErrUncheckedAssignment)
			_, err := f.getAssigner().Settle(f.ctx, f.admin)
			require.ErrorContains(t, err, "(1) by tenant 2")

			f.execute(f.app, "DELETE FROM seat WHERE (org_id, person_id) = (2, 1)")
			require.Equal(t, assignment.Outcome{}, f.settleAssignments())
			require.NoError(t, f.freeze(2).Seal(f.ctx, "cell-2"))
		})
	}
}

func TestAssignmentDoesNotWaitForLaterTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.exportSharedRows()
	assigner := f.getAssigner()
	assigner.Wait = &assignment.Wait{}
	earlier := f.connectApp("BEGIN; UPDATE person SET n = 1 WHERE id = 3")
	f.execute(f.app, "INSERT INTO seat VALUES (1, 3)")
	f.requestPerson(3)
	outcome, err := assigner.Settle(f.ctx, f.admin)
	require.NoError(t, err)
	require.NotEmpty(t, outcome.Blocker)
	f.connectApp("BEGIN; UPDATE token SET n = 1 WHERE id = 3")
	f.execute(earlier, "COMMIT")
	outcome, err = assigner.Settle(f.ctx, f.admin)
	require.NoError(t, err)
	require.Empty(t, outcome.Blocker)
}

func TestAssignmentWaitsForTransactionsThatMissedIt(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"write":     "UPDATE person SET n = 1 WHERE id = 3",
		"child":     "UPDATE token SET n = 1 WHERE id = 3",
		"reference": "INSERT INTO seat VALUES (2, 3)",
		// More rows than the lock table has entries.
		"bulk": "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; INSERT INTO person SELECT generate_series(100, 30000); UPDATE person SET n = 1 WHERE id = 3",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, personTables, personRules)
			f.exportSharedRows()
			f.connectApp("BEGIN; UPDATE person SET n = 1 WHERE id = 2")
			writer := f.connectApp("BEGIN; " + sql)
			f.execute(f.app, "INSERT INTO seat VALUES (1, 3)")
			f.requestPerson(3)
			require.Contains(t, f.settleAssignments().Blocker, fmt.Sprintf("pid %d", writer.PgConn().PID()))
			f.execute(writer, fmt.Sprintf("PREPARE TRANSACTION '%d'", writer.PgConn().PID()))
			require.NotEmpty(t, f.settleAssignments().Blocker)
			f.execute(writer, fmt.Sprintf("COMMIT PREPARED '%d'", writer.PgConn().PID()))
			if name == "reference" {
				_, err := f.getAssigner().Settle(f.ctx, f.admin)
				require.ErrorContains(t, err, "(3) by tenant 2")
				return
			}
			require.Equal(t, assignment.Outcome{HasChanged: true}, f.settleAssignments(), "the row is logged again")
		})
	}
}

func TestSnapshotThatPrecedesAnAssignmentCannotUseTheRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.exportSharedRows()
	statements := []string{"UPDATE person SET n = 1 WHERE id = 3", "DELETE FROM token WHERE id = 3", "INSERT INTO seat VALUES (2, 3)"}
	neighbour := f.openSnapshot("REPEATABLE READ")
	var results []func() error
	for _, sql := range statements {
		conn := f.openSnapshot("REPEATABLE READ")
		results = append(results, func() error { return f.try(conn, sql) })
	}
	f.execute(f.app, "INSERT INTO seat VALUES (1, 3)")
	f.requestPerson(3)
	f.settleAssignments()
	for index, getResult := range results {
		require.ErrorContains(t, getResult(), "SQLSTATE 40001", statements[index])
	}
	f.execute(neighbour, "UPDATE person SET n = 1 WHERE id = 2; INSERT INTO seat VALUES (2, 2); COMMIT")
}

func TestAssignmentIdentifiesEqualKeys(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ columns, row, referenceColumns, reference, entry string }{
		"composite": {"a text COLLATE \"C\", b timestamptz, PRIMARY KEY (a, b)", `'{x", y}', '2020-01-01 00:00+00'`, "d timestamptz, c text", `'2020-01-01 01:00+01', '{x", y}'`, "column: [d, c], key: [b, a]"},
		"numeric":   {"a numeric PRIMARY KEY", "1.50", "c numeric", "1.5", "column: c"},
		"text ID":   {"a uuid PRIMARY KEY", "'a0000000-0000-0000-0000-000000000000'", "c text", "'A0000000-0000-0000-0000-000000000000'", "column: c"},
		"padded":    {"a char(4) PRIMARY KEY", "'ab'", "c varchar", "'ab '", "column: c"},
		"other key": {"a int PRIMARY KEY, b text UNIQUE", "1, 'x'", "c text", "'x'", "column: c, key: b"},
		"no key":    {"a int UNIQUE", "1", "c bigint", "1", "column: c, key: a"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fmt.Sprintf("CREATE TABLE thing (%s); CREATE TABLE usage (org_id int, %s); INSERT INTO thing VALUES (%s); INSERT INTO usage VALUES (1, %s)",
				testCase.columns, testCase.referenceColumns, testCase.row, testCase.reference), "  thing: shared\nreferences:\n  - {from: usage, to: thing, "+testCase.entry+"}")
			f.exportSharedRows()
			for _, table := range assignment.ListTables(f.schema) {
				require.Equal(t, "1", f.queryText(f.admin, "SELECT count(*) FROM thing t WHERE "+table.GetOwnedPredicate("t", "1")))
			}
			require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
			f.execute(f.app, "SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'German'")
			f.requireRefused(fence.StateSealed, "DELETE FROM thing", "INSERT INTO usage VALUES (2, "+testCase.reference+")")
		})
	}
}

func TestMigrationsKeepAssignedRowsFenced(t *testing.T) {
	t.Parallel()
	for mode, newDatabase := range map[string]func(*testing.T) pgtest.Database{
		"with event trigger":    func(t *testing.T) pgtest.Database { return pgtest.NewDatabase(t) },
		"without event trigger": newUnprivilegedDatabase,
	} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			f := newFixtureIn(t, newDatabase(t), personTables, personRules)
			f.exportSharedRows()
			require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
			requireFenced := func(table string) {
				f.execute(f.app, "UPDATE "+table+" t SET n = 1 WHERE t::text LIKE '(2,%'; UPDATE token SET n = 1 WHERE id = 2; INSERT INTO seat VALUES (2, 2)")
				f.requireRefused(fence.StateSealed, "UPDATE "+table+" SET n = 1", "UPDATE token SET n = 1", "INSERT INTO seat VALUES (2, 1)")
			}
			requireFenced("person")
			f.connectApp("ALTER TABLE seat ALTER person_id TYPE int; ALTER TABLE seat RENAME person_id TO human_id")
			requireFenced("person")
			f.connectApp("ALTER TABLE person RENAME id TO number; ALTER TABLE person RENAME TO human")
			requireFenced("human")
			f.applyTenancy(defaultTenancy + "  human: shared\n  token: {parent: {column: person_id, table: human}}\nreferences:\n  - {from: seat, column: human_id, to: human}")
			requireFenced("human")

			// Under the new key, the tenant's old key names the neighbour's row.
			f.connectApp("ALTER TABLE human ADD code bigint GENERATED ALWAYS AS (3 - number) STORED, DROP CONSTRAINT person_pkey CASCADE, ADD PRIMARY KEY (code), ADD UNIQUE (number)")
			f.applyTenancy(defaultTenancy + "  human: shared\n  token: {parent: {column: person_id, table: human, key: number}}\nreferences:\n  - {from: seat, column: human_id, to: human, key: number}")
			requireFenced("human")
		})
	}
}

func TestImmutableTableAcceptsOnlyInserts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE blob (digest text PRIMARY KEY, content json); INSERT INTO blob VALUES ('a', '1')", "  blob: {kind: shared, immutable: true}\n")
	f.execute(f.app, "INSERT INTO blob VALUES ('a', '1'), ('b', '2') ON CONFLICT (digest) DO UPDATE SET digest = excluded.digest")
	for _, sql := range []string{"UPDATE blob SET content = '3'", "DELETE FROM blob", "TRUNCATE blob"} {
		require.ErrorContains(t, f.try(f.app, sql), "table public.blob, which the tenancy file declares immutable", sql)
	}
	f.applyTenancy(defaultTenancy + "  blob: {kind: shared, synchronized: true}\n")
	f.execute(f.app, "UPDATE blob SET content = '3'; TRUNCATE blob")
}
