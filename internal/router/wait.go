package router

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/routes"
)

const (
	minBackoff = time.Millisecond
	maxBackoff = 25 * time.Millisecond
	// refreshDelay is the waiting time after which a refused request suspects the route stream.
	refreshDelay = 100 * time.Millisecond
	// tieBreakDelay is the waiting time after which a refused request suspects that no mover or controller will end the attempt.
	tieBreakDelay = time.Second
	// hintRetryCount is how often a request polls a hinted cell before it asks the routed one again.
	hintRetryCount = 2
)

var errBufferTimeout = errors.New("the request has used up the buffer timeout")

// waitState spans the attempts of one request, and paces them. Only router, cancelRequests and inherited outlast the request.
type waitState struct {
	router         *Router
	cancelRequests <-chan struct{}

	// start is the time of the first retry, or zero.
	start time.Time
	// attachStart is zero unless the session is getting a backend.
	attachStart time.Time
	// writingTenant is nil unless that backend is for a probable write of this tenant.
	writingTenant *routes.Tenant
	// inherited is how long the request has waited before start: for memory, a route or a backend, in the fence, or behind pipelined requests.
	inherited  time.Duration
	retryCount int
	lastRetry  retry
	// cell, if not empty, is the owner of hintTenant that a refusal named.
	cell       domain.CellName
	hintTenant *routes.Tenant
	// hintEpoch is the epoch of that refusal.
	hintEpoch domain.Epoch
	// firstCell is the one that the route named when the request began to wait.
	firstCell    domain.CellName
	isCutover    bool
	needsPrimary bool
	// needsSeparateHandOver gives a hand-over its own round trip, so that its error can be reported.
	needsSeparateHandOver bool
	// needsNewBackend means that the request has failed because of state of a used server process.
	needsNewBackend bool
	// refusedBackendCount counts the hand-overs that have failed, since firstRefusal.
	refusedBackendCount int
	firstRefusal        time.Time
	// failure ends the next attempt as soon as it needs a backend.
	failure *pgconn.PgError
}

func (w *waitState) hasWaited() bool { return !w.start.IsZero() }

// hasHint reports whether cell applies to tenant. Each attempt repeats the request's changes of tenant.
func (w *waitState) hasHint(tenant *routes.Tenant) bool {
	return w.cell != "" && w.hintTenant == tenant
}

func (w *waitState) recordRefusedBackend() {
	if w.refusedBackendCount == 0 {
		w.firstRefusal = time.Now()
	}
	w.refusedBackendCount++
}

func (w *waitState) hasFailed() bool { return w.failure != nil }

func (w *waitState) getElapsed() time.Duration {
	if start := cmp.Or(w.start, w.attachStart); !start.IsZero() {
		return w.inherited + time.Since(start)
	}
	return w.inherited
}

// recordWait counts the time since start towards the buffer timeout. After the first retry, all time counts anyway.
func (w *waitState) recordWait(start time.Time) {
	if !w.hasWaited() && w.attachStart.IsZero() {
		w.inherited += time.Since(start)
	}
}

func (w *waitState) finishAttach() {
	start := w.attachStart
	w.attachStart = time.Time{}
	w.recordWait(start)
}

// getRemainingWait leaves a hundredth of the timeout for delivering the error.
func (w *waitState) getRemainingWait() time.Duration {
	return w.router.config.BufferTimeout*99/100 - w.getElapsed()
}

// getLongDelayDuration leaves a fifth of the buffer timeout for the cutover itself, so that a hold fails no request.
func (w *waitState) getLongDelayDuration(route *routes.Route) time.Duration {
	return min(route.GetLongDelayDuration(), w.router.config.BufferTimeout*4/5-w.getElapsed())
}

// finishWait ends the request. isServed means that its last attempt has passed the guard, and has not failed.
func (w *waitState) finishWait(isServed bool) {
	if w.hasWaited() {
		bufferDuration.Observe(time.Since(w.start).Seconds())
	}
	if w.retryCount == 0 && isServed {
		w.inherited = 0
	}
	*w = waitState{router: w.router, cancelRequests: w.cancelRequests, inherited: w.getElapsed()}
}

// waitBeforeRetry waits for a backoff or a change of route, and selects the next attempt's cell.
func (w *waitState) waitBeforeRetry(failed retry) {
	retryCount.WithLabelValues(string(failed.reason)).Inc()
	if failed.reason == retryOnPrimary {
		w.needsPrimary = true
		return
	}
	if failed.reason == retryOnNewBackend {
		w.needsNewBackend = true
		return
	}
	if failed.reason == retryOnOtherBackend || failed.reason == retryWithFullCheck || failed.reason == retryWithSequenceReset || failed.reason == retryWithTenantReset {
		return
	}
	if !w.hasWaited() {
		w.start = time.Now()
	}
	if failed.route != nil {
		w.firstCell = cmp.Or(w.firstCell, failed.route.Cell)
	} else if failed.reason == retryUnavailable && failed.cell != "" {
		w.router.failedCatalogCell.Store(&failed.cell)
	}
	w.retryCount++
	// An attempt that the deadline has ended says nothing about the cause of the wait.
	if w.retryCount == 1 || failed.reason != retryUnavailable || w.getRemainingWait() > 0 {
		w.lastRetry = failed
	}
	w.isCutover = w.isCutover || failed.reason != retryUnavailable
	bufferedRequests.Inc()
	defer bufferedRequests.Dec()
	var changed chan struct{}
	if failed.route != nil {
		changed = failed.route.Changed
	}
	if w.waitForSignal(changed, w.selectNextCell(failed)) {
		w.cell = ""
	}
}

