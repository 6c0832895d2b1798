package sabotage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	auditPassed    = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_PASSED
	auditExplained = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_EXPLAINED
	auditFailed    = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_FAILED
)

// requireAuditState waits until the latest copy audit has ended, and requires the state expected.
func (tenant *tenant) requireAuditState(expected cellshiftv1.CopyAuditState) (audit *cellshiftv1.CopyAudit) {
	tenant.t.Helper()
	tenant.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool {
		audits := move.GetCopyAudits()
		if len(audits) == 0 {
			return false
		}
		audit = audits[len(audits)-1]
		return audit.GetState() != cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING
	})
	require.Equal(tenant.t, expected.String(), audit.GetState().String(), "%v", audit)
	return audit
}

// requireRefusedCommand requires that `cellshift move` fails because of the copy audit.
func (tenant *tenant) requireRefusedCommand(arguments ...string) {
	tenant.t.Helper()
	result := tenant.Run(append(append([]string{"move"}, arguments...), string(tenant.key))...)
	require.Equal(tenant.t, 1, result.ExitCode, result.Stdout)
	require.Contains(tenant.t, result.Stderr, "copy audit")
}

// execUnlogged changes rows as a defective mover would: past the fence, and without logging their keys.
func (tenant *tenant) execUnlogged(cellNumber int, format string, arguments ...any) {
	tenant.t.Helper()
	conn := pgtest.Connect(tenant.t, tenant.GetAdminDSN(cellNumber))
	require.NoError(tenant.t, fence.EnableMoverSession(tenant.t.Context(), conn))
	_, err := conn.Exec(tenant.t.Context(), fmt.Sprintf(format, arguments...))
	require.NoError(tenant.t, err)
}

// startMoveWithLostNote returns the source's rows when the move is ready and its target lacks the note with the ID firstID.
func (tenant *tenant) startMoveWithLostNote(flags ...string) (expected []string) {
	tenant.t.Helper()
	tenant.startReadyMove(flags...)
	tenant.execUnlogged(targetCell, "DELETE FROM notes WHERE id = %d", tenant.firstID)
	return tenant.listRows(sourceCell)
}

func (tenant *tenant) listPreservedRows() []string {
	tenant.t.Helper()
	return pgtest.QueryValue[[]string](tenant.t, tenant.GetAdminDSN(sourceCell), fmt.Sprintf(
		"SELECT ARRAY(SELECT 'notes ' || unnest(old_rows)::notes::text FROM cellshift.copy_audit_difference WHERE tenant = '%s' AND relation = 'public.notes')", tenant.key))
}

// holdAudit keeps the mover's copy audits from starting until release is called.
func (tenant *tenant) holdAudit() (release func()) {
	tenant.t.Helper()
	tenant.enableFailpoints("audit/hold")
	return func() { tenant.DisarmFailpoint(moverName, "audit/hold") }
}

func TestCopyAudit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	t.Run("protects the old copy", f.checkFailedAuditProtectsTheOldCopy)
	t.Run("raises no false alarm", f.checkAuditRaisesNoFalseAlarm)
	t.Run("follows a key mapping", f.checkAuditOfRemappedMove)
}

