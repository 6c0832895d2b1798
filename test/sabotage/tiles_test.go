package sabotage

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

// tiledNoteCount gives the index of a tenant's tokens 9 MB, against the 4 MB of a target's memory.
const tiledNoteCount = 24_000

// newTiledFixture adds a random, unique column to notes. columnsSQL can add others.
func newTiledFixture(t *testing.T, columnsSQL string, moverFlags ...string) *fixture {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithSetting("shared_buffers", "4MB"), testcluster.WithSetting("effective_cache_size", "4MB"),
		testcluster.WithArguments(local.RoleMover, append([]string{"--chunk-size", "256KiB"}, moverFlags...)...))
	// A vacuum would read the index, and let new rows into the pages of a held segment. A round would then wait for a paced batch.
	cluster.ExecOnCells(schemaSQL + "ALTER TABLE notes ADD token text NOT NULL UNIQUE DEFAULT repeat(md5(random()::text), 8), SET (autovacuum_enabled = off);" + columnsSQL)
	cluster.RegisterCells(tenancyFile)
	return &fixture{Cluster: cluster}
}

func (tenant *tenant) addTiledNotes() {
	tenant.t.Helper()
	tenant.execSQL(sourceCell, "INSERT INTO notes SELECT %[1]d + g, %[1]d + g %% 10 FROM generate_series(%[2]d, %[3]d - 1) g; ANALYZE notes", tenant.firstID, noteCount, tiledNoteCount)
}

// startHeldLoad returns when the notes are in the spill. The rate limit keeps nearly all of them there, while rounds go on.
func (tenant *tenant) startHeldLoad() {
	tenant.t.Helper()
	tenant.addTiledNotes()
	hitCount := tenant.countHits("tile/after-extraction")
	tenant.runMoveCommand("start", "--to", "cell-2", "--cutover", "manual", "--unthrottled", "--max-rate", "4KiB")
	tenant.waitForHits("tile/after-extraction", hitCount+1)
}

func (tenant *tenant) waitForHits(point failpoint.Name, minCount int64) {
	tenant.t.Helper()
	tenant.WaitUntil(func(context.Context) error {
		if count := tenant.countHits(point); count < minCount {
			return fmt.Errorf("failpoint %s has %d hits, expected %d", point, count, minCount)
		}
		return nil
	})
}

// finishLoad lifts the rate limit, requires equal cells, and returns the number of keys that the verification has repaired.
func (tenant *tenant) finishLoad() (mismatchCount int64) {
	tenant.t.Helper()
	tenant.runMoveCommand("limits", "--max-rate", "0")
	move := tenant.WaitForPhaseAfterFaults(tenant.key, cellshiftv1.Phase_PHASE_READY)
	tenant.waitForRound(sourceCell, targetCell)
	tenant.waitForRound(sourceCell, targetCell)
	expected := tenant.listRows(sourceCell)
	require.Empty(tenant.t, tenant.listMissingRows(targetCell, expected))
	require.Len(tenant.t, tenant.listRows(targetCell), len(expected))
	return move.GetProgress().GetVerification().GetMismatchCount()
}

// changeNotes makes each kind of change to rows in every tile.
func (tenant *tenant) changeNotes() {
	tenant.t.Helper()
	tenant.execSQL(sourceCell, `UPDATE notes SET body = 'new' WHERE id IN (SELECT generate_series(%[1]d, %[2]d, 200));
		WITH deleted AS (DELETE FROM notes WHERE id IN (SELECT generate_series(%[1]d + 1, %[2]d, 200)) RETURNING *)
			INSERT INTO notes (id, project_id, token) SELECT id + %[3]d, project_id, token FROM deleted;
		UPDATE notes SET token = md5(token) WHERE id IN (SELECT generate_series(%[1]d + 2, %[2]d, 200));
		DELETE FROM notes WHERE id IN (SELECT generate_series(%[1]d + 5, %[2]d, 200));
		DELETE FROM projects WHERE id = %[1]d + 3;
		INSERT INTO organizations VALUES (-%[4]s);
		UPDATE projects SET organization_id = -%[4]s WHERE id = %[1]d + 4;
		DELETE FROM projects WHERE id = %[1]d + 4`, tenant.firstID, tenant.firstID+tiledNoteCount-1, tiledNoteCount, tenant.key)
}

