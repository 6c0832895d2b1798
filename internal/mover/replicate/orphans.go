package replicate

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/pg"
)

// orphanGate keeps a cutover from leaving rows whose parent is absent. Each run searches the source once. The fence records
// the orphans that the tenant's writes leave after the start of the export, and DDL that leaves any ends the run.
type orphanGate struct {
	// finished is closed when the search has passed.
	finished  chan struct{}
	violation atomic.Pointer[waitReason]
}

var orphanScanWait = newWaitReason("the search for rows whose parent is absent")

// searchSourceOrphans must follow the end of the transactions that precede the export.
func (boundary *boundaryChecker) searchSourceOrphans(ctx context.Context) error {
	gate := &boundary.references.orphans
	search := refcheck.OrphanSearch{Cell: boundary.references.checker.Load().Source, Limiter: boundary.throttle.RunSourceRead}
	references, err := search.ProveForeignKeys(ctx, search.ListReferences())
	if err != nil {
		return err
	}
	for _, reference := range references {
		startTime := time.Now()
		err := search.SearchReference(ctx, reference, func(violation *refcheck.Violation) (err error) {
			defer func() { startTime = time.Now() }()
			if violation == nil {
				gate.violation.Store(nil)
				return nil
			}
			summary := refcheck.Summarize([]refcheck.Violation{*violation})
			if gate.violation.Swap(newWaitReason("the operator to resolve rows that the cutover could lose: %s", summary)) == nil {
				boundary.Logger.Warn("a cutover will wait for rows whose parent is absent", "violation", summary)
			}
			err = pg.Sleep(ctx, max(gateRetryDelay, referenceCheckRetryFactor*time.Since(startTime)))
			for err == nil && !boundary.GetSpecification().GetCutoverAllowed() {
				err = pg.Sleep(ctx, gateRetryDelay)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("search table %s for orphans: %w", reference.Child.Name, err)
		}
	}
	close(gate.finished)
	return nil
}

// checkOrphans is a cutover gate.
func (boundary *boundaryChecker) checkOrphans(ctx context.Context) (*waitReason, error) {
	gate := &boundary.references.orphans
	if violation := gate.violation.Load(); violation != nil {
		return violation, nil
	}
	select {
	case <-gate.finished:
		return nil, nil
	case <-time.After(maxReferenceCheckWait):
		return cmp.Or(gate.violation.Load(), orphanScanWait), nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
