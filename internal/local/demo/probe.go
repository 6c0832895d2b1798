package demo

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// isWritableOnSource rewrites the tenant's root row unchanged, bypassing the routers and the guard,
// like an application server with a stale route. It reports whether the fence allowed it.
func (r *runner) isWritableOnSource(ctx context.Context) (bool, error) {
	conn, err := pg.Connect(ctx, r.cluster.GetUnguardedDSN(sourceNumber))
	if err != nil {
		return false, err
	}
	defer pg.Close(conn)
	tag, err := conn.Exec(ctx, "UPDATE public.organizations SET id = id WHERE id = $1", int64(r.tenant))
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		if _, isRefusal := fence.ParseRefusal(serverError); isRefusal {
			fmt.Fprintf(r.Output, "A direct write to cell-1 is refused: %s (SQLSTATE %s)\n", serverError.Message, serverError.Code)
			return false, nil
		}
	}
	if err != nil {
		return false, fmt.Errorf("write directly to the source: %w", err)
	}
	fmt.Fprintf(r.Output, "A direct write to cell-1 is accepted: %s\n", tag)
	return tag.RowsAffected() == 1, nil
}
