package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/closure"
	"github.com/cellshift/cellshift/internal/pg"
)

// boundaryBatchSize bounds the records that one step of checkBoundaryWrites reads.
const boundaryBatchSize = 1000

// checkBoundaryWrites is a cutover gate. It checks every write that the fence has recorded for the tenant, and deletes the records of harmless ones.
func (run *run) checkBoundaryWrites(ctx context.Context) (*waitReason, error) {
	// Concurrent deletions of the same records could deadlock.
	run.closure.boundaryMutex.Lock()
	defer run.closure.boundaryMutex.Unlock()
	var sourceReason, targetReason *waitReason
	var group errgroup.Group
	group.Go(func() (err error) {
		sourceReason, err = run.checkCellBoundaryWrites(ctx, run.source)
		return err
	})
	group.Go(func() (err error) {
		targetReason, err = run.checkCellBoundaryWrites(ctx, run.target)
		return err
	})
	err := group.Wait()
	return cmp.Or(sourceReason, targetReason), err
}

func (run *run) checkCellBoundaryWrites(ctx context.Context, endpoint *cells.Endpoint) (*waitReason, error) {
	for {
		var writes []fence.BoundaryWrite
		err := endpoint.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
			writes, err = fence.ListBoundaryWrites(ctx, conn, run.Lease.Tenant, boundaryBatchSize)
			return err
		})
		if errors.Is(err, fence.ErrOpenRemoval) {
			return newWaitReason("a transaction to end: %s", fence.ErrOpenRemoval), nil
		}
		if err != nil || len(writes) == 0 {
			return nil, err
		}
		violations, err := run.closure.checker.Load().CheckBoundaryWrites(ctx, endpoint.Catalog.Schema, writes)
		if err != nil {
			return nil, err
		}
		if len(violations) > 0 {
			return newWaitReason("the operator to resolve references that the cutover would break, or writes that it would lose: %s", closure.Summarize(violations)), nil
		}
		err = endpoint.Reads.Use(ctx, func(conn *pgx.Conn) error { return fence.DeleteBoundaryWrites(ctx, conn, run.Lease, writes) })
		if err != nil || len(writes) < boundaryBatchSize {
			return nil, err
		}
	}
}

// pruneBoundaryWrites keeps the records of harmless writes from accumulating while no gate runs, as in reverse replication.
func (run *run) pruneBoundaryWrites(ctx context.Context) error {
	for {
		if err := pg.Sleep(ctx, closureValidity); err != nil {
			return err
		}
		if run.GetSpecification().GetCutoverAllowed() {
			continue
		}
		if _, err := run.checkBoundaryWrites(ctx); err != nil {
			run.Logger.Debug("the records of boundary writes remain", "error", err) // The gate reports it.
		}
	}
}

// checkBoundaryWritesInPause is a drain check. The freeze has ended every transaction that can add a record which must precede the seal.
func (run *run) checkBoundaryWritesInPause(ctx context.Context) error {
	reason, err := run.checkBoundaryWrites(ctx)
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	return err
}
