package controller

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/fleet"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const maxListedMoves = 100_000

type operatorService struct{ *controller }

// findTenant is readTenant for a command that may follow the insertion of a root row at once.
func (s operatorService) findTenant(ctx context.Context, text string) (authority.Tenant, error) {
	tenant, err := s.readTenant(ctx, text)
	if err == nil && tenant.GetCell() == "" {
		s.fleet.Registrar.DiscoverTenants(ctx)
		tenant, err = s.store.ReadTenant(ctx, tenant.Key)
	}
	return tenant, cmp.Or(err, tenant.CheckRoute())
}

func (s operatorService) StartMove(ctx context.Context, request *cellshiftv1.StartMoveRequest) (*cellshiftv1.MoveResponse, error) {
	tenant, err := s.findTenant(ctx, request.GetTenant())
	if err != nil {
		return nil, err
	}
	// The admission checks every move but one that takes over the reverse job.
	if tenant.GetJob().GetTarget() == request.GetTarget() {
		if err := s.fleet.Reconciler.CheckNotLost(ctx, tenant); err != nil {
			return nil, err
		}
	}
	tenant, err = s.applyCommand(ctx, "start-move", tenant.Key, s.newStart(ctx, request, time.Now()))
	if err != nil {
		return nil, err
	}
	return s.describeMove(tenant), nil
}

// newStart returns the transition that starts a move. createTime orders the queued moves of one priority.
func (s operatorService) newStart(ctx context.Context, request *cellshiftv1.StartMoveRequest, createTime time.Time) func(authority.Tenant) error {
	return func(tenant authority.Tenant) error {
		if err := cmp.Or(s.fleet.Cells.CheckAcceptsTenants(request.GetTarget()), checkOptions(request.GetOptions()), authority.CheckCutoverWindow(request.GetOptions())); err != nil {
			return err
		}
		if source := request.GetSource(); source != "" && source != tenant.GetCell() {
			return authority.NewError(authority.ErrInvalidState, "tenant %q is on cell %s, expected %s", tenant.Key, tenant.GetCell(), source)
		}
		if target := tenant.GetJob().GetTarget(); target != request.GetTarget() && s.fleet.Cells.IsUnreachable(target) {
			tenant.PostponeAbort()
		}
		previous := tenant.Move
		err := tenant.StartMove(getCaller(ctx).requestID, request.GetTarget(), request.GetOptions())
		if tenant.Move != previous {
			tenant.Move.CreateTime = timestamppb.New(createTime)
		}
		return err
	}
}

// applyCommand is one durable step of an operator's call. If this controller stalls during the call, the
// client repeats it on another one. The stalled call must then not be applied, perhaps to a later move.
func (s operatorService) applyCommand(ctx context.Context, step failpoint.Name, key domain.TenantKey, change func(authority.Tenant) error) (authority.Tenant, error) {
	failpoint.Reach("controller/before-" + step)
	defer failpoint.Reach("controller/after-" + step)
	return s.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
		if err := s.store.CheckAvailableSince(getCaller(ctx).arrivalTime); err != nil {
			return err
		}
		return tenant.ApplyOnce(getCaller(ctx).requestID, change)
	})
}

func checkOptions(options *cellshiftv1.MoveOptions) error {
	if options.GetCancelWritersAfterMs() < 0 {
		return authority.NewError(authority.ErrInvalidArgument, "cancel_writers_after_ms is %d, expected 0 or more", options.GetCancelWritersAfterMs())
	}
	for name, value := range map[string]int64{"max_total_pause_ms": options.GetMaxTotalPauseMs(), "max_back_pressure_ms": options.GetMaxBackPressureMs()} {
		if maxValue := time.Duration(math.MaxInt64).Milliseconds(); value < 0 || value > maxValue {
			return authority.NewError(authority.ErrInvalidArgument, "%s is %d, expected 0 to %d", name, value, maxValue)
		}
	}
	return checkLimits(options.GetLimits())
}

func checkLimits(limits *cellshiftv1.Limits) error {
	if limits.GetMaxStreams() < 0 || limits.GetMaxBytesPerSecond() < 0 || limits.GetWalBudgetBytes() < 0 {
		return authority.NewError(authority.ErrInvalidArgument, "limits must not be negative: %v", limits)
	}
	if deadline := limits.GetDeadline(); deadline != nil && !deadline.IsValid() {
		return authority.NewError(authority.ErrInvalidArgument, "the deadline %v is not a time in the years 1 to 9999", deadline)
	}
	return nil
}

