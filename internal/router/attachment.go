package router

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// attachment is a session's use of a backend.
type attachment struct {
	// backend is nil between transactions, and until a transaction needs one.
	backend *pool.Backend
	// group is that of backend, or of the last one.
	group *pool.Group
	// route is the one by which backend was chosen. It is nil without a tenant.
	route *routes.Route
	// minimumEpoch is the least at which the backend's cell can own the tenant of route.
	minimumEpoch domain.Epoch
	// standby is the backend's server, if that was chosen as a standby.
	standby *pool.Server
	// warmUp is not nil while the tenant is moving.
	warmUp *warmUp
	// isSynchronized means that the backend has been sent nothing since its last ReadyForQuery.
	isSynchronized bool

	writer backendWriter
	relay  copyRelay
}

// attachBackend gives the session a backend, if it has none, and queues the transaction's
// prelude on it. info is the statement that needs it, or nil.
func (s *session) attachBackend(info *sqlscan.Statement) error {
	if s.backend != nil {
		return nil
	}
	if s.transaction.isFailed && (len(s.transaction.prelude) == 0 || s.transaction.isBeginFailed) {
		return s.requireUsableTransaction()
	}
	for s.backend == nil {
		if err := s.tryAttach(info); err != nil {
			return err
		}
	}
	s.round.hasAttached = true
	if s.route != nil {
		// The opening of the backend can have found a later route.
		s.minimumEpoch = s.transaction.tenant.GetRoute().GetMinimumEpoch(s.group.Address.Name)
		if s.wait.cell != "" {
			s.minimumEpoch = max(s.minimumEpoch, s.wait.hintEpoch)
		}
	}
	s.transaction.guard = guardState{sessionTenant: s.backend.TakeSessionTenant()}
	s.transaction.adoptAdmission(s.backend)
	s.updateWarmUp()
	for index, statement := range s.transaction.prelude {
		source := originRouter
		if index == 0 && s.transaction.isExplicit {
			source = originBegin
		}
		s.sendInternal(statement, noArguments, source)
	}
	if s.transaction.isFailed {
		return s.reproduceFailure()
	}
	return s.waitForStandby()
}

// tryAttach leaves the session without a backend if the pool must be asked again.
func (s *session) tryAttach(info *sqlscan.Statement) error {
	if err := s.checkRefusedBackends(); err != nil {
		return err
	}
	group, route, err := s.selectGroup()
	if err != nil {
		return err
	}
	standby := s.selectStandby(group, info)
	server := standby
	if server == nil {
		server, err = group.GetPrimary()
		if err != nil {
			return s.retryUnavailable(group, nil, route, err)
		}
	}
	group.Catalog.Refresh()
	backend, err := s.acquireBackend(server, standby, route)
	if err != nil {
		return err
	}
	if backend == nil {
		return s.attachOwnBackend(server, route)
	}
	if backend.IsStandby && standby == nil {
		err = errors.New("its server is a standby")
	} else {
		err = s.prepareBackend(backend)
	}
	if err != nil {
		backend.Discard()
		return s.retryUnavailable(group, standby, route, err)
	}
	s.isSynchronized = true
	switch err := s.startHandOver(backend, standby != nil); {
	case err == nil:
		s.backend, s.group, s.route, s.standby = backend, group, route, standby
		return nil
	case errors.Is(err, pool.ErrHandOverRefused):
		s.wait.recordRefusedBackend()
		return nil
	case pool.IsStatementError(err) && standby == nil:
		failure, _ := errors.AsType[*pgconn.PgError](err)
		return s.failStatement(failure)
	default:
		return s.retryUnavailable(group, standby, route, err)
	}
}

// prepareBackend does the occasional work on an idle backend that needs a round trip of its own.
func (s *session) prepareBackend(backend *pool.Backend) error {
	if err := backend.PrepareSequenceState(s.isSequenceReader()); err != nil {
		return err
	}
	if err := backend.EvictPrepared(); err != nil || backend.NeedsHandOver() || s.transaction.tenant != nil {
		return err
	}
	return backend.ResetTenantAssignment()
}

