package router

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// attacher decides when a transaction starts and on which server, and attaches a backend there.
type attacher struct {
	*exchange
	state *stateKeeper
	// cell serves the session while it has no tenant. It is empty if the session is then restricted to the catalogs. It does not change after the login.
	cell domain.CellName
	// warmUp is nil unless the tenant was moving when the last backend was attached.
	warmUp *warmUp
	// hasForeignSetting means that a transaction has failed in checkSettingReads, so the next needs a new server process.
	hasForeignSetting bool
	// needsLoginState is true during the attachment for a login whose triggers create state that only a new server process has.
	needsLoginState bool
	// isDescribingTenantCall is true during the attachment for a Parse or Describe of a statement whose Bind can name a tenant.
	// Any cell can answer that, so hasSubstituteCell means that one stands in for the session's unavailable cell, and must run nothing.
	isDescribingTenantCall, hasSubstituteCell bool
}

// attachBackend gives the session a backend, if it has none, and queues the transaction's
// prelude on it. info is the statement that needs it, or nil.
func (a *attacher) attachBackend(info *sqlscan.Statement) error {
	if a.hasSubstituteCell && !a.isDescribingTenantCall {
		if err := a.state.leaveBackend(); err != nil {
			return err
		}
	}
	if a.backend != nil {
		return nil
	}
	if t := &a.transaction; t.isFailed() && t.replayFailure != nil && info != nil && info.Kind == sqlscan.KindSetup {
		// A framework reports the error of its ROLLBACK TO instead of the one that its application would retry.
		return a.failStatement(t.replayFailure)
	}
	if a.transaction.isFailed() && (len(a.transaction.prelude) == 0 || a.transaction.blockState == blockUnbegun) {
		return a.requireUsableTransaction()
	}
	if err := a.waitForBackend(info); err != nil {
		return err
	}
	a.requestAttempt.attachTime = time.Now()
	if a.route != nil {
		// The opening of the backend can have found a later route.
		a.minimumEpoch = a.transaction.tenant.GetRoute().GetMinimumEpoch(a.group.Address.Name)
		if a.wait.hasHint(a.transaction.tenant) {
			a.minimumEpoch = max(a.minimumEpoch, a.wait.hintEpoch)
		}
	}
	sessionTenant, exists := a.backend.TakeSessionTenant()
	a.transaction.guard = guardState{sessionTenant: sessionTenant, hidesOtherTenant: exists && (a.transaction.tenant == nil || sessionTenant != a.transaction.tenant.Key)}
	if err := a.confirmNewOwner(info); err != nil {
		return err
	}
	a.transaction.useCachedOwnership(a.backend)
	a.updateWarmUp()
	a.sendPrelude()
	if a.transaction.isFailed() {
		return a.reproduceFailure()
	}
	return a.waitForStandby()
}

func (e *exchange) sendPrelude() {
	for index := range e.transaction.prelude {
		e.sendPreludeStatement(index)
	}
}

func (e *exchange) sendPreludeStatement(index int) {
	source := originRouter
	if index == 0 && e.transaction.isExplicit() {
		source = originBegin
	}
	e.sendInternal(e.transaction.prelude[index], noArguments, source)
}

func (a *attacher) waitForBackend(info *sqlscan.Statement) error {
	a.wait.attachStart = time.Now()
	if a.isProbableWrite(info) {
		a.wait.writingTenant = a.transaction.tenant
	}
	defer a.wait.finishAttach()
	a.wait.needsNewBackend, a.hasForeignSetting = a.wait.needsNewBackend || a.hasForeignSetting, false
	for a.backend == nil {
		if err := a.tryAttach(info); err != nil {
			return err
		}
	}
	return nil
}

// isProbableWrite is false for a login, a READ ONLY transaction, and an autocommit query that neither shows a write nor is a plain call of a function.
func (a *attacher) isProbableWrite(info *sqlscan.Statement) bool {
	if t := &a.transaction; t.isExplicit() || info == nil {
		return !t.isReadOnly && len(a.request.frames) > 0
	}
	isCall := info.Flags.Has(sqlscan.FlagMayReadRelation) && !info.Flags.Has(sqlscan.FlagConditional)
	return info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagNeedsPrimary) || isCall
}

// closeAtDeadline closes backend when the remaining wait ends, if isEnabled. The result cancels that, and returns false if it is too late.
func (e *exchange) closeAtDeadline(backend *pool.Backend, isEnabled bool) (stop func() bool) {
	if !isEnabled {
		return func() bool { return true }
	}
	// maxBackoff lets a working server answer, and fits into the time that is reserved for the error.
	return time.AfterFunc(max(0, e.wait.getRemainingWait())+maxBackoff, func() { _ = backend.Close() }).Stop
}

