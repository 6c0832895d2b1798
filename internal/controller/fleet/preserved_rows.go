package fleet

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/pg"
)

// preservedRowSources select the records of the schema cellshift that can hold the only version of a tenant's row, and that only an operator deletes.
var preservedRowSources = []string{
	"cellshift.copy_audit_difference WHERE old_rows IS NOT NULL AND restore_state <> 'restored'",
	"cellshift.global_trigger_write WHERE NOT is_owner",
}

// checkNoPreservedRows fails if the removal would drop one of preservedRowSources.
func checkNoPreservedRows(ctx context.Context, s session) error {
	for _, source := range preservedRowSources {
		var recordCount int64
		var tenant string
		switch err := s.QueryRow(ctx, "SELECT count(*), coalesce(min(tenant), '') FROM "+source).Scan(&recordCount, &tenant); {
		case pg.HasCode(err, pgerrcode.UndefinedTable):
		case err != nil:
			return fmt.Errorf("count the preserved rows: %w", err)
		case recordCount > 0:
			return authority.NewError(authority.ErrInvalidState, "it preserves %d rows that their owners may have lost, such as those of tenant %q, and --force is not given: "+
				"check them with `SELECT * FROM %s`, and delete them first", recordCount, tenant, source)
		}
	}
	return nil
}
