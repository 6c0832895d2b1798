package preflight

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkSharedKeys refuses a shared table whose key merges rows that the application tells apart. Rows with one key travel together,
// so a move would take a neighbour's rows, or mistake a resident's for the tenant's.
func (r *run) checkSharedKeys(context.Context) (problems []*problem, err error) {
	for _, table := range r.SourceSchema.Tables {
		if (table.IsAssigned || table.Sharing == tenancy.SharingImmutable) && table.KeyIsAmbiguous {
			problems = append(problems, newBlocker("unsupported",
				fmt.Sprintf("shared table %s has no unique key on NOT NULL columns, so a move cannot tell the tenant's rows from the others", table.Name),
				"add a primary key, or make the columns of a unique index NOT NULL"))
		}
		if table.IsAssigned && table.KeyIsDeferrable {
			problems = append(problems, newBlocker("unsupported",
				fmt.Sprintf("shared table %s has a deferrable key, so a move cannot follow the rows of a statement that exchanges their keys", table.Name),
				"create the key's constraint again without DEFERRABLE"))
		}
	}
	return problems, nil
}
