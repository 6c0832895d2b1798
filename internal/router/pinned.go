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
func (s *session) waitWhilePinned() error {
	if err := s.checkPinnedRoute(); err != nil || s.client.HasInput() {
		return err
	}
	var isStopped atomic.Bool
	relayResult := make(chan error, 1)
	go func() {
		err := s.relayNotifications(&isStopped)
		if err != nil {
			s.client.interruptRead()
		}
		relayResult <- err
	}()
	_, _, err := s.client.PeekHeader()
	isStopped.Store(true)
	_ = s.backend.SetReadDeadline(time.Now())
	if relayErr := <-relayResult; relayErr != nil {
		return relayErr
	}
	_ = s.backend.SetReadDeadline(time.Time{})
	return err
}

func (s *session) relayNotifications(isStopped *atomic.Bool) error {
	for {
		_ = s.backend.SetReadDeadline(time.Now().Add(routeCheckInterval))
		if isStopped.Load() {
			return nil
		}
		if err := s.relayNotification(); err != nil {
			return err
		}
	}
}

func (s *session) relayNotification() error {
	switch message, err := s.backend.ReadMessage(); {
	case isTimeout(err):
	case err != nil:
		return newLostBackendError(err, false)
	case message.GetType() == wire.ErrorResponse:
		return newLostBackendError(wire.DecodeError(message), false)
	case message.GetType() == wire.ParameterStatus:
		s.backend.RecordParameter(message)
	default:
		if _, err := s.client.Write(message); err != nil {
			return err
		}
	}
	return s.checkPinnedRoute()
}

// checkPinnedRoute ends a pinned session whose tenant has moved. An open transaction is left to the guard.
func (s *session) checkPinnedRoute() error {
	t := &s.transaction
	hasLeft := func(tenant *routes.Tenant) bool {
		return tenant != nil && tenant.GetRoute().Cell != s.group.Address.Name
	}
	if t.isExplicit || t.isStarted || !hasLeft(t.tenant) && !slices.ContainsFunc(s.pinningTenants, hasLeft) {
		return nil
	}
	return newPinnedCutoverError()
}
