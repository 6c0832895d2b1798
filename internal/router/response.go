package router

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// maxBufferedOutput is the size of results beyond which they are streamed, and the request cannot be replayed.
	maxBufferedOutput = 64 << 10
	// foreignRetryCount limits the retries of a write to a row of another tenant, which no route change cures.
	foreignRetryCount = 3
)

// origin says on whose behalf a message was sent. The client sees only its own responses, and every error.
type origin uint8

const (
	originClient origin = iota
	originRouter
	originGuard
	originBoundGuard
	originBegin
	originCommitGuard
	originReplayProbe
	originTenantCheck
	originRestrictionCheck
	// originDeferredRestrictionCheck is both originRestrictionCheck and originCommitGuard.
	originDeferredRestrictionCheck
	originCopyDescription
	originTypeCatalog
	originSettingProbe
	// originHandOver stands for all the statements of a hand-over.
	originHandOver
)

// expectation is a response that is still to be given to the client or received from the backend.
type expectation struct {
	// requestType is the type of the message that was sent, or 0 for reply.
	requestType byte
	source      origin
	undoLength  int
	// isConvertedQuery means that the client has sent a Query, and sees only the responses that a Query has.
	isConvertedQuery bool
	// reply is a response of the router's own.
	reply []byte
	// parsed is the statement that the backend lacks if this message fails or is skipped.
	parsed *pool.Statement
	// statement is the subject of Describe or Execute. prepared is set if the statement is new on the backend.
	statement *statement
	prepared  *pool.Prepared
	script    *script
	// catalogQuery is nil unless the message runs or describes one, and neither statement nor script has it.
	catalogQuery *catalogQuery
	// resultFormats are those of the portal of an Execute with a statement.
	resultFormats wire.Formats
	// replacement is the error that the client gets for a message that was made to fail.
	replacement *pgconn.PgError
}

func (e *expectation) endsWithReadyForQuery() bool {
	return e.requestType == wire.Sync || e.requestType == wire.Query || e.requestType == wire.FunctionCall
}

// getOrigin returns the origin of the statement that the next response belongs to.
func (e *expectation) getOrigin() origin {
	if e.script != nil && e.script.completedCount < len(e.script.results) {
		return e.script.results[e.script.completedCount]
	}
	return e.source
}

// isLastStatementOfQuery reports whether the next tag is the last of a client's Query, and other messages or statements follow it.
func (e *expectation) isLastStatementOfQuery() bool {
	if e.script == nil {
		return e.isConvertedQuery
	}
	later := e.script.results[min(e.script.completedCount+1, len(e.script.results)):]
	return len(later) > 0 && !slices.Contains(later, originClient)
}

// responseReader matches the messages of the attached backend with exchange.pending, during one call of receiveResponses.
type responseReader struct{ *exchange }

func (r responseReader) handleResponses() error {
	var result error
	for index := 0; index < len(r.pending); {
		current := &r.pending[index]
		if current.reply != nil {
			r.client.Output = append(r.client.Output, current.reply...)
			index++
			continue
		}
		if current.source == originHandOver {
			if err := r.receiveHandOver(); err != nil {
				return err
			}
			index++
			continue
		}
		message, err := r.readResponse(current)
		if err != nil {
			return err
		}
		isLast := false
		switch message.GetType() {
		case wire.ErrorResponse:
			err = r.handleError(current, message)
			if err == nil {
				index, result = r.skipExpectations(index), errInterrupted
			}
		case wire.ReadyForQuery:
			r.backend.Status, r.isSynchronized, isLast = message[len(message)-1], true, true
			r.transaction.recordStatus(r.backend.Status)
			r.client.Output, r.requestAttempt.deferredTag = append(r.client.Output, r.requestAttempt.deferredTag...), nil
		case wire.ParameterStatus:
			r.backend.RecordParameter(message)
		case wire.NoticeResponse:
			err = r.handleNotice(current, message)
		case wire.NotificationResponse:
			r.client.Output = r.appendNotifications(r.client.Output, message)
		case wire.CopyInResponse:
			err = r.startCopy(message)
		default:
			isLast, err = r.handleResult(current, message)
		}
		if err != nil {
			return err
		}
		if isLast {
			index++
		}
	}
	return result
}

