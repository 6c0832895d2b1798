package cleanup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/pg"
)

type keysByTable = map[transfer.Side][]changelog.Key

var errViolatingRows = errors.New("a restored row violates a constraint")

// restoreAdoptedRows gives the cell back its own version of the adopted rows that the import has changed. It must follow the deletion of the tenant's
// rows, and precede the release of their keys. A row that the table now refuses becomes a record of cellshift.copy_audit_difference.
func (purge Purge) restoreAdoptedRows(ctx context.Context) error {
	if purge.WasServed {
		// The rows were the tenant's if the cell has owned it.
		if _, err := purge.changeAssignments(ctx, "DELETE FROM cellshift.adopted_row a", "NOT "+hasNeverDepartedSQL); err != nil {
			return fmt.Errorf("discard the images of adopted rows: %w", err)
		}
	}
	saved := keysByTable{}
	for _, table := range assignment.ListTables(purge.Schema) {
		side := transfer.Side{Table: table, Tenant: purge.Lease.Tenant}
		keys, err := side.ListSavedKeys(ctx, purge.Pool)
		if err != nil {
			return fmt.Errorf("list the adopted rows of %s: %w", table.Name, err)
		}
		if len(keys) > 0 {
			saved[side] = keys
		}
	}
	for isDone := len(saved) == 0; !isDone; {
		err := transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error { return insertSavedRows(ctx, conn, saved) })
		if isDone = err == nil; !isDone && !errors.Is(err, errViolatingRows) {
			return fmt.Errorf("restore the adopted rows: %w", err)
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

// insertSavedRows checks the rows only after all insertions, since they can reference each other. It removes the keys of those that fail from saved, and returns errViolatingRows.
func insertSavedRows(ctx context.Context, conn *pgx.Conn, saved keysByTable) (result error) {
	contexts, err := pg.ReadExpressionContexts(ctx, conn)
	if err != nil {
		return err
	}
	restored := keysByTable{}
	for side, keys := range saved {
		for _, key := range keys {
			isRestored, err := side.RestoreAdoptedRow(ctx, conn, key, contexts[side.OID])
			if err != nil {
				return fmt.Errorf("table %s: %w", side.Name, err)
			}
			if isRestored {
				restored[side] = append(restored[side], key)
			}
		}
	}
	for side, keys := range restored {
		violating, err := side.ListViolatingKeys(ctx, conn, keys)
		if err != nil {
			return fmt.Errorf("table %s: %w", side.Name, err)
		}
		if len(violating) > 0 {
			saved[side], result = slices.DeleteFunc(keys, func(key changelog.Key) bool { return slices.Contains(violating, key) }), errViolatingRows
		}
	}
	return result
}
