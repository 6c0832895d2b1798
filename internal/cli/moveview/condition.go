package moveview

import (
	"errors"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
)

// Condition reports whether a wait is over. An error means that it can never be satisfied.
type Condition func(*cellshiftv1.Move) (satisfied bool, err error)

// NewPhaseCondition is satisfied once the move is at expected or beyond it. A move that
// is aborting, aborted or failed is beyond none of the phases from queued to done.
func NewPhaseCondition(expected cellshiftv1.Phase) Condition {
	return func(move *cellshiftv1.Move) (bool, error) {
		phase := move.GetPhase()
		switch {
		case phase == expected,
			isOnSuccessPath(expected) && isOnSuccessPath(phase) && phase > expected,
			expected == cellshiftv1.Phase_PHASE_ABORTING && isUnsuccessful(phase):
			return true, nil
		case isUnsuccessful(phase), !isOnSuccessPath(expected) && isCommitted(phase):
			return false, newEndedError(move)
		default:
			return false, nil
		}
	}
}

// NewVerificationCondition is satisfied once the pass that answers request has finished.
func NewVerificationCondition(request int64) Condition {
	return func(move *cellshiftv1.Move) (bool, error) {
		if move.GetProgress().GetVerification().GetRequest() >= request {
			return true, nil
		}
		if isUnsuccessful(move.GetPhase()) || isCommitted(move.GetPhase()) {
			return false, fmt.Errorf("the verification did not finish: %w", newEndedError(move))
		}
		return false, nil
	}
}

// CheckAborted is the Condition of an abort. A move that was already failing ends at
// failed instead of aborted, after the same cleanup.
func CheckAborted(move *cellshiftv1.Move) (bool, error) {
	if isCommitted(move.GetPhase()) {
		return false, newEndedError(move)
	}
	return isUnsuccessful(move.GetPhase()), nil
}

// CheckPurged is the Condition of a purge.
func CheckPurged(move *cellshiftv1.Move) (bool, error) {
	switch {
	case move.GetPhase() == cellshiftv1.Phase_PHASE_PURGING:
		return false, nil
	case move.GetPhase() == cellshiftv1.Phase_PHASE_DONE, len(move.GetRetainedCells()) == 0:
		return true, nil
	default:
		return false, fmt.Errorf("the purge of tenant %q did not finish: %s", move.GetTenant(), move.GetError())
	}
}

// isOnSuccessPath reports whether phase is one of queued to done, which are numbered in order.
func isOnSuccessPath(phase cellshiftv1.Phase) bool {
	return phase >= cellshiftv1.Phase_PHASE_QUEUED && phase <= cellshiftv1.Phase_PHASE_DONE
}

// isCommitted reports whether the target owns the tenant.
func isCommitted(phase cellshiftv1.Phase) bool {
	return isOnSuccessPath(phase) && phase >= cellshiftv1.Phase_PHASE_MOVED
}

func isUnsuccessful(phase cellshiftv1.Phase) bool {
	return phase == cellshiftv1.Phase_PHASE_ABORTED || phase == cellshiftv1.Phase_PHASE_FAILED
}

func newEndedError(move *cellshiftv1.Move) error {
	message := fmt.Sprintf("the move of tenant %q ended in phase %s", move.GetTenant(), apijson.FormatEnum(move.GetPhase()))
	if move.GetError() != "" {
		message += ": " + move.GetError()
	}
	return errors.New(message)
}