// readResponse returns the backend's next message. It passes large rows on to the client without buffering them.
func (r responseReader) readResponse(current *expectation) (wire.Message, error) {
	if err := r.deliverOverdueNotices(); err != nil {
		return nil, err
	}
	for {
		messageType, size, err := r.backend.PeekHeader()
		if err != nil {
			return nil, &backendError{cause: err}
		}
		if size <= maxUnreservedSize {
			break
		}
		if !r.canStreamMessage(current, messageType) {
			if err := r.memory.reserveMemory(r.transaction.tenant, size); err != nil {
				return nil, err
			}
			break
		}
		if err := r.streamOutput(); err != nil {
			return nil, err
		}
		r.history = nil
		if _, err := r.backend.ForwardInput(r.client.Conn, size); err != nil {
			// No error can follow a part of a message.
			return nil, fmt.Errorf("forward a row of %d bytes: %w", size, err)
		}
	}
	message, err := r.backend.ReadMessage()
	if err != nil {
		return nil, &backendError{cause: err}
	}
	return message, nil
}

// canStreamMessage reports whether the next message is a row that the client gets unchanged.
func (r responseReader) canStreamMessage(current *expectation, messageType byte) bool {
	return current.getOrigin() == originClient && !r.isReplaying() &&
		(messageType == wire.DataRow && !r.getColumns(current).needsTranslation() || messageType == wire.CopyData && r.requestAttempt.binaryCopy.structures == nil)
}

// handleResult reports whether message is the last response to current.
func (r responseReader) handleResult(current *expectation, message wire.Message) (isLast bool, err error) {
	source := current.getOrigin()
	switch source {
	case originCopyDescription:
		r.requestAttempt.binaryCopy.recordResponse(&r.types, message)
	case originTypeCatalog:
		r.recordUncommittedTypes(message)
	default:
	}
	switch message.GetType() {
	case wire.CopyData:
		r.requestAttempt.binaryCopy.translateData(&r.types, message)
	case wire.DataRow:
		if source == originGuard {
			r.recordCachedOwnership(message)
		}
		if source == originSettingProbe {
			r.requestAttempt.settingRows = append(r.requestAttempt.settingRows, message.DecodeRow())
		}
		if source == originClient && r.getColumns(current).needsTranslation() {
			message = r.types.translateRow(r.requestAttempt.columns, message)
		}
	case wire.ParameterDescription, wire.RowDescription, wire.NoData:
		if message.GetType() == wire.RowDescription && (source == originClient || current.requestType == wire.Describe) {
			r.recordColumns(current, message)
		}
		if current.prepared != nil {
			current.statement.recordDescription(current.prepared, message, &r.types)
		}
		if source == originClient {
			r.types.translateDescription(message)
		}
		isLast = current.requestType == wire.Describe && message.GetType() != wire.ParameterDescription
	case wire.CommandComplete:
		r.relay.stopRelay()
		r.handleCompletion(source, message.GetBody())
		if source == originClient && current.isLastStatementOfQuery() {
			// The server sends that tag only after an implicit commit has succeeded.
			r.requestAttempt.deferredTag, source = slices.Clone(message), originRouter
		}
		if current.script != nil {
			current.script.recordCompletion(message.GetBody())
		}
		isLast = current.requestType == wire.Execute
	case wire.ParseComplete, wire.BindComplete, wire.CloseComplete, wire.EmptyQueryResponse, wire.PortalSuspended:
		if source == originBoundGuard {
			r.recordGuardSuccess()
		}
		isLast = !current.endsWithReadyForQuery()
	}
	if err := r.types.takeError(); err != nil {
		return false, err
	}
	if source != originClient || current.isConvertedQuery && slices.Contains([]byte{wire.ParseComplete, wire.BindComplete, wire.NoData}, message.GetType()) {
		return isLast, nil
	}
	r.client.Output = append(r.client.Output, message...)
	if len(r.client.Output) > maxBufferedOutput {
		err = r.streamOutput()
	}
	return isLast, err
}

// recordColumns prepares the translation of the rows that description announces.
func (r responseReader) recordColumns(current *expectation, description wire.Message) {
	switch {
	case current.statement != nil:
		current.statement.columns = r.types.findTranslatedColumns(description, current.statement.catalogQuery)
	case current.script != nil:
		r.requestAttempt.columns = r.types.findTranslatedColumns(description, current.script.catalogQueries[current.script.completedCount])
	default:
		r.requestAttempt.columns = r.types.findTranslatedColumns(description, current.catalogQuery)
	}
}

