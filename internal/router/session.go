package router

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// maxRequestSize is the size at which a pipeline is cut, as if the client had sent Flush.
const maxRequestSize = 1 << 20

// session is the state of one client connection.
type session struct {
	router *Router
	client *wire.Conn
	user   *auth.User
	cancel cancelState

	// cell serves the session while it has no tenant. It is empty if the session is then restricted to the catalogs.
	cell            domain.CellName
	startupTenant   *routes.Tenant
	startupSettings *pool.Settings
	settings        *pool.Settings
	// allowsStandbyReads is the value of standbySetting in settings.
	allowsStandbyReads bool
	// parameters are the values that the client has been told.
	parameters pool.Parameters
	types      typeTranslator
	statements namespace
	portals    namespace

	attachment
	// isPinned means that the backend holds session state, and stays attached.
	isPinned bool
	// hasHiddenSettings means that the backend can have a setting whose name the router does not know.
	hasHiddenSettings bool
	poolClient        pool.Client
	// shutdown ends when the router is told to stop.
	shutdown context.Context

	request     request
	transaction transaction
	round       round
	wait        waitState

	// These buffers are reused between rounds.
	pending        []expectation
	undoLog        []statementChange
	script         script
	scanned        []sqlscan.Statement
	guardArguments []byte
}

// request holds a copy of the client's messages up to the point at which it awaits responses.
type request struct {
	frames []byte
	// hasOneStatement means that the request runs one statement and ends with Sync, or is a Query.
	hasOneStatement bool
}

// round is the state of one attempt to serve a request.
type round struct {
	// isReplayable means that the client has seen no result of the transaction, and nothing has committed.
	isReplayable bool
	// mayCommit means that a message which can commit data has been translated.
	mayCommit bool
	// hasCommitted means that a part of the request has committed, or can have without a response saying so.
	hasCommitted bool
	// isGuarded means that the current transaction has been guarded in this round.
	isGuarded      bool
	hasSentGuard   bool
	hasPassedGuard bool
	// isComplete means that the client expects ReadyForQuery.
	isComplete bool
	// hasStandbyBarrier means that the standby has caught up since the request arrived.
	hasStandbyBarrier bool
	// acknowledgementCount counts those that preceded a notice. repeatedCount is how many more the client has from earlier attempts.
	acknowledgementCount, repeatedCount int
	// undoLength is the length of the undo log before the message that is being translated.
	undoLength int
	failure    *pgconn.PgError
	retry      retry
}

func newSession(shutdown context.Context, r *Router, conn net.Conn) *session {
	s := &session{router: r, shutdown: shutdown, client: wire.NewConn(conn, maxLoginMessageSize), cancel: cancelState{requests: make(chan struct{}, 1)}}
	s.poolClient.Interrupt = func() { _ = conn.SetReadDeadline(time.Now()) }
	return s
}

// interruptRead makes the session's current or next read from the client fail with a timeout.
func (s *session) interruptRead() { s.poolClient.Interrupt() }

// waitForRequest returns when a message begins to arrive. Until then it serves the pool and a pinned backend.
func (s *session) waitForRequest() error {
	for {
		var err error
		switch t := &s.transaction; {
		case s.shutdown.Err() != nil && !s.client.HasInput():
			return newShutdownError()
		case s.poolClient.HasLostState():
			return newLostStateError()
		case s.poolClient.IsRecalled() && !t.isExplicit:
			if err := s.serveRecall(); err != nil {
				return err
			}
			continue
		case s.isPinned:
			err = s.waitWhilePinned()
		default:
			_, _, err = s.client.PeekHeader()
		}
		if !isTimeout(err) {
			return err
		}
		_ = s.client.SetReadDeadline(time.Time{})
	}
}

// peekClientMessage ignores an interruption by the pool, which the request's own use of the pool serves.
func (s *session) peekClientMessage() (wire.Message, error) {
	for {
		message, err := s.client.PeekMessage()
		if !isTimeout(err) {
			return message, err
		}
		_ = s.client.SetReadDeadline(time.Time{})
		if s.shutdown.Err() != nil {
			return nil, newShutdownError()
		}
	}
}

// serveRequests returns the reason for which the session ends.
func (s *session) serveRequests() error {
	translate := s.translateRequest
	for {
		if !s.client.HasInput() {
			// Only a request that was queued behind a waiting one shares its timeout.
			s.wait.inherited = 0
		}
		if err := s.waitForRequest(); err != nil {
			return err
		}
		if err := s.readRequest(); err != nil {
			return err
		}
		requestCount.Inc()
		s.cancel.clearRequest()
		if err := s.runWithRetries(translate); err != nil {
			return err
		}
		if err := s.finishRound(); err != nil {
			return err
		}
	}
}

