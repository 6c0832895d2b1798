package cleanup

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// checkRules refuses a Schema that gives the tenant rows which the cell's fence does not count as its copy, as after a rename. No move has copied them.
func (purge Purge) checkRules(ctx context.Context) error {
	return purge.Pool.Use(ctx, func(conn *pgx.Conn) error {
		change, err := fence.CompareRules(ctx, conn, purge.Schema)
		if err != nil || len(change.Extensions) == 0 {
			return err
		}
		table, _, err := fence.FindExtendedCopy(ctx, conn, purge.Schema, change.Extensions, []fence.Status{{Tenant: purge.Lease.Tenant}})
		if err != nil || table == nil {
			return err
		}
		return fmt.Errorf("the tenancy file gives the tenant rows of table %s on cell %s that no move has copied: give the table the rule that it had at the cutover, such as `local`",
			table.Name, purge.CellName)
	})
}
