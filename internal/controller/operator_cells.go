package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/fleet"
	"github.com/cellshift/cellshift/internal/controller/scheduler"
	"github.com/cellshift/cellshift/internal/domain"
)

const (
	estimateConcurrency   = 8
	defaultRebalanceMoves = 10
)

func (s operatorService) ApplyTenancy(ctx context.Context, request *cellshiftv1.ApplyTenancyRequest) (*cellshiftv1.ApplyTenancyResponse, error) {
	if err := s.checkRoutersSupportGuardedRoles(request.GetFile()); err != nil {
		return nil, err
	}
	return s.fleet.Admin.ApplyTenancy(ctx, request)
}

func (s operatorService) GetTenancy(context.Context, *cellshiftv1.GetTenancyRequest) (*cellshiftv1.GetTenancyResponse, error) {
	file := s.store.Tenancy.Get().GetContent()
	if len(file) == 0 {
		return nil, authority.NewError(authority.ErrNotFound, "there is no tenancy file: run `cellshift tenancy apply`")
	}
	return &cellshiftv1.GetTenancyResponse{File: file}, nil
}

func (s operatorService) PlanCell(ctx context.Context, request *cellshiftv1.PlanCellRequest) (*cellshiftv1.ProblemsResponse, error) {
	problems, err := fleet.PlanCell(ctx, domain.DSN(request.GetDsn()), s.store.GetSettings().GetWalBudgetBytes())
	return &cellshiftv1.ProblemsResponse{Problems: problems}, err
}

func (s operatorService) ProvisionCell(ctx context.Context, request *cellshiftv1.ProvisionCellRequest) (*cellshiftv1.ProblemsResponse, error) {
	problems, err := s.fleet.Admin.ProvisionCell(ctx, request)
	return &cellshiftv1.ProblemsResponse{Problems: problems}, err
}

func (s operatorService) AddCell(ctx context.Context, request *cellshiftv1.AddCellRequest) (*cellshiftv1.AddCellResponse, error) {
	// An empty DSN would select the controller's own defaults.
	if request.GetDsn() == "" {
		return nil, authority.NewError(authority.ErrInvalidArgument, "the DSN of cell %q is empty", request.GetName())
	}
	if request.GetCapacityBytes() < 0 {
		return nil, authority.NewError(authority.ErrInvalidArgument, "the capacity of cell %q is %d bytes, expected 0 or more", request.GetName(), request.GetCapacityBytes())
	}
	response, err := s.fleet.Admin.AddCell(ctx, request, false)
	if err == nil && request.CapacityBytes != nil {
		err = s.setCapacity(ctx, request.GetName(), request.GetCapacityBytes())
	}
	if err := cmp.Or(err, s.store.Synchronize(ctx)); err != nil {
		return nil, err
	}
	response.Cell = s.describeCells()[request.GetName()]
	return response, nil
}

func (c *controller) describeCells() map[string]*cellshiftv1.Cell {
	cells := map[string]*cellshiftv1.Cell{}
	for name, entry := range c.store.Cells.List() {
		status := c.store.FleetStatus.Get().GetCells()[name]
		cells[name] = &cellshiftv1.Cell{
			Name: name, Address: entry.Value.GetAddress(), Draining: entry.Value.GetDraining(), Isolated: entry.Value.GetIsolated(), TenantCount: c.fleet.Tenants.CountTenants(name),
			Reachable: !c.fleet.Cells.IsUnreachable(name), Error: status.GetError(), ServerVersion: status.GetServerVersion(),
			SizeBytes: status.GetSizeBytes(), WritesPerSecond: status.GetWritesPerSecond(), RetainedWalBytes: status.GetRetainedWalBytes(),
			CapacityBytes: entry.Value.GetCapacityBytes(), Connections: status.GetConnections(), GlobalTables: status.GetGlobalTables(),
		}
		if _, err := c.fleet.Cells.GetReadyCell(name); err != nil {
			cells[name].Error = err.Error()
		}
	}
	for _, tenant := range c.fleet.Tenants.ListTenantsWithJob() {
		job := tenant.GetJob()
		if source, target := cells[job.GetSource()], cells[job.GetTarget()]; job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD && source != nil && target != nil {
			source.OutgoingMoves++
			target.IncomingMoves++
		}
	}
	for _, tenant := range slices.SortedFunc(slices.Values(c.fleet.Tenants.ListTenantsWithOldCopy()), func(a, b authority.Tenant) int { return cmp.Compare(a.Key, b.Key) }) {
		for _, name := range tenant.GetRetainedCells() {
			if cell := cells[name]; cell != nil {
				cell.OldCopyTenants = append(cell.OldCopyTenants, string(tenant.Key))
			}
		}
	}
	return cells
}

