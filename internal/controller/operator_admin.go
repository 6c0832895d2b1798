package controller

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/scheduler"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const backupChunkBytes = 1 << 20

var errExternalEtcd = authority.NewError(authority.ErrInvalidState, "the controllers use an external etcd: manage its members with etcdctl")

func describeSettings(stored *cellshiftv1.Settings) *cellshiftv1.SettingsResponse {
	settings := authority.ApplyDefaults(stored)
	settings.WebhookUrl, settings.CutoverHookUrl = redactURL(settings.GetWebhookUrl()), redactURL(settings.GetCutoverHookUrl())
	return &cellshiftv1.SettingsResponse{Settings: settings}
}

func (s operatorService) GetSettings(context.Context, *cellshiftv1.GetSettingsRequest) (*cellshiftv1.SettingsResponse, error) {
	return describeSettings(s.store.Settings.Get()), nil
}

func (s operatorService) UpdateSettings(ctx context.Context, request *cellshiftv1.UpdateSettingsRequest) (*cellshiftv1.SettingsResponse, error) {
	settings, err := s.store.Settings.Update(ctx, func(settings *cellshiftv1.Settings) error {
		assignIfPresent(&settings.MaxMoves, request.MaxMoves)
		assignIfPresent(&settings.MaxMovesPerSource, request.MaxMovesPerSource)
		assignIfPresent(&settings.MaxMovesPerTarget, request.MaxMovesPerTarget)
		assignIfPresent(&settings.MaxReverseJobs, request.MaxReverseJobs)
		assignIfPresent(&settings.AutoPurge, request.AutoPurge)
		assignIfPresent(&settings.WalBudgetBytes, request.WalBudgetBytes)
		assignIfPresent(&settings.WebhookUrl, request.WebhookUrl)
		assignIfPresent(&settings.CutoverHookUrl, request.CutoverHookUrl)
		settings.CutoverHookTimeout = cmp.Or(request.GetCutoverHookTimeout(), settings.GetCutoverHookTimeout())
		if request.CutoverWindows != nil {
			settings.CutoverWindows = request.GetCutoverWindows().GetWindows()
		}
		if request.ReverseDuration != nil {
			settings.ReverseDuration = request.GetReverseDuration()
		}
		if request.MaxPause != nil {
			settings.MaxPause = request.GetMaxPause()
		}
		return checkSettings(settings)
	})
	return describeSettings(settings), err
}

func checkSettings(settings *cellshiftv1.Settings) error {
	if min(settings.GetMaxMoves(), settings.GetMaxMovesPerSource(), settings.GetMaxMovesPerTarget(), settings.GetMaxReverseJobs()) < 0 ||
		settings.GetWalBudgetBytes() < 0 || min(settings.GetReverseDuration().AsDuration(), settings.GetCutoverHookTimeout().AsDuration()) < 0 {
		return authority.NewError(authority.ErrInvalidArgument, "a limit, a budget or a duration is negative")
	}
	if pause := settings.GetMaxPause().AsDuration(); pause != 0 && (pause < domain.MinMaxPause || pause > domain.MaxWriteWait) {
		return authority.NewError(authority.ErrInvalidArgument, "max-pause is %v, expected %v to %v, or 0 for the default", pause, domain.MinMaxPause, domain.MaxWriteWait)
	}
	for _, text := range settings.GetCutoverWindows() {
		if _, err := scheduler.ParseWindow(text); err != nil {
			return authority.NewError(authority.ErrInvalidArgument, "%w", err)
		}
	}
	for name, address := range map[string]string{"webhook": settings.GetWebhookUrl(), "cutover hook": settings.GetCutoverHookUrl()} {
		if origin := redactURL(address); address != "" && !strings.HasPrefix(origin, "http://") && !strings.HasPrefix(origin, "https://") {
			return authority.NewError(authority.ErrInvalidArgument, "the %s's URL must start with http:// or https:// and name a host", name)
		}
	}
	return nil
}

func (s operatorService) ListProcesses(context.Context, *cellshiftv1.ListProcessesRequest) (*cellshiftv1.ListProcessesResponse, error) {
	return &cellshiftv1.ListProcessesResponse{Processes: s.presence.ListProcesses()}, nil
}

