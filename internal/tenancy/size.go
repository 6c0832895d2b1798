package tenancy

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// sizeSQL yields the rows and bytes of each table in $1. It reads the statistics of a locked table, because pg_relation_size would wait.
const sizeSQL = `
	WITH locked AS MATERIALIZED (SELECT relation FROM pg_catalog.pg_locks WHERE mode = 'AccessExclusiveLock' AND relation IS NOT NULL),
	relation AS MATERIALIZED (
		SELECT oid, relpages, reltuples, reltoastrelid, oid IN (SELECT relation FROM locked) AS is_locked,
			CASE WHEN relispartition THEN pg_catalog.pg_partition_root(oid)::oid ELSE oid END AS root
		FROM pg_catalog.pg_class WHERE relkind = 'r' AND relpersistence <> 't')
	SELECT root,
		sum(CASE WHEN relpages > 0 AND reltuples > 0 THEN (reltuples / relpages * heap_bytes / 8192)::int8
			ELSE coalesce(nullif(pg_catalog.pg_stat_get_live_tuples(oid), 0), heap_bytes / 100) END)::int8,
		sum(heap_bytes + CASE WHEN is_locked OR reltoastrelid = 0 THEN 0 ELSE coalesce(pg_catalog.pg_relation_size(reltoastrelid), 0) END)::int8
	FROM (
		SELECT *, CASE WHEN is_locked THEN greatest(relpages, 0) * 8192::int8 ELSE coalesce(pg_catalog.pg_relation_size(oid), 0) END AS heap_bytes
		FROM relation WHERE (root IN (SELECT pg_catalog.unnest($1::oid[]))) IS TRUE OFFSET 0
	) sizes GROUP BY root`

// ReadSizes updates the estimated sizes of the schema's tables, which are all that changes in a Schema. Others may read them meanwhile.
func (schema *Schema) ReadSizes(ctx context.Context, querier pg.Querier) error {
	tables, oids := map[uint32]*Table{}, []uint32{}
	for _, table := range schema.Tables {
		tables[table.OID], oids = table, append(oids, table.OID)
	}
	rows, _ := querier.Query(ctx, sizeSQL, oids) // ForEachRow reports the error.
	var oid uint32
	var rowCount, byteCount int64
	_, err := pgx.ForEachRow(rows, []any{&oid, &rowCount, &byteCount}, func() error {
		tables[oid].estimatedRows.Store(rowCount)
		tables[oid].estimatedBytes.Store(byteCount)
		return nil
	})
	if err != nil {
		return fmt.Errorf("read table sizes: %w", err)
	}
	return nil
}

// GetEstimatedRows covers all tenants and partitions, as of the last ReadSizes.
func (table *Table) GetEstimatedRows() int64 { return table.estimatedRows.Load() }

// GetEstimatedBytes is the size of the rows of GetEstimatedRows, without indexes.
func (table *Table) GetEstimatedBytes() int64 { return table.estimatedBytes.Load() }