func (s operatorService) ListCells(context.Context, *cellshiftv1.ListCellsRequest) (*cellshiftv1.ListCellsResponse, error) {
	cells := slices.SortedFunc(maps.Values(s.describeCells()), func(a, b *cellshiftv1.Cell) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return &cellshiftv1.ListCellsResponse{Cells: cells}, nil
}

func (s operatorService) RemoveCell(ctx context.Context, request *cellshiftv1.RemoveCellRequest) (*cellshiftv1.RemoveCellResponse, error) {
	count, err := s.fleet.Admin.RemoveCell(ctx, request)
	return &cellshiftv1.RemoveCellResponse{RemovedTenantCount: count}, err
}

func (s operatorService) CreateTenant(ctx context.Context, request *cellshiftv1.CreateTenantRequest) (*cellshiftv1.CreateTenantResponse, error) {
	tenant, err := s.fleet.Registrar.CreateTenant(ctx, request.GetTenant(), request.GetCell())
	return &cellshiftv1.CreateTenantResponse{Route: tenant.GetRoute()}, err
}

func (s operatorService) DeleteTenant(ctx context.Context, request *cellshiftv1.DeleteTenantRequest) (*cellshiftv1.DeleteTenantResponse, error) {
	tenant, err := s.readTenant(ctx, request.GetTenant())
	if err != nil {
		return nil, err
	}
	return &cellshiftv1.DeleteTenantResponse{Cell: tenant.GetCell()}, s.fleet.Registrar.DeleteTenant(ctx, tenant)
}

// estimateTenants describes the tenants of cells. failures holds the cells whose tenants have no estimates.
func (s operatorService) estimateTenants(ctx context.Context, cells []string) (tenants []*cellshiftv1.Tenant, failures []error) {
	byCell := map[string]map[domain.TenantKey]fleet.Estimate{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(estimateConcurrency)
	for _, name := range cells {
		group.Go(func() error {
			estimates, err := s.fleet.Inspector.EstimateTenants(ctx, name)
			mutex.Lock()
			defer mutex.Unlock()
			byCell[name] = estimates
			if err != nil {
				failures = append(failures, err)
			}
			return nil
		})
	}
	_ = group.Wait() // The errors are in failures.
	for key, entry := range s.store.Tenants.List() {
		tenant := authority.Tenant{Key: domain.TenantKey(key), Tenant: entry.Value}
		if estimates, isSelected := byCell[tenant.GetRoutedCell()]; isSelected {
			estimate := estimates[tenant.Key]
			tenants = append(tenants, &cellshiftv1.Tenant{
				Route: tenant.GetRoute(), Phase: tenant.GetMove().GetPhase(), Paused: tenant.GetMove().GetPaused(), DuplicateCells: tenant.GetDuplicateCells(),
				Rows: int64(math.Round(estimate.Rows)), SizeBytes: int64(estimate.SizeBytes), WritesPerSecond: estimate.WritesPerSecond,
				SizeResolutionBytes: int64(estimates[""].ResolutionBytes),
			})
		}
	}
	return tenants, failures
}

func (s operatorService) ListTenants(ctx context.Context, request *cellshiftv1.ListTenantsRequest) (*cellshiftv1.ListTenantsResponse, error) {
	cells := slices.Collect(maps.Keys(s.store.Cells.List()))
	if name := request.GetCell(); name != "" {
		if _, err := s.fleet.Cells.GetReadyCell(name); err != nil {
			return nil, err
		}
		cells = []string{name}
	}
	tenants, failures := s.estimateTenants(ctx, cells)
	scheduler.SortByLoad(tenants, request.GetOrder())
	response := &cellshiftv1.ListTenantsResponse{Tenants: tenants}
	if limit := int(request.GetLimit()); limit > 0 {
		response.Tenants = tenants[:min(limit, len(tenants))]
	}
	for _, failure := range failures {
		response.Warnings = append(response.Warnings, failure.Error())
	}
	return response, nil
}

// listOpenCells returns the cells that a drain or a rebalance can select as targets.
func (s operatorService) listOpenCells() []string {
	var names []string
	for name := range s.store.Cells.List() {
		if record, err := s.fleet.Cells.GetReadyCell(name); err == nil && !record.GetDraining() && !record.GetIsolated() && !s.fleet.Cells.IsUnreachable(name) {
			names = append(names, name)
		}
	}
	return names
}

// measureCells returns the load of each of cells once the unfinished moves have ended, and their tenants that have no such move.
func (s operatorService) measureCells(ctx context.Context, cells []string, metric cellshiftv1.LoadMetric) (map[string]float64, []*cellshiftv1.Tenant, error) {
	tenants, failures := s.estimateTenants(ctx, cells)
	if len(failures) > 0 {
		return nil, nil, fmt.Errorf("estimate the tenants: %w", errors.Join(failures...))
	}
	loads := map[string]float64{}
	for _, name := range cells {
		loads[name] = 0
	}
	tenants = slices.DeleteFunc(tenants, func(tenant *cellshiftv1.Tenant) bool {
		owner, move := tenant.GetRoute().GetCell(), s.store.Tenants.Get(tenant.GetRoute().GetTenant()).GetMove()
		isMoving := authority.IsBeforeFlip(move)
		if isMoving {
			owner = move.GetTarget()
		}
		if _, isMeasured := loads[owner]; isMeasured {
			loads[owner] += scheduler.GetLoad(tenant, metric)
		}
		return isMoving
	})
	return loads, tenants, nil
}

func (s operatorService) DrainCell(ctx context.Context, request *cellshiftv1.DrainCellRequest) (*cellshiftv1.DrainCellResponse, error) {
	name, targets := request.GetName(), request.GetTargets()
	for _, cell := range append([]string{name}, targets...) {
		if _, err := s.fleet.Cells.GetReadyCell(cell); err != nil {
			return nil, err
		}
	}
	if len(targets) == 0 {
		targets = s.listOpenCells()
	}
	targets = authority.SetMembership(targets, name, false)
	if len(targets) == 0 && !request.GetCancel() {
		return nil, authority.NewError(authority.ErrInvalidState, "no other cell can receive the tenants of cell %s", name)
	}
	if !request.GetDryRun() {
		if _, err := s.store.Cells.Update(ctx, name, func(record *authorityv1.Cell) error {
			record.Draining = record.GetState() == authorityv1.CellState_CELL_STATE_READY && !request.GetCancel()
			return nil
		}); err != nil {
			return nil, err
		}
	}
	// No cutover into the cell starts from here on, and the mirror gets those that have started.
	if err := s.store.Synchronize(ctx); err != nil {
		return nil, err
	}
	if request.GetCancel() {
		return &cellshiftv1.DrainCellResponse{}, nil
	}
	earlierMoves := s.listMovesBeforeDrain(name)
	sizes, tenants, err := s.measureCells(ctx, append(targets, name), cellshiftv1.LoadMetric_LOAD_METRIC_SIZE)
	if err != nil {
		return nil, err
	}
	delete(sizes, name)
	hasRootRow, err := s.fleet.Registrar.ReadRootKeys(ctx, name)
	if err != nil {
		return nil, err
	}
	response := &cellshiftv1.DrainCellResponse{}
	var movable []*cellshiftv1.Tenant
	for _, tenant := range tenants {
		switch route := tenant.GetRoute(); {
		case route.GetCell() != name:
		case hasRootRow[domain.TenantKey(route.GetTenant())]:
			movable = append(movable, tenant)
		default:
			response.SkippedTenants = append(response.SkippedTenants, route.GetTenant())
		}
	}
	slices.Sort(response.SkippedTenants)
	response.Moves = scheduler.ProposeDrain(movable, sizes)
	if !request.GetDryRun() {
		err = s.queueProposals(ctx, response.Moves, request.GetOptions())
	}
	earlierMoves = slices.DeleteFunc(earlierMoves, func(earlier *cellshiftv1.ProposedMove) bool {
		return slices.ContainsFunc(response.Moves, func(move *cellshiftv1.ProposedMove) bool { return move.GetTenant() == earlier.GetTenant() })
	})
	response.Moves = append(response.Moves, earlierMoves...)
	return response, err
}

// listMovesBeforeDrain returns the unfinished moves on which it depends whether cell name becomes empty.
func (s operatorService) listMovesBeforeDrain(name string) (moves []*cellshiftv1.ProposedMove) {
	for key, entry := range s.store.Tenants.List() {
		move := entry.Value.GetMove()
		proposal := &cellshiftv1.ProposedMove{Tenant: key, Source: move.GetSource(), Target: move.GetTarget()}
		switch {
		case !authority.IsBeforeFlip(move):
			continue
		case move.GetTarget() == name && entry.Value.GetCutover() != nil:
			proposal.Error = "its cutover into the cell has begun: repeat `cellshift cell drain`"
		case move.GetSource() != name:
			continue
		case move.GetPaused():
			proposal.Error = "its earlier move is paused: run `cellshift move resume`"
		}
		moves = append(moves, proposal)
	}
	slices.SortFunc(moves, func(a, b *cellshiftv1.ProposedMove) int { return cmp.Compare(a.GetTenant(), b.GetTenant()) })
	return moves
}

func (s operatorService) Rebalance(ctx context.Context, request *cellshiftv1.RebalanceRequest) (*cellshiftv1.RebalanceResponse, error) {
	loads, tenants, err := s.measureCells(ctx, s.listOpenCells(), request.GetMetric())
	if err != nil {
		return nil, err
	}
	tenants = slices.DeleteFunc(tenants, func(tenant *cellshiftv1.Tenant) bool { return len(tenant.GetDuplicateCells()) > 0 })
	proposals := scheduler.ProposeRebalance(tenants, loads, request.GetMetric(), cmp.Or(max(0, int(request.GetMaxMoves())), defaultRebalanceMoves))
	if request.GetApply() {
		err = s.queueProposals(ctx, proposals, request.GetOptions())
	}
	return &cellshiftv1.RebalanceResponse{Moves: proposals}, err
}

func (s operatorService) queueProposals(ctx context.Context, proposals []*cellshiftv1.ProposedMove, options *cellshiftv1.MoveOptions) error {
	batch := &cellshiftv1.StartMovesRequest{}
	for _, proposal := range proposals {
		batch.Moves = append(batch.Moves, &cellshiftv1.StartMoveRequest{Tenant: proposal.GetTenant(), Target: proposal.GetTarget(), Options: options})
	}
	response, err := s.StartMoves(ctx, batch)
	for index, result := range response.GetResults() {
		proposals[index].Error = result.GetError()
	}
	return err
}