func (f *fixture) checkFailedAuditProtectsTheOldCopy(t *testing.T) {
	f.runWithTenant(t, "until the operator has restored the row", func(t *testing.T, tenant *tenant) {
		expected := tenant.startMoveWithLostNote("--no-reverse")
		release := tenant.holdAudit()
		tenant.runMoveCommand("cutover")
		require.Contains(t, tenant.Run("move", "purge", "--timeout", "500ms", string(tenant.key)).Stdout, "waiting for: the copy audit on cell cell-1")
		release()
		audit := tenant.requireAuditState(auditFailed)
		require.Contains(t, tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_MOVED).GetError(), "copy audit")
		difference := fmt.Sprintf("public.notes: key (%d) is missing on the owner", tenant.firstID)
		require.Equal(t, []string{difference}, audit.GetDifferences())
		require.Contains(t, tenant.runMoveCommand("status"), difference)
		require.Contains(t, tenant.runMoveCommand("status", "--json"), `"state": "failed"`)
		for _, command := range [][]string{{"purge"}, {"revert"}, {"start", "--to", "cell-1"}, {"audit"}} {
			tenant.requireRefusedCommand(command...)
		}
		// DDL makes the next run verify the table again, which must repair nothing.
		tenant.ExecOnCells("ALTER TABLE notes ADD COLUMN extra int; ALTER TABLE notes DROP COLUMN extra")
		tenant.Restart(moverName)
		tenant.waitForRound(targetCell, sourceCell)
		tenant.requireRefusedCommand("audit")
		require.Equal(t, expected, tenant.listRows(sourceCell))
		require.Equal(t, tenant.listMissingRows(targetCell, expected), tenant.listPreservedRows())

		tenant.execSQL(targetCell, "INSERT INTO notes VALUES (%[1]d, %[1]d)", tenant.firstID)
		tenant.runMoveCommand("audit")
		tenant.runMoveCommand("purge")
		require.Equal(t, expected, tenant.listRows(targetCell))
		require.Empty(t, append(tenant.listRows(sourceCell), tenant.listPreservedRows()...))
	})
	f.runWithTenant(t, "from later rounds and a waived revert", func(t *testing.T, tenant *tenant) {
		expected := tenant.startMoveWithLostNote()
		tenant.execUnlogged(targetCell, "UPDATE notes SET body = 'stale' WHERE id = %d", tenant.firstID+1)
		lost := tenant.listMissingRows(targetCell, expected)
		tenant.runMoveCommand("cutover")
		require.EqualValues(t, 2, tenant.requireAuditState(auditFailed).GetUnexplainedCount())
		tenant.execSQL(targetCell, "UPDATE notes SET body = 'new' WHERE id = %d", tenant.firstID+1)
		expected = tenant.listRows(targetCell)
		tenant.runMoveCommand("audit", "--waive")
		tenant.runMoveCommand("revert")
		require.Equal(t, expected, tenant.listRows(sourceCell))
		require.ElementsMatch(t, lost, tenant.listPreservedRows())
	})
	f.runWithTenant(t, "from a move back that begins before the result", func(t *testing.T, tenant *tenant) {
		expected := tenant.startMoveWithLostNote()
		release := tenant.holdAudit()
		tenant.runMoveCommand("cutover")
		tenant.runMoveCommand("start", "--to", "cell-1", "--cutover", "manual")
		_, err := tenant.API.Operator.VerifyMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: string(tenant.key)})
		require.NoError(t, err)
		tenant.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool {
			progress := move.GetProgress()
			return move.GetPhase() == cellshiftv1.Phase_PHASE_VERIFYING && progress.GetChunksVerified() == progress.GetChunksTotal()-1
		})
		tenant.waitForRound(targetCell, sourceCell)
		release()
		require.Contains(t, tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_FAILED).GetError(), "copy audit")
		require.Equal(t, expected, tenant.listRows(sourceCell))
		tenant.runMoveCommand("purge", "--waive-audit")
		require.Empty(t, append(tenant.listRows(sourceCell), tenant.listPreservedRows()...))
	})
	f.runWithTenant(t, "across a restart of the mover", func(t *testing.T, tenant *tenant) {
		expected := tenant.startMoveWithLostNote()
		tenant.ArmFailpoint(moverName, "audit/before-finish", "kill")
		tenant.runMoveCommand("cutover")
		tenant.WaitForExit(moverName)
		tenant.Restart(moverName)
		tenant.requireAuditState(auditFailed)
		require.Zero(t, tenant.countHits("audit/before-batch"), "the audit resumes after its last chunk")
		require.Equal(t, expected, tenant.listRows(sourceCell))
	})
}

func TestAuditRunsWhileReverseJobsHoldAllCapacity(t *testing.T) {
	t.Parallel()
	// The setting allows two reverse jobs and two audits.
	f := newFixture(t, testcluster.WithSetting("max_connections", "80"))
	const moveCount = 5
	var tenants []*tenant
	for range moveCount {
		tenant := f.createTenant(t)
		tenant.runMoveCommand("start", "--to", "cell-2", "--unthrottled", "--wait")
		tenant.requireAuditState(auditPassed)
		tenants = append(tenants, tenant)
	}
	for _, tenant := range slices.Backward(tenants) {
		tenant.runMoveCommand("purge")
	}
}

