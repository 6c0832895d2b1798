package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

type columnName struct {
	tableOID uint32
	name     string
}

// targetCatalog holds what the conflict checks need beyond tenancy.Schema.
type targetCatalog struct {
	indexedColumns map[columnName]bool
	// mayHaveCopy is false if no move has left rows of the tenant, so that no owner needs to be resolved.
	mayHaveCopy bool
	// coReplicated is the result of fence.ListCoReplicatedTenants.
	coReplicated []domain.TenantKey
}

// loadTargetCatalog has the form of a check so that it runs concurrently with checkRemap.
func (r *run) loadTargetCatalog(ctx context.Context) ([]*problem, error) {
	r.catalog = &targetCatalog{}
	return nil, r.sessions.useSession(ctx, func(current session) (err error) {
		r.catalog.indexedColumns, err = listIndexedColumns(ctx, current.target)
		if err != nil {
			return err
		}
		status, err := fence.GetStatus(ctx, current.target, r.Tenant)
		if err != nil {
			return err
		}
		r.catalog.mayHaveCopy = status.State != fence.StateForeign || status.HasRetainedRows
		r.catalog.coReplicated, err = fence.ListCoReplicatedTenants(ctx, current.source, current.target, r.Tenant)
		return err
	})
}

// listIndexedColumns returns the columns that lead a valid index which covers all their non-NULL values.
func listIndexedColumns(ctx context.Context, q pg.Querier) (map[columnName]bool, error) {
	rows, _ := q.Query(ctx, `
		SELECT i.indrelid, (SELECT attname FROM pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[0])
		FROM pg_index i
		WHERE i.indisvalid AND i.indkey[0] > 0
		  AND (i.indpred IS NULL OR pg_get_expr(i.indpred, i.indrelid) = format('(%s IS NOT NULL)', pg_get_indexdef(i.indexrelid, 1, false)))`)
	indexed := map[columnName]bool{}
	var column columnName
	if _, err := pgx.ForEachRow(rows, []any{&column.tableOID, &column.name}, func() error {
		indexed[column] = true
		return nil
	}); err != nil {
		return nil, fmt.Errorf("list indexed columns: %w", err)
	}
	return indexed, nil
}
