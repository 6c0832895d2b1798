package router

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// startHandOver resets a backend that another client has used. It normally shares the round trip of the
// request, which is replayed if the backend is refused. After an error, the session does not hold the backend.
func (s *session) startHandOver(backend *pool.Backend, isStandby bool) error {
	if !backend.NeedsHandOver() {
		return nil
	}
	if !s.round.isReplayable || isStandby || s.wait.needsSeparateHandOver {
		return backend.RunHandOver(s.settings.current)
	}
	err := backend.AppendHandOver(s.settings.current)
	if err == nil {
		s.expectResponse(wire.Execute, originHandOver)
	}
	return err
}

// receiveHandOver consumes the responses to a hand-over that precedes the request. If it has failed, no part of the request has run.
func (s *session) receiveHandOver() error {
	backend := s.backend
	err := backend.ReadHandOver()
	if err == nil {
		return nil
	}
	if !pool.IsStatementError(err) {
		_, isReported := errors.AsType[*pgconn.PgError](err)
		return &backendError{cause: err, isReported: isReported}
	}
	s.writer.finishWrite()
	s.cancel.setTarget(nil)
	s.forgetParsed(s.pending)
	s.backend = nil
	// The separate hand-over of the next attempt reports an invalid setting.
	err = backend.AbortHandOver(err, s.pending[len(s.pending)-1].requestType == wire.Sync)
	s.wait.needsSeparateHandOver = !errors.Is(err, pool.ErrHandOverRefused)
	s.wait.recordRefusedBackend()
	s.round.retry = retry{reason: retryOnOtherBackend}
	return errInterrupted
}

// checkRefusedBackends ends a request that has been cancelled during a hand-over, or that no backend accepts.
func (s *session) checkRefusedBackends() error {
	switch count := s.wait.refusedBackendCount; {
	case count == 0:
		return nil
	case len(s.cancel.requests) > 0:
		return s.failStatement(newCancelError())
	case time.Since(s.wait.firstRefusal) > s.router.config.QueueTimeout:
		return s.failStatement(newError(pgerrcode.TooManyConnections, "%d pooled connections could not be reset; the statement was not run", count))
	default:
		return nil
	}
}
