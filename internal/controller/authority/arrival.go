package authority

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// FindArrival returns how the owner got the tenant. It is nil after the rollback of a move that an earlier release has started.
// StartMove and PurgeCopies store the result, because they change the move from which that is derived.
func (t Tenant) FindArrival() *authorityv1.Arrival {
	if t.GetCell() == "" {
		return t.GetArrival() // ForgetCell has stored that of the removed owner.
	}
	isRolledBack := t.GetRolledBackAttempt() != 0
	if stored := t.GetArrival(); stored != nil && stored.GetCell() == t.GetCell() && (stored.GetEpoch() == t.GetEpoch() || isRolledBack) {
		return stored
	}
	if isRolledBack {
		return nil
	}
	arrival := &authorityv1.Arrival{Cell: t.GetCell(), Epoch: t.GetEpoch()}
	if move := t.GetMove(); move.GetTarget() == t.GetCell() && (move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED || move.GetPhase() == cellshiftv1.Phase_PHASE_PURGING) {
		arrival.PreviousCell = move.GetSource()
	}
	return arrival
}

// HasMovedToOwner reports whether the owner has got the tenant's rows from another cell.
func (t Tenant) HasMovedToOwner() bool {
	return t.GetCommittedAttempt() != 0 || t.GetRolledBackAttempt() != 0 && t.FindArrival().GetEpoch() > max(1, t.GetClaimEpoch())
}

// FindRevertTarget returns the previous owner, and fails unless it holds a copy.
func (t Tenant) FindRevertTarget() (string, error) {
	if previous := t.FindArrival().GetPreviousCell(); slices.Contains(t.GetRetainedCells(), previous) && !slices.Contains(t.GetPartialCells(), previous) {
		return previous, nil
	}
	return "", NewError(ErrInvalidState, "no previous owner holds a copy of tenant %q, as far as the controllers know: use `cellshift move start`", t.Key)
}

// RecordPreviousOwner completes the arrival at epoch, if that is still the latest, with a cell whose seal has preceded it.
func (t Tenant) RecordPreviousOwner(epoch int64, cell string) {
	if arrival := t.FindArrival(); t.Cell != "" && t.Cell != cell && arrival.GetEpoch() == epoch && slices.Contains(t.RetainedCells, cell) {
		t.Arrival = &authorityv1.Arrival{Cell: t.Cell, Epoch: epoch, PreviousCell: cell}
	}
}

// PromoteCopy makes cell the owner instead of lostCell, at the epoch after epoch, and records that as a finished move.
// cell must have the drain record of attempt.
func (t Tenant) PromoteCopy(lostCell, cell string, epoch, attempt int64) {
	t.Adopt(cell, epoch+1, attempt)
	t.Move = &cellshiftv1.Move{
		Id: NewID(), Tenant: string(t.Key), Source: lostCell, Target: cell, IsRevert: true, Options: &cellshiftv1.MoveOptions{}, CreateTime: timestamppb.Now(),
	}
	t.setPhase(cellshiftv1.Phase_PHASE_MOVED)
}

// IsOtherCustomerPossible reports whether cell, which has the tenant as its own at epoch, can have got the key for another customer than the owner has.
func (t Tenant) IsOtherCustomerPossible(cell string, epoch int64) bool {
	return epoch == t.GetEpoch() || epoch < t.GetClaimEpoch() && !slices.Contains(t.GetFormerCells(), cell)
}

// IsKeyReserved reports whether the cells other than the owner must refuse the key. That includes the key of an owner that is not registered.
func (t Tenant) IsKeyReserved() bool {
	return t.GetCell() != "" || t.GetEpoch() > 0 && !t.GetIsReleased()
}