func (s operatorService) ListMovers(context.Context, *cellshiftv1.ListMoversRequest) (*cellshiftv1.ListMoversResponse, error) {
	return &cellshiftv1.ListMoversResponse{Movers: s.scheduler.ListMovers()}, nil
}

func (s operatorService) DrainMover(ctx context.Context, request *cellshiftv1.DrainMoverRequest) (*cellshiftv1.DrainMoverResponse, error) {
	name, movers := request.GetName(), s.scheduler.ListMovers()
	index := slices.IndexFunc(movers, func(mover *cellshiftv1.Mover) bool { return mover.GetName() == name })
	hasOther := slices.ContainsFunc(movers, func(mover *cellshiftv1.Mover) bool {
		return mover.GetName() != name && mover.GetAlive() && !mover.GetDraining()
	})
	switch {
	case index < 0:
		return nil, authority.NewError(authority.ErrNotFound, "mover %q is not running", name)
	case request.GetCancel():
		return &cellshiftv1.DrainMoverResponse{}, s.store.MoverDrains.Delete(ctx, name)
	case movers[index].GetJobCount() > 0 && !hasOther:
		return nil, authority.NewError(authority.ErrInvalidState, "no other mover can take the jobs of mover %s: start one first", name)
	default:
		return &cellshiftv1.DrainMoverResponse{}, s.store.MoverDrains.Put(ctx, name, &authorityv1.MoverDrain{Draining: true})
	}
}

func (s operatorService) ListMembers(ctx context.Context, _ *cellshiftv1.ListMembersRequest) (*cellshiftv1.ListMembersResponse, error) {
	if s.member == nil {
		return nil, errExternalEtcd
	}
	members, err := s.member.ListMembers(ctx)
	for _, member := range members {
		member.Down = s.presence.IsDown(member.GetName())
	}
	return &cellshiftv1.ListMembersResponse{Members: members}, err
}

func (s operatorService) AddMember(ctx context.Context, request *cellshiftv1.AddMemberRequest) (*cellshiftv1.AddMemberResponse, error) {
	if s.member == nil {
		return nil, errExternalEtcd
	}
	peers, err := s.member.AddMember(ctx, request.GetName(), request.GetPeerUrl())
	return &cellshiftv1.AddMemberResponse{Peers: peers}, err
}

func (s operatorService) RemoveMember(ctx context.Context, request *cellshiftv1.RemoveMemberRequest) (*cellshiftv1.RemoveMemberResponse, error) {
	if s.member == nil {
		return nil, errExternalEtcd
	}
	if err := s.member.RemoveMember(ctx, request.GetName()); err != nil {
		return nil, err
	}
	if request.GetName() != s.config.Name {
		_ = s.presence.Forget(ctx, request.GetName()) // Otherwise its records expire.
	}
	return &cellshiftv1.RemoveMemberResponse{}, nil
}

func (s operatorService) Backup(ctx context.Context, request *cellshiftv1.BackupRequest, stream *connect.ServerStream[cellshiftv1.BackupResponse]) error {
	return s.auditCall(ctx, cellshiftv1connect.OperatorServiceBackupProcedure, request, func() error {
		backup, err := s.store.ReadBackup(ctx)
		if err != nil {
			return err
		}
		// A scheduled backup that precedes a restore must not replace the file that the restore needs.
		if len(backup.GetCells()) == 0 {
			return authority.NewError(authority.ErrInvalidState, "the authority has no cells, so there is nothing to back up; if it has lost its data, run `cellshift restore`")
		}
		file, err := authority.EncodeBackup(backup, s.config.getBackupKey())
		if err != nil {
			return err
		}
		for chunk := range slices.Chunk(file, backupChunkBytes) {
			if err := stream.Send(&cellshiftv1.BackupResponse{Chunk: chunk}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s operatorService) Restore(ctx context.Context, request *cellshiftv1.RestoreRequest) (*cellshiftv1.RestoreResponse, error) {
	backup, err := authority.DecodeBackup(request.GetBackup(), s.config.getBackupKey())
	if err != nil {
		return nil, err
	}
	return s.fleet.Admin.Restore(ctx, getCaller(ctx).requestID, backup, request.GetTrustRestartedCells(), sliceutil.Map(request.GetOmittedCells(), func(name string) domain.CellName { return domain.CellName(name) }))
}
