package transfer

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// collisionError is an ErrUnmovable that is caused by a row of the target.
type collisionError struct {
	error
	// ownerSQL is an expression, on the target, for that row's tenant.
	ownerSQL string
}

func (err *collisionError) Unwrap() error { return err.error }

// classifyCollision returns err, or a transient error if the colliding row is the copy of another tenant of the source.
// The source's constraints exclude a collision of those two, so that row is outdated, and its own move will remove it.
func (applier *Applier) classifyCollision(ctx context.Context, err error) error {
	collision, isCollision := errors.AsType[*collisionError](err)
	if !isCollision {
		return err
	}
	var owner string
	var isOutdated bool
	if queryErr := applier.useConnections(ctx, func(source, target *pgx.Conn) error {
		err := target.QueryRow(ctx, fmt.Sprintf(`SELECT coalesce((SELECT tenant FROM cellshift.ownership WHERE state = 'importing' AND tenant = (%s) COLLATE "C" AND tenant <> %s), '')`,
			collision.ownerSQL, pg.QuoteLiteral(applier.Lease.Tenant)), pgx.QueryExecModeExec).Scan(&owner)
		if err != nil || owner == "" {
			return err
		}
		return source.QueryRow(ctx, "SELECT cellshift.get_state($1) IS NOT DISTINCT FROM 'exporting'", owner).Scan(&isOutdated)
	}); queryErr != nil {
		return fmt.Errorf("find the tenant of a colliding row: %w", queryErr)
	}
	if isOutdated {
		return fmt.Errorf("the copy of tenant %s on the target still has a row or a unique value that has passed to this tenant; the move of tenant %[1]s must apply that change first", owner)
	}
	return err
}
