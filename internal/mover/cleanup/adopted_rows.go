package cleanup

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/assignment"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

// restoreAdoptedRows gives the cell back its own version of the adopted rows that the import has changed. It must follow the deletion of the tenant's
// rows, and precede the release of their keys. A row that the table now refuses becomes a record of cellshift.copy_audit_difference.
func (purge Purge) restoreAdoptedRows(ctx context.Context) error {
	if purge.WasServed {
		// The rows were the tenant's if the cell has owned it.
		if _, err := purge.changeAssignments(ctx, "DELETE FROM cellshift.adopted_row a", "NOT "+hasNeverDepartedSQL); err != nil {
			return fmt.Errorf("discard the images of adopted rows: %w", err)
		}
	}
	// Each pass can insert the rows that others reference.
	for isDone := false; !isDone; {
		isDone = true
		for _, table := range assignment.ListTables(purge.Schema) {
			hasRestored, err := purge.restoreTableRows(ctx, transfer.Side{Table: table, Tenant: purge.Lease.Tenant})
			if err != nil {
				return fmt.Errorf("restore the adopted rows of %s: %w", table.Name, err)
			}
			isDone = isDone && !hasRestored
		}
	}
	return transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `WITH refused AS (DELETE FROM cellshift.adopted_row WHERE tenant = $1 RETURNING *)
			INSERT INTO cellshift.copy_audit_difference (tenant, epoch, relation, key_digest, key, request, description, is_explained, is_missing, old_rows, old_layout)
			SELECT tenant, $2, relation::text, uuid_send(gen_random_uuid()), key, 0, 'was adopted by a move, and cannot be inserted again', true, false, ARRAY[image], layout FROM refused`,
			purge.Lease.Tenant, purge.Lease.Epoch)
		return err
	})
}

func (purge Purge) restoreTableRows(ctx context.Context, side transfer.Side) (hasRestored bool, err error) {
	keys, err := side.ListSavedKeys(ctx, purge.Pool)
	if err != nil || len(keys) == 0 {
		return false, err
	}
	var contexts map[uint32]pg.ExpressionContext
	err = purge.Pool.Use(ctx, func(conn *pgx.Conn) (err error) {
		contexts, err = pg.ReadExpressionContexts(ctx, conn)
		return err
	})
	for index := 0; index < len(keys) && err == nil; index++ {
		err = transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
			isRestored, err := side.RestoreAdoptedRow(ctx, conn, keys[index], contexts[side.OID])
			hasRestored = hasRestored || isRestored
			return err
		})
	}
	return hasRestored, err
}
