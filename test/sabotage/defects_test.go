package sabotage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// requireAuditStopsLoss finishes a ready move whose target lacks some of expected, the source's rows.
func (tenant *tenant) requireAuditStopsLoss(expected []string) {
	tenant.t.Helper()
	tenant.runMoveCommand("cutover")
	tenant.requireRefusedCommand("purge")
	lost := tenant.listMissingRows(targetCell, expected)
	require.NotEmpty(tenant.t, lost)
	require.Len(tenant.t, lost, int(tenant.requireAuditState(auditFailed).GetUnexplainedCount()))
	tenant.waitForRound(targetCell, sourceCell)
	require.Equal(tenant.t, expected, tenant.listRows(sourceCell))
	require.ElementsMatch(tenant.t, lost, tenant.listPreservedRows())
}

// requireLossWithoutAudit is requireAuditStopsLoss with the audit disabled.
func (tenant *tenant) requireLossWithoutAudit(expected []string) {
	tenant.t.Helper()
	disable := tenant.enableFailpoints("sabotage/skip-copy-audit")
	tenant.runMoveCommand("cutover")
	tenant.runMoveCommand("purge")
	disable()
	require.NotEmpty(tenant.t, tenant.listMissingRows(targetCell, expected))
	require.Empty(tenant.t, tenant.listRows(sourceCell))
}

// runAuditedDefect runs one subtest in which the audit stops the loss that startDefectiveMove causes, and one without the audit.
func (f *fixture) runAuditedDefect(t *testing.T, name string, startDefectiveMove func(*tenant)) {
	for outcome, finishMove := range map[string]func(*tenant, []string){
		"fails the audit": (*tenant).requireAuditStopsLoss, "loses rows without the audit": (*tenant).requireLossWithoutAudit,
	} {
		f.runWithTenant(t, name+" "+outcome, func(_ *testing.T, tenant *tenant) {
			startDefectiveMove(tenant)
			finishMove(tenant, tenant.listRows(sourceCell))
		})
	}
}

func startMoveWithFailpoints(points ...failpoint.Name) func(*tenant) {
	return func(tenant *tenant) {
		disable := tenant.enableFailpoints(points...)
		tenant.startReadyMove()
		disable()
	}
}

func TestDefectsOfCopyAndApply(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	t.Run("no defect", f.checkMoveWithoutDefect)
	t.Run("dropped chunk", f.checkDroppedChunk)
	t.Run("dropped last row of each chunk", f.checkDroppedLastRows)
	f.runAuditedDefect(t, "stale value", func(tenant *tenant) {
		tenant.startReadyMove()
		tenant.enableFailpoints("sabotage/apply-stale-value")
		tenant.waitForRound(sourceCell, targetCell) // Later rounds read the rows as of this one.
		tenant.runUntilFailpoint("sabotage/apply-stale-value", func() {
			tenant.execSQL(sourceCell, "UPDATE notes SET body = 'new' WHERE id = %d", tenant.firstID)
		})
		tenant.waitForRound(sourceCell, targetCell)
	})
	f.runAuditedDefect(t, "dropped log message", func(tenant *tenant) {
		tenant.startReadyMove()
		tenant.runUntilFailpoint("sabotage/drop-log-message", func() {
			tenant.execSQL(sourceCell, "INSERT INTO notes VALUES (%d, %d)", tenant.firstID+noteCount, tenant.firstID)
		})
	})
	t.Run("omitted column of an update", f.checkOmittedColumn)
	t.Run("reverse job that stops in a round", f.checkReverseJobThatStopsInARound)
}

func (f *fixture) checkDroppedChunk(t *testing.T) {
	f.runWithTenant(t, "fails the move", func(t *testing.T, tenant *tenant) {
		expected := tenant.listRows(sourceCell)
		disable := tenant.enableFailpoints("sabotage/drop-chunk")
		tenant.runMoveCommand("start", "--to", "cell-2")
		require.Regexp(t, `\d+ rows of public.notes on the source lie in no chunk`, tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_FAILED).GetError())
		disable()
		require.Equal(t, expected, tenant.listRows(sourceCell))
	})
	f.runAuditedDefect(t, "without the count", startMoveWithFailpoints("sabotage/drop-chunk", "sabotage/skip-coverage"))
	f.runWithTenant(t, "record is planned again", func(t *testing.T, tenant *tenant) {
		tenant.startReadyMove()
		tenant.Kill(moverName)
		tenant.execUnlogged(targetCell, `WITH lost AS (DELETE FROM cellshift.chunk WHERE tenant = '%s' AND relation = 'public.notes' AND chunk_index = 1 RETURNING *)
			DELETE FROM notes USING lost WHERE id >= lower_bound[1]::bigint AND id < upper_bound[1]::bigint`, tenant.key)
		expected := tenant.listRows(sourceCell)
		require.NotEmpty(t, tenant.listMissingRows(targetCell, expected))
		tenant.Restart(moverName)
		tenant.runMoveCommand("cutover")
		require.Equal(t, expected, tenant.listRows(targetCell))
		tenant.requireAuditState(auditPassed)
	})
}

func (f *fixture) checkDroppedLastRows(t *testing.T) {
	f.runWithTenant(t, "is repaired before the flip", func(t *testing.T, tenant *tenant) {
		startMoveWithFailpoints("sabotage/drop-last-row")(tenant)
		chunkCount := pgtest.QueryValue[int64](t, tenant.GetAdminDSN(targetCell),
			fmt.Sprintf("SELECT count(*) FROM cellshift.chunk WHERE tenant = '%s' AND relation = 'public.notes'", tenant.key))
		require.Equal(t, chunkCount, tenant.GetMove(tenant.key).GetProgress().GetVerification().GetMismatchCount())
		expected := tenant.listRows(sourceCell)
		tenant.runMoveCommand("cutover")
		require.Equal(t, expected, tenant.listRows(targetCell))
		tenant.requireAuditState(auditPassed)
	})
	f.runAuditedDefect(t, "without verification", startMoveWithFailpoints("sabotage/drop-last-row", "sabotage/skip-verification"))
}

func (f *fixture) checkOmittedColumn(t *testing.T) {
	// So many rows are updated in place.
	updateNotes := func(tenant *tenant, points ...failpoint.Name) {
		tenant.startReadyMove()
		disable := tenant.enableFailpoints(points...)
		tenant.execSQL(sourceCell, "UPDATE notes SET body = 'new' WHERE id BETWEEN %d AND %d", tenant.firstID, tenant.firstID+noteCount)
		// The tables of one round commit separately.
		tenant.waitForRound(sourceCell, targetCell)
		tenant.waitForRound(sourceCell, targetCell)
		disable()
	}
	f.runWithTenant(t, "is replaced in its round", func(t *testing.T, tenant *tenant) {
		updateNotes(tenant, "sabotage/omit-changed-column")
		require.Equal(t, tenant.listRows(sourceCell), tenant.listRows(targetCell))
	})
	f.runAuditedDefect(t, "without the read-back", func(tenant *tenant) {
		updateNotes(tenant, "sabotage/omit-changed-column", "sabotage/skip-update-read-back")
	})
}
