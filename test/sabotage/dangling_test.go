package sabotage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// labelsSQL adds a table whose foreign key is not its ownership rule, and which references itself.
const labelsSQL = `CREATE TABLE labels (id bigint PRIMARY KEY, organization_id bigint NOT NULL,
	note_id bigint REFERENCES notes ON DELETE CASCADE, parent_id bigint REFERENCES labels ON DELETE CASCADE)`

const violationCountSQL = `SELECT (SELECT count(*) FROM notes WHERE id / %[1]d = %[2]s AND project_id NOT IN (SELECT id FROM projects))
	+ (SELECT count(*) FROM labels WHERE organization_id = %[2]s AND (note_id NOT IN (SELECT id FROM notes) OR parent_id NOT IN (SELECT id FROM labels)))`

// stopReverseJobInRound ends the reverse job when it has deleted half of the projects from the old copy, and none of their notes.
func (tenant *tenant) stopReverseJobInRound() (violationCount int) {
	t := tenant.t
	tenant.execSQL(sourceCell, `INSERT INTO labels VALUES (%[1]d, %[2]s, %[1]d, NULL), (%[1]d + 1, %[2]s, NULL, %[1]d), (%[1]d + 2, %[2]s, %[1]d + 1, NULL)`, tenant.firstID, tenant.key)
	tenant.startReadyMove("--no-reverse")
	release := tenant.holdAudit()
	defer release()
	tenant.runMoveCommand("cutover")
	tenant.waitForRound(targetCell, sourceCell)
	locker := pgtest.Connect(t, tenant.GetAppDSN(sourceCell))
	_, err := locker.Exec(t.Context(), "BEGIN; LOCK notes, labels IN SHARE MODE")
	require.NoError(t, err)
	tenant.execSQL(targetCell, "DELETE FROM projects WHERE organization_id = %s AND id %% 2 = 0", tenant.key)
	tenant.waitForCondition(sourceCell, fmt.Sprintf("SELECT count(*) = 5 FROM projects WHERE organization_id = %s", tenant.key))
	tenant.runMoveCommand("audit", "--waive")
	tenant.waitForCondition(targetCell, fmt.Sprintf("SELECT state = 'active' FROM cellshift.ownership WHERE tenant = '%s'", tenant.key))
	_, err = locker.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	tenant.waitForCondition(sourceCell, fmt.Sprintf("SELECT state = 'sealed' FROM cellshift.ownership WHERE tenant = '%s'", tenant.key))
	return pgtest.QueryValue[int](t, tenant.GetAdminDSN(sourceCell), fmt.Sprintf(violationCountSQL, keysPerTenant, tenant.key))
}

func (f *fixture) checkReverseJobThatStopsInARound(t *testing.T) {
	f.ForTest(t).ExecOnCells(labelsSQL)
	f.runWithTenant(t, "leaves valid foreign keys", func(t *testing.T, tenant *tenant) {
		require.Zero(t, tenant.stopReverseJobInRound())
		expected := tenant.listRows(targetCell)
		require.Equal(t, expected, tenant.listRows(sourceCell))
		require.Equal(t, []int{tenant.firstID + 2}, pgtest.QueryValue[[]int](t, tenant.GetAdminDSN(sourceCell), "SELECT array_agg(id) FROM labels"))
		tenant.runMoveCommand("revert")
		require.Equal(t, expected, tenant.listRows(sourceCell))
	})
	f.runWithTenant(t, "violates them without the cleanup", func(t *testing.T, tenant *tenant) {
		disable := tenant.enableFailpoints("sabotage/skip-dangling-rows")
		require.Positive(t, tenant.stopReverseJobInRound())
		disable()
	})
}
