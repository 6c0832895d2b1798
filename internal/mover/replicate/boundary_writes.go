package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// boundaryBatchSize bounds the records that one step of checkBoundaryWrites reads.
const boundaryBatchSize = 1000

// checkBoundaryWrites is a cutover gate. It checks every write that the fence has recorded for the tenant, and deletes the records of harmless ones.
func (boundary *boundaryChecker) checkBoundaryWrites(ctx context.Context) (*waitReason, error) {
	// Concurrent deletions of the same records could deadlock.
	boundary.references.boundaryMutex.Lock()
	defer boundary.references.boundaryMutex.Unlock()
	var sourceReason, targetReason *waitReason
	var group errgroup.Group
	group.Go(func() (err error) {
		sourceReason, err = boundary.checkCellBoundaryWrites(ctx, boundary.source)
		return err
	})
	group.Go(func() (err error) {
		targetReason, err = boundary.checkCellBoundaryWrites(ctx, boundary.target)
		return err
	})
	err := group.Wait()
	return cmp.Or(sourceReason, targetReason), err
}

func (boundary *boundaryChecker) checkCellBoundaryWrites(ctx context.Context, endpoint *cells.Endpoint) (*waitReason, error) {
	for {
		var writes []fence.BoundaryWrite
		err := endpoint.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
			writes, err = fence.ListBoundaryWrites(ctx, conn, boundary.Lease.Tenant, boundaryBatchSize)
			return err
		})
		if errors.Is(err, fence.ErrOpenRemoval) {
			return newWaitReason("a transaction to end: %s", fence.ErrOpenRemoval), nil
		}
		if err != nil || len(writes) == 0 {
			return nil, err
		}
		violations, err := boundary.references.checker.Load().CheckBoundaryWrites(ctx, endpoint.Catalog.Schema, writes)
		if err != nil {
			return nil, err
		}
		if len(violations) > 0 {
			return newWaitReason("the operator to resolve references that the cutover would break, or writes that it would lose: %s", refcheck.Summarize(violations)), nil
		}
		err = endpoint.Reads.Use(ctx, func(conn *pgx.Conn) error { return fence.DeleteBoundaryWrites(ctx, conn, boundary.Lease, writes) })
		if err != nil || len(writes) < boundaryBatchSize {
			return nil, err
		}
	}
}

// pruneBoundaryWrites keeps the records of harmless writes from accumulating while no gate runs, as in reverse replication.
func (boundary *boundaryChecker) pruneBoundaryWrites(ctx context.Context) error {
	for {
		if err := pg.Sleep(ctx, referenceCheckValidity); err != nil {
			return err
		}
		if boundary.GetSpecification().GetCutoverAllowed() {
			continue
		}
		if _, err := boundary.checkBoundaryWrites(ctx); err != nil {
			boundary.Logger.Debug("the records of boundary writes remain", "error", err) // The gate reports it.
		}
	}
}

// checkBoundaryWritesInPause is a drain check. The freeze has ended every transaction that can add a record which must precede the seal.
func (boundary *boundaryChecker) checkBoundaryWritesInPause(ctx context.Context) error {
	reason, err := boundary.checkBoundaryWrites(ctx)
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	return err
}