// confirmNewOwner sends the guard alone to a cell that a waiting request has followed its tenant to, within the request's
// remaining wait. Had the statement been sent too, a cell that hangs before its activation would leave the outcome unknown.
// Without the controllers it also precedes a transaction block that can reach LOCK, LISTEN or NOTIFY before its guard, whose refusal could then not be followed.
func (a *attacher) confirmNewOwner(info *sqlscan.Statement) error {
	t := &a.transaction
	hasFollowedTenant := a.wait.isCutover && a.group.Address.Name != a.wait.firstCell
	mayLockStaleCell := info != nil && (info.Kind == sqlscan.KindLock || t.isExplicit() && (info.Kind == sqlscan.KindSetup || info.Flags.Has(sqlscan.FlagNotifies|sqlscan.FlagMayPin))) && !a.router.routes.IsCurrent()
	if !hasFollowedTenant && !mayLockStaleCell || a.route == nil || a.standby != nil || !a.requestAttempt.isReplayable() || t.isStarted() {
		return nil
	}
	block := t.blockState
	stopTimeout := a.closeAtDeadline(a.backend, true)
	readGuard{a.exchange}.sendGuard(guardForm{}, true)
	a.sendSync()
	err := a.receiveResponses()
	// The server's status is that of the guard's transaction, which precedes the client's BEGIN.
	t.blockState = block
	if !stopTimeout() && ignoreInterruption(err) == nil {
		a.discardBackend()
		return &backendError{cause: os.ErrDeadlineExceeded}
	}
	if errors.Is(err, errInterrupted) && !a.requestAttempt.retry.isScheduled() {
		// The client has got the guard's error. The backend lacks the prelude, so it would commit the transaction's later statements.
		t.failBlock()
		a.state.abandonBackend()
	}
	if err == nil {
		// That guard's transaction has ended, and the statement needs its own.
		a.requestAttempt.isGuarded, a.requestAttempt.guardProgress, t.guard.hasSettings = false, guardUnsent, false
	}
	return err
}

// tryAttach leaves the session without a backend if the pool must be asked again.
func (a *attacher) tryAttach(info *sqlscan.Statement) error {
	if err := a.checkRefusedBackends(); err != nil {
		return err
	}
	group, route, err := a.selectGroup()
	if err != nil {
		return err
	}
	// The session's login can have been checked on another cell. A request that follows its tenant has no time for that.
	if group != a.group && !a.wait.hasWaited() {
		if refusal := group.CheckClientLogin(); refusal != nil {
			return a.failLogin(group, refusal)
		}
	}
	var standby *pool.Server
	if route != nil {
		standby = a.selectStandby(group, info)
	}
	server := standby
	if server == nil {
		server, err = group.GetPrimary()
		if err != nil {
			return a.retryUnavailable(group, nil, route, err)
		}
	}
	if !group.Catalog.RefreshWithin(a.wait.getRemainingWait()) {
		if failure := a.wait.checkDeadline(); failure != nil {
			return a.failStatement(failure)
		}
		group.Catalog.Refresh()
	}
	if a.wait.needsNewBackend {
		if err := a.attachOwnBackend(server, route); err != nil || a.backend != nil {
			return err
		}
	}
	backend, err := a.acquireBackend(server, standby, route, info)
	if err != nil {
		return err
	}
	if backend == nil {
		return a.attachOwnBackend(server, route)
	}
	stopTimeout := a.closeAtDeadline(backend, a.wait.isCutover && backend.NeedsHandOver())
	defer stopTimeout()
	if backend.IsStandby && standby == nil {
		err = errors.New("its server is a standby")
	} else {
		err = a.prepareBackend(backend)
	}
	if err != nil {
		backend.Discard()
		return a.retryUnavailable(group, standby, route, err)
	}
	if backend.NeedsHandOver() {
		a.state.lastTenant, a.state.lockingTenants = pinningTenant{}, a.state.lockingTenants[:0]
	}
	if backend, err = a.reopenIfChanged(backend); errors.Is(err, pool.ErrHandOverRefused) {
		a.wait.recordRefusedBackend()
		return nil
	} else if err != nil {
		return a.retryUnavailable(group, standby, route, err)
	}
	a.isSynchronized = true
	switch err := a.startHandOver(backend, standby != nil); {
	case err == nil && !stopTimeout():
		a.pending = a.pending[:0]
		backend.Discard()
		return a.retryUnavailable(group, standby, route, os.ErrDeadlineExceeded)
	case err == nil:
		a.setBackend(backend, standby)
		a.route = route
		return nil
	case errors.Is(err, pool.ErrHandOverRefused):
		a.wait.recordRefusedBackend()
		return nil
	case pool.IsStatementError(err) && standby == nil:
		failure, _ := errors.AsType[*pgconn.PgError](err)
		return a.failStatement(failure)
	default:
		return a.retryUnavailable(group, standby, route, err)
	}
}

