package pg

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// HasCode reports whether err is a server error with one of the SQLSTATE codes.
func HasCode(err error, codes ...string) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains(codes, serverError.Code)
}

// Sleep waits for duration or until ctx ends. It returns the cause if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
