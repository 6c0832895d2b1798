package cleanup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

// journal/purge-wal.md has the measurements.
const (
	pageBytes = 8192
	// A table is deleted in physical order if one in maxPagesPerOwnedPage of sampledPageCount pages has a row of the tenant.
	sampledPageCount, maxPagesPerOwnedPage = 128, 4
	// maxUnprunedRangeCount bounds the queue of pageRanges. An older range is left to the vacuum.
	maxUnprunedRangeCount = 256
	horizonPollInterval   = 100 * time.Millisecond
)

const heapPagesSQL = `SELECT max(size) / $2, sum(size)::int8 / $2
	FROM (SELECT pg_relation_size(relid) FROM pg_partition_tree($1::oid) WHERE level > 0 UNION ALL SELECT pg_relation_size($1::oid)) relation(size)`

const densitySQL = `SELECT coalesce(count(*) FILTER (WHERE is_owned) * @max_ratio@ >= nullif(count(*), 0), false) FROM (
	SELECT bool_or(@is_owned@) FROM @table@ @alias@ TABLESAMPLE SYSTEM (@percent@) GROUP BY @alias@.tableoid, (@alias@.ctid::text::point)[0]) pages(is_owned)`

const nextXIDSQL = "SELECT pg_snapshot_xmax(pg_current_snapshot())::xid::text"

// isPrunableSQL is true if no snapshot, and no standby, can see a row that a transaction before $1 has deleted. A vacuum's own snapshot does not count.
const isPrunableSQL = `SELECT age($1::text::xid) >= ALL (SELECT coalesce(age(xmin), age($1::text::xid)) FROM (
	SELECT backend_xmin FROM pg_stat_activity WHERE coalesce(datname = current_database(), true) AND pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum)
	UNION ALL SELECT xmin FROM pg_replication_slots) holders(xmin))`

// getOwnerCheckSQL can use no index, so that the planner reads a page range and looks up each row's parents.
func getOwnerCheckSQL(side transfer.Side) string {
	return "(" + side.GetOwnerExpression(transfer.Alias) + " = " + pg.QuoteLiteral(side.Tenant) + ") IS TRUE"
}

// planPageRanges returns FROM and WHERE clauses for consecutive page ranges of all tenants' rows, or none if few pages have
// a row of the tenant. A range has the same page numbers in every partition.
func (purge Purge) planPageRanges(ctx context.Context, side transfer.Side) (ranges []string, err error) {
	if side.HasManyPartitions() {
		return nil, nil
	}
	var maxPageCount, totalPageCount int64
	var isDense bool
	if err := purge.Pool.Use(ctx, func(conn *pgx.Conn) error {
		if err := conn.QueryRow(ctx, heapPagesSQL, side.OID, pageBytes).Scan(&maxPageCount, &totalPageCount); err != nil {
			return err
		}
		return conn.QueryRow(ctx, pg.FormatSQL(densitySQL, pg.Operands{
			"table": side.GetRelation(), "alias": transfer.Alias, "is_owned": getOwnerCheckSQL(side),
			"max_ratio": fmt.Sprint(maxPagesPerOwnedPage), "percent": fmt.Sprint(min(100, 100*sampledPageCount/float64(max(1, totalPageCount)))),
		}), pgx.QueryExecModeExec).Scan(&isDense)
	}); err != nil {
		return nil, fmt.Errorf("sample the pages of %s: %w", side.Name, err)
	}
	// The estimate includes the TOAST values.
	step := max(1, maxPageCount*deletedChunkBytes/max(1, side.GetEstimatedBytes(), totalPageCount*pageBytes))
	for first := int64(0); isDense && first < maxPageCount; first += step {
		ranges = append(ranges, fmt.Sprintf("FROM %s %s WHERE %[2]s.ctid >= '(%d,0)' AND %[2]s.ctid < '(%[4]d,0)'", side.GetRelation(), transfer.Alias, first, first+step))
	}
	return ranges, nil
}

// pruner reads each page range again, as soon as no snapshot can see its deleted rows. The server then prunes the pages
// while they are still dirty. After the next checkpoint, that would log another image of each.
type pruner struct {
	pool  *pg.Pool
	mutex sync.Mutex
	queue []unprunedRange
}

type unprunedRange struct {
	fromSQL string
	// nextXID follows the transaction that has deleted the rows.
	nextXID string
}

// addRange must follow the commit of the range's deletion.
func (pruner *pruner) addRange(ctx context.Context, fromSQL string) error {
	return pruner.pool.Use(ctx, func(conn *pgx.Conn) error {
		added := unprunedRange{fromSQL: fromSQL}
		if err := conn.QueryRow(ctx, nextXIDSQL).Scan(&added.nextXID); err != nil {
			return err
		}
		pruner.mutex.Lock()
		pruner.queue = append(pruner.queue[max(0, len(pruner.queue)+1-maxUnprunedRangeCount):], added)
		pruner.mutex.Unlock()
		_, err := pruner.pruneRanges(ctx, conn)
		return err
	})
}

// finishRanges waits at most snapshotTimeout for the ranges that are left.
func (pruner *pruner) finishRanges(ctx context.Context) (err error) {
	for deadline, isDone := time.Now().Add(snapshotTimeout), len(pruner.queue) == 0; !isDone && err == nil && time.Now().Before(deadline); {
		err = pruner.pool.Use(ctx, func(conn *pgx.Conn) (err error) {
			isDone, err = pruner.pruneRanges(ctx, conn)
			return err
		})
		if !isDone && err == nil {
			err = pg.Sleep(ctx, horizonPollInterval)
		}
	}
	return err
}

// pruneRanges reads the oldest ranges while they can be pruned, and reports whether none is left.
func (pruner *pruner) pruneRanges(ctx context.Context, conn *pgx.Conn) (isDone bool, err error) {
	pruner.mutex.Lock()
	defer pruner.mutex.Unlock()
	for ; len(pruner.queue) > 0; pruner.queue = pruner.queue[1:] {
		var isPrunable bool
		if err = conn.QueryRow(ctx, isPrunableSQL, pruner.queue[0].nextXID).Scan(&isPrunable); err == nil && isPrunable {
			_, err = conn.Exec(ctx, "SELECT count(*) "+pruner.queue[0].fromSQL)
		}
		if err != nil {
			return false, fmt.Errorf("prune the deleted rows: %w", err)
		}
		if !isPrunable {
			return false, nil
		}
	}
	return true, nil
}