// prepareBackend does the occasional work on an idle backend that needs a round trip of its own.
func (a *attacher) prepareBackend(backend *pool.Backend) error {
	if err := backend.SampleDelay(); err != nil {
		return err
	}
	if err := backend.PrepareSequenceState(a.state.isSequenceReader()); err != nil {
		return err
	}
	if err := backend.EvictPrepared(); err != nil || backend.NeedsHandOver() || a.transaction.tenant != nil && !a.avoidsSessionTenant {
		return err
	}
	return backend.ResetTenantAssignment()
}

// attachOwnBackend records the state of the client's last backend. It keeps that attached if the request can or must run on it.
func (a *attacher) attachOwnBackend(server *pool.Server, route *routes.Route) error {
	next := server.Pool
	if a.wait.needsNewBackend {
		next = nil
	}
	if err := a.state.settleLease(next); err != nil || a.backend == nil {
		return err
	}
	switch isSameCell := a.group == server.GetGroup(); {
	case a.isPinned && !isSameCell:
		return newPinnedCutoverError()
	case a.isPinned:
		// A retry would have to give the backend up.
		a.route = route
		a.requestAttempt.forbidReplay()
	case a.backend.CanServe(server) && !a.backend.IsStandby && !a.wait.needsNewBackend:
		a.route = route
	default:
		a.state.releaseBackend(true)
	}
	return nil
}

// reproduceFailure aborts the rebuilt transaction, which failed while it had no backend. The client can then roll back to a savepoint.
func (a *attacher) reproduceFailure() error {
	if err := a.receiveResponses(); err != nil {
		return err
	}
	if err := a.backend.AbortPipeline(); err != nil {
		a.discardBackend()
		return &backendError{cause: err}
	}
	a.isSynchronized = true
	return nil
}

// selectGroup returns the connections to the presumed owner. Without a tenant or a named cell, any cell will do.
func (a *attacher) selectGroup() (*pool.Group, *routes.Route, error) {
	if a.wait.hasFailed() {
		return nil, nil, a.failStatement(a.wait.failure)
	}
	t := &a.transaction
	a.hasSubstituteCell = a.isDescribingTenantCall && !t.isStarted() && (t.tenant != nil || a.cell != "") && a.wait.lastRetry.reason == retryUnavailable
	if t.tenant == nil && a.cell != "" && !a.hasSubstituteCell {
		return a.selectNamedGroup()
	}
	if t.tenant == nil || a.hasSubstituteCell {
		if failed := a.wait.lastRetry.cell; a.hasSubstituteCell {
			a.router.failedCatalogCell.Store(&failed)
		}
		cells := a.router.routes.ListCells()
		switch {
		case len(cells) == 0 && a.router.IsReady():
			return nil, nil, a.failStatement(newError(pgerrcode.CannotConnectNow, "no cell is registered"))
		case len(cells) == 0:
			return nil, nil, a.scheduleRetry(retry{reason: retryUnavailable, cause: errors.New("the router has received no routes")})
		}
		return a.router.pools.GetGroup(a.router.selectCatalogCell(cells), a.user), nil, nil
	}
	if t.tenant.IsRemoved() {
		tenant, failure := a.findTenant(string(t.tenant.Key))
		if failure != nil {
			return nil, nil, a.failStatement(failure)
		}
		if t.namedTenant == t.tenant {
			t.namedTenant = tenant
		}
		t.tenant = tenant
	}
	route := t.tenant.GetRoute()
	name := route.Cell
	if a.wait.hasHint(t.tenant) {
		name = a.wait.cell
	}
	address := a.router.routes.GetCell(name)
	switch {
	case address == nil:
		return nil, nil, a.scheduleRetry(retry{reason: retryUnavailable, route: route, cell: name, cause: errors.New("its address is unknown")})
	case a.group != nil && a.group.Address == address:
		return a.group, route, nil
	default:
		return a.router.pools.GetGroup(address, a.user), route, nil
	}
}

