package router

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// maxBufferedOutput is the size of results beyond which they are streamed, and the request cannot be replayed.
	maxBufferedOutput = 64 << 10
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
	// originHandOver stands for all the statements of a hand-over.
	originHandOver
)

// expectation is a response that is still to be given to the client or received from the backend.
type expectation struct {
	// requestType is the type of the message that was sent, or 0 for reply.
	requestType byte
	source      origin
	readsTypes  bool
	undoLength  int
	// reply is a response of the router's own.
	reply []byte
	// parsed is the statement that the backend lacks if this message fails or is skipped.
	parsed *pool.Statement
	// statement is the subject of Describe or Execute. prepared is set if the statement is new on the backend.
	statement *statement
	prepared  *pool.Prepared
	script    *script
	// replacement is the error that the client gets for a message that was made to fail.
	replacement *pgconn.PgError
}

// expectResponse records a message in the backend's output. The result is valid until the next call.
func (s *session) expectResponse(requestType byte, source origin) *expectation {
	s.isSynchronized = false
	s.pending = append(s.pending, expectation{requestType: requestType, source: source, undoLength: s.round.undoLength})
	return &s.pending[len(s.pending)-1]
}

func (s *session) forwardMessage(message wire.Message) *expectation {
	s.backend.Output = append(s.backend.Output, message...)
	return s.expectResponse(message.GetType(), originClient)
}

func (s *session) sendSync() {
	s.backend.Output = wire.AppendMessage(s.backend.Output, wire.Sync)
	s.expectResponse(wire.Sync, originRouter)
}