// attachOwnBackend records the state of the client's last backend. It keeps that attached if the request can or must run on it.
func (s *session) attachOwnBackend(server *pool.Server, route *routes.Route) error {
	if err := s.settleLease(server.Pool); err != nil || s.backend == nil {
		return err
	}
	switch isSameCell := s.group == server.GetGroup(); {
	case s.isPinned && !isSameCell:
		return newPinnedCutoverError()
	case s.isPinned:
		// A retry would have to give the backend up.
		s.route, s.round.isReplayable = route, false
	case s.backend.CanServe(server) && !s.backend.IsStandby:
		s.route = route
	default:
		s.releaseBackend(true)
	}
	return nil
}

// reproduceFailure aborts the rebuilt transaction, which failed while it had no backend. The client can then roll back to a savepoint.
func (s *session) reproduceFailure() error {
	if err := s.receiveResponses(); err != nil {
		return err
	}
	if err := s.backend.AbortPipeline(); err != nil {
		s.discardBackend()
		return &backendError{cause: err}
	}
	s.isSynchronized = true
	return nil
}

// selectGroup returns the connections to the presumed owner. Without a tenant or a named cell, any cell will do.
func (s *session) selectGroup() (*pool.Group, *routes.Route, error) {
	if s.wait.hasFailed() {
		return nil, nil, s.failStatement(s.wait.failure)
	}
	t := &s.transaction
	if t.tenant == nil && s.cell != "" {
		return s.selectNamedGroup()
	}
	if t.tenant == nil {
		cells := s.router.routes.ListCells()
		switch {
		case len(cells) == 0 && s.router.IsReady():
			return nil, nil, s.failStatement(newError(pgerrcode.CannotConnectNow, "no cell is registered"))
		case len(cells) == 0:
			return nil, nil, s.scheduleRetry(retry{reason: retryUnavailable, cause: errors.New("the router has received no routes")})
		}
		return s.router.pools.GetGroup(cells[s.wait.retryCount%len(cells)], s.user), nil, nil
	}
	if t.tenant.IsRemoved() {
		tenant, failure := s.router.findTenant(string(t.tenant.Key))
		if failure != nil {
			return nil, nil, s.failStatement(failure)
		}
		if t.namedTenant == t.tenant {
			t.namedTenant = tenant
		}
		t.tenant = tenant
	}
	route := t.tenant.GetRoute()
	name := route.Cell
	if s.wait.cell != "" {
		name = s.wait.cell
	}
	address := s.router.routes.GetCell(name)
	switch {
	case address == nil:
		return nil, nil, s.scheduleRetry(retry{reason: retryUnavailable, route: route, cell: name, cause: errors.New("its address is unknown")})
	case s.group != nil && s.group.Address == address:
		return s.group, route, nil
	default:
		return s.router.pools.GetGroup(address, s.user), route, nil
	}
}

func (s *session) selectNamedGroup() (*pool.Group, *routes.Route, error) {
	switch address := s.router.routes.GetCell(s.cell); {
	case address != nil:
		return s.router.pools.GetGroup(address, s.user), nil, nil
	case s.router.IsReady():
		return nil, nil, s.failStatement(newError(pgerrcode.InvalidCatalogName, "cell %q is not registered", s.cell))
	default:
		return nil, nil, s.scheduleRetry(retry{reason: retryUnavailable, cell: s.cell, cause: errors.New("the router has received no routes")})
	}
}

