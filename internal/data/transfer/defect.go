package transfer

import (
	"context"
	"sync/atomic"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// staleSnapshot is open only while a test has enabled the defect in replaceSnapshotForTest, for its only move.
var staleSnapshot atomic.Pointer[pg.Snapshot]

// replaceSnapshotForTest returns snapshot, unless a failpoint makes the rounds read that of an earlier one.
// They then apply stale values, which the comparison of the stored rows with the sent ones cannot detect.
func (applier *Applier) replaceSnapshotForTest(ctx context.Context, snapshot pg.SnapshotID) pg.SnapshotID {
	if !failpoint.IsEnabled("sabotage/apply-stale-value") {
		if stale := staleSnapshot.Swap(nil); stale != nil {
			stale.Close()
		}
		return snapshot
	}
	if stale := staleSnapshot.Load(); stale != nil {
		return stale.ID
	}
	if stale, err := applier.Source.ExportSnapshot(ctx); err == nil {
		staleSnapshot.Store(stale)
	}
	return snapshot
}
