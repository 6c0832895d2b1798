package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/fleet"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// movePauseTimeout covers a cutover attempt, and the reassignment of a dead mover's jobs.
	movePauseTimeout      = time.Minute
	movePausePollInterval = 50 * time.Millisecond
)

var errMigrationReplaced = authority.NewError(authority.ErrInvalidState,
	"another run of `cellshift migrate` has replaced or ended this one, so tenants may have moved between its cells")

// BeginMigration pauses the moves because a tenant that flips between two cells' runs would be
// migrated twice or never, and so would a copy that receives the owner's changes before its own run.
func (s operatorService) BeginMigration(ctx context.Context, _ *cellshiftv1.BeginMigrationRequest) (*cellshiftv1.BeginMigrationResponse, error) {
	id := cmp.Or(getCaller(ctx).requestID, authority.NewID())
	var hasPausedMoves bool
	var pauseTime time.Time
	_, err := s.store.Migration.Update(ctx, func(migration *authorityv1.Migration) error {
		if migration.GetCompletedId() == id {
			return errMigrationReplaced // This transmission was delayed beyond the end of its run.
		}
		if migration.GetId() != id {
			hasPausedMoves, migration.Id, migration.StartTime = migration.GetId() == "", id, timestamppb.Now()
		}
		pauseTime = migration.GetStartTime().AsTime()
		return s.store.CheckAvailableSince(getCaller(ctx).arrivalTime)
	})
	if err := cmp.Or(err, s.store.Synchronize(ctx)); err != nil {
		return nil, err
	}
	response := &cellshiftv1.BeginMigrationResponse{Id: id}
	err = s.waitForPausedJobs(ctx)
	if err == nil {
		err = s.checkCellsAdded()
	}
	if err == nil {
		err = s.fleet.Admin.WaitForGlobalComparisons(ctx)
	}
	if err == nil {
		err = s.fleet.Admin.RevokeLapsedLeases(ctx)
	}
	if err == nil {
		response.Cells, err = s.fleet.Admin.SetMigration(ctx, fence.MigrationID(id))
	}
	if err == nil {
		err = s.recordMigratedCells(ctx, id, pauseTime, response.GetCells())
	}
	// After an error the caller does not receive id. A migration that it replaced can have changed some cells only, so the moves then stay paused.
	// A caller that has cancelled this transmission can rely on the pause through another one.
	if err != nil && hasPausedMoves && ctx.Err() == nil {
		err = errors.Join(err, s.cancelUnstartedRun(context.WithoutCancel(ctx), id))
	}
	return response, err
}

// checkCellsAdded fails if a registered cell is not ready yet, because the run would skip its tenants. An isolated cell has none before that.
func (s operatorService) checkCellsAdded() error {
	for name, entry := range s.store.Cells.List() {
		if entry.Value.GetState() == authorityv1.CellState_CELL_STATE_ADDING && !entry.Value.GetIsolated() {
			return authority.NewError(authority.ErrInvalidState,
				"cell %s is being added, and would miss the migration: finish `cellshift cell add` for every cell, or run `cellshift cell remove`", name)
		}
	}
	return nil
}

// cancelUnstartedRun resumes the moves unless the cells are recorded. Another transmission of the call has then succeeded, and its caller is migrating them.
func (s operatorService) cancelUnstartedRun(ctx context.Context, id string) error {
	_, err := s.store.Migration.Update(ctx, func(migration *authorityv1.Migration) error {
		if migration.GetId() == id && len(migration.GetCells()) == 0 {
			migration.Id = ""
		}
		return nil
	})
	return err
}

// recordMigratedCells fails if the moves have been resumed since pauseTime, even if another transmission of the call has paused them again.
func (s operatorService) recordMigratedCells(ctx context.Context, id string, pauseTime time.Time, cells []*cellshiftv1.CellAddress) error {
	_, err := s.store.Migration.Update(ctx, func(migration *authorityv1.Migration) error {
		if migration.GetId() != id || !migration.GetStartTime().AsTime().Equal(pauseTime) {
			return errMigrationReplaced
		}
		migration.Cells = sliceutil.Map(cells, (*cellshiftv1.CellAddress).GetName)
		return nil
	})
	return err
}

// checkMigratedCells fails if one of readyCells was added after the run had listed its cells.
func checkMigratedCells(migration *authorityv1.Migration, readyCells []*cellshiftv1.CellAddress) error {
	for _, cell := range readyCells {
		if len(migration.GetCells()) > 0 && !slices.Contains(migration.GetCells(), cell.GetName()) {
			return authority.NewError(authority.ErrInvalidState, "cell %s was added during this run, which has not migrated it", cell.GetName())
		}
	}
	return nil
}

func (s operatorService) waitForPausedJobs(ctx context.Context) error {
	for deadline := time.Now().Add(movePauseTimeout); ; {
		tenant, isFound := s.scheduler.FindUnpausedTenant()
		if !isFound {
			return nil
		}
		if time.Now().After(deadline) || !authority.Sleep(ctx, movePausePollInterval) {
			return authority.NewError(authority.ErrTryLater, "the move of tenant %q has not paused within %v: see `cellshift move status`", tenant, movePauseTimeout)
		}
	}
}

// isCurrentRun reports whether the moves have been paused from the start of the run id until its end.
func isCurrentRun(migration *authorityv1.Migration, id string) bool {
	return migration.GetId() == id || migration.GetId() == "" && migration.GetCompletedId() == id
}

// resumeJobs ends the migration in the authority. isCompleted is true if the run id has migrated every cell.
func (s operatorService) resumeJobs(ctx context.Context, id string, isCompleted bool) error {
	_, err := s.store.Migration.Update(ctx, func(migration *authorityv1.Migration) error {
		if !isCurrentRun(migration, id) {
			return errMigrationReplaced
		}
		migration.Id, migration.Cells = "", nil
		if isCompleted {
			migration.CompletedId = id
		}
		return nil
	})
	return err
}

func (s operatorService) EndMigration(ctx context.Context, request *cellshiftv1.EndMigrationRequest) (*cellshiftv1.EndMigrationResponse, error) {
	migration := s.store.Migration.Get()
	id := cmp.Or(request.GetId(), migration.GetId())
	if !isCurrentRun(migration, id) {
		return nil, errMigrationReplaced
	}
	readyCells, err := s.fleet.Admin.EndMigration(ctx, fence.MigrationID(request.GetId()))
	if err == nil && request.GetId() != "" {
		err = checkMigratedCells(migration, readyCells)
	}
	if err != nil && (request.GetId() != "" || !errors.Is(err, fleet.ErrUnreachable)) {
		return nil, err
	}
	if err := s.resumeJobs(ctx, id, request.GetId() != ""); err != nil {
		return nil, err
	}
	differences, failures := s.fleet.Admin.CompareCells(ctx)
	warnings := sliceutil.Map(failures, error.Error)
	if request.GetId() != "" && len(differences) == 0 {
		warnings = append(warnings, s.fleet.Admin.ListGlobalConflicts(ctx, readyCells)...)
	}
	return &cellshiftv1.EndMigrationResponse{Differences: differences, Warnings: warnings}, nil
}
