package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// journal/progress.md has the measurements behind these constants.
const (
	// The shortest duration is that between cells with spare cores.
	maxBytesPerSecond = 80 << 20
	maxRowsPerSecond  = 200_000
	minFixedSeconds   = 1
	// The longest one has the throttle at its minimum. slowdownFactor adds the verification and the vacuum.
	minRowsPerSecond = 25_000
	slowdownFactor   = 1.6
	maxFixedSeconds  = 15
	// The WAL has the rows, and a record for each index entry, which is walBytesPerIndexByte times the entry's size on disk.
	walBytesPerIndexByte = 3
)

// indexSizesSQL adds a partition's indexes to its root. pg_relation_size would wait for a migration's lock, so it uses the statistics of such an index.
const indexSizesSQL = `WITH locked AS (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock')
	SELECT coalesce(pg_partition_root(indrelid), indrelid)::oid,
		sum(CASE WHEN indexrelid IN (SELECT * FROM locked) THEN greatest(relpages, 0) * 8192::int8 ELSE coalesce(pg_relation_size(indexrelid), 0) END)::int8
	FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid WHERE relkind = 'i' AND relpersistence <> 't' AND indrelid >= 16384 GROUP BY 1`

const retainedWALSQL = `SELECT pg_size_bytes(current_setting('max_wal_size')) + pg_size_bytes(current_setting('wal_keep_size'))`

// addEstimates adds the range of the duration, and what the target needs, to a plan that has its sizes.
func (r *run) addEstimates(ctx context.Context, plan *cellshiftv1.Plan) error {
	byteCount, rowCount := float64(plan.GetBytes()), float64(plan.GetRows())
	plan.EstimatedSeconds = minFixedSeconds + max(byteCount/maxBytesPerSecond, rowCount/maxRowsPerSecond)
	plan.MaxEstimatedSeconds = maxFixedSeconds + slowdownFactor*max(byteCount/throttle.MinBytesPerSecond, rowCount/minRowsPerSecond)
	sourceIndexBytes, err := readIndexBytes(ctx, r.Source)
	if err != nil {
		return err
	}
	// The tenant has the same share of each source table's indexes as of its rows.
	var indexBytes int64
	for _, table := range listTables(r.SourceSchema, tenancy.KindOwned) {
		indexBytes += r.getTenantFraction(table, sourceIndexBytes[table.OID])
	}
	plan.TargetBytes, plan.TargetWalBytes = plan.GetBytes()+indexBytes, plan.GetBytes()+walBytesPerIndexByte*indexBytes
	if err := r.Target.Use(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, retainedWALSQL).Scan(&plan.TargetPeakWalBytes) }); err != nil {
		return fmt.Errorf("read max_wal_size: %w", err)
	}
	plan.TargetPeakWalBytes = min(plan.GetTargetPeakWalBytes(), plan.GetTargetWalBytes())
	if !r.Thorough {
		return nil
	}
	if err := r.addTiledLoads(ctx, plan); err != nil {
		return err
	}
	return r.beginPreparation(ctx, plan, sourceIndexBytes)
}

// readIndexBytes returns the size of each table's indexes, by the table's OID.
func readIndexBytes(ctx context.Context, pool *pg.Pool) (map[uint32]int64, error) {
	indexBytes := map[uint32]int64{}
	err := pool.Use(ctx, func(conn *pgx.Conn) error {
		var oid uint32
		var byteCount int64
		rows, _ := conn.Query(ctx, indexSizesSQL)
		_, err := pgx.ForEachRow(rows, []any{&oid, &byteCount}, func() error {
			indexBytes[oid] = byteCount
			return nil
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the sizes of the indexes: %w", err)
	}
	return indexBytes, nil
}
