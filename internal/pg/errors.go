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
