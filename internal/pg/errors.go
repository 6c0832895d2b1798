package pg

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// dataErrorClasses are the SQLSTATE classes in which a value, a constraint or a function refuses a row.
var dataErrorClasses = []string{"22", "23", "2F", "38", "39", "54", "P0"}

// IsDataError reports whether the server refused a row in a way that no retry resolves. A conflict
// on a unique index or an exclusion constraint is not such an error, since it depends on other rows.
func IsDataError(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if isServerError && serverError.Code == pgerrcode.InternalError {
		return serverError.Routine == "findoprnd_recurse" // The server sends an empty tsquery in a binary form that it cannot read.
	}
	return isServerError && len(serverError.Code) == 5 && slices.Contains(dataErrorClasses, serverError.Code[:2]) &&
		!HasCode(err, pgerrcode.UniqueViolation, pgerrcode.ExclusionViolation)
}

// IsConnectionLost reports whether an established connection has ended without an error from the server.
func IsConnectionLost(err error) bool {
	_, isNetworkError := errors.AsType[*net.OpError](err)
	_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
	return !isConnectError && !errors.Is(err, context.Canceled) &&
		(isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, pgconn.ErrConnClosed))
}

// IsOutage reports whether the server is down, does not answer, or accepts no more sessions or no writes.
func IsOutage(err error) bool {
	_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
	return isConnectError || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrSessionLimit) ||
		HasCode(err, pgerrcode.CrashShutdown, pgerrcode.CannotConnectNow, pgerrcode.TooManyConnections, pgerrcode.ReadOnlySQLTransaction)
}

// contentionClasses are the SQLSTATE classes whose errors depend on other sessions. CS is that of the fence.
var contentionClasses = []string{"08", "23", "25", "40", "55", "57", "CS"}

// IsStatementRefused reports whether the server refused a statement for a reason that does not end with another session's transaction.
func IsStatementRefused(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && len(serverError.Code) == 5 && !slices.Contains(contentionClasses, serverError.Code[:2])
}
