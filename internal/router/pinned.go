package router

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// routeCheckInterval is how soon a pinned session notices that its tenant has moved.
const routeCheckInterval = 50 * time.Millisecond

// ownerPollInterval is how often an idle pinned session asks its cell instead, while the router has no controllers.
const ownerPollInterval = 2 * time.Second

var errPinningTenantMoved = errors.New("a tenant for which the session has state has moved")

// waitWhilePinned waits for the client's next message, while a second goroutine serves the backend.
// Its result is a timeout if the wait was interrupted.
func (k *stateKeeper) waitWhilePinned() error {
	if err := k.checkPinnedRoute(); err != nil || k.client.HasInput() {
		return err
	}
	if err := k.pollPinningTenants(); err != nil {
		return err
	}
	var isStopped atomic.Bool
	relayResult := make(chan error, 1)
	go func() {
		err := k.relayNotifications(&isStopped)
		if err != nil {
			k.client.interruptRead()
		}
		relayResult <- err
	}()
	_, _, err := k.client.PeekHeader()
	isStopped.Store(true)
	_ = k.backend.SetReadDeadline(time.Now())
	relayErr := <-relayResult
	_ = k.backend.SetReadDeadline(time.Time{})
	return cmp.Or(relayErr, err)
}

func (k *stateKeeper) relayNotifications(isStopped *atomic.Bool) error {
	for {
		_ = k.backend.SetReadDeadline(time.Now().Add(routeCheckInterval))
		if isStopped.Load() {
			return nil
		}
		if err := k.relayNotification(); err != nil {
			return err
		}
		if k.isOwnerPollDue() {
			// The session's goroutine makes the query, since it can interrupt this one's reads.
			return os.ErrDeadlineExceeded
		}
	}
}

func (k *stateKeeper) isOwnerPollDue() bool {
	return len(k.pinningTenants) > 0 && k.isSynchronized && k.backend.Status == wire.StatusIdle && !k.transaction.isExplicit() &&
		time.Since(k.ownerPollTime) >= ownerPollInterval && !k.router.routes.IsCurrent()
}

// pollPinningTenants ends an idle session if the cell no longer owns a tenant for which it has state, and the router may not learn of that.
func (k *stateKeeper) pollPinningTenants() error {
	if !k.isOwnerPollDue() {
		return nil
	}
	keys := sliceutil.Map(k.pinningTenants, func(pinning pinningTenant) string { return pool.EncodeText(string(pinning.tenant.Key)) })
	rows, err := k.backend.Query("SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = '100ms'; SET LOCAL cellshift.max_wait_ms = 0; " +
		"SELECT cellshift.is_owned(key) FROM pg_catalog.unnest(ARRAY[" + strings.Join(keys, ", ") + "]) AS key")
	k.ownerPollTime = time.Now()
	if err != nil && !pool.IsStatementError(err) {
		k.discardBackend()
		return newLostBackendError(err, false)
	}
	if slices.ContainsFunc(rows, func(row []string) bool { return row[0] == "f" }) {
		return newPinnedCutoverError()
	}
	k.takeBuffers()
	defer k.releaseBuffers()
	k.relayBackendReports()
	return k.client.Flush()
}

func (k *stateKeeper) relayNotification() error {
	switch message, err := k.backend.ReadMessage(); {
	case isTimeout(err):
	case err != nil:
		return newLostBackendError(err, false)
	case message.GetType() == wire.ErrorResponse:
		return newLostBackendError(wire.DecodeError(message), false)
	case message.GetType() == wire.ParameterStatus:
		k.backend.RecordParameter(message)
	default:
		if _, err := k.client.Write(k.appendNotifications(nil, message)); err != nil {
			return err
		}
		if k.processIDs.hasWithheldNotification() {
			return newProcessIDError()
		}
	}
	return k.checkPinnedRoute()
}

// pinningTenant is a tenant with the epoch of its route when it created session state. A move and its revert restore the cell, but not the epoch.
type pinningTenant struct {
	tenant *routes.Tenant
	epoch  domain.Epoch
}

func (e *exchange) addPinningTenant(added pinningTenant) {
	if added.tenant != nil && !slices.ContainsFunc(e.pinningTenants, func(known pinningTenant) bool { return known.tenant == added.tenant }) {
		e.pinningTenants = append(e.pinningTenants, added)
	}
}

func hasMovedTenant(tenants []pinningTenant, cell domain.CellName) bool {
	return slices.ContainsFunc(tenants, func(pinning pinningTenant) bool {
		route := pinning.tenant.GetRoute()
		return route.Cell != cell || route.Epoch != pinning.epoch
	})
}

// isOnOtherCell reports whether the session is pinned to a cell that cannot serve tenant, which can be nil.
func (e *exchange) isOnOtherCell(tenant *routes.Tenant) bool {
	return e.isPinned && tenant != nil && tenant.GetRoute().Cell != e.group.Address.Name
}

// checkPinnedRoute ends a pinned session whose tenant has moved.
func (e *exchange) checkPinnedRoute() error {
	if tenant := e.transaction.tenant; tenant != e.remoteTenant && e.isOnOtherCell(tenant) || hasMovedTenant(e.pinningTenants, e.group.Address.Name) {
		return newPinnedCutoverError()
	}
	return nil
}

// watchPinnedRequest ends the running request when the session's locks have stopped excluding the tenant's other clients.
func (e *exchange) watchPinnedRequest() (stopWatching func()) {
	ctx, cancel := context.WithCancel(e.router.ctx)
	tenants, cell := e.pinningTenants, e.group.Address.Name
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for pg.Sleep(ctx, routeCheckInterval) == nil {
			if hasMovedTenant(tenants, cell) {
				e.cancel.endPinnedRequest()
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// endPinnedRequest cancels a request that has not written. It closes the backend of any other, for the reason that abandonRequest has.
func (c *cancelState) endPinnedRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interruptWait()
	if c.target != nil && c.closeCause == nil && !c.target.TryCancelReader() {
		c.closeCause = errPinningTenantMoved
		_ = c.target.Close() // The session's read reports the loss.
	}
}
