package replicate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/pg"
)

// checkOpenRemovals is a cutover gate.
func (run *run) checkOpenRemovals(ctx context.Context) (*waitReason, error) {
	err := run.closure.checker.Load().WaitForRemovals(ctx)
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Code == pgerrcode.LockNotAvailable {
		return newWaitReason("a transaction to end: an open transaction on %s has deleted or locked a local or built-in row that the tenant references (timeout %s)", run.target.Name, serverError.Where), nil
	}
	return nil, err
}

// addRemovalCheck follows the final round, which can have the tenant's first reference to a row that does not move.
func (run *run) addRemovalCheck(attempt *cutover.Cutover) {
	if checker := run.closure.checker.Load(); checker.HasReferenceTableKeys() || checker.HasUnfencedRows() {
		attempt.SealedSteps = slices.Insert(attempt.SealedSteps, 0, cutover.SealedStep{Name: "removals", Run: run.checkRemovalsAfterDrain})
	}
}

// checkRemovalsAfterDrain finds the target's removals of referenced rows that began before the final round's commit. A foreign key sees to any later one.
func (run *run) checkRemovalsAfterDrain(ctx context.Context, _ domain.Attempt) error {
	ctx, checker := pg.WithoutPing(ctx), run.closure.checker.Load()
	reason, err := run.checkOpenRemovals(ctx)
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	if err == nil && checker.HasUnfencedRows() {
		err = run.checkReferencedRowsInPause(ctx)
	}
	if err == nil && checker.HasReferenceTableKeys() {
		err = run.checkTargetBoundaryWrites(ctx)
	}
	return err
}

func (run *run) checkTargetBoundaryWrites(ctx context.Context) error {
	run.closure.boundaryMutex.Lock()
	defer run.closure.boundaryMutex.Unlock()
	reason, err := run.checkCellBoundaryWrites(ctx, run.target)
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	return err
}