// waitForSignal reports whether signal was closed within timeout. It fails the request if that must not wait any longer.
func (w *waitState) waitForSignal(signal <-chan struct{}, timeout time.Duration) (isSignalled bool) {
	select {
	case <-time.After(min(timeout, w.getRemainingWait())):
	case <-signal:
		isSignalled = true
	case <-w.cancelRequests:
		w.failure = newCancelError()
		return false
	case <-w.router.ctx.Done():
	}
	if w.router.ctx.Err() != nil || w.getRemainingWait() <= 0 {
		w.failure = w.newBufferTimeoutError()
	}
	return isSignalled
}

// selectNextCell returns the delay before the next attempt. Following a hint is safe, since the hinted cell's guard decides.
func (w *waitState) selectNextCell(failed retry) time.Duration {
	elapsed := w.getElapsed()
	backoff := min(max(minBackoff, elapsed/8), maxBackoff)
	wasHinted, refusal := w.cell != "", failed.refusal
	if refusal.State != fence.StateImporting || w.retryCount%hintRetryCount == 0 {
		w.cell = ""
	}
	switch {
	case failed.isBrief:
		return maxBackoff
	case failed.reason == retryHeld:
		return failed.route.GetDelayDuration()
	case failed.reason == retryHeldAsLong:
		return w.getLongDelayDuration(failed.route)
	case failed.route == nil:
		return backoff
	case refusal.State == fence.StateFrozen && failed.route.GetDelayDuration() > 0:
		// A route event ends the wait. Polling only covers its loss.
		return maxBackoff
	case failed.tenant != nil && elapsed > refreshDelay && refusal.State != fence.StateFrozen:
		w.router.routes.Refresh(w.router.ctx, failed.tenant)
	}
	if (refusal.State == fence.StateSealed || refusal.State == fence.StateImporting) && failed.tenant != nil && elapsed > tieBreakDelay && !w.router.routes.IsCurrent() {
		w.router.pools.BreakTie(failed.tenant)
	}
	// The routed cell is still importing if a committed attempt was voided, and its source then serves the tenant.
	mayBeInvalidated := refusal.State == fence.StateImporting && refusal.Tenant == failed.tenant.Key && !wasHinted && elapsed > refreshDelay
	if (failed.hasTenantLeft || mayBeInvalidated) && refusal.Owner != failed.cell && w.router.routes.GetCell(refusal.Owner) != nil {
		w.cell, w.hintTenant, w.hintEpoch = refusal.Owner, failed.tenant, refusal.Epoch
		if refusal.State == fence.StateForeign {
			// That epoch can be a route's, which the owner need not have yet.
			w.hintEpoch = 0
		}
		if !wasHinted && !mayBeInvalidated {
			return 0
		}
	}
	return backoff
}

func (w *waitState) newBufferTimeoutError() *pgconn.PgError {
	bufferTimeouts.Inc()
	timeout, last := w.router.config.BufferTimeout, w.lastRetry
	if last.refusal.State == fence.StateOutdated {
		return newError(pgerrcode.CannotConnectNow, "cell %q has tenant %q at epoch %d, which is older than its route; the statement was not run", last.cell, last.refusal.Tenant, last.refusal.Epoch)
	}
	if !w.isCutover {
		return newError(pgerrcode.CannotConnectNow, "cell %q was unavailable for %v; the statement was not run: %v", last.cell, timeout, last.cause)
	}
	failure := newError(pgerrcode.SerializationFailure, "the tenant's cutover did not finish in %v; the statement was not applied", timeout)
	return addHint(failure, "Retry the transaction.")
}

// checkDeadline returns an error if the request has used up the buffer timeout, and a retry or a cutover is among the possible causes.
func (w *waitState) checkDeadline() *pgconn.PgError {
	switch {
	case w.getRemainingWait() > 0:
		return nil
	case w.hasWaited():
		return w.newBufferTimeoutError()
	case w.mayBeNearCutover(w.writingTenant):
		return w.newResourceTimeoutError("pooled connection")
	default:
		return nil
	}
}

// mayBeNearCutover is false for nil. Without the controllers, a router cannot rule out a cutover.
func (w *waitState) mayBeNearCutover(tenant *routes.Tenant) bool {
	return tenant != nil && (tenant.GetRoute().IsNearCutover() || !w.router.routes.IsCurrent())
}

func (w *waitState) newResourceTimeoutError(resource string) *pgconn.PgError {
	bufferTimeouts.Inc()
	return addHint(newError(pgerrcode.SerializationFailure, "no %s became available in %v, and a cutover can be the cause; the statement was not run",
		resource, w.router.config.BufferTimeout), "Retry the transaction.")
}

// withCutoverDeadline returns a context that ends with errBufferTimeout once the remaining wait is over and tenant may be near a cutover.
// The caller must call stop before it changes w.
func (w *waitState) withCutoverDeadline(parent context.Context, tenant *routes.Tenant) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for delay := w.getRemainingWait(); pg.Sleep(ctx, delay) == nil; delay = maxBackoff {
			if w.mayBeNearCutover(tenant) {
				cancel(errBufferTimeout)
			}
		}
	})
	return ctx, func() { cancel(nil); watcher.Wait() }
}

func (w *waitState) newQueueTimeoutError(timeout time.Duration) *pgconn.PgError {
	if w.hasWaited() {
		return w.newBufferTimeoutError()
	}
	return newError(pgerrcode.TooManyConnections, "no pooled connection became available in %v; the statement was not run", timeout.Round(time.Millisecond))
}
