package infer

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// findEmptyLookupTables sets isEmptyLookupTable. Migrations fill a lookup table, so an empty one is more likely to get its rows from tenants.
func (inference *inference) findEmptyLookupTables(ctx context.Context, querier pg.Querier) error {
	for _, current := range inference.listNodes() {
		if current.kind != tenancy.KindReference {
			continue
		}
		if err := querier.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM "+current.GetRelation()+")").Scan(&current.isEmptyLookupTable); err != nil {
			return fmt.Errorf("look for a row of table %s: %w", current.Name, err)
		}
	}
	return nil
}
