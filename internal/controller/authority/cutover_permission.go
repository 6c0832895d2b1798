package authority

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// IsCutoverAllowed reports whether a request or a window lets the job start an attempt. isWindowOpen concerns the fleet's windows.
func (t Tenant) IsCutoverAllowed(isWindowOpen bool) bool {
	move := t.GetMove()
	if t.GetJob().GetKind() != authorityv1.JobKind_JOB_KIND_FORWARD || !IsBeforeFlip(move) {
		return false
	}
	return IsCutoverRequested(move) || isAutomaticCutoverAllowed(move, isWindowOpen)
}

// IsCutoverRequested reports whether move has a request of an operator that has not expired.
func IsCutoverRequested(move *cellshiftv1.Move) bool {
	expireTime := move.GetCutoverRequestExpireTime()
	return move.GetCutoverRequested() && (expireTime == nil || time.Now().Before(expireTime.AsTime()))
}

// HasLostCutoverPermission reports that the request or the move's own window that allowed an attempt has ended, so that it must not commit.
func (t Tenant) HasLostCutoverPermission(isWindowOpen bool) bool {
	move := t.GetMove()
	return (move.GetCutoverRequested() || move.GetOptions().GetCutoverWindow() != nil) && !IsCutoverRequested(move) && !isAutomaticCutoverAllowed(move, isWindowOpen)
}

func isAutomaticCutoverAllowed(move *cellshiftv1.Move, isWindowOpen bool) bool {
	if window := move.GetOptions().GetCutoverWindow(); window != nil {
		isWindowOpen = ContainsTime(window, time.Now())
	}
	return isWindowOpen && move.GetOptions().GetCutover() != cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL
}

// ContainsTime reports whether timestamp is inside window.
func ContainsTime(window *cellshiftv1.CutoverWindow, timestamp time.Time) bool {
	return !timestamp.Before(window.GetStartTime().AsTime()) && timestamp.Before(window.GetEndTime().AsTime())
}

// CheckCutoverWindow fails if options have a window that can never allow a cutover.
func CheckCutoverWindow(options *cellshiftv1.MoveOptions) error {
	window := options.GetCutoverWindow()
	start, end := window.GetStartTime().AsTime(), window.GetEndTime().AsTime()
	switch {
	case window == nil:
		return nil
	case !window.GetStartTime().IsValid() || !window.GetEndTime().IsValid():
		return NewError(ErrInvalidArgument, "the cutover window needs a start and an end in the years 1 to 9999")
	case end.Sub(start) < time.Second:
		return NewError(ErrInvalidArgument, "the cutover window ends at %s, expected at least 1 s after its start at %s", end.Format(time.RFC3339), start.Format(time.RFC3339))
	case !end.After(time.Now()):
		return NewError(ErrInvalidArgument, "the cutover window ends at %s, expected a time in the future", end.Format(time.RFC3339))
	case options.GetCutover() == cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL:
		return NewError(ErrInvalidArgument, "a manual move has no cutover window: remove one of the two options")
	}
	return nil
}

// SetCutoverWindow makes the move automatic within window. An empty window only removes the move's own.
func (t Tenant) SetCutoverWindow(window *cellshiftv1.CutoverWindow) error {
	if err := t.checkUncommitted("given a cutover window"); err != nil {
		return err
	}
	if window.GetStartTime() == nil && window.GetEndTime() == nil {
		t.Move.Options.CutoverWindow = nil
		return nil
	}
	t.withdrawCutoverRequest()
	t.Move.Options.Cutover, t.Move.Options.CutoverWindow = cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO, window
	return CheckCutoverWindow(t.Move.GetOptions())
}

// RequestCutover allows the cutover, whatever the move's mode and the cutover windows. It replaces an earlier request, and
// ends after timeout unless that is zero. The request that a revert has made does not end.
func (t Tenant) RequestCutover(timeout time.Duration) error {
	if t.GetMove().GetPhase() == cellshiftv1.Phase_PHASE_MOVED {
		return nil
	}
	if err := t.checkRunning("cut over"); err != nil {
		return err
	}
	isLasting := t.Move.GetIsRevert() && t.Move.GetCutoverRequestExpireTime() == nil
	t.Move.CutoverRequested, t.Move.CutoverRequestExpireTime = true, nil
	if timeout != 0 && !isLasting {
		t.Move.CutoverRequestExpireTime = timestamppb.New(time.Now().Add(timeout))
	}
	if t.Move.GetCutoverHook().GetState() == cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_TIMED_OUT {
		t.Move.CutoverHook = nil
	}
	return nil
}

// CancelCutover leaves the move at ready until the next request. An undecided attempt is then aborted.
func (t Tenant) CancelCutover() error {
	if err := t.checkUncommitted("kept from its cutover"); err != nil {
		return err
	}
	t.withdrawCutoverRequest()
	t.Move.Options.Cutover, t.Move.Options.CutoverWindow = cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL, nil
	return nil
}

// withdrawCutoverRequest leaves a request that has expired by every controller's clock, which HasLostCutoverPermission recognizes.
func (t Tenant) withdrawCutoverRequest() {
	t.Move.CutoverRequested, t.Move.CutoverRequestExpireTime, t.Move.CutoverHook = true, &timestamppb.Timestamp{}, nil
}

func (t Tenant) checkUncommitted(action string) error {
	if t.Cutover.GetDecision() == authorityv1.Decision_DECISION_COMMIT {
		return NewError(ErrInvalidState, "the move of tenant %q has committed and cannot be %s", t.Key, action)
	}
	return t.checkBeforeFlip(action)
}

// IsHeldByHook reports whether the cutover of move needs an approval of the hook in settings, and has none.
func IsHeldByHook(move *cellshiftv1.Move, settings *cellshiftv1.Settings) bool {
	state := move.GetCutoverHook().GetState()
	return settings.GetCutoverHookUrl() != "" && state != cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_APPROVED && state != cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_SKIPPED
}
