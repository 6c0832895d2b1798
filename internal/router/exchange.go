package router

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// internalPortal is used while the client's unnamed portal must survive.
const internalPortal = "cellshift"

var (
	noArguments = wire.AppendBinaryArguments(nil)

	// failingStatement aborts the backend's transaction when the router itself fails a statement.
	failingStatement = pool.NewInternalStatement("the Cellshift router failed a statement")
)

// exchange is the state that the parts of a session share. Its methods queue messages for the attached backend,
// receive the responses, and fail a statement. They never select a backend. Only the session's goroutine uses it, except for cancel.
type exchange struct {
	router *Router
	client clientConn
	// user does not change after the handshake.
	user   *auth.User
	cancel cancelState
	memory memoryAccount

	settings clientSettings
	types    typeTranslator
	// statements change only through replaceStatement while a request can be retried. portals is empty between transactions.
	statements, portals namespace

	// avoidsSessionTenant means that no transaction may find a tenant assigned for its backend's session. It is never cleared.
	avoidsSessionTenant bool
	// avoidsStandbys means that a transaction has failed because it needed the primary. It is never cleared.
	avoidsStandbys bool
	processIDs     processIDUse

	attachment
	// A retry restores transaction, begins a new round, and keeps wait.
	transaction    transaction
	requestAttempt requestAttempt
	wait           waitState
	// pipeline spans the requests since the client's last ReadyForQuery.
	pipeline pipelineState
	// history is nil unless the open transaction can be replayed.
	history *history

	// buffers is nil between requests.
	*buffers
}

// attachment is a session's use of a backend.
type attachment struct {
	// backend is nil between transactions, and until a transaction needs one.
	backend *pool.Backend
	// group is that of backend, or of the last one.
	group *pool.Group
	// route is the one by which backend was chosen. It is nil without a tenant.
	route *routes.Route
	// minimumEpoch is the least at which the backend's cell can own the tenant of route.
	minimumEpoch domain.Epoch
	// standby is the backend's server, if that was chosen as a standby.
	standby *pool.Server
	// standbyBarrier is that of backend, or of the last one, in the current attempt.
	standbyBarrier standbyBarrier
	// isPinned means that backend holds session state, and stays attached. Only stateKeeper.setPinned assigns it.
	isPinned bool
	// pinningTenants are those whose transactions have created the state of a pinned session. It is nil for any other.
	pinningTenants []pinningTenant
	// remoteTenant is nil unless the end of a transaction has returned a pinned session to this tenant, which was on another cell.
	remoteTenant *routes.Tenant
	// isSynchronized means that the backend has been sent nothing since its last ReadyForQuery.
	isSynchronized bool

	writer backendWriter
	relay  copyRelay
}

// setBackend attaches backend. standby is nil unless its server was chosen as a standby.
func (a *attachment) setBackend(backend *pool.Backend, standby *pool.Server) {
	a.backend, a.group, a.standby, a.standbyBarrier = backend, backend.GetGroup(), standby, standbyBarrier{}
}

// requestAttempt is the state of one attempt to serve a request.
type requestAttempt struct {
	replayState
	guardProgress
	// isFirst means that no earlier request of the transaction has accessed data.
	isFirst bool
	// mayCommit means that a message which can commit data has been translated.
	mayCommit bool
	// hasDataStatement means that a statement which accesses data has been translated.
	hasDataStatement bool
	// hasTransactionEnd means that a statement which ends a transaction has been translated.
	hasTransactionEnd bool
	// hasCompletedStatement means that one of the client's statements has returned its tag.
	hasCompletedStatement bool
	// isGuarded means that the current transaction has been guarded in this round.
	isGuarded bool
	// hasLeftRestrictedRole means that a statement of the client can have assigned the role none, which no later check could tell from a hidden reset.
	hasLeftRestrictedRole bool
	// fenceWaitStart is zero unless the attempt was sent then, and can have waited in the cell: for a freeze, or for a global row.
	fenceWaitStart time.Time
	// attachTime is zero unless the backend was idle after the request arrived, so that its transaction has begun since.
	attachTime time.Time
	// checkedEpoch is the minimum epoch that the last guard was given.
	checkedEpoch domain.Epoch
	// hasTenantLeft means that failure is a refusal by a cell that no longer owns the tenant.
	hasTenantLeft bool
	// isRepeatable is the result of sendReplayProbe.
	isRepeatable bool
	// isComplete means that the client expects ReadyForQuery.
	isComplete bool
	// noticeDeadline is when a notice in the output must be delivered, or zero.
	noticeDeadline time.Time
	// committingTenants has the session's tenant at each translated COMMIT that has not completed.
	committingTenants []*routes.Tenant
	// columns are those of the rows that the client is receiving, or nil if none needs translation.
	columns    *resultColumns
	binaryCopy binaryCopy
	// typeRows is the incomplete result of readUncommittedTypes.
	typeRows [][]string
	// settingRows is the result of pool.SettingProbe.
	settingRows [][]string
	// deferredTag is a CommandComplete that the client gets with the next ReadyForQuery, unless an error precedes that.
	deferredTag wire.Message
	// undoLength is the length of the undo log before the message that is being translated.
	undoLength int
	failure    *pgconn.PgError
	retry      retry
}

// expectResponse records a message in the backend's output. The result is valid until the next call.
func (e *exchange) expectResponse(requestType byte, source origin) *expectation {
	e.isSynchronized = false
	e.pending = append(e.pending, expectation{requestType: requestType, source: source, undoLength: e.requestAttempt.undoLength})
	return &e.pending[len(e.pending)-1]
}