// getColumns returns those of the client's rows that answer current, or nil.
func (r responseReader) getColumns(current *expectation) *resultColumns {
	if current.statement != nil {
		r.requestAttempt.columns, current.statement = current.statement.columns.applyFormats(current.resultFormats), nil
	}
	return r.requestAttempt.columns
}

func (r responseReader) handleCompletion(source origin, tag []byte) {
	switch source {
	case originGuard:
		r.recordGuardSuccess()
	case originReplayProbe:
		r.requestAttempt.isRepeatable = string(tag) == "SELECT 1\x00"
	case originClient:
		r.requestAttempt.hasCompletedStatement, r.types.hasReloaded, r.requestAttempt.binaryCopy = true, false, binaryCopy{}
		switch string(tag) {
		case "COMMIT\x00", "PREPARE TRANSACTION\x00":
			r.requestAttempt.replayState = replayCommitted
			r.recordCommit()
		case "ROLLBACK\x00":
			// trackTenant has applied the rollback to pendingTenant, and later statements of the request can have changed that again.
			r.transaction.isAborted, r.transaction.isPendingTenantInvalid = true, false
			r.transaction.recoverBlock()
		case "DISCARD ALL\x00":
			r.recordCommit()
			fallthrough
		case "DEALLOCATE ALL\x00":
			r.requestAttempt.forbidReplay()
			r.backend.ForgetAllPrepared()
			r.statements.removeNamed()
		}
	default:
	}
}

