package router

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// A transaction is replayed only if its requests are within these limits.
	maxHistorySize     = 64 << 10
	maxHistoryDuration = time.Second

	// unrepeatableEffects are not undone by a rollback.
	unrepeatableEffects = sqlscan.FlagMayPin | sqlscan.FlagDeallocatesAll | sqlscan.FlagHidesSettingName
)

var historySeed = maphash.MakeSeed()

// history records the open transaction of a moving tenant. If the tenant leaves, the old cell rolls the
// transaction back, and it can continue on the new owner if its requests give the same results there.
type history struct {
	start    transaction
	requests []recordedRequest
	size     int
	duration time.Duration
	// hasStarted means that one of the requests has accessed data.
	hasStarted bool
	// isMoving means that the tenant was moving when a request began or ended.
	isMoving bool
	// changesIDs means that such a move was a remap. An ID that the client has read can then name another tenant's row.
	changesIDs bool

	// earlierLocks are those of requests, and locks also those of the current request.
	earlierLocks, locks lockRisks
	// hasProbedWrite means that a request which can write has had a probe.
	hasProbedWrite bool

	// These describe the current request.
	requestStart time.Time
	// results hashes the rows and tags, and outcomes the errors and transaction statuses.
	results, outcomes maphash.Hash
	hasSentOutput     bool
	hasLastingResult  bool
	isReplaying       bool
}

type recordedRequest struct {
	request
	changes           []statementChange
	results, outcomes uint64
	// hasLastingResult means that the request assigns settings, reads the transaction's time or leaves a portal suspended.
	hasLastingResult bool
}

// startRecording begins the history's entry for a request, and a new history if the request can begin a transaction.
func (s *session) startRecording() {
	t := &s.transaction
	if t.tenant != nil && t.tenant.GetRoute().NextCell == "" && s.history == nil {
		return
	}
	if s.history == nil {
		if t.isExplicit || t.isStarted || len(t.prelude) > 0 {
			return
		}
		s.history = &history{start: *t}
	}
	s.history.observeRoute(t.tenant)
	s.history.startRequest()
}

func (h *history) observeRoute(tenant *routes.Tenant) {
	if tenant != nil {
		route := tenant.GetRoute()
		h.isMoving, h.changesIDs = h.isMoving || route.NextCell != "", h.changesIDs || route.ChangesIDs
	}
}

func (h *history) startRequest() {
	h.requestStart, h.hasSentOutput, h.hasLastingResult = time.Now(), false, false
	h.results.SetSeed(historySeed)
	h.outcomes.SetSeed(historySeed)
}

// finishRecording adds the request to the history, or drops the history if no replay can need or use it.
func (s *session) finishRecording() {
	h, t := s.history, &s.transaction
	if h == nil {
		return
	}
	h.size += len(s.request.frames)
	h.duration += time.Since(h.requestStart)
	h.observeRoute(t.tenant)
	if !t.isExplicit || t.isStarted && !h.isMoving || !s.round.isComplete || s.round.hasCommitted || s.isPinned || t.effects.Has(unrepeatableEffects) ||
		h.size > maxHistorySize || h.duration > maxHistoryDuration {
		s.history = nil
		return
	}
	recorded := recordedRequest{
		request: s.request, changes: slices.Clone(s.undoLog), results: h.results.Sum64(), outcomes: h.outcomes.Sum64(),
		hasLastingResult: h.hasLastingResult || s.round.hasLastingValue,
	}
	recorded.frames = slices.Clone(recorded.frames)
	h.requests, h.hasStarted, h.earlierLocks = append(h.requests, recorded), t.isStarted, h.locks
}

// recordOutput hashes the results in output. Descriptions are left out, because they hold the OIDs of one cell's tables.
func (h *history) recordOutput(output []byte) {
	h.hasSentOutput = true
	for len(output) > 0 {
		var message wire.Message
		message, output = wire.CutMessage(output)
		switch message.GetType() {
		case wire.DataRow, wire.CopyData, wire.CommandComplete:
			_, _ = h.results.Write(message) // Never fails.
		case wire.PortalSuspended, wire.ReadyForQuery:
			h.hasLastingResult = h.hasLastingResult || message.GetType() == wire.PortalSuspended
			_, _ = h.outcomes.Write(message) // Never fails.
		case wire.ErrorResponse:
			_, _ = h.outcomes.WriteString(wire.DecodeError(message).Code) // Never fails.
		}
	}
}

func (s *session) isReplaying() bool { return s.history != nil && s.history.isReplaying }

// flushOutput sends the client's output, except during a replay.
func (s *session) flushOutput() error {
	s.dropRepeatedAcknowledgements()
	if h := s.history; h != nil {
		h.recordOutput(s.client.Output)
		if h.isReplaying {
			s.client.Output = s.client.Output[:0]
		}
	}
	return s.client.Flush()
}

// canReplayTransaction reports whether the request has failed only because the tenant has left, and the client does not know yet.
func (s *session) canReplayTransaction() bool {
	h, t := s.history, &s.transaction
	return h != nil && len(h.requests) > 0 && !h.hasSentOutput && s.round.hasTenantLeft && s.round.isComplete && !s.round.hasCommitted &&
		t.isFailed && !t.isCommitFailed && !t.effects.Has(unrepeatableEffects) && (s.round.hasNoAdvisoryLock || !h.hasStarted)
}

// replayTransaction repeats the history and then the request. If a result differs, it leaves the request's failure as it was.
func (s *session) replayTransaction() error {
	h := s.history
	failed, failedRound, failedOutput := s.transaction, s.round, slices.Clone(s.client.Output)
	failedStatements := s.statements
	failedStatements.named = maps.Clone(failedStatements.named)
	current := s.request
	mayDiffer := s.round.isIndependentOfReads && !h.changesIDs && !s.group.Catalog.AssignsSettings()
	s.abandonBackend()
	s.undoStatementChanges(0)
	for _, recorded := range slices.Backward(h.requests) {
		s.undoLog = append(s.undoLog, recorded.changes...)
		s.undoStatementChanges(0)
	}
	s.portals.removeAll()
	s.transaction, s.client.Output, s.wait.inherited = h.start, s.client.Output[:0], time.Since(h.requestStart)
	isEqual, err := s.repeatHistory(mayDiffer)
	s.request, s.history = current, nil
	if err != nil {
		return err
	}
	if isEqual {
		replayedTransactions.Inc()
		return s.runWithRetries(s.translateRequest)
	}
	refusedRequests.Inc()
	s.abandonBackend()
	s.portals.removeAll()
	// Without its prelude, the transaction accepts only a rollback as a whole.
	failed.prelude = nil
	s.transaction, s.round, s.statements, s.client.Output = failed, failedRound, failedStatements, append(s.client.Output[:0], failedOutput...)
	return nil
}

// repeatHistory with mayDiffer accepts other rows, as READ COMMITTED does between two statements.
func (s *session) repeatHistory(mayDiffer bool) (isEqual bool, err error) {
	h := s.history
	h.isReplaying = true
	for _, recorded := range h.requests {
		h.startRequest()
		s.request = recorded.request
		if err := s.runWithRetries(s.translateRequest); err != nil {
			return false, err
		}
		if err := s.finishRound(); err != nil {
			return false, err
		}
		if h.outcomes.Sum64() != recorded.outcomes || h.results.Sum64() != recorded.results && (!mayDiffer || recorded.hasLastingResult) {
			return false, nil
		}
	}
	return true, nil
}