// queueReply gives the client a response after those of its earlier messages, unless one of them fails.
func (s *session) queueReply(response []byte) {
	if len(s.pending) == 0 {
		s.client.Output = append(s.client.Output, response...)
	} else {
		s.pending = append(s.pending, expectation{reply: response, undoLength: s.round.undoLength})
	}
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

// receiveResponses sends the backend's output and handles every expected response.
// It returns errInterrupted if one of them was an error.
func (s *session) receiveResponses() error {
	if len(s.pending) == 0 {
		return nil
	}
	backend := s.backend
	if !s.pending[len(s.pending)-1].endsWithReadyForQuery() {
		backend.Output = wire.AppendMessage(backend.Output, wire.Flush)
	}
	s.cancel.setTarget(backend)
	err := s.writer.startWrite(backend)
	if err == nil {
		err = s.handleResponses()
	}
	if cause := s.cancel.clearTarget(); cause != nil {
		if lost, ok := errors.AsType[*backendError](err); ok {
			lost.cause = cause
		}
	}
	s.pending = s.pending[:0]
	if ignoreInterruption(err) != nil {
		s.discardBackend()
	}
	s.writer.finishWrite()
	return err
}

func (s *session) handleResponses() error {
	var result error
	for index := 0; index < len(s.pending); {
		current := &s.pending[index]
		if current.reply != nil {
			s.client.Output = append(s.client.Output, current.reply...)
			index++
			continue
		}
		if current.source == originHandOver {
			if err := s.receiveHandOver(); err != nil {
				return err
			}
			index++
			continue
		}
		message, err := s.readResponse(current)
		if err != nil {
			return err
		}
		isLast := false
		switch message.GetType() {
		case wire.ErrorResponse:
			err = s.handleError(current, message)
			if err == nil {
				index, result = s.skipExpectations(index), errInterrupted
			}
		case wire.ReadyForQuery:
			s.backend.Status, s.isSynchronized, isLast = message[len(message)-1], true, true
			s.transaction.recordStatus(s.backend.Status)
		case wire.ParameterStatus:
			s.backend.RecordParameter(message)
		case wire.NoticeResponse:
			err = s.handleNotice(current, message)
		case wire.NotificationResponse:
			s.client.Output = append(s.client.Output, message...)
		case wire.CopyInResponse:
			err = s.startCopy(message)
		default:
			isLast, err = s.handleResult(current, message)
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
func (s *session) readResponse(current *expectation) (wire.Message, error) {
	if err := s.deliverOverdueNotices(); err != nil {
		return nil, err
	}
	for {
		messageType, size, err := s.backend.PeekHeader()
		if err != nil {
			return nil, &backendError{cause: err}
		}
		if size <= maxUnreservedSize {
			break
		}
		needsTranslation := current.statement != nil && current.statement.columns != nil && s.types.hasOtherOrigin(s.group)
		if messageType != wire.DataRow && messageType != wire.CopyData || current.getOrigin() != originClient || needsTranslation || s.isReplaying() {
			if err := s.memory.reserveMemory(s.transaction.tenant, size); err != nil {
				return nil, err
			}
			break
		}
		if err := s.streamOutput(); err != nil {
			return nil, err
		}
		s.history = nil
		if _, err := s.backend.ForwardInput(s.client.Conn, size); err != nil {
			// No error can follow a part of a message.
			return nil, fmt.Errorf("forward a row of %d bytes: %w", size, err)
		}
	}
	message, err := s.backend.ReadMessage()
	if err != nil {
		return nil, &backendError{cause: err}
	}
	return message, nil
}

// handleResult reports whether message is the last response to current.
func (s *session) handleResult(current *expectation, message wire.Message) (isLast bool, err error) {
	source := current.getOrigin()
	switch message.GetType() {
	case wire.DataRow:
		if source == originGuard {
			s.recordAdmission(message)
		}
		if source == originClient && current.readsTypes {
			s.types.recordRow(s.group, message)
		}
		if current.statement != nil && current.statement.columns != nil {
			s.types.translateRow(s.group, current.statement.columns, message)
		}
	case wire.ParameterDescription, wire.RowDescription, wire.NoData:
		if current.statement != nil && message.GetType() == wire.RowDescription {
			current.statement.columns = findEmbeddingColumns(s.group, message)
		}
		if current.prepared != nil {
			current.statement.recordDescription(current.prepared, message)
		} else if source == originClient {
			s.types.translateDescription(s.group, message)
		}
		isLast = current.requestType == wire.Describe && message.GetType() != wire.ParameterDescription
	case wire.CommandComplete:
		s.relay.stopRelay()
		s.handleCompletion(source, message.GetBody())
		if current.script != nil {
			current.script.completedCount++
		}
		isLast = current.requestType == wire.Execute
	case wire.ParseComplete, wire.BindComplete, wire.CloseComplete, wire.EmptyQueryResponse, wire.PortalSuspended:
		if source == originBoundGuard {
			s.recordGuardSuccess()
		}
		isLast = !current.endsWithReadyForQuery()
	}
	if source != originClient {
		return isLast, nil
	}
	s.client.Output = append(s.client.Output, message...)
	if len(s.client.Output) > maxBufferedOutput {
		err = s.streamOutput()
	}
	return isLast, err
}

func (s *session) handleCompletion(source origin, tag []byte) {
	switch source {
	case originGuard:
		s.recordGuardSuccess()
	case originReplayProbe:
		s.round.isRepeatable = string(tag) == "SELECT 1\x00"
	case originClient:
		s.round.hasCompletedStatement = true
		switch string(tag) {
		case "COMMIT\x00", "PREPARE TRANSACTION\x00":
			s.round.hasCommitted, s.round.isReplayable = true, false
			s.recordCommit()
		case "ROLLBACK\x00":
			s.transaction.isAborted, s.transaction.isFailed = true, false
		case "DEALLOCATE ALL\x00", "DISCARD ALL\x00":
			s.round.isReplayable = false
			s.backend.ForgetAllPrepared()
			s.statements.removeNamed()
		}
	default:
	}
}

// streamOutput sends the responses so far, before the round has ended.
func (s *session) streamOutput() error {
	s.round.isReplayable = false
	if err := s.confirmStandbyResults(); err != nil {
		return err
	}
	return s.flushOutput()
}

// handleError schedules a retry, or passes the error to the client.
func (s *session) handleError(current *expectation, message wire.Message) error {
	failure := wire.DecodeError(message)
	if wire.IsFatal(failure) {
		return &backendError{cause: failure, isReported: true, precedesCommit: s.precedesCommit(current)}
	}
	s.relay.stopRelay()
	s.undoStatementChanges(current.undoLength)
	if failure.Code == pgerrcode.InvalidSQLStatementName && strings.Contains(failure.Message, pool.StatementPrefix) {
		// A function can have run DEALLOCATE ALL.
		s.backend.ForgetAllPrepared()
	}
	if current.source == originBoundGuard {
		s.backend.ForgetAdmission(s.transaction.tenant.Key)
	}
	refusal, isRefusal := fence.ParseRefusal(failure)
	switch {
	case current.source == originBoundGuard && failure.ConstraintName == fence.AdmissionConstraint && s.round.isReplayable:
		s.round.retry = retry{reason: retryWithFullCheck}
		return nil
	case current.replacement != nil && (failure.Code == pgerrcode.SyntaxError || failure.Code == pgerrcode.InFailedSQLTransaction):
		failure, message = current.replacement, wire.AppendError(nil, current.replacement)
	case s.round.isReplayable && s.standby != nil && failure.Code != pgerrcode.QueryCanceled:
		s.round.retry = retry{reason: retryOnPrimary}
		return nil
	case isRefusal && s.round.isReplayable && s.isWorthRetrying(refusal):
		s.round.retry = retry{
			reason: retryRefused, route: s.route, cell: s.group.Address.Name,
			refusal: refusal, tenant: s.transaction.tenant, hasTenantLeft: s.transaction.hasTenantLeft(refusal),
		}
		return nil
	case isRefusal && s.round.hasCommitted:
		refusedRequests.Inc()
		failure = addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, "the request was interrupted by a cutover, and an earlier part of it may have committed"),
			"Check what has been applied before running it again.")
		message = wire.AppendError(nil, failure)
	case isRefusal:
		s.round.hasTenantLeft = s.transaction.hasTenantLeft(refusal) || s.transaction.isOwnRefusal(refusal) && refusal.State == fence.StateStale
		if s.isPinned && s.transaction.hasTenantLeft(refusal) {
			return newPinnedCutoverError()
		}
		if !s.round.hasTenantLeft {
			refusedRequests.Inc()
		}
	case !s.round.hasCommitted && s.isCausedByCutover(failure):
		if s.round.isReplayable {
			s.round.retry = retry{reason: retryRefused, route: s.route, cell: s.group.Address.Name, tenant: s.transaction.tenant}
			return nil
		}
		refusedRequests.Inc()
		failure = newCutoverSideEffectError(failure)
		message = wire.AppendError(nil, failure)
	case current.script != nil && failure.Position > 0:
		message = replacePosition(message, current.script.getOriginalPosition(int(failure.Position)))
	}
	s.transaction.isBeginFailed = s.transaction.isBeginFailed || current.source == originBegin
	s.transaction.isCommitFailed = current.getOrigin() == originCommitGuard
	s.recordFailure(failure)
	s.client.Output = append(s.client.Output, message...)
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
func (s *session) skipExpectations(index int) int {
	if s.pending[index].endsWithReadyForQuery() {
		return index
	}
	skipped := s.pending[index:]
	if count := slices.IndexFunc(skipped, func(e expectation) bool { return e.requestType == wire.Sync }); count >= 0 {
		skipped = skipped[:count]
	}
	s.forgetParsed(skipped)
	return index + len(skipped)
}

// forgetParsed records that the backend has not prepared the statements of skipped messages.
func (s *session) forgetParsed(skipped []expectation) {
	for _, dropped := range skipped {
		if dropped.parsed != nil {
			s.backend.ForgetPrepared(dropped.parsed.Name)
			s.backend.Unnamed = nil
		}
	}
}
