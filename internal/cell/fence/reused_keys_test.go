package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/feature/assignment"
)

const managedPersonTables = personTables + "ALTER TABLE person ADD manager bigint REFERENCES person;"

// getAssignedPersonIDs settles the requests, and returns the IDs from 10 of the existing persons that are assigned to the tenant.
func (f *fixture) getAssignedPersonIDs() string {
	f.t.Helper()
	require.Empty(f.t, f.settleAssignments().Blocker)
	return f.queryText(f.admin, `SELECT coalesce(string_agg(id::text, ' ' ORDER BY id), '') FROM person
		WHERE id >= 10 AND cellshift.get_assignee('"public"."person"', ARRAY[id::text]) = '1'`)
}

func (f *fixture) executeTransactions(transactions ...string) {
	f.t.Helper()
	for _, sql := range transactions {
		f.execute(f.app, sql)
	}
}

func TestNewRowInheritsNoAssignment(t *testing.T) {
	t.Parallel()
	for name, neighbour := range map[string]string{"named tenant": checkTenant2, "no tenant": "", "serializable": "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, managedPersonTables, personRules)
			f.exportSharedRows()
			f.executeTransactions(
				checkTenant1+"INSERT INTO person SELECT generate_series(10, 17); INSERT INTO seat VALUES (1, 16)",
				checkTenant1+"DELETE FROM person WHERE id BETWEEN 10 AND 16",
				neighbour+"INSERT INTO person VALUES (20); INSERT INTO person VALUES (10, 0, 20)",
				neighbour+"INSERT INTO person VALUES (11)",
				neighbour+"UPDATE person SET id = 21 WHERE id = 11",
				neighbour+"INSERT INTO person VALUES (12, 0, 13), (13, 0, 12), (14, 0, 14), (16, 0, NULL), (22, 0, NULL)",
				neighbour+"UPDATE person SET id = 15 WHERE id = 22",
				checkTenant1+"DELETE FROM person WHERE id = 17; INSERT INTO person VALUES (17)")
			require.ErrorIs(t, f.freeze(1).Seal(f.ctx, "cell-2"), fence.ErrUncheckedAssignment)
			require.Equal(t, "16 17", f.getAssignedPersonIDs(), "the tenant references 16, and has replaced 17")
		})
	}
}

func TestNewRowInheritsNoRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, managedPersonTables, personRules)
	f.exportSharedRows()
	f.requestPerson(10)
	f.requestPerson(11)
	f.execute(f.app, "INSERT INTO person VALUES (10, 0, 20), (20, 0, NULL)")
	uncommitted := f.connectApp("BEGIN;" + checkTenant2 + "INSERT INTO person VALUES (11, 0, 20)")
	require.NotEmpty(t, f.settleAssignments().Blocker)
	f.execute(uncommitted, "COMMIT")
	require.Empty(t, f.getAssignedPersonIDs())
}

func TestNewRowInheritsNoAssignmentOfPreflight(t *testing.T) {
	t.Parallel()
	f := newFixture(t, managedPersonTables, personRules)
	f.executeTransactions("INSERT INTO person SELECT generate_series(10, 13); INSERT INTO seat SELECT 1, generate_series(10, 13)", checkTenant1+"INSERT INTO person VALUES (14), (15)")
	require.NoError(t, assignment.Assigner{Schema: f.schema, Tenant: lease.Tenant}.Scan(f.ctx, f.admin, func(string) {}))
	f.executeTransactions(
		checkTenant1+"DELETE FROM seat WHERE person_id IN (10, 11, 12); DELETE FROM person WHERE id IN (10, 11, 12, 14); UPDATE person SET n = 1",
		checkTenant2+"INSERT INTO person VALUES (10, 0, 20), (20, 0, NULL), (12, 0, NULL), (14, 0, NULL)",
		"INSERT INTO person VALUES (11)")
	f.beginExport()
	f.execute(f.app, checkTenant2+"UPDATE person SET id = 22 WHERE id = 12")
	require.NoError(t, f.getAssigner().Scan(f.ctx, f.admin, func(string) {}))
	require.Equal(t, "13 15", f.getAssignedPersonIDs())
}

func TestNewRowInheritsNoCreator(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.executeTransactions(checkTenant1+"INSERT INTO person SELECT generate_series(10, 13)", "TRUNCATE person CASCADE",
		"INSERT INTO person VALUES (10), (20); UPDATE person SET id = 11 WHERE id = 20",
		"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO person VALUES (12)", checkTenant1+"INSERT INTO person VALUES (13)")
	f.exportSharedRows()
	require.Equal(t, "13", f.getAssignedPersonIDs())
}

func TestAssignmentFollowsConsecutiveKeyChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.executeTransactions("INSERT INTO person VALUES (10); INSERT INTO seat VALUES (1, 10)", checkTenant1+"INSERT INTO person VALUES (11)")
	f.exportSharedRows()
	const changeKeys = checkTenant1 + "UPDATE person SET id = id + 10 WHERE id >= 10"
	f.executeTransactions(changeKeys, changeKeys)
	require.Equal(t, "30 31", f.getAssignedPersonIDs())
}