func (f *fixture) checkAuditOfRemappedMove(t *testing.T) {
	f.runWithTenant(t, "remap", func(t *testing.T, tenant *tenant) {
		tenant.execSQL(targetCell, "INSERT INTO organizations VALUES (901); INSERT INTO projects VALUES (901, 901); INSERT INTO notes VALUES (%d, 901)", tenant.firstID)
		tenant.startReadyMove("--on-collision", "remap")
		expected := tenant.listRows(sourceCell)
		tenant.execUnlogged(targetCell, "DELETE FROM notes WHERE id = (SELECT max(id) FROM notes)")
		tenant.runMoveCommand("cutover")
		require.EqualValues(t, 1, tenant.requireAuditState(auditFailed).GetUnexplainedCount())
		tenant.waitForRound(targetCell, sourceCell)
		require.Equal(t, expected, tenant.listRows(sourceCell))
		require.Equal(t, []string{fmt.Sprintf("notes (%d,%d,%s)", tenant.firstID+noteCount-1, tenant.firstID+9, defaultBody)}, tenant.listPreservedRows())
	})
}

func (f *fixture) checkAuditRaisesNoFalseAlarm(t *testing.T) {
	f.runWithTenant(t, "after a migration that changes values", func(t *testing.T, tenant *tenant) {
		tenant.startReadyMove()
		expected := tenant.listRows(sourceCell)
		release := tenant.holdAudit()
		tenant.runMoveCommand("cutover")
		tenant.execSQL(targetCell, "ALTER TABLE notes ALTER body TYPE text USING CASE WHEN id / %d = %s THEN 'rewritten' ELSE body END", keysPerTenant, tenant.key)
		release()
		require.EqualValues(t, noteCount, tenant.requireAuditState(auditExplained).GetExplainedCount())
		tenant.runMoveCommand("revert")
		require.ElementsMatch(t, tenant.listMissingRows(sourceCell, expected), tenant.listPreservedRows())
		tenant.requireAuditState(auditPassed)
	})
	f.runWithTenant(t, "while a subtree waits for an open transaction", func(t *testing.T, tenant *tenant) {
		project := tenant.firstID + 100
		tenant.execSQL(targetCell, "INSERT INTO organizations VALUES (900); INSERT INTO projects VALUES (%d, 900)", project)
		tenant.startReadyMove()
		release := tenant.holdAudit()
		tenant.runMoveCommand("cutover")
		tenant.waitForRound(targetCell, sourceCell)
		// The blocker delays the second listing of the subtree, and the writer adds a child that the fence does not log.
		blocker, writer := pgtest.Connect(t, tenant.GetAppDSN(targetCell)), pgtest.Connect(t, tenant.GetAppDSN(targetCell))
		_, err := blocker.Exec(t.Context(), "BEGIN; DELETE FROM notes WHERE id < 0")
		require.NoError(t, err)
		_, err = writer.Exec(t.Context(), fmt.Sprintf("BEGIN; INSERT INTO notes VALUES (%d, %d)", tenant.firstID+noteCount, project))
		require.NoError(t, err)
		tenant.execSQL(targetCell, "UPDATE projects SET organization_id = %s WHERE id = %d", tenant.key, project)
		tenant.waitForRound(targetCell, sourceCell)
		_, err = writer.Exec(t.Context(), "COMMIT")
		require.NoError(t, err)
		// The audit takes the snapshot of the round in progress, which must follow the commit.
		tenant.waitForRound(targetCell, sourceCell)
		release()
		move := tenant.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool {
			progress := move.GetReverse().GetProgress()
			return progress.GetChunksAudited() > 0 && progress.GetChunksAudited() >= progress.GetChunksTotal()-1
		})
		require.Less(t, move.GetReverse().GetProgress().GetChunksAudited(), move.GetReverse().GetProgress().GetChunksTotal(), "the audit has seen the unlogged child")
		_, err = blocker.Exec(t.Context(), "COMMIT")
		require.NoError(t, err)
		tenant.requireAuditState(auditPassed)
	})
	f.runWithTenant(t, "and delays no revert", func(_ *testing.T, tenant *tenant) {
		tenant.startReadyMove()
		release := tenant.holdAudit()
		tenant.runMoveCommand("cutover")
		tenant.runMoveCommand("revert")
		release()
		tenant.requireAuditState(auditPassed)
	})
}
