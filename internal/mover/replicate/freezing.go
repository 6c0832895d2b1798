package replicate

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/mover/vacuum"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	freezeCheckInterval = time.Second
	// minFrozenBytes is the growth of a table between two of its vacuums, each of which invalidates the table's plans in every session.
	minFrozenBytes = 128 << 20
	// maxScannedPagesPerPage bounds the pages that a vacuum reads for each new one. The others are those that the residents have changed.
	maxScannedPagesPerPage = 4
)

// unfrozenTablesSQL lists the tables $1, or their partitions, that have grown by $2 bytes since their last vacuum, and by one in $3 of the pages that a vacuum reads.
const unfrozenTablesSQL = `
	SELECT oid::regclass::text FROM (
		SELECT oid, relallvisible * current_setting('block_size')::float8 AS visible_bytes, CASE WHEN inserted_count > 0 THEN pg_relation_size(oid) END AS byte_count,
			inserted_count::float8 / greatest(pg_stat_get_live_tuples(oid), reltuples, inserted_count, 1) AS new_fraction
		FROM pg_class, pg_stat_get_ins_since_vacuum(oid) inserted_count WHERE relkind = 'r' AND coalesce(pg_partition_root(oid), oid) = ANY ($1::oid[]) OFFSET 0
	) tables WHERE byte_count * new_fraction >= greatest($2::float8, (byte_count - visible_bytes) / $3::float8)`

// freezeDuringCopy vacuums the new pages of the large tables while they are still dirty. After the next checkpoint, the first
// read or vacuum of each would log its image, and write it again. See journal/freezing.md.
func (run *run) freezeDuringCopy(ctx context.Context) error {
	var relations []uint32
	for _, table := range run.applier.Catalog.Owned {
		// A restarted mover has no estimate.
		rowCount, hasEstimate := run.estimatedRows[table.GetName()]
		if table.Source.GetEstimatedBytes() >= minFrozenBytes && (!hasEstimate || rowCount >= chunk.GetChunkRowCount(table.Source.Table, minFrozenBytes)) {
			relations = append(relations, table.Target.OID)
		}
	}
	// The copy of other tables needs the rest of the WAL rate.
	runner := vacuum.Runner{DSN: run.target.DSN, Throttle: run.throttle, WALFraction: 0.5, HasLockWaiter: run.target.HasTableLockWaiter}
	for len(relations) > 0 && pg.Sleep(ctx, freezeCheckInterval) == nil && run.tracker.GetPhase() == cellshiftv1.Phase_PHASE_COPYING {
		var tableNames []string
		if err := run.target.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
			rows, _ := conn.Query(ctx, unfrozenTablesSQL, relations, minFrozenBytes, maxScannedPagesPerPage) // CollectRows reports the error.
			tableNames, err = pgx.CollectRows(rows, pgx.RowTo[string])
			return err
		}); err != nil {
			return fmt.Errorf("list the tables to freeze on %s: %w", run.target.Name, err)
		}
		for _, tableName := range tableNames {
			// The option FREEZE would also read every page of the residents that is visible but not frozen.
			err := runner.RunStatement(ctx, "SET vacuum_freeze_min_age = 0; SET vacuum_freeze_table_age = 2000000000; SET vacuum_multixact_freeze_table_age = 2000000000;"+transfer.CompressWALSQL,
				"VACUUM (SKIP_LOCKED, INDEX_CLEANUP off, TRUNCATE false, PARALLEL 0) "+tableName)
			if err != nil && ctx.Err() == nil {
				run.Logger.Warn("the copied rows were not frozen", "table", tableName, "error", err)
			}
		}
	}
	return nil
}