func (e *exchange) forwardMessage(message wire.Message) *expectation {
	e.backend.Output = append(e.backend.Output, message...)
	return e.expectResponse(message.GetType(), originClient)
}

func (e *exchange) sendSync() {
	e.backend.Output = wire.AppendMessage(e.backend.Output, wire.Sync)
	e.expectResponse(wire.Sync, originRouter)
}

func (e *exchange) sendPrepare(target *pool.Statement, sql string, parameterTypes []uint32, source origin) *pool.Prepared {
	prepared := e.backend.AppendPrepare(target, sql, parameterTypes)
	e.expectResponse(wire.Close, originRouter).parsed = target
	e.expectResponse(wire.Parse, source).parsed = target
	return prepared
}

// sendInternal queues a statement that the client did not bind. With originClient, the client sees its result.
func (e *exchange) sendInternal(statement *pool.Statement, arguments []byte, source origin) {
	hidden := source
	if source == originClient {
		hidden = originRouter
	}
	if e.backend.FindPrepared(statement.Name) == nil {
		e.sendPrepare(statement, statement.SQL, nil, hidden)
	}
	portal := ""
	if bound := e.portals.unnamed; bound != nil && !isLocal(bound.info) {
		portal = internalPortal
	}
	e.backend.Output = wire.AppendExecute(wire.AppendBind(e.backend.Output, portal, statement.Name, arguments), portal)
	e.expectResponse(wire.Bind, hidden)
	e.expectResponse(wire.Execute, source)
	if portal != "" {
		e.backend.Output = wire.AppendTargeted(e.backend.Output, wire.Close, wire.TargetPortal, portal)
		e.expectResponse(wire.Close, originRouter)
	}
}

// queueReply gives the client a response after those of its earlier messages, unless one of them fails.
func (e *exchange) queueReply(response []byte) {
	if len(e.pending) == 0 {
		e.client.Output = append(e.client.Output, response...)
	} else {
		e.pending = append(e.pending, expectation{reply: response, undoLength: e.requestAttempt.undoLength})
	}
}

// receiveResponses sends the backend's output and handles every expected response.
// It returns errInterrupted if one of them was an error.
func (e *exchange) receiveResponses() error {
	if len(e.pending) == 0 {
		return nil
	}
	backend := e.backend
	if !e.pending[len(e.pending)-1].endsWithReadyForQuery() {
		backend.Output = wire.AppendMessage(backend.Output, wire.Flush)
	}
	e.pipeline.recordSend(&e.requestAttempt)
	e.cancel.setTarget(backend)
	err := e.writer.startWrite(backend)
	if err == nil {
		err = responseReader{e}.handleResponses()
	}
	if cause := e.cancel.clearTarget(); cause != nil {
		if lost, ok := errors.AsType[*backendError](err); ok {
			lost.cause = cause
		}
	}
	e.pending = e.pending[:0]
	if ignoreInterruption(err) != nil {
		e.discardBackend()
	}
	e.writer.finishWrite()
	return err
}

// streamOutput sends the responses so far, before the round has ended.
func (e *exchange) streamOutput() error {
	e.requestAttempt.forbidReplay()
	if err := e.confirmStandbyResults(); err != nil {
		return err
	}
	return e.flushOutput()
}

// flushOutput sends the client's output, except during a replay.
func (e *exchange) flushOutput() error {
	if h := e.history; h != nil {
		h.recordOutput(e.client.Output)
		if h.isReplaying {
			e.client.Output = e.client.Output[:0]
		}
	}
	return e.client.Flush()
}

// failStatement reports an error of the router's own, after the responses to earlier messages.
func (e *exchange) failStatement(failure *pgconn.PgError) error {
	if e.backend != nil {
		e.sendPrepare(failingStatement, failingStatement.SQL, nil, originRouter)
		e.pending[len(e.pending)-1].replacement = failure
		return e.receiveResponses()
	}
	e.transaction.failBlock()
	e.recordFailure(failure)
	e.client.Output = wire.AppendError(e.client.Output, failure)
	return errInterrupted
}

func (e *exchange) recordFailure(failure *pgconn.PgError) {
	e.requestAttempt.failure = failure
	e.requestAttempt.forbidReplay()
	e.transaction.isSkipping, e.transaction.isAborted, e.transaction.isPendingTenantInvalid = true, true, true
	e.transaction.advanceProgress(progressStarted)
	e.transaction.guard.recordRollback()
}

// requireUsableTransaction waits for the earlier statements of a pipeline, and fails in a failed transaction.
func (e *exchange) requireUsableTransaction() error {
	if err := e.receiveResponses(); err != nil {
		return err
	}
	if e.transaction.isFailed() {
		return e.failStatement(newError(pgerrcode.InFailedSQLTransaction, "current transaction is aborted, commands ignored until end of transaction block"))
	}
	return nil
}

func (e *exchange) rollBack() error {
	if !e.isSynchronized {
		if err := e.backend.AbortPipeline(); err != nil {
			return err
		}
	}
	if e.backend.Status == wire.StatusIdle {
		return nil
	}
	_, err := e.backend.Query("ROLLBACK")
	return err
}

func (e *exchange) discardBackend() {
	if e.backend == nil {
		return
	}
	e.backend.Discard()
	e.relay.stopRelay()
	e.backend, e.standby, e.pending = nil, nil, e.pending[:0]
}