func (s operatorService) StartMoves(ctx context.Context, request *cellshiftv1.StartMovesRequest) (*cellshiftv1.StartMovesResponse, error) {
	return s.runBatch(ctx, request.GetMoves(), func(key domain.TenantKey, start func(authority.Tenant) error) (authority.Tenant, error) {
		return s.applyCommand(ctx, "start-move", key, start)
	})
}

func (s operatorService) PlanBatch(ctx context.Context, request *cellshiftv1.StartMovesRequest) (*cellshiftv1.StartMovesResponse, error) {
	return s.runBatch(ctx, request.GetMoves(), func(key domain.TenantKey, start func(authority.Tenant) error) (authority.Tenant, error) {
		tenant := s.store.GetTenant(key).Clone()
		return tenant, start(tenant)
	})
}

// runBatch passes the transition that starts each of moves to apply.
func (s operatorService) runBatch(ctx context.Context, moves []*cellshiftv1.StartMoveRequest,
	apply func(domain.TenantKey, func(authority.Tenant) error) (authority.Tenant, error),
) (*cellshiftv1.StartMovesResponse, error) {
	if slices.ContainsFunc(moves, func(move *cellshiftv1.StartMoveRequest) bool { return s.store.Tenants.Get(move.GetTenant()) == nil }) {
		s.fleet.Registrar.DiscoverTenants(ctx)
	}
	results := make([]*cellshiftv1.StartMoveResult, len(moves))
	isListed := map[domain.TenantKey]bool{}
	start, view := time.Now(), s.scheduler.NewStatusView()
	var group errgroup.Group
	group.SetLimit(authority.WriteConcurrency)
	// The scheduler starts moves while the rest are being queued, so the highest priority goes first.
	for _, index := range getPriorityOrder(moves) {
		move := moves[index]
		results[index] = &cellshiftv1.StartMoveResult{Tenant: move.GetTenant()}
		key := domain.TenantKey(move.GetTenant())
		if s.store.GetTenant(key).Tenant == nil {
			key = s.fleet.Registrar.NormalizeKey(ctx, move.GetTenant())
		}
		if isListed[key] {
			results[index].Error = "the batch lists this tenant more than once"
			continue
		}
		isListed[key] = true
		group.Go(func() error {
			tenant, err := apply(key, s.newStart(ctx, move, start.Add(time.Duration(index))))
			if errors.Is(err, authority.ErrUnavailable) {
				return err // The client repeats the batch, and each start is idempotent.
			}
			if err != nil {
				results[index].Error = err.Error()
			} else {
				results[index].Move = view.GetMove(tenant, false)
			}
			return nil
		})
	}
	return &cellshiftv1.StartMovesResponse{Results: results}, group.Wait()
}

func getPriorityOrder(moves []*cellshiftv1.StartMoveRequest) []int {
	order := make([]int, len(moves))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(moves[b].GetOptions().GetPriority(), moves[a].GetOptions().GetPriority())
	})
	return order
}

func (s operatorService) describeMove(tenant authority.Tenant) *cellshiftv1.MoveResponse {
	return &cellshiftv1.MoveResponse{Move: s.scheduler.NewStatusView().GetMove(tenant, true)}
}

func (s operatorService) readMove(ctx context.Context, text string) (authority.Tenant, error) {
	tenant, err := s.readTenant(ctx, text)
	return tenant, cmp.Or(err, tenant.CheckMove())
}

func (s operatorService) GetMove(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	tenant, err := s.readMove(ctx, request.GetTenant())
	if err != nil {
		return nil, err
	}
	return s.describeMove(tenant), nil
}

func (s operatorService) WatchMove(ctx context.Context, request *cellshiftv1.MoveRequest, stream *connect.ServerStream[cellshiftv1.MoveResponse]) error {
	sent, err := s.readMove(ctx, request.GetTenant())
	if err := cmp.Or(err, s.store.Synchronize(ctx)); err != nil {
		return err
	}
	var sendTime time.Time
	for {
		changed := s.store.Tenants.Changed.GetChannel()
		if current := s.store.GetTenant(sent.Key); current.Tenant != sent.Tenant || time.Since(sendTime) >= streamInterval {
			if s.store.IsAvailable() {
				if err := stream.Send(s.describeMove(current)); err != nil {
					return err
				}
			}
			sent, sendTime = current, time.Now()
		}
		if !authority.Wait(ctx, changed, streamInterval-time.Since(sendTime)) {
			return nil
		}
	}
}

