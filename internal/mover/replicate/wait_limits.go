package replicate

import (
	"context"
	"time"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/mover/delay"
)

// abandonedWriterTimeout is how long the client of the tenant's own writer may be silent before a due cutover cancels that writer.
const abandonedWriterTimeout = time.Minute

// limitWait cancels the transaction behind reason if the move may, and fails the move at the timeout of reason.
func (loop *roundLoop) limitWait(ctx context.Context, reason *waitReason) error {
	if reason == nil || reason.isScanWait() {
		return nil
	}
	kind := delay.KindOther
	var blocker *fence.Transaction
	switch latest := loop.state.latest; reason {
	case latest.longWriter:
		kind = delay.KindLongWriter
	case latest.subtreeWait:
		blocker = latest.subtreeBlocker
	case latest.missingReference:
		blocker = loop.sharedRows.assignmentWait.GetBlocker()
	}
	if blocker != nil {
		if err := loop.Delays.CancelBlocker(ctx, loop.source.Control, *blocker); err != nil {
			return err
		}
	}
	return loop.Delays.RecordWait(kind, reason.description, time.Now())
}

func (loop *roundLoop) cancelAbandonedWriters(ctx context.Context) error {
	writers, err := fence.ListAbandonedWriters(ctx, loop.source.Control, loop.Lease.Tenant, max(abandonedWriterTimeout, loop.schedule.cancelWritersAfter))
	for index := 0; index < len(writers) && err == nil; index++ {
		var isCancelled bool
		if isCancelled, err = fence.CancelTransaction(ctx, loop.source.Control, writers[index]); isCancelled {
			loop.Logger.Warn("cancelled a writer whose client is silent", "transaction", writers[index].Description)
		}
	}
	return err
}