// handleError schedules a retry, or passes the error to the client.
func (r responseReader) handleError(current *expectation, message wire.Message) error {
	failure := wire.DecodeError(message)
	if wire.IsFatal(failure) {
		return &backendError{cause: failure, isReported: true, precedesCommit: r.precedesCommit(current)}
	}
	r.relay.stopRelay()
	r.requestAttempt.deferredTag = nil
	r.undoStatementChanges(current.undoLength)
	if failure.Code == pgerrcode.InvalidSQLStatementName && strings.Contains(failure.Message, pool.StatementPrefix) {
		// A function can have run DEALLOCATE ALL.
		r.backend.ForgetAllPrepared()
	}
	if current.source == originBoundGuard {
		r.backend.ForgetCachedOwnership(r.transaction.tenant.Key)
	}
	if fence.IsEscalated(failure) {
		failure.Code = pgerrcode.SerializationFailure
		message = wire.AppendError(nil, failure)
	}
	refusal, isRefusal := fence.ParseRefusal(failure)
	switch {
	case current.source == originBoundGuard && failure.ConstraintName == fence.OwnershipCacheConstraint && r.requestAttempt.isReplayable():
		r.requestAttempt.retry = retry{reason: retryWithFullCheck}
		return nil
	case current.replacement != nil && (failure.Code == pgerrcode.SyntaxError || failure.Code == pgerrcode.InFailedSQLTransaction):
		failure, message = current.replacement, wire.AppendError(nil, current.replacement)
	case current.getOrigin() == originTenantCheck && failure.Code == pgerrcode.InvalidTextRepresentation && failure.Where == "":
		failure = newComputedTenantError()
		message = wire.AppendError(nil, failure)
	case (current.getOrigin() == originRestrictionCheck || current.source == originDeferredRestrictionCheck) && failure.Code == pgerrcode.InvalidTextRepresentation && failure.Where == "":
		failure = newRoleResetError()
		failure.Detail = "The statement has run, and its results are invalid. Outside a transaction block, a procedure or a query string can have committed."
		message = wire.AppendError(nil, failure)
	case r.requestAttempt.isReplayable() && r.standby != nil && failure.Code != pgerrcode.QueryCanceled:
		r.requestAttempt.retry = retry{reason: retryOnPrimary}
		return nil
	case r.requestAttempt.isReplayable() && !r.wait.needsNewBackend && isTempBuffersRefusal(failure):
		r.requestAttempt.retry = retry{reason: retryOnNewBackend}
		return nil
	case refusal.IsTimeout && r.transaction.isOwnRefusal(refusal) && !r.requestAttempt.hasCommitted():
		// No move has caused this refusal, so it is the unavailability of a cell.
		if r.requestAttempt.isReplayable() {
			r.requestAttempt.retry = retry{reason: retryUnavailable, route: r.route, cell: r.group.Address.Name, tenant: r.transaction.tenant, cause: failure}
			return nil
		}
		failure = newError(pgerrcode.CannotConnectNow, "cell %q is unavailable; the statement was not applied: %s", r.group.Address.Name, failure.Message)
		message = wire.AppendError(nil, failure)
	case isRefusal && r.requestAttempt.isReplayable() && r.isWorthRetrying(refusal):
		// A follow-up refuses only reads, which are repeated however long they ran.
		if current.getOrigin() != originRouter && r.group.Catalog.HasGlobalTables() {
			r.requestAttempt.fenceWaitStart = r.requestAttempt.attachTime
		}
		r.requestAttempt.retry = retry{
			reason: retryRefused, route: r.route, cell: r.group.Address.Name,
			refusal: refusal, tenant: r.transaction.tenant, hasTenantLeft: r.hasTenantLeft(refusal),
		}
		return nil
	case isRefusal && r.requestAttempt.hasCommitted():
		refusedRequests.Inc()
		failure = addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, "the request was interrupted by a cutover, and an earlier part of it may have committed"),
			"Check what has been applied before running it again.")
		message = wire.AppendError(nil, failure)
	case r.isPinned && !r.requestAttempt.hasCommitted() && r.checkPinnedRoute() != nil:
		return uncommittedError{newPinnedCutoverError()}
	case isRefusal:
		r.requestAttempt.hasTenantLeft = r.hasTenantLeft(refusal) || r.transaction.isOwnRefusal(refusal) && refusal.State == fence.StateStale
		if r.isPinned && r.hasTenantLeft(refusal) {
			return uncommittedError{newPinnedCutoverError()}
		}
		if !r.requestAttempt.hasTenantLeft {
			refusedRequests.Inc()
		}
	case !r.requestAttempt.hasCommitted() && r.isCausedByCutover(failure):
		if r.requestAttempt.isReplayable() {
			r.requestAttempt.retry = retry{reason: retryRefused, route: r.route, cell: r.group.Address.Name, tenant: r.transaction.tenant}
			return nil
		}
		refusedRequests.Inc()
		failure = newCutoverSideEffectError(failure)
		message = wire.AppendError(nil, failure)
	case current.source == originCopyDescription:
		message = replacePosition(message, 0)
	case current.script != nil && failure.Position > 0:
		message = replacePosition(message, current.script.getOriginalPosition(int(failure.Position)))
	}
	if reported := r.selectClientError(failure, failure == current.replacement); reported != failure {
		failure, message = reported, wire.AppendError(nil, reported)
	}
	if current.source == originBegin {
		r.transaction.blockState = blockUnbegun
	}
	r.transaction.isCommitFailed = (current.getOrigin() == originCommitGuard || current.source == originDeferredRestrictionCheck) && failure.Position == 0 // The server parses a whole script before it runs the guard.
	r.recordFailure(failure)
	r.client.Output = append(r.client.Output, message...)
	return nil
}

func replacePosition(message wire.Message, position int) wire.Message {
	var response pgproto3.ErrorResponse
	if response.Decode(message.GetBody()) != nil {
		return message
	}
	response.Position = int32(position)
	return wire.AppendEncoded(nil, &response)
}

// skipExpectations drops the messages that the server ignores after the one at index
// has failed, and returns the index of the next one that it answers.
func (r responseReader) skipExpectations(index int) int {
	if r.pending[index].endsWithReadyForQuery() {
		return index
	}
	skipped := r.pending[index:]
	if count := slices.IndexFunc(skipped, func(e expectation) bool { return e.requestType == wire.Sync }); count >= 0 {
		skipped = skipped[:count]
	}
	r.forgetParsed(skipped)
	return index + len(skipped)
}

// forgetParsed records that the backend has not prepared the statements of skipped messages.
func (r responseReader) forgetParsed(skipped []expectation) {
	for _, dropped := range skipped {
		if dropped.parsed != nil {
			r.backend.ForgetPrepared(dropped.parsed.Name)
			r.backend.Unnamed = nil
		}
	}
}

func (r responseReader) isWorthRetrying(refusal fence.Refusal) bool {
	return r.transaction.tenant != nil && (r.transaction.isOwnRefusal(refusal) || refusal.State == fence.StateFrozen || r.wait.retryCount < foreignRetryCount)
}