func (s operatorService) ListMoves(ctx context.Context, request *cellshiftv1.ListMovesRequest) (*cellshiftv1.ListMovesResponse, error) {
	limit := cmp.Or(max(0, int(request.GetLimit())), maxListedMoves)
	search := strings.ToLower(request.GetSearch())
	isMatch := func(move *cellshiftv1.Move) bool {
		phase := authority.GetPhaseName(move.GetPhase())
		if move.GetPaused() {
			phase = "paused"
		}
		return search == "" || slices.ContainsFunc([]string{move.GetTenant(), move.GetSource(), move.GetTarget(), phase},
			func(text string) bool { return strings.Contains(strings.ToLower(text), search) })
	}
	isFailureSearch := search == authority.GetPhaseName(cellshiftv1.Phase_PHASE_FAILED)
	var tenants []authority.Tenant
	for key, entry := range s.store.Tenants.List() {
		tenant := authority.Tenant{Key: domain.TenantKey(key), Tenant: entry.Value}
		if move := tenant.GetMove(); move != nil && (isMatch(move) || isFailureSearch && tenant.HasFailedCopyAudit()) && (!request.GetActiveOnly() || authority.IsActive(move)) {
			tenants = append(tenants, tenant)
		}
	}
	compare := func(a, b *cellshiftv1.Move) int {
		return a.GetCreateTime().AsTime().Compare(b.GetCreateTime().AsTime())
	}
	slices.SortFunc(tenants, func(a, b authority.Tenant) int { return compare(a.GetMove(), b.GetMove()) })
	var moves []*cellshiftv1.Move
	if request.GetIncludeEarlier() && !request.GetActiveOnly() {
		earlierLimit := limit
		if search != "" {
			earlierLimit = maxListedMoves
		}
		earlier, err := s.store.EarlierMoves.ReadLast(ctx, earlierLimit)
		if err != nil {
			return nil, err
		}
		moves = slices.DeleteFunc(earlier, func(move *cellshiftv1.Move) bool { return !isMatch(move) })
	}
	view := s.scheduler.NewStatusView()
	for _, tenant := range tenants[max(0, len(tenants)-limit):] {
		moves = append(moves, view.GetMove(tenant, false))
	}
	slices.SortStableFunc(moves, compare)
	return &cellshiftv1.ListMovesResponse{Moves: moves[max(0, len(moves)-limit):]}, nil
}

func (s operatorService) GetMoveHistory(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.GetMoveHistoryResponse, error) {
	tenant, err := s.readMove(ctx, request.GetTenant())
	return &cellshiftv1.GetMoveHistoryResponse{Samples: s.history.listSamples(tenant.GetMove().GetId())}, err
}

func (s operatorService) updateMove(ctx context.Context, text string, change func(authority.Tenant) error) (*cellshiftv1.MoveResponse, error) {
	tenant, err := s.readTenant(ctx, text)
	if err != nil {
		return nil, err
	}
	tenant, err = s.applyCommand(ctx, "update-move", tenant.Key, change)
	if err != nil {
		return nil, err
	}
	return s.describeMove(tenant), nil
}

// updateNamedMove is updateMove for the move that request names.
func (s operatorService) updateNamedMove(ctx context.Context, request *cellshiftv1.MoveRequest, change func(authority.Tenant) error) (*cellshiftv1.MoveResponse, error) {
	return s.updateMove(ctx, request.GetTenant(), func(tenant authority.Tenant) error {
		if err := tenant.CheckMoveID(request.GetMoveId()); err != nil {
			return err
		}
		return change(tenant)
	})
}

func (s operatorService) PauseMove(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateNamedMove(ctx, request, func(tenant authority.Tenant) error { return tenant.SetPaused(true) })
}

func (s operatorService) ResumeMove(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateNamedMove(ctx, request, func(tenant authority.Tenant) error { return tenant.SetPaused(false) })
}

func (s operatorService) VerifyMove(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateNamedMove(ctx, request, authority.Tenant.RequestVerification)
}

