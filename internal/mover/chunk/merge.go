package chunk

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

// A range of a random key, such as a UUID, has rows on most of a table's pages, so the table is
// read about once per chunk. Larger chunks then take little longer. See journal/chunk-bounds.md.
const (
	// maxScanCount is the number of such ranges that is not reduced further.
	maxScanCount = 4
	// maxMergeFactor bounds a merged range, as a multiple of the chunk size.
	maxMergeFactor = 8
	// A table below minScannedBytes stays cached between its scans.
	minScannedBytes = 128 << 20
	pageBytes       = 8192
)

// mergeScans merges consecutive ranges if each of them would read most of the table.
func (planner planner) mergeScans(ctx context.Context, querier pg.Querier, ranges []transfer.Range) ([]transfer.Range, error) {
	table := planner.table
	if len(ranges) <= maxScanCount || !table.KeyIsUnique || table.GetEstimatedBytes() < minScannedBytes {
		return ranges, nil
	}
	var plans [1]struct {
		Plan struct {
			TotalCost float64 `json:"Total Cost"`
		}
	}
	middle := ranges[len(ranges)/2]
	fromSQL := planner.getRangeSQL(middle)
	if len(table.Parents) > 0 || table.IsAssigned { // The cost must not include the lookups of the rule.
		fromSQL = table.GetTableRangeSQL(middle)
	}
	if err := querier.QueryRow(ctx, "EXPLAIN (FORMAT JSON) SELECT "+transfer.Alias+".* "+fromSQL, pgx.QueryExecModeExec).Scan(&plans); err != nil {
		return nil, fmt.Errorf("estimate the cost of a range: %w", err)
	}
	// The unit of cost is the sequential read of a page.
	if pageCount := float64(table.GetEstimatedBytes() / pageBytes); plans[0].Plan.TotalCost < pageCount*3/4 {
		return ranges, nil
	}
	var merged []transfer.Range
	for parts := range slices.Chunk(ranges, min(maxMergeFactor, (len(ranges)+maxScanCount-1)/maxScanCount)) {
		keyRange := parts[0]
		keyRange.Upper = parts[len(parts)-1].Upper
		merged = append(merged, keyRange)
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
