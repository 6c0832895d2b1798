package authority

import (
	"slices"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// IsPurgeDue reports whether the old copies may be deleted at now without an operator's decision: the move has ended without
// an error, its reverse duration has elapsed, and each copy's audit has found it equal to the owner's rows.
func (t Tenant) IsPurgeDue(now time.Time) bool {
	move := t.GetMove()
	expireTime := move.GetReverse().GetExpireTime()
	return move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED && move.GetError() == "" && move.GetTarget() == t.GetCell() && t.GetJob() == nil &&
		expireTime != nil && now.After(expireTime.AsTime()) && now.After(t.GetRetentionEndTime().AsTime()) && len(t.GetRetainedCells()) > 0 &&
		!slices.ContainsFunc(t.GetRetainedCells(), func(cell string) bool { return t.findCopyAudit(cell).GetState() != auditPassed })
}
