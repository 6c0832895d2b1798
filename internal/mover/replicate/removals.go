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
func (boundary *boundaryChecker) checkOpenRemovals(ctx context.Context) (*waitReason, error) {
	err := boundary.references.checker.Load().WaitForRemovals(ctx)
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Code == pgerrcode.LockNotAvailable {
		return newWaitReason("a transaction to end: an open transaction on %s has deleted or locked a local or built-in row that the tenant references (timeout %s)", boundary.target.Name, serverError.Where), nil
	}
	return nil, err
}

// addRemovalCheck follows the final round, which can have the tenant's first reference to a row that does not move.
func (boundary *boundaryChecker) addRemovalCheck(attempt *cutover.Cutover) {
	if checker := boundary.references.checker.Load(); checker.HasReferenceTableKeys() || checker.HasUnfencedRows() {
		attempt.SealedSteps = slices.Insert(attempt.SealedSteps, 0, cutover.SealedStep{Name: "removals", Run: boundary.checkRemovalsAfterDrain})
	}
}

// checkRemovalsAfterDrain finds the target's removals of referenced rows that began before the final round's commit. A foreign key sees to any later one.
func (boundary *boundaryChecker) checkRemovalsAfterDrain(ctx context.Context, _ domain.Attempt) error {
	ctx, checker := pg.WithoutPing(ctx), boundary.references.checker.Load()
	reason, err := boundary.checkOpenRemovals(ctx)
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	if err == nil && checker.HasUnfencedRows() {
		err = boundary.checkReferencedRowsInPause(ctx)
	}
	if err == nil && checker.HasReferenceTableKeys() {
		err = boundary.checkTargetBoundaryWrites(ctx)
	}
	return err
}

func (boundary *boundaryChecker) checkTargetBoundaryWrites(ctx context.Context) error {
	boundary.references.boundaryMutex.Lock()
	defer boundary.references.boundaryMutex.Unlock()
	reason, err := boundary.checkCellBoundaryWrites(ctx, boundary.target)
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	return err
}
