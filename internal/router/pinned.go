package router

import (
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/eventloop"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// relayNotifications serves the backend of a pinned session until the client sends a message.
func (s *session) relayNotifications() error {
	for {
		routeChanged, err := s.checkPinnedRoute()
		if err != nil {
			return err
		}
		if _, err := s.client.PollMessage(); !errors.Is(err, eventloop.ErrWouldBlock) {
			return err
		}
		switch message, err := s.backend.PollMessage(); {
		case errors.Is(err, eventloop.ErrWouldBlock):
			s.task.Park(routeChanged)
		case err != nil:
			return newLostBackendError(err, false)
		default:
			s.backend.Consume(message)
			if err := s.relayNotification(message); err != nil {
				return err
			}
		}
	}
}

func (s *session) relayNotification(message wire.Message) error {
	switch message.GetType() {
	case wire.ErrorResponse:
		return newLostBackendError(wire.DecodeError(message), false)
	case wire.ParameterStatus:
		s.backend.RecordParameter(message)
		return nil
	default:
		_, err := s.client.Write(message)
		return err
	}
}

// checkPinnedRoute ends a pinned session whose tenant has moved. An open transaction is left to the guard.
// routeChanged is closed when the check must be repeated, and is nil if it need not be.
func (s *session) checkPinnedRoute() (routeChanged <-chan struct{}, err error) {
	t := &s.transaction
	if t.tenant != nil && !t.isExplicit && !t.isStarted {
		route := t.tenant.GetRoute()
		if routeChanged = route.Changed; route.Cell != s.group.Address.Name {
			err = s.newPinnedCutoverError()
		}
	}
	return routeChanged, err
}

func (s *session) newPinnedCutoverError() *pgconn.PgError {
	failure := newFatalError(pgerrcode.SerializationFailure, "tenant %q has moved to another cell, and the state of this session cannot follow it", s.transaction.tenant.Key)
	failure.Detail = "The session uses LISTEN, temporary objects, session advisory locks, WITH HOLD cursors or PREPARE."
	return addHint(failure, "Reconnect and retry.")
}