// readTargetCounters returns the inserted notes and the pages of their tokens' index that were read into shared_buffers, once minInsertCount is reported.
func (tenant *tenant) readTargetCounters(minInsertCount int64) (insertCount, readCount int64) {
	tenant.t.Helper()
	tenant.waitForCondition(targetCell, fmt.Sprintf("pg_stat_get_tuples_inserted('notes'::regclass) >= %d", minInsertCount))
	counters := pgtest.QueryValue[[]int64](tenant.t, tenant.GetAdminDSN(targetCell),
		"SELECT ARRAY[pg_stat_get_tuples_inserted(relid), idx_blks_read] FROM pg_statio_user_indexes WHERE indexrelname = 'notes_token_key'")
	return counters[0], counters[1]
}

func TestTilesReadFewerPagesThanTheDirectCopy(t *testing.T) {
	t.Parallel()
	measureReads := func(t *testing.T, expectedMethod string, moverFlags ...string) (readsPerRow float64) {
		f := newTiledFixture(t, "", moverFlags...)
		var insertCount, readCount int64
		for range 2 { // The first tenant is the resident of the second one's move.
			tenant := f.createTenant(t)
			tenant.addTiledNotes()
			if insertCount == 0 { // The plan's sample of pages is precise enough only for a tenant with all of them.
				require.Regexp(t, `public.notes .* `+expectedMethod, tenant.runMoveCommand("plan", "--to", "cell-2"))
			}
			require.Zero(t, tenant.startReadyMove("--max-streams", "2").GetProgress().GetVerification().GetMismatchCount())
			previousReadCount := readCount
			insertCount, readCount = tenant.readTargetCounters(insertCount + tiledNoteCount)
			readsPerRow = float64(readCount-previousReadCount) / tiledNoteCount
			require.Equal(t, tenant.listRows(sourceCell), tenant.listRows(targetCell))
			// A tile keeps the order of its rows, so the newest tenth is on about a tenth of the pages, and not on 85%.
			require.Less(t, pgtest.QueryValue[float64](t, tenant.GetAdminDSN(targetCell), `SELECT count(DISTINCT page) FILTER (WHERE id >= $2)::float8 / count(DISTINCT page)
				FROM (SELECT id, (ctid::text::point)[0] AS page FROM notes WHERE id >= $1) pages`, tenant.firstID, tenant.firstID+tiledNoteCount*9/10), 0.2)
		}
		return readsPerRow
	}
	var tiled, direct float64
	t.Run("tiles", func(t *testing.T) { tiled = measureReads(t, `tiles: \d+, spill: \d`) })
	t.Run("direct", func(t *testing.T) { direct = measureReads(t, "direct", "--spill-limit", "0") })
	t.Logf("index pages read per row: %.3f in tiles, %.3f directly", tiled, direct)
	require.Less(t, tiled, direct/3)
}

func TestTiledLoadFollowsChanges(t *testing.T) {
	t.Parallel()
	f := newTiledFixture(t, "")
	changeSpilledNotes := func(tenant *tenant) (mismatchCount int64) {
		tenant.startHeldLoad()
		tenant.changeNotes()
		tenant.waitForRound(sourceCell, targetCell)
		return tenant.finishLoad()
	}
	f.runWithTenant(t, "omits the spilled rows that rounds have claimed", func(t *testing.T, tenant *tenant) {
		require.Zero(t, changeSpilledNotes(tenant))
	})
	f.runWithTenant(t, "is repaired if it ignores the claims", func(t *testing.T, tenant *tenant) {
		disable := tenant.enableFailpoints("sabotage/load-claimed-row")
		require.Positive(t, changeSpilledNotes(tenant))
		disable()
	})
	f.runWithTenant(t, "leaves no row after an abort", func(t *testing.T, tenant *tenant) {
		tenant.startHeldLoad()
		tenant.runMoveCommand("limits", "--max-rate", "512KiB")
		tenant.waitForCondition(targetCell, fmt.Sprintf("SELECT count(*) > 0 FROM notes WHERE id >= %d", tenant.firstID))
		tenant.runMoveCommand("abort")
		tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_ABORTED)
		require.Empty(t, tenant.listRows(targetCell))
	})
}

