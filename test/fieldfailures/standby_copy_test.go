package fieldfailures

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	// wideProjectsSQL gives the table projects 4 MB, whose copy takes more than ten minutes at slowRate.
	wideProjectsSQL = "INSERT INTO projects SELECT g, 1, 'path-' || g, 0, repeat('x', 1000) FROM generate_series(1001, 5000) g; ANALYZE projects"
	slowRate        = "4KiB"
	// everyChunkUpdateSQL changes rows of copied and of pending chunks.
	everyChunkUpdateSQL = "UPDATE projects SET counter = counter + 1 WHERE organization_id = 1 AND id % 50 = 1"
)

// startSlowCopy starts a move with a new mover, which has suspended no standby, and returns after the first chunk of projects.
func (f *fixture) startSlowCopy() {
	f.t.Helper()
	f.Restart(moverName)
	f.startMove("--max-streams", "1", "--max-rate", slowRate)
	f.waitForCondition(target, "EXISTS ("+firstCounter+")")
}

func (f *fixture) abortMove() {
	f.t.Helper()
	f.runMoveCommand("abort")
	f.waitForPhase(cellshiftv1.Phase_PHASE_ABORTED)
}

// requireCopyWithoutRepairs finishes the copy at full speed, and aborts the move.
func (f *fixture) requireCopyWithoutRepairs() {
	f.t.Helper()
	f.runMoveCommand("limits", "--max-rate", "0")
	require.Empty(f.t, f.waitForPhase(cellshiftv1.Phase_PHASE_READY).GetProgress().GetVerification().GetMismatches())
	f.waitForRound()
	f.requireCopied(tenantProjects)
	f.abortMove()
}

func TestChunksAreCopiedFromAStandby(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{sourceRows: wideProjectsSQL}, testcluster.WithStandby(false))
	standby := f.Cells[0].ListStandbys()[0].GetAdminDSN(local.Database)
	waitOnStandby := func(query string) {
		f.WaitUntil(func(context.Context) error {
			if !pgtest.QueryValue[bool](t, standby, query) {
				return errors.New("false on the standby: " + query)
			}
			return nil
		})
	}

	t.Log("a standby whose replay has stopped does not have the changes of pending chunks")
	f.startSlowCopy()
	pgtest.Exec(t, standby, "SELECT pg_wal_replay_pause()")
	waitOnStandby("SELECT pg_get_wal_replay_pause_state() = 'paused'")
	f.execSQL(source, everyChunkUpdateSQL)
	f.waitForCondition(target, "("+firstCounter+") = 1")
	f.runMoveCommand("limits", "--max-rate", "0")
	f.waitForPhase(cellshiftv1.Phase_PHASE_READY)
	pgtest.Exec(t, standby, "SELECT pg_wal_replay_resume()")
	f.requireCopyWithoutRepairs()

	t.Log("the standby cancels a query")
	// On a loaded machine the standby can lag for a moment, so that the primary is read instead.
	for isCancelled := false; !isCancelled; {
		f.startSlowCopy()
		locker := f.openSession(source, "BEGIN; LOCK notes")
		f.runMoveCommand("limits", "--max-rate", "0")
		const blockedCopies = " FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE '%COPY (SELECT%notes%' AND application_name = 'cellshift'"
		f.WaitUntil(func(context.Context) error {
			isCancelled = pgtest.QueryValue[bool](t, standby, "SELECT count(pg_cancel_backend(pid)) > 0"+blockedCopies)
			if isCancelled || pgtest.QueryValue[bool](t, f.GetAdminDSN(source), "SELECT count(*) > 0"+blockedCopies) {
				return nil
			}
			return errors.New("no copy of notes is waiting")
		})
		f.waitForCondition(source, "SELECT count(*) > 0"+blockedCopies)
		f.execInSession(locker, "COMMIT")
		f.requireCopyWithoutRepairs()
	}

	t.Log("the standby shows a commit that the primary hides until a missing synchronous standby confirms it")
	f.startSlowCopy()
	setSynchronousStandby := func(name string) {
		pgtest.Exec(t, f.GetAdminDSN(source), fmt.Sprintf("ALTER SYSTEM SET synchronous_standby_names = '%s'", name))
		pgtest.Exec(t, f.GetAdminDSN(source), "SELECT pg_reload_conf()")
	}
	setSynchronousStandby("missing")
	// The checkpointer enables the wait some time after the reload.
	f.waitForCondition(source, "SELECT current_setting('synchronous_standby_names') = 'missing'")
	pgtest.Exec(t, f.GetAdminDSN(source), "CHECKPOINT")
	waitForCommit := f.execInBackground(f.openSession(source, "SET synchronous_commit = on"), "UPDATE projects SET counter = -1 WHERE id = 5000")
	waitOnStandby("SELECT counter = -1 FROM projects WHERE id = 5000")
	f.runMoveCommand("limits", "--max-rate", "0")
	f.waitForMove(func(move *cellshiftv1.Move) bool { return move.GetPhase() >= cellshiftv1.Phase_PHASE_VERIFYING })
	setSynchronousStandby("")
	waitForCommit()
	f.requireCopyWithoutRepairs()

	t.Log("the standby is promoted during the copy")
	f.startSlowCopy()
	f.execSQL(source, everyChunkUpdateSQL)
	f.FailOver(source)
	f.execSQL(source, everyChunkUpdateSQL)
	f.runMoveCommand("limits", "--max-rate", "0")
	f.finishMoveWithRepairs()
	f.requireCopied(tenantProjects)
}
