package heapscan

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func (f *fixture) newCopy(options CopyOptions) *Copy {
	f.t.Helper()
	scan, err := NewCopy(f.t.Context(), f.applier, f.table, options)
	require.NoError(f.t, err)
	return scan
}

// copySegment calls onFirstWrite, unless that is nil, when the next range has read its rows, and has sent the first of them.
func (f *fixture) copySegment(scan *Copy, onFirstWrite func()) (transfer.Volume, error) {
	f.t.Helper()
	segment, err := scan.OpenSegment(f.t.Context())
	require.NoError(f.t, err)
	return segment.Copy(f.t.Context(), func(int) error {
		if onFirstWrite != nil {
			onFirstWrite()
			onFirstWrite = nil
		}
		return nil
	}, func(transfer.Volume) string { return "" })
}

func (f *fixture) finishCopy(scan *Copy) (copiedRowCount int64) {
	f.t.Helper()
	for !scan.GetStatus().IsComplete() {
		volume, err := f.copySegment(scan, nil)
		require.NoError(f.t, err)
		copiedRowCount += volume.RowCount
	}
	return copiedRowCount
}

// runRound applies those of keys that scan allows.
func (f *fixture) runRound(scan *Copy, keys []changelog.Key) (applied, deferred []changelog.Key) {
	f.t.Helper()
	snapshot, err := f.source.Pool.ExportSnapshot(f.t.Context())
	require.NoError(f.t, err)
	defer snapshot.Close()
	applied, deferred, err = scan.ClassifyKeys(f.t.Context(), keys)
	require.NoError(f.t, err)
	if len(applied) > 0 {
		require.NoError(f.t, f.applier.ReplaceKeys(f.t.Context(), snapshot.ID, "", map[*transfer.Table][]changelog.Key{f.table.Table: applied}))
	}
	return applied, deferred
}

func TestRoundDefersAdmittedKeysClaimsUnsentOnesAndDropsPendingOnes(t *testing.T) {
	f := newFixture(t)
	scan := f.newCopy(CopyOptions{})
	_, err := f.copySegment(scan, func() {
		// The range has sent row 1 and has yet to send row 450. An update moves a row to the end of the heap.
		pgtest.Exec(t, f.source.AppDSN, "DELETE FROM item WHERE id IN (1, 450); UPDATE item SET body = repeat('y', 900) WHERE id IN (451, 9000)")
		applied, deferred := f.runRound(scan, getKeys("01", "450", "451", "9000"))
		require.Equal(t, getKeys("450"), applied)
		require.Equal(t, getKeys("01"), deferred)
	})
	require.NoError(t, err)
	require.Equal(t, []int32{1}, pgtest.QueryValue[[]int32](t, f.target.AdminDSN, "SELECT ARRAY(SELECT id FROM item WHERE id IN (1, 450, 451, 9000))"))

	pgtest.Exec(t, f.source.AppDSN, "UPDATE item SET body = repeat('y', 900) WHERE id = 2")
	applied, _ := f.runRound(scan, getKeys("1", "2"))
	require.ElementsMatch(t, getKeys("1", "2"), applied, "the target has an old version of row 2, which is now in a pending range")
	f.finishCopy(scan)
	f.requireEqualRows()
	require.Empty(t, f.spooled)
}

func TestConflictEvictsOneRowAndMakesTheNextRangesLookTheirKeysUp(t *testing.T) {
	f := newFixture(t)
	scan := f.newCopy(CopyOptions{})
	f.target.ExecAsMover(t, "INSERT INTO item VALUES (9000, 1, 'from an earlier page'), (10000, 1, repeat('x', 200))")
	f.finishCopy(scan)
	f.requireEqualRows()
	require.Len(t, f.spooled, 1)
}

func TestRewriteFailsTheScanAndItsSuccessorSendsOnlyAbsentRows(t *testing.T) {
	f := newFixture(t)
	scan := f.newCopy(CopyOptions{})
	first := scan.pending[0].PageRange
	volume, err := f.copySegment(scan, nil)
	require.NoError(t, err)
	pgtest.Exec(t, f.source.AppDSN, "CREATE INDEX shuffled ON item (md5(id::text)); CLUSTER item USING shuffled")
	_, err = f.copySegment(scan, nil)
	require.ErrorIs(t, err, transfer.ErrRewritten)

	resumed := f.newCopy(CopyOptions{IsResumed: true, Copied: PageSet{{getBound(first.Heap, first.First), getBound(first.Heap, first.End)}}})
	require.Equal(t, rowCount-volume.RowCount, f.finishCopy(resumed))
	f.requireEqualRows()
	require.Empty(t, f.spooled)
}

func TestLastRangeIsSplitIfTheHeapHasGrown(t *testing.T) {
	f := newFixture(t)
	scan := f.newCopy(CopyOptions{})
	pgtest.Exec(t, f.source.AppDSN, "INSERT INTO item SELECT g, 1, repeat('x', 200) FROM generate_series(20001, 30000) g")
	for !scan.GetStatus().IsComplete() {
		volume, err := f.copySegment(scan, nil)
		require.NoError(t, err)
		require.Less(t, volume.ByteCount, int64(chunkBytes))
	}
	f.requireEqualRows()
}

func TestOnlyTheFirstRangeIsAbandonedIfAllAreDenserThanPlanned(t *testing.T) {
	f := newFixture(t)
	f.table.RowCount = rowCount / 7
	scan, abandonedCount := f.newCopy(CopyOptions{}), 0
	require.Greater(t, scan.GetStatus().AvailableCount, 4)
	for !scan.GetStatus().IsComplete() {
		volume, err := f.copySegment(scan, nil)
		require.NoError(t, err)
		if volume.RowCount == 0 {
			abandonedCount++
		}
	}
	require.Equal(t, 1, abandonedCount)
	f.requireEqualRows()
}

// countingLoader extracts segments of 100 pages, and writes nothing.
type countingLoader struct {
	applier *transfer.Applier
	keys    []changelog.Key
}

func (*countingLoader) ReordersTable(context.Context, Table) (bool, error) { return true, nil }

func (*countingLoader) GetSegmentPageCount(context.Context, Table, transfer.PageRange) (int64, error) {
	return 100, nil
}

func (loader *countingLoader) LoadSegment(ctx context.Context, segment *Segment, _ func(int) error) (volume transfer.Volume, err error) {
	for index := 0; index < len(segment.Ranges) && err == nil; index++ {
		_, err = loader.applier.ExtractRows(ctx, segment.Table, segment.Ranges[index], func(row transfer.Row) error {
			loader.keys = append(loader.keys, row.Key)
			volume.RowCount++
			return nil
		})
	}
	return volume, err
}

func TestLoaderGetsTheRowsInPhysicalOrder(t *testing.T) {
	f := newFixture(t)
	loader := &countingLoader{applier: f.applier}
	require.EqualValues(t, rowCount, f.finishCopy(f.newCopy(CopyOptions{Loader: loader})))
	require.Equal(t, getKeys("1", "2", "3", "4"), loader.keys[:4])
}