func TestDefectsOfATiledLoad(t *testing.T) {
	t.Parallel()
	f := newTiledFixture(t, "")
	f.runWithTenant(t, "dropped row of each batch is repaired before the flip", func(t *testing.T, tenant *tenant) {
		tenant.addTiledNotes()
		startMoveWithFailpoints("sabotage/drop-spilled-row")(tenant)
		require.Equal(t, tenant.countHits("sabotage/drop-spilled-row"), tenant.finishLoad())
	})
	f.runWithTenant(t, "dropped row of each batch is found by a window on disk", func(t *testing.T, tenant *tenant) {
		tenant.addTiledNotes()
		previousHitCount := tenant.countHits("sabotage/drop-spilled-row")
		startMoveWithFailpoints("sabotage/drop-spilled-row", "sweep/always-spill")(tenant)
		require.Equal(t, tenant.countHits("sabotage/drop-spilled-row")-previousHitCount, tenant.finishLoad())
	})
	f.runWithTenant(t, "dropped row of each batch is lost without verification", func(t *testing.T, tenant *tenant) {
		tenant.addTiledNotes()
		startMoveWithFailpoints("sabotage/drop-spilled-row", "sabotage/skip-verification")(tenant)
		require.NotEmpty(t, tenant.listMissingRows(targetCell, tenant.listRows(sourceCell)))
	})
	f.runWithTenant(t, "full disk is reported and loses no row", func(t *testing.T, tenant *tenant) {
		tenant.addTiledNotes()
		startMoveWithFailpoints("spill/disk-full")(tenant)
		require.Zero(t, tenant.finishLoad())
		require.Contains(t, tenant.ReadLog(moverName), "no space left on device; free space in ")
	})
}

func TestKilledMoverResumesATiledLoad(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// The type of the new column has no portable binary form, so the rows are copied as text.
	f := newTiledFixture(t, "ALTER TABLE notes ADD kind regtype DEFAULT 'text'", "--spill-directory", directory, "--spill-limit", "8MiB")
	for _, point := range []failpoint.Name{"tile/after-extraction", "tile/before-batch", "tile/after-batch"} {
		f.runWithTenant(t, string(point), func(t *testing.T, tenant *tenant) {
			initialInsertCount, _ := tenant.readTargetCounters(int64(pgtest.QueryValue[int](t, tenant.GetAdminDSN(targetCell), "SELECT count(*) FROM notes")))
			tenant.startHeldLoad()
			tenant.runMoveCommand("limits", "--max-rate", "256KiB")
			tenant.waitForCondition(targetCell, fmt.Sprintf("SELECT count(*) > 0 FROM notes WHERE id >= %d", tenant.firstID))
			tenant.ArmFailpoint(moverName, point, "kill")
			tenant.runMoveCommand("limits", "--max-rate", "0")
			tenant.WaitForExit(moverName)
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Empty(t, entries)
			require.Less(t, len(tenant.listRows(targetCell)), tiledNoteCount)

			tenant.changeNotes()
			tenant.Restart(moverName)
			require.Zero(t, tenant.finishLoad())
			require.Positive(t, tenant.countHits("tile/after-batch"))
			// Only the batches in flight, and the changed rows, are written again.
			insertCount, _ := tenant.readTargetCounters(initialInsertCount + int64(len(tenant.listRows(targetCell))-10))
			require.Less(t, insertCount-initialInsertCount, int64(tiledNoteCount*5/4))
		})
	}
}

func TestTiledLoadOfLargeRows(t *testing.T) {
	t.Parallel()
	// Compression hides the rows' size from the plan, so the segment needs a second spill.
	newTiledFixture(t, "", "--spill-limit", "20MiB").runWithTenant(t, "in fragments, and beyond the limit of the spill", func(t *testing.T, tenant *tenant) {
		tenant.execSQL(sourceCell, "UPDATE notes SET body = repeat('y', CASE WHEN id = %[1]d THEN 9000000 ELSE 700000 END) WHERE id IN (SELECT generate_series(%[1]d, %[1]d + 1900, 100))", tenant.firstID)
		tenant.addTiledNotes()
		tenant.startReadyMove()
		require.Zero(t, tenant.finishLoad())
		require.Greater(t, tenant.countHits("tile/after-extraction"), int64(1))
		require.Contains(t, tenant.ReadLog(moverName), "raise cellshift mover --spill-limit")
	})
}
