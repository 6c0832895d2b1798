package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/feature/assignment"
)

func TestRepeatedUseOfOneRowDelaysNoOtherAssignment(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.exportSharedRows()
	f.connectApp("BEGIN; INSERT INTO seat SELECT 2, 2 FROM generate_series(1, 1000); UPDATE person SET n = 1 WHERE id = 2")
	f.requestPerson(3)
	require.Equal(t, assignment.Outcome{HasChanged: true}, f.settleAssignments())
}

func TestScanOfAnActiveTenantFailsNoSnapshotUntilTheExport(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.beginNewImport() // The triggers now read the assignments.
	beforeExport, afterExport := f.openSnapshot("REPEATABLE READ"), f.openSnapshot("REPEATABLE READ")
	require.NoError(t, assignment.Assigner{Schema: f.schema, Tenant: lease.Tenant}.Scan(f.ctx, f.admin, func(string) {}))
	f.execute(beforeExport, "UPDATE person SET n = 1 WHERE id = 1; COMMIT")
	f.beginExport()
	require.ErrorContains(t, f.try(afterExport, "UPDATE token SET n = 1 WHERE id = 1"), "SQLSTATE 40001")
}

func TestNewRowIsAssignedUnderAnySpellingOfTheTenantKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.exportSharedRows()
	f.startLog()
	f.requireLogged("SELECT cellshift.check_owner('01'); INSERT INTO person VALUES (4)", "r 1 person 4")
	f.requireLogged("SELECT cellshift.check_owner('1'); SELECT cellshift.check_owner('2'); INSERT INTO person VALUES (5)")
}

func TestNewExportForgetsTheScanOfTheLastOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, personTables, personRules)
	f.exportSharedRows()
	require.NoError(t, f.getAssigner().SetScanSignature(f.ctx, f.admin, "first"))
	require.NoError(t, fence.EndExport(f.ctx, f.admin, lease))
	f.beginExport()
	signature, err := f.getAssigner().GetScanSignature(f.ctx, f.admin)
	require.NoError(t, err)
	require.Empty(t, signature)
}
