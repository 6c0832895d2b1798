package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// TerminateUnauthorizedFreezes ends the sessions that lock a tenant as a freeze does, without being members of the installing role.
// It returns their roles, and does nothing in a schema of an earlier format version.
func TerminateUnauthorizedFreezes(ctx context.Context, conn *pgx.Conn) (roleNames []string, err error) {
	rows, _ := conn.Query(ctx, "SELECT cellshift.terminate_unauthorized_freezes()::text") // CollectRows reports the error.
	roleNames, err = pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil && !pg.HasCode(err, pgerrcode.UndefinedFunction) {
		return nil, fmt.Errorf("terminate the sessions that hold the lock of a freeze: %w", err)
	}
	return roleNames, nil
}