// acquireBackend takes a backend of server, which equals standby unless that is nil. It returns nil if the lease must be settled first.
func (s *session) acquireBackend(server, standby *pool.Server, route *routes.Route) (*pool.Backend, error) {
	request := pool.Request{Client: &s.poolClient, IsUrgent: s.wait.hasWaited() || s.wait.refusedBackendCount > 0}
	if s.transaction.tenant != nil {
		request.Tenant = s.transaction.tenant.Key
	}
	backend, waiter := server.Acquire(request)
	if waiter == nil {
		return backend, nil
	}
	interrupt := s.waitInQueue(waiter, route, standby != nil)
	backend, err := server.FinishWait(waiter)
	if err != nil {
		return nil, s.retryUnavailable(server.GetGroup(), standby, route, err)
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
func (s *session) waitInQueue(waiter *pool.Waiter, route *routes.Route, isStandby bool) func() error {
	queuedRequests.Inc()
	defer queuedRequests.Dec()
	if !s.wait.hasWaited() {
		// The tenant's backends may be waiting in the fence, so this time counts towards the buffer timeout.
		defer func(start time.Time) { s.wait.inherited += time.Since(start) }(time.Now())
	}
	timeout := s.router.config.QueueTimeout
	if isStandby {
		timeout = standbyQueueTimeout
	} else if s.wait.hasWaited() {
		timeout = min(timeout, s.wait.getRemainingWait())
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	var changed chan struct{}
	if route != nil {
		changed = route.Changed
	}
	for {
		select {
		case <-waiter.Done:
			return nil
		case <-s.cancel.requests:
			return func() error { return s.failStatement(newCancelError()) }
		case <-timer.C:
			if isStandby {
				return func() error { return s.scheduleRetry(retry{reason: retryOnPrimary}) }
			}
			return func() error { return s.failStatement(s.wait.newQueueTimeoutError(timeout)) }
		case <-changed:
			current := s.transaction.tenant.GetRoute()
			changed = current.Changed
			if current.Cell != route.Cell && s.round.isReplayable {
				return func() error { return s.scheduleRetry(retry{reason: retryRerouted, route: route}) }
			}
		}
	}
}

func (s *session) retryUnavailable(group *pool.Group, standby *pool.Server, route *routes.Route, cause error) error {
	if standby != nil {
		standby.MarkLagging()
		return s.scheduleRetry(retry{reason: retryOnPrimary})
	}
	if pg.HasCode(cause, pgerrcode.InvalidPassword, pgerrcode.InvalidAuthorizationSpecification, pgerrcode.InvalidCatalogName) {
		serverError, _ := errors.AsType[*pgconn.PgError](cause)
		return s.failStatement(newError(serverError.Code, "cell %q refused the router's login: %s", group.Address.Name, serverError.Message))
	}
	return s.scheduleRetry(retry{reason: retryUnavailable, route: route, cell: group.Address.Name, cause: cause})
}

// releaseBackend returns the backend to the pool. isRecorded means that no statement has run since its state was read.
func (s *session) releaseBackend(isRecorded bool) {
	s.backend.Release(isRecorded)
	s.backend, s.standby = nil, nil
}

func (s *session) discardBackend() {
	if s.backend == nil {
		return
	}
	s.backend.Discard()
	s.relay.stopRelay()
	s.backend, s.standby, s.pending = nil, nil, s.pending[:0]
}

// abandonBackend rolls back the backend's transaction and gives the backend up.
func (s *session) abandonBackend() {
	if s.backend == nil {
		return
	}
	if len(s.pending) > 0 || s.isPinned || s.rollBack() != nil {
		s.discardBackend()
		return
	}
	// A rollback releases no session lock, which a replay would take a second time. After a failed bound guard, nothing has run.
	mayHaveRun := s.transaction.isStarted && s.round.retry.reason != retryWithFullCheck
	if mayHaveRun && (s.transaction.effects.Has(sqlscan.FlagMayPin) || s.group.Catalog.GetRisks()&pool.RiskPinningState != 0) {
		if hasState, err := s.backend.HasPinningState(); hasState || err != nil {
			s.discardBackend()
			return
		}
	}
	s.releaseBackend(false)
}

func (s *session) rollBack() error {
	if !s.isSynchronized {
		if err := s.backend.AbortPipeline(); err != nil {
			return err
		}
	}
	if s.backend.Status == wire.StatusIdle {
		return nil
	}
	_, err := s.backend.Query("ROLLBACK")
	return err
}
