package purge

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
)

// ClearRecords deletes the tenant's move records that the cell's state makes obsolete:
// the spool unless it is exporting, and those of the import if it owns the tenant. One
// snapshot serves all statements, so a delayed call cannot touch a later move's records.
func ClearRecords(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(transaction pgx.Tx) error {
		status, err := fence.GetStatus(ctx, transaction, tenant)
		if err != nil {
			return err
		}
		var tables []string
		if status.State != fence.StateExporting {
			tables = append(tables, "spooled_change")
		}
		if status.State == fence.StateActive || status.State == fence.StateExporting {
			tables = append(tables, "chunk", "detached_parent", "imported_shared_row")
		}
		for _, table := range tables {
			if _, err := transaction.Exec(ctx, "DELETE FROM cellshift."+table+" WHERE tenant = $1", tenant); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("clear obsolete move records: %w", err)
	}
	return nil
}