func (s operatorService) AbortMove(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	tenant, err := s.readMove(ctx, request.GetTenant())
	if err != nil {
		return nil, err
	}
	if fleet.HasFailedActivation(tenant) && tenant.CheckMoveID(request.GetMoveId()) == nil {
		if err := s.fleet.Recovery.ReturnToSource(ctx, tenant); err != nil {
			return nil, err
		}
	}
	return s.updateNamedMove(ctx, request, func(tenant authority.Tenant) error {
		if tenant.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD {
			tenant.RecordProgress(s.store.GetReportedProgress(tenant.GetJob()))
		}
		return tenant.AbortMove()
	})
}

func (s operatorService) CutoverMove(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateNamedMove(ctx, request, func(tenant authority.Tenant) error {
		err := tenant.RequestCutover(request.GetCutoverTimeout().AsDuration())
		if err == nil && request.GetSkipHook() && authority.IsBeforeFlip(tenant.GetMove()) {
			tenant.Move.CutoverHook = &cellshiftv1.CutoverHookStatus{State: cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_SKIPPED}
		}
		return err
	})
}

func (s operatorService) CancelCutover(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateNamedMove(ctx, request, authority.Tenant.CancelCutover)
}

func (s operatorService) RevertMove(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	tenant, err := s.readTenant(ctx, request.GetTenant())
	if err := cmp.Or(err, tenant.CheckMoveOrCopy(), s.fleet.Reconciler.CheckNotLost(ctx, tenant)); err != nil {
		return nil, err
	}
	if err := s.fleet.Recovery.RecoverPreviousOwner(ctx, tenant); err != nil {
		return nil, err
	}
	return s.updateNamedMove(ctx, request, func(tenant authority.Tenant) error {
		if err := tenant.RevertMove(getCaller(ctx).requestID); err != nil {
			return err
		}
		return s.fleet.Cells.CheckAcceptsTenants(tenant.GetMove().GetTarget())
	})
}

func (s operatorService) PromoteOldCopy(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	tenant, err := s.readTenant(ctx, request.GetTenant())
	if err == nil && !tenant.HasApplied(getCaller(ctx).requestID) {
		if err := tenant.CheckMoveID(request.GetMoveId()); err != nil {
			return nil, err
		}
		tenant, err = s.fleet.Recovery.PromoteOldCopy(ctx, tenant, func(change func(authority.Tenant) error) (authority.Tenant, error) {
			return s.applyCommand(ctx, "update-move", tenant.Key, change)
		})
	}
	if err != nil {
		return nil, err
	}
	return s.describeMove(tenant), nil
}

func (s operatorService) PurgeMove(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateNamedMove(ctx, request, authority.Tenant.PurgeCopies)
}

func (s operatorService) SetMoveLimits(ctx context.Context, request *cellshiftv1.SetMoveLimitsRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateMove(ctx, request.GetTenant(), func(tenant authority.Tenant) error {
		if err := tenant.CheckMove(); err != nil {
			return err
		}
		limits := cmp.Or(tenant.Move.GetOptions().GetLimits(), &cellshiftv1.Limits{})
		assignIfPresent(&limits.MaxStreams, request.MaxStreams)
		assignIfPresent(&limits.MaxBytesPerSecond, request.MaxBytesPerSecond)
		assignIfPresent(&limits.Unthrottled, request.Unthrottled)
		assignIfPresent(&limits.WalBudgetBytes, request.WalBudgetBytes)
		limits.Deadline = cmp.Or(request.GetDeadline(), limits.GetDeadline())
		tenant.Move.Options.Limits = limits
		assignIfPresent(&tenant.Move.Options.CancelWritersAfterMs, request.CancelWritersAfterMs)
		assignIfPresent(&tenant.Move.Options.MaxTotalPauseMs, request.MaxTotalPauseMs)
		assignIfPresent(&tenant.Move.Options.MaxBackPressureMs, request.MaxBackPressureMs)
		assignIfPresent(&tenant.Move.Options.NoBackPressure, request.NoBackPressure)
		if err := checkOptions(tenant.Move.GetOptions()); err != nil || request.GetCutoverWindow() == nil {
			return err
		}
		return tenant.SetCutoverWindow(request.GetCutoverWindow())
	})
}

func assignIfPresent[Value any](field, value *Value) {
	if value != nil {
		*field = *value
	}
}
