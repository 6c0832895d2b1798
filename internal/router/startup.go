package router

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime/debug"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	loginTimeout = 15 * time.Second
	// maxLoginMessageSize limits what a client that has not authenticated can make the router buffer.
	maxLoginMessageSize = 10000
)

// serveClient runs a connection to its end.
func (r *Router) serveClient(conn net.Conn) {
	clientConnections.Set(float64(r.clientCount.Add(1)))
	s := newSession(r, conn)
	defer func() {
		// A defect that one client triggers must not end the others' sessions.
		if cause := recover(); cause != nil {
			sessionPanics.Inc()
			slog.Error("session panicked", "cause", cause, "stack", string(debug.Stack()))
			s.takeBuffers()
			s.discardBackend()
			s.state.endLease()
		}
		r.cancelKeys.removeSession(s)
		s.memory.releaseMemory()
		s.statements.removeAll()
		s.memory.accountStatements(s.statements.namedSize)
		_ = s.client.Close()
		clientConnections.Set(float64(r.clientCount.Add(-1)))
	}()
	defer context.AfterFunc(r.shutdown, s.client.interruptRead)()
	defer context.AfterFunc(r.ctx, func() { _ = conn.Close() })()

	timeout := time.AfterFunc(loginTimeout, func() { _ = conn.Close() })
	login := handshake{router: r, client: s.client.Conn}
	parameters, err := login.authenticateClient()
	timeout.Stop()
	if err == nil {
		s.user, s.cancel.secret = login.user, make([]byte, login.secretSize)
		err = s.startSession(parameters)
	}
	if err == nil {
		err = s.serveRequests()
	}
	if r.shutdown.Err() != nil && isTimeout(err) {
		err = newShutdownError()
	}
	s.endSession(err)
}

func (s *session) startSession(parameters map[string]string) error {
	s.client.MaxMessageSize = s.router.config.MaxMessageSize
	options, err := parseStartupParameters(parameters)
	if err != nil {
		return err
	}
	s.attacher.cell, s.settings.startup = cmp.Or(options.cell, s.router.config.DefaultCell), pool.NewSettings(options.settings)
	s.state.adoptSettings(s.settings.startup)
	s.tenants.allowsSessionTenant, s.processIDs.isPinnedLogin = options.allowsSessionTenant, options.isPinnedLogin
	if options.tenantKey != "" {
		var failure *pgconn.PgError
		s.tenants.startupTenant, failure = s.findTenant(options.tenantKey)
		if failure != nil {
			return makeFatal(failure)
		}
	}
	s.transaction = newTransaction(s.tenants.startupTenant)
	if err := s.runWithRetries(s.reportLoginParameters); err != nil {
		return err
	}
	if s.requestAttempt.failure != nil {
		return makeFatal(s.requestAttempt.failure)
	}
	s.client.Output = wire.AppendEncoded(s.client.Output, s.router.cancelKeys.addSession(s))
	s.client.Output = wire.AppendMessage(s.client.Output, wire.ReadyForQuery, wire.StatusIdle)
	return s.client.Flush()
}

// reportLoginParameters validates the startup settings on a backend, unless an earlier client had the same. A pinned login keeps that backend.
func (s *session) reportLoginParameters() error {
	group, route, err := s.attacher.selectGroup()
	if err != nil {
		return err
	}
	if refusal := group.CheckClientLogin(); refusal != nil {
		return s.attacher.failLogin(group, refusal)
	}
	group.Catalog.Refresh()
	login, err := group.GetLoginState(s.settings.startup)
	if err != nil {
		return s.attacher.retryUnavailable(group, nil, route, err)
	}
	s.state.adoptSettings(login.ApplyTo(s.settings.startup))
	s.processIDs.isPinnedLogin = s.processIDs.isPinnedLogin || login.HasPinningState
	if parameters, ok := group.FindLoginParameters(s.settings.current); ok && !s.processIDs.isPinnedLogin {
		s.settings.reportParameters(&s.client, parameters)
		return nil
	}
	s.wait.needsSeparateHandOver = true
	s.attacher.needsLoginState = login.HasPinningState
	if err := s.attacher.attachBackend(nil); err != nil {
		return err
	}
	s.attacher.needsLoginState = false
	s.group.StoreLoginParameters(s.settings.current, s.backend.Parameters)
	s.settings.reportParameters(&s.client, s.backend.Parameters)
	if s.processIDs.isPinnedLogin {
		s.cancel.processID = s.backend.GetProcessID()
		s.state.setPinned(true)
		return s.state.recordSessionState(0, nil)
	}
	s.backend.Relinquish()
	s.backend = nil
	return nil
}

// endSession tells the client why the session ends, if it can still hear it, and gives up the backend.
func (s *session) endSession(cause error) {
	s.takeBuffers()
	s.state.abandonBackend()
	s.state.endLease()
	s.state.setPinned(false)
	if errors.Is(cause, wire.ErrMessageLength) {
		cause = newFatalError(pgerrcode.ProtocolViolation, "%v", cause)
	}
	if failure, ok := errors.AsType[*pgconn.PgError](cause); ok {
		reported := makeFatal(failure)
		if !errors.As(cause, new(uncommittedError)) {
			reported = s.selectClientError(reported, true)
		}
		if reported.Code == pgerrcode.TransactionResolutionUnknown {
			unknownOutcomes.Inc()
		}
		slog.Debug("session ended", "client", s.client.RemoteAddr(), "error", cause)
		// Buffered responses could claim the success of a statement that is now rolled back.
		s.client.Output = wire.AppendError(nil, reported)
		_ = s.client.SetWriteDeadline(time.Now().Add(time.Second))
		_ = s.client.Flush()
	}
}
