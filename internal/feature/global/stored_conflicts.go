package global

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
)

// CheckStoredConflicts returns an error while the cell has a write to a departed tenant that a deletion's trigger has made under format version 5.
// That version compared them with the owner's writes. One that it had yet to compare counts too, since only this cell may have it.
func CheckStoredConflicts(ctx context.Context, cell pg.Querier) error {
	var conflictCount int
	var example string
	err := cell.QueryRow(ctx, `SELECT count(*), coalesce(min(format('%s of tenant %s', table_name, tenant)), '') FROM cellshift.global_trigger_write WHERE NOT is_owner`).
		Scan(&conflictCount, &example)
	if err != nil {
		return fmt.Errorf("count the rows of cellshift.global_trigger_write: %w", err)
	} else if conflictCount > 0 {
		return fmt.Errorf("conflict: the triggers of global deletions have made %d writes to departed tenants that their owners may lack, such as to %s; "+
			"read them in cellshift.global_trigger_write WHERE NOT is_owner, repeat on the owner those that it needs, and delete them", conflictCount, example)
	}
	return nil
}
