package router

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

const (
	// foreignRetryCount limits the retries of a write to a row of another tenant, which no route change cures.
	foreignRetryCount = 3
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
	retryWithFullCheck     retryReason = "admission"
	retryWithSequenceReset retryReason = "sequence_state"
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
	saved := s.transaction
	s.undoLog = s.undoLog[:0]
	defer func() { s.wait.finishWait(s.round.hasPassedGuard && s.round.failure == nil) }()
	for {
		s.round = round{isFirst: !saved.isStarted, isReplayable: !saved.isStarted && !s.isPinned, mayCommit: saved.isStarted && !saved.isExplicit}
		if err := ignoreInterruption(attempt()); err != nil {
			if err = s.handleLostBackend(err); err != nil {
				return err
			}
		}
		if !s.round.retry.isScheduled() {
			return nil
		}
		s.abandonBackend()
		s.undoStatementChanges(0)
		s.transaction, s.client.Output = saved, s.client.Output[:0]
		s.wait.waitBeforeRetry(s.round.retry)
	}
}

// handleLostBackend schedules a retry if err is the loss of a backend that certainly ran none of the request.
func (s *session) handleLostBackend(err error) error {
	lost, ok := errors.AsType[*backendError](err)
	if !ok {
		return err
	}
	wasStandby := s.round.hasStandbyBarrier
	endedBeforeGuard := lost.isReported && s.round.hasSentGuard && !s.round.hasPassedGuard
	switch {
	case (!s.round.isReplayable || !endedBeforeGuard) && s.isCancelledWriter(lost):
		refusedRequests.Inc()
		return newCancelledWriterError()
	case s.round.isReplayable && wasStandby:
		s.round.retry = retry{reason: retryOnPrimary}
	case s.round.isReplayable && (!s.transaction.isStarted || endedBeforeGuard):
		s.round.retry = retry{reason: retryUnavailable, route: s.route, cell: s.group.Address.Name, cause: lost.cause}
	default:
		if s.round.mayCommit {
			unknownOutcomes.Inc()
		}
		return newLostBackendError(lost.cause, s.round.mayCommit)
	}
	return nil
}

// scheduleRetry ends the attempt for a reason that arose in the router.
func (s *session) scheduleRetry(next retry) error {
	if err := s.receiveResponses(); err != nil {
		return err
	}
	if !s.round.isReplayable {
		return s.failStatement(newError(pgerrcode.CannotConnectNow, "cell %q is unavailable; the statement was not run", next.cell))
	}
	s.round.retry = next
	return errInterrupted
}

// holdDuringCutover keeps a transaction from starting while a cutover attempt is undecided.
// This only avoids errors: it could not be replayed if the fence refused a later statement.
func (s *session) holdDuringCutover() error {
	t := &s.transaction
	if t.tenant == nil || t.isStarted || !s.round.isReplayable || s.wait.hasFailed() {
		return nil
	}
	if route := t.tenant.GetRoute(); route.GetHoldDuration() > 0 {
		return s.scheduleRetry(retry{reason: retryHeld, route: route, cell: route.Cell, tenant: t.tenant})
	}
	return nil
}

// holdBeforeFreeze delays a statement that will probably write, once, while an attempt is undecided.
// The mover then applies the last changes while it waits for the open transactions, instead of afterwards.
func (s *session) holdBeforeFreeze(info *sqlscan.Statement) error {
	if info == nil || info.Kind != sqlscan.KindOther || s.transaction.isReadOnly || s.wait.hasWaited() {
		return nil
	}
	err := s.holdDuringCutover()
	s.round.retry.isBrief = s.round.retry.isScheduled()
	return err
}

func (t *transaction) isOwnRefusal(refusal fence.Refusal) bool {
	return t.tenant != nil && refusal.Tenant == t.tenant.Key
}

func (t *transaction) hasTenantLeft(refusal fence.Refusal) bool {
	return t.isOwnRefusal(refusal) && (refusal.State == fence.StateSealed || refusal.State == fence.StateForeign)
}

func (s *session) isWorthRetrying(refusal fence.Refusal) bool {
	return s.transaction.tenant != nil && (s.transaction.isOwnRefusal(refusal) || refusal.State == fence.StateFrozen || s.wait.retryCount < foreignRetryCount)
}
