package router

import (
	"hash/maphash"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// A transaction is replayed only if its requests are within maxHistorySize and Config.MaxReplayDuration.
	maxHistorySize = 64 << 10

	// unrepeatableEffects are not undone by a rollback.
	unrepeatableEffects = sqlscan.FlagMayPin | sqlscan.FlagDeallocatesAll | unreadableEffects
)

var (
	historySeed = maphash.MakeSeed()
	// writeTagPattern includes every COPY, because a history does not have the data of COPY FROM.
	writeTagPattern = regexp.MustCompile(`^(COPY|(INSERT 0|UPDATE|DELETE|MERGE) [1-9])`)
)

// history records the open transaction of a moving tenant. If the tenant leaves, the old cell rolls the
// transaction back, and it can continue on the new owner if its requests give the same results there, and write and lock on neither cell.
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

	// hasWritten means that the tag of a statement has reported a write.
	hasWritten bool

	// These describe the current request.
	requestStart  time.Time
	results       maphash.Hash
	hasSentOutput bool
	isReplaying   bool
}

type recordedRequest struct {
	request
	changes []statementChange
	results uint64
}

// startRecording begins the history's entry for a request, and a new history if its transaction has accessed no data.
func (s *session) startRecording() {
	t := &s.transaction
	if s.history == nil {
		// Until its first query, a transaction can name another tenant.
		keepsResidentTenant := !t.isExplicit() && t.tenant != nil && t.tenant == s.tenants.startupTenant && t.tenant.GetRoute().NextCell == ""
		if keepsResidentTenant || t.isStarted() || !t.isExplicit() && len(t.prelude) > 0 || s.backend != nil && !s.isSynchronized {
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
	h.requestStart, h.hasSentOutput = time.Now(), false
	h.results.SetSeed(historySeed)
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
	// A replay could reach a COMMIT that an error has skipped. After an error, the rest of a request need not even be translated.
	mayEndTransaction := s.requestAttempt.hasTransactionEnd || s.requestAttempt.mayCommit || s.requestAttempt.failure != nil
	if !t.isExplicit() || t.isStarted() && !h.isMoving || !s.requestAttempt.isComplete || mayEndTransaction || s.isPinned || t.effects.Has(unrepeatableEffects|sqlscan.FlagNotifies) ||
		h.hasWritten || h.changesIDs || h.size > maxHistorySize || h.duration > s.router.config.MaxReplayDuration {
		s.history = nil
		return
	}
	recorded := recordedRequest{request: s.request, changes: slices.Clone(s.undoLog), results: h.results.Sum64()}
	recorded.frames = slices.Clone(recorded.frames)
	h.requests, h.hasStarted = append(h.requests, recorded), t.isStarted()
}

// recordOutput hashes the results in output. Descriptions are left out, because they hold the OIDs of one cell's tables.
func (h *history) recordOutput(output []byte) {
	h.hasSentOutput = true
	for len(output) > 0 {
		var message wire.Message
		message, output = wire.CutMessage(output)
		switch message.GetType() {
		case wire.DataRow, wire.CopyData, wire.PortalSuspended, wire.ReadyForQuery:
			_, _ = h.results.Write(message) // Never fails.
		case wire.CommandComplete:
			h.hasWritten = h.hasWritten || writeTagPattern.Match(message.GetBody())
			_, _ = h.results.Write(message) // Never fails.
		case wire.ErrorResponse, wire.NoticeResponse:
			// The other fields depend on the server's version.
			report := wire.DecodeError(message)
			maphash.WriteComparable(&h.results, [...]string{report.Code, report.Message, report.Detail, report.Hint})
		}
	}
}

func (e *exchange) isReplaying() bool { return e.history != nil && e.history.isReplaying }

// canReplayTransaction reports whether the request has failed only because the tenant has left, and the client does not know yet.
func (s *session) canReplayTransaction() bool {
	h, t := s.history, &s.transaction
	return h != nil && len(h.requests) > 0 && !h.hasSentOutput && s.requestAttempt.hasTenantLeft && s.requestAttempt.isComplete && !s.requestAttempt.hasCommitted() &&
		t.isFailed() && !t.isCommitFailed && !t.effects.Has(unrepeatableEffects) && (s.requestAttempt.isRepeatable || !h.hasStarted)
}

// replayTransaction repeats the history and then the request. If a result differs, it leaves the request's failure as it was.
func (s *session) replayTransaction() error {
	h := s.history
	failed, failedAttempt, failedOutput := s.transaction, s.requestAttempt, slices.Clone(s.client.Output)
	failedStatements := s.statements
	failedStatements.named = maps.Clone(failedStatements.named)
	current, reported := s.request, s.settings.parameters.Clone()
	afterRollback := reported.Clone()
	if s.backend != nil && s.rollBack() == nil {
		afterRollback = s.backend.Parameters.Clone()
	}
	s.state.abandonBackend()
	s.undoStatementChanges(0)
	for _, recorded := range slices.Backward(h.requests) {
		s.undoLog = append(s.undoLog, recorded.changes...)
		s.undoStatementChanges(0)
	}
	s.portals.removeAll()
	s.transaction, s.client.Output, s.wait.inherited = h.start, s.client.Output[:0], max(s.wait.inherited, time.Since(h.requestStart))
	isEqual, err := s.repeatHistory()
	// The client has seen no ParameterStatus of the replay.
	s.request, s.history, s.settings.parameters = current, nil, reported
	if err != nil {
		return err
	}
	if isEqual {
		replayedTransactions.Inc()
		return s.runWithRetries(s.translator.translateRequest)
	}
	refusedRequests.Inc()
	s.state.abandonBackend()
	s.portals.removeAll()
	// Without its prelude, the transaction accepts only a rollback as a whole.
	failed.prelude, failed.replayFailure = nil, failedAttempt.failure
	s.transaction, s.requestAttempt, s.statements, s.client.Output = failed, failedAttempt, failedStatements, append(s.client.Output[:0], failedOutput...)
	s.settings.reportParameters(&s.client, afterRollback)
	return nil
}

// repeatHistory reports whether every result is equal, and the transaction has again had no effect.
func (s *session) repeatHistory() (isEqual bool, err error) {
	h := s.history
	h.isReplaying = true
	for _, recorded := range h.requests {
		h.startRequest()
		s.request = recorded.request
		if err := s.runWithRetries(s.translator.translateRequest); err != nil {
			return false, err
		}
		if err := s.finishAttempt(); err != nil {
			return false, err
		}
		if h.results.Sum64() != recorded.results {
			return false, nil
		}
	}
	if !h.hasStarted || s.backend == nil || s.transaction.isFailed() {
		// A rollback to a savepoint could keep a write that a failed transaction does not show.
		return !h.hasStarted, nil
	}
	if !s.transaction.hasSnapshot() {
		// LOCK has the same effect on both cells, and the probe would take the snapshot too early.
		return true, nil
	}
	s.requestAttempt.isRepeatable = false
	s.sendInternal(replayProbeStatement, noArguments, originReplayProbe)
	if err := ignoreInterruption(s.receiveResponses()); err != nil {
		return false, s.handleLostBackend(err)
	}
	return s.requestAttempt.isRepeatable, nil
}
