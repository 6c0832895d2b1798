package router

import (
	"net"
	"time"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/util/latency"
)

// session serves one client connection. It reads each request, repeats its attempts, and replays a transaction.
// Its parts share one exchange, and each calls only those before it.
type session struct {
	exchange
	state      stateKeeper
	attacher   attacher
	tenants    tenantSelector
	translator translator

	// latencies belongs to the cell of the last measured request.
	latencies *latency.Counter
}

func newSession(r *Router, conn net.Conn) *session {
	s := &session{exchange: exchange{
		router: r, client: clientConn{Conn: wire.NewConn(conn, maxLoginMessageSize), socket: conn},
		cancel: cancelState{requests: make(chan struct{}, 1)}, memory: memoryAccount{budget: r.memory, lifetime: r.ctx},
	}}
	shared := &s.exchange
	s.types.attachment, s.memory.wait = &s.attachment, &s.wait
	s.state = stateKeeper{exchange: shared}
	s.attacher = attacher{exchange: shared, state: &s.state}
	s.tenants = tenantSelector{exchange: shared, state: &s.state, attacher: &s.attacher}
	s.translator = translator{exchange: shared, state: &s.state, attacher: &s.attacher, tenants: &s.tenants, guard: readGuard{shared}}
	s.cancel.client, s.state.poolClient.Interrupt = s.client.Conn, s.client.interruptRead
	s.wait = waitState{router: r, cancelRequests: s.cancel.requests}
	s.takeBuffers()
	return s
}

// serveRequests returns the reason for which the session ends.
func (s *session) serveRequests() error {
	translate := s.translator.translateRequest
	for {
		s.releaseBuffers()
		if !s.client.HasInput() {
			// Only a request that was queued behind a waiting one shares its timeout.
			s.wait.inherited = 0
		}
		if err := s.waitForRequest(); err != nil {
			return err
		}
		if err := s.state.checkLockingTenants(); err != nil {
			return err
		}
		s.takeBuffers()
		s.cancel.forgetCancellation()
		s.cancel.isServing.Store(true)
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
		s.transaction.useCachedOwnership(s.backend)
	}
	s.cancel.startRequest()
	if s.isPinned {
		defer s.watchPinnedRequest()()
	}
	s.startRecording()
	start := time.Since(processStart)
	err := s.runWithRetries(translate)
	s.recordLatency(start)
	if err == nil && s.canReplayTransaction() {
		err = s.replayTransaction()
	} else if s.requestAttempt.hasTenantLeft {
		refusedRequests.Inc()
	}
	if err == nil {
		err = s.finishAttempt()
	}
	s.finishRecording()
	s.cancel.finishRequest()
	return err
}

// finishAttempt releases the backend if its transaction has ended, and sends the responses.
func (s *session) finishAttempt() error {
	var stateErr error
	// An error can have skipped a translated COMMIT.
	s.transaction.committedTenant = s.transaction.previousTenant
	if s.standby != nil {
		standbyRequestCount.Inc()
	}
	if s.requestAttempt.isComplete {
		if s.backend != nil {
			s.state.reserveCancellableBackend()
			if err := s.waitForProcedureReads(); err != nil {
				return err
			}
			stateErr = s.state.finishBackendAttempt()
		}
		status := s.transaction.getStatus()
		if status == wire.StatusIdle {
			// The delay must not count towards the duration of the transaction's class.
			delayedUntil := s.transaction.delayedUntil
			s.endTransaction()
			s.wait.delayResponse(delayedUntil)
		}
		s.client.Output = wire.AppendMessage(s.client.Output, wire.ReadyForQuery, status)
	}
	s.pipeline.finishRequest(&s.requestAttempt)
	s.cancel.isServing.Store(s.isReplaying())
	// The responses are valid even if the session cannot continue.
	if err := s.flushOutput(); err != nil {
		return err
	}
	return stateErr
}