func (s *session) readRequest() error {
	s.request = request{frames: wire.ResetBuffer(s.request.frames)}
	executeCount, hasFlush := 0, false
	for len(s.request.frames) < maxRequestSize && (!hasFlush || s.client.HasInput()) {
		message, err := s.peekClientMessage()
		if err != nil {
			return err
		}
		switch messageType := message.GetType(); messageType {
		case wire.Parse, wire.Bind, wire.Describe, wire.Close, wire.Execute, wire.Sync, wire.Query, wire.FunctionCall:
			s.request.frames = append(s.request.frames, message...)
			s.client.Consume(message)
			if messageType == wire.Execute || messageType == wire.Query {
				executeCount++
			}
			if messageType == wire.Sync || messageType == wire.Query || messageType == wire.FunctionCall {
				s.request.hasOneStatement = executeCount == 1
				return nil
			}
		case wire.Flush:
			s.client.Consume(message)
			hasFlush = true
		case wire.Terminate, wire.CopyData, wire.CopyDone, wire.CopyFail:
			if len(s.request.frames) > 0 {
				return nil
			}
			if messageType == wire.Terminate {
				return io.EOF
			}
			// This is the remainder of a COPY that has failed.
			s.client.Consume(message)
		default:
			return newFatalError(pgerrcode.ProtocolViolation, "invalid frontend message type %q", messageType)
		}
	}
	return nil
}

// translateRequest makes one attempt to serve the request, and leaves the responses in the client's output.
func (s *session) translateRequest() error {
	for frames := s.request.frames; len(frames) > 0 && !s.round.retry.isScheduled(); {
		var message wire.Message
		message, frames = wire.CutMessage(frames)
		if s.transaction.isSkipping && message.GetType() != wire.Sync {
			continue
		}
		s.round.undoLength = len(s.undoLog)
		err := s.translateMessage(message)
		if errors.Is(err, errCopyConsumedRequest) {
			frames = skipSync(frames)
		} else if err != nil && !errors.Is(err, errInterrupted) {
			return err
		}
	}
	if err := ignoreInterruption(s.receiveResponses()); err != nil || s.round.retry.isScheduled() {
		return err
	}
	return s.confirmStandbyResults()
}

func (s *session) translateMessage(message wire.Message) error {
	switch message.GetType() {
	case wire.Parse:
		return s.translateParse(message)
	case wire.Bind:
		return s.translateBind(message)
	case wire.Describe:
		return s.translateDescribe(message)
	case wire.Execute:
		return s.translateExecute(message)
	case wire.Close:
		return s.translateClose(message)
	case wire.Sync:
		return s.translateSync()
	default:
		return s.translateQuery(message)
	}
}

func ignoreInterruption(err error) error {
	if errors.Is(err, errInterrupted) {
		return nil
	}
	return err
}

// translateSync ends the implicit transaction, if there is one, and the skipping of messages after an error.
func (s *session) translateSync() error {
	if s.round.retry.isScheduled() {
		return errInterrupted
	}
	if s.backend != nil && !s.isSynchronized {
		s.sendSync()
	}
	err := s.receiveResponses()
	s.transaction.isSkipping, s.round.isComplete = false, true
	return err
}

// finishRound releases the backend if its transaction has ended, and sends the responses.
func (s *session) finishRound() error {
	var stateErr error
	if s.standby != nil {
		standbyRequestCount.Inc()
	}
	if s.round.isComplete {
		if s.backend != nil {
			stateErr = s.finishBackendRound()
		}
		status := s.transaction.getStatus()
		if status == wire.StatusIdle {
			s.endTransaction()
		}
		s.client.Output = wire.AppendMessage(s.client.Output, wire.ReadyForQuery, status)
	}
	s.dropRepeatedAcknowledgements()
	// The responses are valid even if the session cannot continue.
	if err := s.client.Flush(); err != nil {
		return err
	}
	return stateErr
}

func (s *session) setSettings(settings *pool.Settings) {
	s.settings, s.allowsStandbyReads = settings, sqlscan.IsTrue(settings.Values[standbySetting])
}

// reportParameters tells the client the values that differ from those it knows.
func (s *session) reportParameters(current pool.Parameters) {
	if current.Hash == s.parameters.Hash {
		return
	}
	for name, value := range current.Values {
		if known, ok := s.parameters.Values[name]; !ok || known != value {
			s.parameters.Set(name, value)
			s.client.Output = wire.AppendText(s.client.Output, wire.ParameterStatus, name+"\x00"+value)
		}
	}
}

// scanStatements classifies sql. The result is valid until the next call.
func (s *session) scanStatements(sql string) []sqlscan.Statement {
	s.scanned = sqlscan.AppendStatements(s.scanned[:0], sql, s.parameters.HasBackslashEscapes)
	return s.scanned
}
