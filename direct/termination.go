package direct

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
)

var errTerminated = errors.New("the cell has terminated the session before its COMMIT")

// markTermination adds errTerminated if err reports pg_terminate_backend or a shutdown. The server must not have started a COMMIT.
func markTermination(err error) error {
	if pg.HasCode(err, pgerrcode.AdminShutdown) {
		return fmt.Errorf("%w: %w", errTerminated, err)
	}
	return err
}

// commitTransaction sends the ownership check and COMMIT. The server sends the check's command tag before any error
// that follows the start of COMMIT, so its error without that tag proves a rollback.
func commitTransaction(ctx context.Context, tx pgx.Tx) error {
	var lastTag pgconn.CommandTag
	err := tx.Commit(context.WithValue(ctx, commandTagTracer{}, &lastTag))
	if lastTag.String() == "" {
		return markTermination(err)
	}
	return err
}

// commandTagTracer stores a query's last command tag, which pgx.Tx.Commit does not return. It is also the context key of the destination.
type commandTagTracer struct{}

func (tracer commandTagTracer) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, data pgx.TraceQueryEndData) {
	if destination, ok := ctx.Value(tracer).(*pgconn.CommandTag); ok {
		*destination = data.CommandTag
	}
}