// selectCatalogCell returns the cell after the one that has last failed a request without a tenant.
func (r *Router) selectCatalogCell(cells []*routes.Cell) *routes.Cell {
	failed := r.failedCatalogCell.Load()
	index := slices.IndexFunc(cells, func(cell *routes.Cell) bool { return failed != nil && cell.Name == *failed })
	return cells[(index+1)%len(cells)]
}

func (a *attacher) selectNamedGroup() (*pool.Group, *routes.Route, error) {
	switch address := a.router.routes.GetCell(a.cell); {
	case address != nil:
		return a.router.pools.GetGroup(address, a.user), nil, nil
	case a.router.IsReady():
		return nil, nil, a.failStatement(newError(pgerrcode.InvalidCatalogName, "cell %q is not registered", a.cell))
	default:
		return nil, nil, a.scheduleRetry(retry{reason: retryUnavailable, cell: a.cell, cause: errors.New("the router has received no routes")})
	}
}

// acquireBackend takes a backend of server, which equals standby unless that is nil. It returns nil if the lease must be settled first.
func (a *attacher) acquireBackend(server, standby *pool.Server, route *routes.Route, info *sqlscan.Statement) (*pool.Backend, error) {
	request := pool.Request{Client: &a.state.poolClient, IsUrgent: a.wait.hasWaited() || a.wait.refusedBackendCount > 0}
	if info != nil && info.Flags.Has(sqlscan.FlagEndsPrepared) && !a.transaction.isExplicit() {
		request.Tenant = pool.PreparedEndQueue
	} else if a.transaction.tenant != nil {
		request.Tenant = a.transaction.tenant.Key
	}
	backend, waiter := server.Acquire(request)
	if waiter == nil {
		return backend, nil
	}
	interrupt := a.waitInQueue(waiter, route, standby != nil)
	backend, err := server.FinishWait(waiter)
	if err != nil {
		return nil, a.retryUnavailable(server.GetGroup(), standby, route, err)
	}
	if interrupt == nil {
		return backend, nil
	}
	if backend != nil {
		backend.Release(false)
	}
	return nil, interrupt()
}

// waitInQueue returns nil when waiter is done, or else the action that ends the attempt.
func (a *attacher) waitInQueue(waiter *pool.Waiter, route *routes.Route, isStandby bool) func() error {
	queuedRequests.Inc()
	defer queuedRequests.Dec()
	timeout, start := a.router.config.QueueTimeout, time.Now()
	if isStandby {
		timeout = standbyQueueTimeout
	}
	var changed chan struct{}
	if route != nil {
		changed = route.Changed
	}
	for {
		delay := a.wait.getRemainingWait()
		if delay <= 0 {
			// A cutover can begin, or the controllers be lost, at any later time.
			delay = maxBackoff
		}
		select {
		case <-waiter.Done:
			return nil
		case <-a.cancel.requests:
			return func() error { return a.failStatement(newCancelError()) }
		case <-time.After(min(delay, timeout-time.Since(start))):
			failure := a.wait.checkDeadline()
			switch {
			case failure == nil && time.Since(start) < timeout:
				continue
			case isStandby:
				return func() error { return a.scheduleRetry(retry{reason: retryOnPrimary}) }
			case failure == nil:
				failure = a.wait.newQueueTimeoutError(timeout)
			}
			return func() error { return a.failStatement(failure) }
		case <-changed:
			current := a.transaction.tenant.GetRoute()
			changed = current.Changed
			if current.Cell != route.Cell && a.requestAttempt.isReplayable() {
				return func() error { return a.scheduleRetry(retry{reason: retryRerouted, route: route}) }
			}
		}
	}
}

func (a *attacher) retryUnavailable(group *pool.Group, standby *pool.Server, route *routes.Route, cause error) error {
	if standby != nil {
		standby.MarkLagging()
		return a.scheduleRetry(retry{reason: retryOnPrimary})
	}
	if pg.HasCode(cause, pgerrcode.InvalidPassword, pgerrcode.InvalidAuthorizationSpecification, pgerrcode.InvalidCatalogName) {
		return a.failLogin(group, cause)
	}
	return a.scheduleRetry(retry{reason: retryUnavailable, route: route, cell: group.Address.Name, cause: cause})
}

func (a *attacher) failLogin(group *pool.Group, refusal error) error {
	serverError, _ := errors.AsType[*pgconn.PgError](refusal)
	return a.failStatement(newError(serverError.Code, "cell %q refused the router's login: %s", group.Address.Name, serverError.Message))
}

// isRestricted reports that the session has neither a tenant nor a cell, so that its statements run on an arbitrary cell.
func (a *attacher) isRestricted() bool { return a.transaction.tenant == nil && a.cell == "" }
