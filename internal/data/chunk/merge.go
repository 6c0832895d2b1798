package chunk

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

// A range of a random key, such as a UUID, has rows on most of a table's pages, so the table is
// read about once per chunk. Larger chunks then take little longer. See journal/chunk-bounds.md.
const (
	// minScanCount is the number of such ranges that is not reduced further. Their concurrent scans share their reads.
	minScanCount = 2
	// maxMergeFactor bounds a merged range, as a multiple of the chunk size.
	maxMergeFactor = 8
	// A table below minScannedBytes, or below half of shared_buffers, stays cached between its scans.
	minScannedBytes = 128 << 20
	// minPageFraction is the share of the pages that one range must read, for a merge to more than halve the reads.
	minPageFraction = 0.25
	// sampledPageCount is the number of pages from which isScatteredSQL estimates.
	sampledPageCount = 256
	pageBytes        = 8192
)

// isScatteredSQL yields whether a range has rows on @share@ of the table's pages. The planner's cost cannot tell, since it
// takes a key for random whose runs are merely out of order, as after a parallel load or with several sequence shares.
const isScatteredSQL = `SELECT @table_bytes@ > pg_size_bytes(current_setting('shared_buffers')) / 2 AND (
	SELECT coalesce(avg(is_read::int) >= @share@, false) FROM (
		SELECT bool_or(@is_in_range@) AS is_read FROM @table@ @alias@ TABLESAMPLE SYSTEM (@percent@) GROUP BY @alias@.tableoid, (@alias@.ctid::text::point)[0]) pages)`

// mergeScans merges consecutive ranges if each of them would read much of the table.
func (planner planner) mergeScans(ctx context.Context, querier pg.Querier, ranges []transfer.Range) ([]transfer.Range, error) {
	table := planner.table
	if len(ranges) <= minScanCount || !table.KeyIsUnique || table.GetEstimatedBytes() < minScannedBytes || table.HasManyPartitions() {
		return ranges, nil
	}
	var isScattered bool
	if err := querier.QueryRow(ctx, pg.FormatSQL(isScatteredSQL, pg.Operands{
		"table": table.GetRelation(), "alias": transfer.Alias, "is_in_range": ranges[len(ranges)/2].GetPredicate(table, transfer.Alias),
		"share":       fmt.Sprint(max(minPageFraction, 2/float64(len(ranges)))), // Twice what an ascending key has.
		"table_bytes": fmt.Sprint(table.GetEstimatedBytes()), "percent": fmt.Sprint(100 * float64(sampledPageCount*pageBytes) / float64(table.GetEstimatedBytes())),
	}), pgx.QueryExecModeExec).Scan(&isScattered); err != nil {
		return nil, fmt.Errorf("sample the pages of a range: %w", err)
	}
	if !isScattered {
		return ranges, nil
	}
	mergedCount := max(minScanCount, (len(ranges)+maxMergeFactor-1)/maxMergeFactor)
	merged := make([]transfer.Range, mergedCount)
	for index := range merged {
		merged[index] = ranges[index*len(ranges)/mergedCount]
		merged[index].Upper = ranges[(index+1)*len(ranges)/mergedCount-1].Upper
	}
	return merged, nil
}

// getPlannedChunkBytes returns the size of the table's chunks, which exceeds the chunk size after mergeScans. It requires tracker.mutex.
func (state *tableState) getPlannedChunkBytes() int64 {
	chunkBytes := state.planner.chunkBytes
	if state.table.Source.GetEstimatedBytes() < minScannedBytes {
		return chunkBytes
	}
	return min(max(chunkBytes, state.estimatedRows*getRowBytes(state.table.Source)/int64(len(state.chunks))), maxMergeFactor*chunkBytes)
}
