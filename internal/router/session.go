package router

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/latency"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// session is the state of one client connection.
type session struct {
	router *Router
	client clientConn
	user   *auth.User
	cancel cancelState

	// cell serves the session while it has no tenant. It is empty if the session is then restricted to the catalogs.
	cell          domain.CellName
	startupTenant *routes.Tenant
	settings      clientSettings
	types         typeTranslator
	statements    namespace
	portals       namespace

	attachment
	// isPinned means that the backend holds session state, and stays attached.
	isPinned bool
	// pinningTenants are those whose transactions have created that state.
	pinningTenants []*routes.Tenant
	// hasHiddenSettings means that the backend can have a setting whose name the router does not know.
	hasHiddenSettings bool
	// hasReadSequenceState means that one of the session's statements could call currval or lastval.
	hasReadSequenceState bool
	poolClient           pool.Client

	transaction transaction
	round       round
	wait        waitState
	// latencies belongs to the cell of the last measured request.
	latencies *latency.Counter

	// history is nil unless the open transaction can be replayed.
	history *history

	// buffers is nil between requests.
	*buffers
	memory memoryAccount
}

// round is the state of one attempt to serve a request.
type round struct {
	// isReplayable means that the client has seen no result of the transaction, and nothing has committed.
	isReplayable bool
	// isFirst means that no earlier request of the transaction has accessed data.
	isFirst bool
	// mayCommit means that a message which can commit data has been translated.
	mayCommit bool
	// hasCommitted means that a part of the request has committed, or can have without a response saying so.
	hasCommitted bool
	// hasCompletedStatement means that one of the client's statements has returned its tag.
	hasCompletedStatement bool
	// isGuarded means that the current transaction has been guarded in this round.
	isGuarded    bool
	hasSentGuard bool
	// hasSentBoundGuard means that isReplayable must not change before that guard's result has been read.
	hasSentBoundGuard bool
	hasPassedGuard    bool
	// hasAttached means that the backend was idle after the request arrived, so its transaction has begun since.
	hasAttached bool
	// checkedEpoch is the minimum epoch that the last guard was given.
	checkedEpoch domain.Epoch
	// hasTenantLeft means that failure is a refusal by a cell that no longer owns the tenant.
	hasTenantLeft bool
	// isRepeatable is the result of sendReplayProbe.
	isRepeatable bool
	// isComplete means that the client expects ReadyForQuery.
	isComplete bool
	// hasStandbyBarrier means that the standby has caught up since the request arrived.
	hasStandbyBarrier bool
	// noticeDeadline is when a notice in the output must be delivered, or zero.
	noticeDeadline time.Time
	// committingTenants has the session's tenant at each translated COMMIT that has not completed.
	committingTenants []*routes.Tenant
	// undoLength is the length of the undo log before the message that is being translated.
	undoLength int
	failure    *pgconn.PgError
	retry      retry
}

func newSession(shutdown context.Context, r *Router, conn net.Conn) *session {
	s := &session{
		router: r, client: clientConn{Conn: wire.NewConn(conn, maxLoginMessageSize), socket: conn, shutdown: shutdown},
		cancel: cancelState{requests: make(chan struct{}, 1)}, memory: memoryAccount{budget: r.memory, shutdown: shutdown},
	}
	s.cancel.client, s.poolClient.Interrupt = s.client.Conn, s.client.interruptRead
	s.wait = waitState{router: r, cancelRequests: s.cancel.requests}
	s.takeBuffers()
	return s
}

// serveRequests returns the reason for which the session ends.
func (s *session) serveRequests() error {
	translate := s.translateRequest
	for {
		s.releaseBuffers()
		if !s.client.HasInput() {
			// Only a request that was queued behind a waiting one shares its timeout.
			s.wait.inherited = 0
		}
		if err := s.waitForRequest(); err != nil {
			return err
		}
		s.takeBuffers()
		if err := (requestReader{&s.client, &s.memory, s.transaction.tenant, &s.request}).readRequest(); err != nil {
			return err
		}
		if err := s.serveRequest(translate); err != nil {
			return err
		}
	}
}

func (s *session) serveRequest(translate func() error) error {
	if len(s.request.frames) == 0 {
		return nil
	}
	requestCount.Inc()
	if s.isPinned && s.isSynchronized && s.backend.Status == wire.StatusIdle {
		s.transaction.adoptAdmission(s.backend)
	}
	s.cancel.startRequest()
	s.startRecording()
	start := time.Since(processStart)
	err := s.runWithRetries(translate)
	s.recordLatency(start)
	if err == nil && s.canReplayTransaction() {
		err = s.replayTransaction()
	} else if s.round.hasTenantLeft {
		refusedRequests.Inc()
	}
	if err == nil {
		err = s.finishRound()
	}
	s.finishRecording()
	s.cancel.finishRequest()
	return err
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
	if t := &s.transaction; s.backend == nil && !t.isExplicit && !t.isAborted && len(t.prelude) > 0 {
		// A change of tenant has rolled back the settings that this Sync commits.
		if err := s.attachBackend(nil); ignoreInterruption(err) != nil || s.round.retry.isScheduled() {
			return err
		}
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
	// An error can have skipped a translated COMMIT.
	s.transaction.committedTenant = s.transaction.previousTenant
	if s.standby != nil {
		standbyRequestCount.Inc()
	}
	if s.round.isComplete {
		if s.backend != nil {
			s.reserveCancellableBackend()
			stateErr = s.finishBackendRound()
		}
		status := s.transaction.getStatus()
		if status == wire.StatusIdle {
			s.endTransaction()
		}
		s.client.Output = wire.AppendMessage(s.client.Output, wire.ReadyForQuery, status)
	}
	// The responses are valid even if the session cannot continue.
	if err := s.flushOutput(); err != nil {
		return err
	}
	return stateErr
}

// scanStatements classifies sql. The result is valid until the next call.
func (s *session) scanStatements(sql string) []sqlscan.Statement {
	s.scanned = sqlscan.AppendStatements(s.scanned[:0], sql, s.settings.parameters.HasBackslashEscapes)
	return s.scanned
}
