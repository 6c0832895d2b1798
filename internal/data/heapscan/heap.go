package heapscan

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	pageBytes = 8192
	// maxRangeRowCount bounds the keys and hashes that one range keeps in memory.
	maxRangeRowCount = 64 << 10
	// maxRangeChunkCount bounds the pages of a range that has few of the tenant's rows, as a multiple of the chunk size.
	maxRangeChunkCount = 8
	// rangesPerCache keeps a range in shared_buffers between the statements that read it, beside those of the other streams.
	rangesPerCache = 32
)

// heapsSQL lists the leaves of table $1. Their names put them in one order on both cells.
const heapsSQL = `
	WITH RECURSIVE tree(oid) AS (
		SELECT $1::oid UNION ALL SELECT inhrelid FROM tree JOIN pg_partitioned_table ON partrelid = tree.oid JOIN pg_inherits ON inhparent = tree.oid)
	SELECT oid::regclass::text AS name, oid, coalesce(pg_relation_filenode(oid), 0), coalesce(pg_relation_size(oid), 0) / current_setting('block_size')::int,
		relam = (SELECT oid FROM pg_am WHERE amname = 'heap') AND has_table_privilege(oid, 'SELECT') AND NOT row_security_active(oid)
	FROM tree JOIN pg_class USING (oid) WHERE relkind <> 'p' ORDER BY relname, oid`

// layout is the storage of one table on one cell.
type layout struct {
	side  transfer.Side
	heaps []transfer.Heap
	// isReadable is false if a leaf cannot be read by page ranges.
	isReadable                bool
	pageCount, cachePageCount int64
}

func readLayout(ctx context.Context, pool *pg.Pool, side transfer.Side) (layout, error) {
	result := layout{side: side, isReadable: true}
	err := pool.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, heapsSQL, pgx.QueryExecModeExec, side.OID) // ForEachRow reports the error.
		var heap transfer.Heap
		var isReadable bool
		if _, err := pgx.ForEachRow(rows, []any{&heap.Name, &heap.OID, &heap.FileNode, &heap.PageCount, &isReadable}, func() error {
			result.heaps, result.isReadable = append(result.heaps, heap), result.isReadable && isReadable
			result.pageCount += int64(heap.PageCount)
			return nil
		}); err != nil {
			return err
		}
		return conn.QueryRow(ctx, "SELECT pg_size_bytes(current_setting('shared_buffers')) / current_setting('block_size')::int", pgx.QueryExecModeExec).Scan(&result.cachePageCount)
	})
	if err != nil {
		return layout{}, fmt.Errorf("list the heaps of %s: %w", side.Name, err)
	}
	return result, nil
}

// getRangePageCount returns the size of a range that has about rangeRowCount rows, if rowCount rows are spread evenly.
func (layout layout) getRangePageCount(rangeRowCount, rowCount, chunkBytes int64) int64 {
	pageCount := int64(float64(layout.pageCount) * float64(rangeRowCount) / float64(max(1, rowCount)))
	return max(1, min(pageCount, maxRangeChunkCount*chunkBytes/pageBytes, layout.cachePageCount/rangesPerCache))
}

// divideRange returns consecutive ranges of pageCount pages. The last one keeps the End of whole.
func divideRange(whole transfer.PageRange, pageCount int64) (parts []transfer.PageRange) {
	for whole.GetPageCount() > pageCount {
		part := whole
		part.End = whole.First + uint32(pageCount) //nolint:gosec // The sum is below whole.End.
		parts, whole.First = append(parts, part), part.End
	}
	return append(parts, whole)
}
