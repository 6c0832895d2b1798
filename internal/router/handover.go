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
func (a *attacher) startHandOver(backend *pool.Backend, isStandby bool) error {
	if !backend.NeedsHandOver() {
		return nil
	}
	if !a.requestAttempt.isReplayable() || isStandby || a.wait.needsSeparateHandOver {
		return backend.RunHandOver(a.settings.current)
	}
	err := backend.AppendHandOver(a.settings.current)
	if err == nil {
		a.expectResponse(wire.Execute, originHandOver)
	}
	return err
}

// receiveHandOver consumes the responses to a hand-over that precedes the request. If it has failed, no part of the request has run.
func (r responseReader) receiveHandOver() error {
	backend := r.backend
	err := backend.ReadHandOver()
	if err == nil {
		return nil
	}
	if !pool.IsStatementError(err) {
		_, isReported := errors.AsType[*pgconn.PgError](err)
		return &backendError{cause: err, isReported: isReported}
	}
	r.writer.finishWrite()
	r.cancel.setTarget(nil)
	r.forgetParsed(r.pending)
	r.backend = nil
	// The separate hand-over of the next attempt reports an invalid setting.
	err = backend.AbortHandOver(err, r.pending[len(r.pending)-1].requestType == wire.Sync)
	r.wait.needsSeparateHandOver = !errors.Is(err, pool.ErrHandOverRefused)
	r.wait.recordRefusedBackend()
	r.requestAttempt.retry = retry{reason: retryOnOtherBackend}
	return errInterrupted
}

// checkRefusedBackends ends a request that has been cancelled during a hand-over, or that no backend accepts.
func (a *attacher) checkRefusedBackends() error {
	switch count := a.wait.refusedBackendCount; {
	case count == 0:
		return nil
	case len(a.cancel.requests) > 0:
		return a.failStatement(newCancelError())
	case time.Since(a.wait.firstRefusal) > a.router.config.QueueTimeout:
		return a.failStatement(newError(pgerrcode.TooManyConnections, "%d pooled connections could not be reset; the statement was not run", count))
	}
	if failure := a.wait.checkDeadline(); failure != nil {
		return a.failStatement(failure)
	}
	return nil
}
