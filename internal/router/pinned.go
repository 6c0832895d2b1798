package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// routeCheckInterval is how soon an idle pinned session notices that its tenant has moved.
const routeCheckInterval = 50 * time.Millisecond

// relayNotifications serves the backend of a pinned session until the client sends a message.
func (s *session) relayNotifications() error {
	if err := s.checkPinnedRoute(); err != nil || s.client.HasInput() {
		return err
	}
	backend := s.backend
	var hasClientSpoken atomic.Bool
	var watcher sync.WaitGroup
	watcher.Go(func() {
		// The session's next read repeats any error.
		_, _ = s.client.PeekMessage()
		hasClientSpoken.Store(true)
		_ = backend.SetReadDeadline(time.Now())
	})
	for {
		_ = backend.SetReadDeadline(time.Now().Add(routeCheckInterval))
		if hasClientSpoken.Load() {
			watcher.Wait()
			return backend.SetReadDeadline(time.Time{})
		}
		if err := s.relayNotification(); err != nil {
			// The watcher ends when the client's connection is closed.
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
	if t.tenant == nil || t.isExplicit || t.isStarted || t.tenant.GetRoute().Cell == s.group.Address.Name {
		return nil
	}
	return s.newPinnedCutoverError()
}

func (s *session) newPinnedCutoverError() *pgconn.PgError {
	failure := newFatalError(pgerrcode.SerializationFailure, "tenant %q has moved to another cell, and the state of this session cannot follow it", s.transaction.tenant.Key)
	failure.Detail = "The session uses LISTEN, temporary objects, session advisory locks, WITH HOLD cursors or PREPARE."
	return addHint(failure, "Reconnect and retry.")
}
