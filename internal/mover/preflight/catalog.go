package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// partitionIndexesSQL lists the unique indexes and exclusion constraints that were created on a
// partition alone, which tenancy.Table does not have.
const partitionIndexesSQL = `
SELECT pg_partition_root(i.indrelid)::oid, n.nspname, t.relname, c.relname, i.indnullsnotdistinct, i.indisexclusion,
       COALESCE(pg_get_expr(i.indpred, i.indrelid), ''),
       ARRAY(SELECT pg_get_indexdef(i.indexrelid, k, false)
                    || CASE WHEN i.indcollation[k - 1] IN (0, 100) THEN '' ELSE ' COLLATE ' || i.indcollation[k - 1]::regcollation END
             FROM generate_series(1, i.indnkeyatts) k ORDER BY k),
       ARRAY(SELECT COALESCE((SELECT format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname)
                              FROM pg_constraint x JOIN pg_operator o ON o.oid = x.conexclop[k]
                              WHERE x.conrelid = i.indrelid AND x.conindid = i.indexrelid), '=')
             FROM generate_series(1, i.indnkeyatts) k ORDER BY k)
FROM pg_class t
JOIN pg_namespace n ON n.oid = t.relnamespace
JOIN pg_index i ON i.indrelid = t.oid AND (i.indisunique OR i.indisexclusion) AND i.indisready AND i.indislive
JOIN pg_class c ON c.oid = i.indexrelid AND NOT c.relispartition
WHERE t.relispartition
ORDER BY 2, 3, 4`

type partitionIndex struct {
	tenancy.UniqueIndex
	partition tenancy.TableName
}

type columnName struct {
	tableOID uint32
	name     string
}

// targetCatalog holds what the conflict checks need beyond tenancy.Schema.
type targetCatalog struct {
	partitionIndexes map[uint32][]partitionIndex
	indexedColumns   map[columnName]bool
	// mayHaveCopy is false if no move has left rows of the tenant, so that no owner needs to be resolved.
	mayHaveCopy bool
}

// loadTargetCatalog has the form of a check so that it runs concurrently with checkRemap.
func (r *run) loadTargetCatalog(ctx context.Context) ([]*problem, error) {
	r.catalog = &targetCatalog{partitionIndexes: map[uint32][]partitionIndex{}}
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
		rows, _ := current.target.Query(ctx, partitionIndexesSQL)
		var rootOID uint32
		var index partitionIndex
		if _, err := pgx.ForEachRow(rows, []any{&rootOID, &index.partition.Schema, &index.partition.Name, &index.Name,
			&index.NullsNotDistinct, &index.Exclusion, &index.Predicate, &index.Expressions, &index.Operators}, func() error {
			r.catalog.partitionIndexes[rootOID] = append(r.catalog.partitionIndexes[rootOID], index)
			return nil
		}); err != nil {
			return fmt.Errorf("list the indexes of partitions: %w", err)
		}
		return nil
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
