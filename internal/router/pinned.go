package router

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// routeCheckInterval is how soon an idle pinned session notices that its tenant has moved.
const routeCheckInterval = 50 * time.Millisecond

// waitWhilePinned waits for the client's next message, while a second goroutine serves the backend.
// Its result is a timeout if the wait was interrupted.
func (k *stateKeeper) waitWhilePinned() error {
	if err := k.checkPinnedRoute(); err != nil || k.client.HasInput() {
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
	if relayErr := <-relayResult; relayErr != nil {
		return relayErr
	}
	_ = k.backend.SetReadDeadline(time.Time{})
	return err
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
	}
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
		if _, err := k.client.Write(message); err != nil {
			return err
		}
	}
	return k.checkPinnedRoute()
}

// checkPinnedRoute ends a pinned session whose tenant has moved. An open transaction is left to the guard.
func (k *stateKeeper) checkPinnedRoute() error {
	t := &k.transaction
	hasLeft := func(tenant *routes.Tenant) bool {
		return tenant != nil && tenant.GetRoute().Cell != k.group.Address.Name
	}
	if t.isExplicit || t.isStarted || !hasLeft(t.tenant) && !slices.ContainsFunc(k.pinningTenants, hasLeft) {
		return nil
	}
	return newPinnedCutoverError()
}
