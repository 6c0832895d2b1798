package router

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/routes"
)

// retryReason is a label of cellshift_router_retries_total.
type retryReason string

const (
	retryHeld              retryReason = "held"
	retryHeldAsLong        retryReason = "long_transaction"
	retryRefused           retryReason = "refused"
	retryRerouted          retryReason = "rerouted"
	retryUnavailable       retryReason = "unavailable"
	retryOnPrimary         retryReason = "standby"
	retryOnOtherBackend    retryReason = "hand_over"
	retryOnNewBackend      retryReason = "process_state"
	retryWithFullCheck     retryReason = "admission"
	retryWithSequenceReset retryReason = "sequence_state"
	retryWithTenantReset   retryReason = "session_tenant"
)

// retry says why an attempt did not serve its request.
type retry struct {
	reason retryReason
	route  *routes.Route
	cell   domain.CellName
	cause  error
	// tenant is the session's, for a hold or a refusal.
	tenant *routes.Tenant
	// isBrief limits a hold to maxBackoff.
	isBrief bool
	// These describe a refusal.
	refusal       fence.Refusal
	hasTenantLeft bool
}

func (r *retry) isScheduled() bool { return r.reason != "" }

// runWithRetries calls attempt until it ends without scheduling a retry. Between
// attempts the session holds no backend, and is in the state in which the request found it.
func (s *session) runWithRetries(attempt func() error) error {
	saved, savedPipeline := s.transaction, s.pipeline
	s.undoLog = s.undoLog[:0]
	defer func() { s.wait.finishWait(s.requestAttempt.hasPassedGuard() && s.requestAttempt.failure == nil) }()
	for {
		s.requestAttempt = requestAttempt{isFirst: !saved.isStarted(), mayCommit: saved.isStarted() && !saved.isExplicit()}
		s.pipeline, s.standbyBarrier = savedPipeline, standbyBarrier{}
		if s.pipeline.hasCommitted {
			s.requestAttempt.replayState, s.requestAttempt.hasCompletedStatement = replayCommitted, true
		} else if saved.isStarted() || s.isPinned {
			s.requestAttempt.forbidReplay()
		}
		if err := ignoreInterruption(attempt()); err != nil {
			if err = s.handleLostBackend(err); err != nil {
				return err
			}
		}
		if !s.requestAttempt.retry.isScheduled() {
			return nil
		}
		if start := s.requestAttempt.fenceWaitStart; !start.IsZero() {
			s.wait.recordWait(start)
		}
		s.state.abandonBackend()
		s.undoStatementChanges(0)
		s.transaction, s.client.Output = saved, s.client.Output[:0]
		s.wait.waitBeforeRetry(s.requestAttempt.retry)
	}
}

// handleLostBackend schedules a retry if err is the loss of a backend that certainly ran none of the request.
func (s *session) handleLostBackend(err error) error {
	lost, ok := errors.AsType[*backendError](err)
	if !ok {
		return err
	}
	wasStandby := s.standbyBarrier.isSent
	endedBeforeGuard := lost.isReported && s.requestAttempt.isGuardPending()
	switch {
	case (!s.requestAttempt.isReplayable() || !endedBeforeGuard) && s.isCancelledWriter(lost):
		refusedRequests.Inc()
		return uncommittedError{newCancelledWriterError()}
	case errors.Is(lost.cause, errPinningTenantMoved) && !s.pipeline.mayHaveCommitted:
		return newPinnedCutoverError()
	case s.requestAttempt.isReplayable() && wasStandby:
		s.requestAttempt.retry = retry{reason: retryOnPrimary}
	case s.requestAttempt.isReplayable() && (!s.transaction.isStarted() || endedBeforeGuard):
		s.requestAttempt.retry = retry{reason: retryUnavailable, route: s.route, cell: s.group.Address.Name, cause: lost.cause}
	case !s.requestAttempt.hasCompletedStatement && pg.HasCode(lost.cause, pgerrcode.IdleInTransactionSessionTimeout, pgerrcode.IdleSessionTimeout):
		// The server was waiting for a message, and had sent the tag of each statement that it had run.
		return uncommittedError{newLostBackendError(lost.cause, false)}
	default:
		return newLostBackendError(lost.cause, s.pipeline.mayHaveCommitted)
	}
	return nil
}

// scheduleRetry ends the attempt for a reason that arose in the router.
func (e *exchange) scheduleRetry(next retry) error {
	if err := e.receiveResponses(); err != nil {
		return err
	}
	if !e.requestAttempt.isReplayable() {
		return e.failStatement(newError(pgerrcode.CannotConnectNow, "cell %q is unavailable; the statement was not run", next.cell))
	}
	e.requestAttempt.retry = next
	return errInterrupted
}

func (t *transaction) isOwnRefusal(refusal fence.Refusal) bool {
	return t.tenant != nil && refusal.Tenant == t.tenant.Key
}

// hasTenantLeft reports whether refusal, of the attached backend, shows that another cell has taken the transaction's tenant.
func (e *exchange) hasTenantLeft(refusal fence.Refusal) bool {
	if !e.transaction.isOwnRefusal(refusal) {
		return false
	}
	if refusal.State != fence.StateImporting {
		return refusal.State == fence.StateSealed || refusal.State == fence.StateForeign
	}
	// A previous owner imports at a later epoch than it owned. A target that awaits its activation does not.
	if e.isPinned || e.route == nil {
		route := e.transaction.tenant.GetRoute()
		return route.Cell != e.group.Address.Name || refusal.Epoch > route.Epoch
	}
	return refusal.Epoch > e.route.Epoch
}
