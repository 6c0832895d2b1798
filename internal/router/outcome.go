package router

import (
	"log/slog"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// unappliedCodes are the SQLSTATE codes with which the router tells a client that it may send the same messages again.
var unappliedCodes = []string{pgerrcode.SerializationFailure, pgerrcode.CannotConnectNow, pgerrcode.TooManyConnections, pgerrcode.OutOfMemory}

// pipelineState says what can have committed since the client's last ReadyForQuery. A client retries all its messages
// since then, so this spans the requests into which Flush and maxRequestSize divide them.
type pipelineState struct {
	// mayHaveCommitted means that a backend has been sent a message which can commit.
	mayHaveCommitted bool
	// hasCommitted means that an earlier request has ended with replayCommitted.
	hasCommitted bool
}

// recordSend precedes each write of attempt's messages to a backend.
func (p *pipelineState) recordSend(attempt *requestAttempt) {
	p.mayHaveCommitted = p.mayHaveCommitted || attempt.mayCommit
}

// finishRequest follows the last attempt of a request, whose responses the client then gets.
func (p *pipelineState) finishRequest(attempt *requestAttempt) {
	if attempt.isComplete {
		*p = pipelineState{}
	} else {
		p.hasCommitted = attempt.hasCommitted()
	}
}

// uncommittedError ends a session whose server has shown that nothing has committed, whatever it has been sent.
type uncommittedError struct{ *pgconn.PgError }

func (e uncommittedError) Unwrap() error { return e.PgError }

// selectClientError returns failure, unless that would invite the repetition of a commit since the client's last ReadyForQuery.
// isRouterFailure is false for a server's error.
func (e *exchange) selectClientError(failure *pgconn.PgError, isRouterFailure bool) *pgconn.PgError {
	if wire.IsFatal(failure) {
		// The buffered responses are dropped, and others can be outstanding.
		if !e.pipeline.mayHaveCommitted || failure.Code == pgerrcode.TransactionResolutionUnknown {
			return failure
		}
		slog.Warn("session ended with an unknown outcome", "client", e.client.RemoteAddr(), "error", failure)
		// Applications search the text of errors, so that of failure is left out.
		return addHint(newFatalError(pgerrcode.TransactionResolutionUnknown, "the router has ended the session; the transaction may or may not have committed"),
			"Check what has been applied before running it again. The router's log has the cause.")
	}
	// hasCommitted is already set when the router fails a procedure that it has not sent.
	isUnapplied := isRouterFailure && e.requestAttempt.hasCompletedStatement && slices.Contains(unappliedCodes, failure.Code) ||
		failure.SchemaName == "cellshift" && failure.Code == pgerrcode.SerializationFailure
	if !isUnapplied || !e.requestAttempt.hasCommitted() {
		return failure
	}
	return addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, "an earlier part of the request may have committed, and a later one has failed: %s", failure.Message),
		"Check what has been applied before running it again.")
}
