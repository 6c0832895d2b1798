package controller

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

const cutoverHookInterval = time.Second

// callCutoverHooks asks the hook about each move whose cutover is due, until ctx ends. The coordinator runs it.
// A slow answer delays only its own move.
func (c *controller) callCutoverHooks(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var activeMoveIDs sync.Map
	for authority.Sleep(ctx, cutoverHookInterval) {
		for _, tenant := range c.fleet.Tenants.ListTenantsWithJob() {
			move := tenant.GetMove()
			if !authority.IsBeforeFlip(move) || move.GetCutoverHook() == nil && c.store.Settings.Get().GetCutoverHookUrl() == "" {
				continue
			}
			if _, isActive := activeMoveIDs.LoadOrStore(move.GetId(), true); !isActive {
				calls.Go(func() {
					defer activeMoveIDs.Delete(move.GetId())
					c.storeHookStatus(ctx, tenant, c.getNextHookStatus(ctx, tenant))
				})
			}
		}
	}
}

// getNextHookStatus calls the hook if the move waits for it. An approval lasts only while the cutover stays due.
func (c *controller) getNextHookStatus(ctx context.Context, tenant authority.Tenant) *cellshiftv1.CutoverHookStatus {
	move, settings := tenant.GetMove(), c.store.GetSettings()
	status := move.GetCutoverHook()
	switch state := status.GetState(); {
	case move.GetPhase() == cellshiftv1.Phase_PHASE_CUTOVER:
		return status
	case !tenant.IsCutoverAllowed(c.scheduler.IsWindowOpen()):
		return nil
	case state == cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_SKIPPED:
		return status
	case move.GetPaused() || move.GetPhase() != cellshiftv1.Phase_PHASE_READY || settings.GetCutoverHookUrl() == "":
		return nil
	case state > cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_WAITING:
		return status
	}
	next := &cellshiftv1.CutoverHookStatus{State: cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_WAITING, StartTime: status.GetStartTime()}
	if status == nil {
		next.StartTime = timestamppb.Now()
	}
	code, err := postPayload(ctx, settings.GetCutoverHookUrl(), webhookPayload{
		ID: authority.NewID(), Time: time.Now().UTC(), Move: move.GetId(), Tenant: move.GetTenant(), Source: move.GetSource(), Target: move.GetTarget(),
		Phase: authority.GetPhaseName(move.GetPhase()),
	})
	switch {
	case err != nil:
		next.Refusal = truncateText(err.Error())
	case code == http.StatusOK || code == http.StatusNoContent:
		next.State = cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_APPROVED
		return next
	default:
		next.Refusal = fmt.Sprintf("its last response has status %d, expected 200 or 204", code)
	}
	if time.Since(next.GetStartTime().AsTime()) > settings.GetCutoverHookTimeout().AsDuration() {
		next.State = cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_TIMED_OUT
	}
	return next
}

// storeHookStatus does nothing if an operator has changed the move or its status since observed was read.
func (c *controller) storeHookStatus(ctx context.Context, observed authority.Tenant, status *cellshiftv1.CutoverHookStatus) {
	previous := observed.GetMove()
	if proto.Equal(status, previous.GetCutoverHook()) {
		return
	}
	if _, err := c.store.UpdateTenant(ctx, observed.Key, func(tenant authority.Tenant) error {
		if move := tenant.GetMove(); move.GetId() == previous.GetId() && proto.Equal(move.GetCutoverHook(), previous.GetCutoverHook()) {
			move.CutoverHook = status
		}
		return nil
	}); err != nil && ctx.Err() == nil {
		slog.Warn("cannot store the answer of the cutover hook", "tenant", observed.Key, "error", err)
	}
}
