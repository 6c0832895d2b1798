package router

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

const (
	minBackoff = time.Millisecond
	maxBackoff = 25 * time.Millisecond
	// refreshDelay is the waiting time after which a refused request suspects the route stream.
	refreshDelay = 100 * time.Millisecond
	// hintRetryCount is how often a request polls a hinted cell before it asks the routed one again.
	hintRetryCount = 2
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

// waitState spans the attempts of one request.
type waitState struct {
	// start is the time of the first retry, or zero.
	start time.Time
	// inherited is how long the request has been queued, for a backend or behind pipelined requests that waited.
	inherited  time.Duration
	retryCount int
	lastRetry  retry
	// cell, if not empty, is an owner that a refusal named.
	cell domain.CellName
	// hintEpoch is the epoch of that refusal.
	hintEpoch    domain.Epoch
	isCutover    bool
	needsPrimary bool
	// needsSeparateHandOver gives a hand-over its own round trip, so that its error can be reported.
	needsSeparateHandOver bool
	// refusedBackendCount counts the hand-overs that have failed, since firstRefusal.
	refusedBackendCount int
	firstRefusal        time.Time
	// failure ends the next attempt as soon as it needs a backend.
	failure *pgconn.PgError
}

func (w *waitState) hasWaited() bool { return !w.start.IsZero() }

func (w *waitState) recordRefusedBackend() {
	if w.refusedBackendCount == 0 {
		w.firstRefusal = time.Now()
	}
	w.refusedBackendCount++
}

func (w *waitState) hasFailed() bool { return w.failure != nil }

func (w *waitState) getElapsed() time.Duration {
	if !w.hasWaited() {
		return w.inherited
	}
	return w.inherited + time.Since(w.start)
}

// getRemainingWait leaves a hundredth of the timeout for delivering the error.
func (s *session) getRemainingWait() time.Duration {
	return s.router.config.BufferTimeout*99/100 - s.wait.getElapsed()
}

// runWithRetries calls attempt until it ends without scheduling a retry. Between
// attempts the session holds no backend, and is in the state in which the request found it.
func (s *session) runWithRetries(attempt func() error) error {
	saved := s.transaction
	s.undoLog = s.undoLog[:0]
	defer s.finishWait()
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
		s.waitBeforeRetry(s.round.retry)
	}
}

func (s *session) finishWait() {
	if s.wait.hasWaited() {
		bufferDuration.Observe(time.Since(s.wait.start).Seconds())
	}
	if s.wait.retryCount == 0 && s.round.hasPassedGuard && s.round.failure == nil {
		s.wait.inherited = 0
	}
	s.wait = waitState{inherited: s.wait.getElapsed()}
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

func (s *session) isOwnRefusal(refusal fence.Refusal) bool {
	return s.transaction.tenant != nil && refusal.Tenant == s.transaction.tenant.Key
}

func (s *session) hasTenantLeft(refusal fence.Refusal) bool {
	return s.isOwnRefusal(refusal) && (refusal.State == fence.StateSealed || refusal.State == fence.StateForeign)
}

func (s *session) isWorthRetrying(refusal fence.Refusal) bool {
	return s.transaction.tenant != nil && (s.isOwnRefusal(refusal) || refusal.State == fence.StateFrozen || s.wait.retryCount < foreignRetryCount)
}

// waitBeforeRetry waits for a backoff or a change of route, and selects the next attempt's cell.
func (s *session) waitBeforeRetry(failed retry) {
	retryCount.WithLabelValues(string(failed.reason)).Inc()
	if failed.reason == retryOnPrimary {
		s.wait.needsPrimary = true
		return
	}
	if failed.reason == retryOnOtherBackend || failed.reason == retryWithFullCheck || failed.reason == retryWithSequenceReset {
		return
	}
	if !s.wait.hasWaited() {
		s.wait.start = time.Now()
	}
	s.wait.retryCount++
	s.wait.lastRetry = failed
	s.wait.isCutover = s.wait.isCutover || failed.reason != retryUnavailable
	bufferedRequests.Inc()
	defer bufferedRequests.Dec()
	var changed chan struct{}
	if failed.route != nil {
		changed = failed.route.Changed
	}
	if s.waitForSignal(changed, s.selectNextCell(failed)) {
		s.wait.cell = ""
	}
}

// waitForSignal reports whether signal was closed within timeout. It fails the request if that must not wait any longer.
func (s *session) waitForSignal(signal <-chan struct{}, timeout time.Duration) (isSignalled bool) {
	select {
	case <-time.After(min(timeout, s.getRemainingWait())):
	case <-signal:
		isSignalled = true
	case <-s.cancel.requests:
		s.wait.failure = newCancelError()
		return false
	case <-s.router.ctx.Done():
	}
	if s.router.ctx.Err() != nil || s.getRemainingWait() <= 0 {
		s.wait.failure = s.newBufferTimeoutError()
	}
	return isSignalled
}

// selectNextCell returns the delay before the next attempt. Following a hint is safe, since the hinted cell's guard decides.
func (s *session) selectNextCell(failed retry) time.Duration {
	elapsed := s.wait.getElapsed()
	backoff := min(max(minBackoff, elapsed/8), maxBackoff)
	wasHinted, refusal := s.wait.cell != "", failed.refusal
	if refusal.State != fence.StateImporting || s.wait.retryCount%hintRetryCount == 0 {
		s.wait.cell = ""
	}
	switch {
	case failed.isBrief:
		return maxBackoff
	case failed.reason == retryHeld:
		return failed.route.GetHoldDuration()
	case failed.reason == retryHeldAsLong:
		return s.getLongHoldDuration(failed.route)
	case failed.route == nil:
		return backoff
	case refusal.State == fence.StateFrozen && failed.route.GetHoldDuration() > 0:
		// A route event ends the wait. Polling only covers its loss.
		return maxBackoff
	case failed.tenant != nil && elapsed > refreshDelay && refusal.State != fence.StateFrozen:
		s.router.routes.Refresh(s.router.ctx, failed.tenant)
	}
	// The routed cell is still importing if a committed attempt was voided, and its source then serves the tenant.
	mayBeVoided := refusal.State == fence.StateImporting && refusal.Tenant == failed.tenant.Key && !wasHinted && elapsed > refreshDelay
	if (failed.hasTenantLeft || mayBeVoided) && refusal.Owner != failed.cell && s.router.routes.GetCell(refusal.Owner) != nil {
		s.wait.cell, s.wait.hintEpoch = refusal.Owner, refusal.Epoch
		if refusal.State == fence.StateForeign {
			// That epoch can be a route's, which the owner need not have yet.
			s.wait.hintEpoch = 0
		}
		if !wasHinted && !mayBeVoided {
			return 0
		}
	}
	return backoff
}

func (s *session) newBufferTimeoutError() *pgconn.PgError {
	bufferTimeouts.Inc()
	timeout, last := s.router.config.BufferTimeout, s.wait.lastRetry
	if last.refusal.State == fence.StateOutdated {
		return newError(pgerrcode.CannotConnectNow, "cell %q has tenant %q at epoch %d, which is older than its route; the statement was not run", last.cell, last.refusal.Tenant, last.refusal.Epoch)
	}
	if !s.wait.isCutover {
		return newError(pgerrcode.CannotConnectNow, "cell %q was unavailable for %v; the statement was not run: %v", last.cell, timeout, last.cause)
	}
	failure := newError(pgerrcode.SerializationFailure, "the tenant's cutover did not finish in %v; the statement was not applied", timeout)
	return addHint(failure, "Retry the transaction.")
}
