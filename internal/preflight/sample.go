package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// tablesPerSample is the number of tables that share one transaction of checkSample.
	tablesPerSample = 32
	// minSampledRowCount is the size of a tenant below which its copy finds a refused row as soon as a sample would.
	minSampledRowCount = 100_000
)

// checkSample copies a few rows of each table to the target, in transactions that it rolls back.
func (r *run) checkSample(ctx context.Context) ([]*problem, error) {
	applier := &transfer.Applier{Catalog: transfer.NewCatalog(r.SourceSchema, r.TargetSchema, r.Tenant), Source: r.Source, Target: r.Target}
	var tables []*transfer.Table
	for _, table := range applier.Catalog.Owned {
		if size := r.sizes[table.Source.Table]; size.rowCount > 0 {
			tables = append(tables, table)
		}
	}
	if !r.Thorough && r.countTenantRows() < minSampledRowCount {
		return nil, nil
	}
	applier.Catalog.SetMapping(r.mapping)
	applier.Catalog.SetExpressionContexts(r.targetContexts)
	batches := batchByLocks(tables, tablesPerSample, func(table *transfer.Table) *tenancy.Table { return table.Source.Table })
	return collectProblems(ctx, batches, func(ctx context.Context, tables []*transfer.Table) ([]*problem, error) {
		var refused []*transfer.DataError
		err := r.sessions.useCapacity(ctx, func() (err error) {
			refused, err = applier.CopySample(ctx, tables)
			return err
		})
		if pg.HasCode(err, pgerrcode.UniqueViolation, pgerrcode.ExclusionViolation, pgerrcode.DeadlockDetected, pgerrcode.LockNotAvailable, pgerrcode.QueryCanceled) {
			return nil, nil // Other checks report collisions, and the copy resolves the rest.
		}
		if err != nil {
			return nil, fmt.Errorf("copy a sample of the tenant's rows: %w", err)
		}
		problems := make([]*problem, len(refused))
		for index, dataError := range refused {
			problems[index] = newBlocker("sample", fmt.Sprintf("cell %s does not accept %s", r.TargetName, dataError), "change the row on the source, or the table on the target")
			// The application's function may read other rows of the tenant, which the sample lacks.
			if r.targetContexts[dataError.Table.Target.OID].CallsApplicationCode && pg.IsDataError(dataError) {
				problems[index].Blocking = false
			}
		}
		return problems, nil
	})
}
