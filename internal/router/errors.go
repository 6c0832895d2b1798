package router

import (
	"errors"
	"fmt"
	"os"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// errInterrupted ends the translation of a message. The statement has failed and its
// error is in the output, or the round is to be retried. Every other error ends the session.
var errInterrupted = errors.New("statement interrupted")

// backendError reports that the backend's connection is unusable.
type backendError struct {
	cause error
	// isReported means that the server sent a FATAL error, and therefore every earlier response.
	isReported bool
	// precedesCommit means that the server sent it before it could start a commit of the request.
	precedesCommit bool
}

func (e *backendError) Error() string { return "backend connection lost: " + e.cause.Error() }

func newError(code, format string, arguments ...any) *pgconn.PgError {
	return &pgconn.PgError{Severity: "ERROR", Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newFatalError(code, format string, arguments ...any) *pgconn.PgError {
	return makeFatal(newError(code, format, arguments...))
}

func makeFatal(failure *pgconn.PgError) *pgconn.PgError {
	fatal := *failure
	fatal.Severity = "FATAL"
	return &fatal
}

func addHint(failure *pgconn.PgError, hint string) *pgconn.PgError {
	failure.Hint = hint
	return failure
}

func newMalformedError(messageType byte) error {
	return newFatalError(pgerrcode.ProtocolViolation, "malformed message of type %q", messageType)
}

func newNoTenantError() *pgconn.PgError {
	return addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, "the connection has no tenant, so it can only change settings and read the system catalogs"),
		"Run SET LOCAL cellshift.tenant = 'KEY' in a transaction, or connect to the database NAME@KEY or NAME@cell:CELL, or start the router with --default-cell.")
}

func newShutdownError() *pgconn.PgError {
	return newFatalError(pgerrcode.AdminShutdown, "terminating connection because the router is shutting down")
}

func newCancelError() *pgconn.PgError {
	return newError(pgerrcode.QueryCanceled, "canceling statement due to user request")
}

// newLostBackendError never has a retryable code, and says whether the transaction can have committed.
func newLostBackendError(cause error, mayHaveCommitted bool) *pgconn.PgError {
	failure := newFatalError(pgerrcode.ConnectionFailure, "the connection to the cell was lost; an open transaction is rolled back")
	if mayHaveCommitted {
		failure = newFatalError(pgerrcode.TransactionResolutionUnknown, "the connection to the cell was lost; the transaction may or may not have committed")
	}
	// Drivers search the text of errors for SQLSTATE codes, so the cause's code is left out.
	if serverError, ok := errors.AsType[*pgconn.PgError](cause); ok {
		failure.Detail = serverError.Message
	} else {
		failure.Detail = cause.Error()
	}
	return failure
}

func isTimeout(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }

func newPinnedCutoverError() *pgconn.PgError {
	failure := newFatalError(pgerrcode.SerializationFailure, "the session's tenant is on another cell now, and the state of the session cannot follow it")
	failure.Detail = "The session uses LISTEN, temporary objects, session advisory locks, WITH HOLD cursors, PREPARE, or a setting with a computed name."
	return addHint(failure, "Reconnect and retry.")
}

func ignoreInterruption(err error) error {
	if errors.Is(err, errInterrupted) {
		return nil
	}
	return err
}
