package sabotage

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// waitForStandby returns when the standby of a cell has replayed every commit that precedes the call.
func (tenant *tenant) waitForStandby(cellNumber int) {
	position := pgtest.QueryValue[string](tenant.t, tenant.GetAdminDSN(cellNumber), "SELECT pg_logical_emit_message(true, 'test', '')::text")
	standbyDSN := tenant.Cells[cellNumber-1].ListStandbys()[0].GetAdminDSN(local.Database)
	tenant.WaitUntil(func(context.Context) error {
		if !pgtest.QueryValue[bool](tenant.t, standbyDSN, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position) {
			return fmt.Errorf("the standby of cell %d has not replayed LSN %s", cellNumber, position)
		}
		return nil
	})
}

// stopStandby returns a function that promotes the standby of a cell, which lacks every commit after this call.
func (tenant *tenant) stopStandby(cellNumber int) (promote func()) {
	t, group := tenant.t, tenant.Cells[cellNumber-1]
	tenant.waitForStandby(cellNumber)
	standby := group.ListStandbys()[0]
	require.NoError(t, standby.Stop(t.Context()))
	return func() {
		require.NoError(t, group.GetPrimary().Crash(t.Context()))
		require.NoError(t, standby.Start(t.Context()))
		tenant.FailOver(cellNumber)
	}
}

func (tenant *tenant) countChunks(relationPattern string) int64 {
	return pgtest.QueryValue[int64](tenant.t, tenant.GetAdminDSN(targetCell), "SELECT count(*) FROM cellshift.chunk WHERE tenant = $1 AND relation LIKE $2", tenant.key, relationPattern)
}

// cutOverAfter returns the number of chunks that the mover compares from the start of fail until the flip, and requires that the target has the source's rows.
func (tenant *tenant) cutOverAfter(fail func()) (comparisonCount int64) {
	tenant.t.Helper()
	initialCount := tenant.countHits("verify/before-chunk")
	fail()
	expected := tenant.listRows(sourceCell)
	tenant.runMoveCommand("cutover")
	require.Equal(tenant.t, expected, tenant.listRows(targetCell))
	return tenant.countHits("verify/before-chunk") - initialCount
}

func TestTargetFailoverKeepsTheVerificationUnlessItLostAReleasedRound(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.WithStandby(false))
	f.runWithTenant(t, "no commit is lost", func(t *testing.T, tenant *tenant) {
		tenant.startReadyMove("--no-reverse")
		require.Zero(t, tenant.cutOverAfter(func() {
			for range 2 {
				tenant.waitForDurableRound(sourceCell, targetCell)
				// The paused move releases no round that the standby could miss.
				tenant.pauseMove()
				tenant.waitForStandby(targetCell)
				tenant.FailOver(targetCell)
				tenant.runMoveCommand("resume")
				tenant.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetWaitingFor() != pausedWait })
			}
			tenant.insertNotes(sourceCell)
		}))
	})
	f.runWithTenant(t, "an unreleased round is lost", func(t *testing.T, tenant *tenant) {
		tenant.startReadyMove("--no-reverse")
		promote := tenant.stopStandby(targetCell)
		tenant.ArmFailpoint(moverName, "round/after-apply", "kill")
		tenant.insertNotes(sourceCell)
		tenant.WaitForExit(moverName)
		require.Equal(t, tenant.listRows(sourceCell), tenant.listRows(targetCell))
		promote()
		require.Len(t, tenant.listMissingRows(targetCell, tenant.listRows(sourceCell)), 10)
		tenant.Restart(moverName)
		tenant.cutOverAfter(func() {})
		require.Zero(t, tenant.countHits("verify/before-chunk"))
	})
	loseReleasedRound := func(tenant *tenant) {
		promote := tenant.stopStandby(targetCell)
		tenant.insertNotes(sourceCell)
		tenant.waitForDurableRound(sourceCell, targetCell)
		promote()
	}
	f.runWithTenant(t, "a released round is lost", func(t *testing.T, tenant *tenant) {
		tenant.startReadyMove("--no-reverse")
		chunkCount, logOffset := tenant.countChunks("%"), len(tenant.ReadLog(moverName))
		require.Greater(t, tenant.cutOverAfter(func() { loseReleasedRound(tenant) }), chunkCount, "every chunk is compared, and the repaired one twice")
		require.Contains(t, tenant.ReadLog(moverName)[logOffset:], "and the source has released round")
	})
	f.runWithTenant(t, "a released round is lost without the check", func(t *testing.T, tenant *tenant) {
		disable := tenant.enableFailpoints(skipCheckpointChecks)
		expected, actual := tenant.flipWithDefect(checkpointDefect{inject: loseReleasedRound})
		disable()
		require.NotEqual(t, expected, actual)
	})
}

func TestTargetFailoverVerifiesAnUnloggedTableAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.WithStandby(false))
	f.ExecOnCells("ALTER TABLE notes SET UNLOGGED; ALTER SEQUENCE notes_id_seq SET LOGGED")
	tenant := f.createTenant(t)
	tenant.startReadyMove("--no-reverse")
	chunkCount := tenant.countChunks("public.notes")
	require.GreaterOrEqual(t, tenant.cutOverAfter(func() { tenant.stopStandby(targetCell)() }), chunkCount)
	require.NotContains(t, tenant.ReadLog(moverName), "verification is void")
}
