package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

func (s operatorService) PurgeCell(ctx context.Context, request *cellshiftv1.PurgeCellRequest) (*cellshiftv1.PurgeCellResponse, error) {
	name := request.GetName()
	if _, err := s.fleet.Cells.GetReadyCell(name); err != nil {
		return nil, err
	}
	purge := func(tenant authority.Tenant) error {
		if others := authority.SetMembership(slices.Clone(tenant.GetRetainedCells()), name, false); len(others) > 0 {
			return authority.NewError(authority.ErrInvalidState, "it also has an old copy on %s: `cellshift move purge` deletes all", strings.Join(others, ", "))
		}
		return tenant.PurgeCopies()
	}
	tenants := slices.DeleteFunc(s.fleet.Tenants.ListTenantsWithOldCopy(), func(tenant authority.Tenant) bool { return !slices.Contains(tenant.GetRetainedCells(), name) })
	slices.SortFunc(tenants, func(a, b authority.Tenant) int { return cmp.Compare(a.Key, b.Key) })
	results, view := make([]*cellshiftv1.StartMoveResult, len(tenants)), s.scheduler.NewStatusView()
	var group errgroup.Group
	group.SetLimit(authority.WriteConcurrency)
	for index, tenant := range tenants {
		group.Go(func() (err error) {
			results[index] = &cellshiftv1.StartMoveResult{Tenant: string(tenant.Key)}
			if request.GetDryRun() {
				err = purge(tenant.Clone())
			} else {
				tenant, err = s.applyCommand(ctx, "update-move", tenant.Key, purge)
			}
			switch {
			case errors.Is(err, authority.ErrUnavailable):
				return err // The client repeats the call.
			case err != nil:
				results[index].Error = err.Error()
			case tenant.GetMove() != nil:
				results[index].Move = view.GetMove(tenant, false)
			}
			return nil
		})
	}
	return &cellshiftv1.PurgeCellResponse{Results: results}, group.Wait()
}

func (s operatorService) GetMoveReport(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	tenant, err := s.readMove(ctx, request.GetTenant())
	if err != nil {
		return nil, err
	}
	move := s.describeMove(tenant).GetMove()
	if tenant.CheckMoveID(request.GetMoveId()) != nil {
		earlier, err := s.store.EarlierMoves.ReadByID(ctx, request.GetMoveId())
		if err != nil {
			return nil, err
		}
		if earlier.Value.GetTenant() != string(tenant.Key) {
			return nil, authority.NewError(authority.ErrNotFound, "tenant %q has no move %q: see `cellshift move list --all --json`", tenant.Key, request.GetMoveId())
		}
		move = earlier.Value
	}
	if progress := move.GetProgress(); progress.GetJobId() != "" {
		tables := s.store.TableProgress.GetEntry(progress.GetJobId())
		if tables.Revision == 0 {
			tables, err = s.store.EarlierTableProgress.ReadByID(ctx, progress.GetJobId())
		}
		progress.Tables = tables.Value.GetTables()
	}
	return &cellshiftv1.MoveResponse{Move: move}, err
}
