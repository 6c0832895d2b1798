package tile

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/heapscan"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// minSavedCost is the number of page reads and writes per row that justify the spill.
	minSavedCost = 0.2
	// maxCostRatio bounds the cost of the tiled load, relative to that of the direct one.
	maxCostRatio = 0.8
	// minRowCount is the size below which even a page read for each row and index takes only seconds.
	minRowCount = 10_000
	// maxPagesPerRow bounds the sequential reads of the source for each of the tenant's rows.
	maxPagesPerRow = 8
	// segmentFill leaves space in the spill for a segment that has more of the tenant's rows than the average.
	segmentFill = 0.8
	// recordOverheadBytes estimates what a row's record has in the spill besides the row: its sort key and the text of its key.
	recordOverheadBytes = spill.HeaderBytes + 30
)

// Plan is the order of one table's load.
type Plan struct {
	// SegmentCount applies to the table, or to each of its partitions. TileCount applies to each segment.
	SegmentCount, TileCount int
	// SpillBytes is the expected size of one segment's spill.
	SpillBytes int64
	// RandomIndexes has their names, the largest first.
	RandomIndexes []string
	// DirectCost and TiledCost are the expected page reads and writes per row on the target.
	DirectCost, TiledCost float64

	isBinary bool
	sliced   []slicedIndex
}

// Request describes a table to PlanTable.
type Request struct {
	Source, Target *pg.Pool
	Table          *transfer.Table
	// RowCount is the estimated number of the tenant's rows.
	RowCount      int64
	MaxSpillBytes int64
}

// PlanTable returns nil if the table is better loaded in the source's order. It reads no row unless the table's indexes exceed the target's memory.
func PlanTable(ctx context.Context, request Request) (*Plan, error) {
	table := request.Table
	// In a tree, most rows would precede their parents, each of which then needs a record.
	if request.RowCount < max(minRowCount, table.Source.GetEstimatedBytes()/pageBytes/maxPagesPerRow) || request.MaxSpillBytes <= 0 || table.Source.DependsOnRowOrder || table.Target.DependsOnRowOrder ||
		!(heapscan.Table{Table: table}).IsSupported() || slices.Contains(table.Ancestors, table) {
		return nil, nil
	}
	plan, err := request.planTable(ctx)
	if err != nil {
		return nil, fmt.Errorf("plan the tiles of %s: %w", table.GetName(), err)
	}
	return plan, nil
}

// memorySQL takes effective_cache_size as the operator's statement of the server's memory.
const memorySQL = `SELECT buffers / $1, greatest(buffers, pg_size_bytes(current_setting('effective_cache_size'))) / $1
	FROM CAST(pg_size_bytes(current_setting('shared_buffers')) AS float8) buffers`

func (request Request) planTable(ctx context.Context) (*Plan, error) {
	var load load
	err := request.Target.Use(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, memorySQL, pageBytes).Scan(&load.bufferPages, &load.memoryPages)
	})
	if err != nil {
		return nil, err
	}
	indexes, partitionFraction, err := request.readIndexes(ctx)
	var pageCount float64
	for _, index := range indexes {
		pageCount += index.residentPages + index.tenantPages
	}
	if err != nil || pageCount <= cacheFraction*load.memoryPages {
		return nil, err
	}
	random, err := request.classifyIndexes(ctx, indexes, &load)
	if err != nil || len(random) == 0 {
		return nil, err
	}
	slices.SortStableFunc(random, func(left, right randomIndex) int { return cmp.Compare(right.pageCount, left.pageCount) })
	plan := &Plan{TileCount: 1, isBinary: request.Table.IsCopiedInBinary()}
	for _, index := range random {
		load.randomPages, plan.RandomIndexes = append(load.randomPages, index.pageCount), append(plan.RandomIndexes, index.name)
	}
	load.rowCount = partitionFraction * float64(request.RowCount)
	rowBytes := float64(request.Table.Source.GetEstimatedBytes()) / float64(max(1, request.Table.Source.GetEstimatedRows()))
	spillBytes := load.rowCount * (rowBytes + recordOverheadBytes)
	load.segmentCount = math.Ceil(max(spillBytes, load.rowCount*heapscan.SpillBytesPerRow) / segmentFill / float64(request.MaxSpillBytes))
	plan.SegmentCount, plan.SpillBytes, plan.DirectCost = int(load.segmentCount), int64(spillBytes/load.segmentCount), load.getCost(nil)
	var sliceCounts []float64
	sliceCounts, plan.TiledCost = load.chooseSliceCounts(nil)
	spillCost := 2 * rowBytes / pageBytes
	if countMisses(load.randomPages, 0, cacheFraction*load.memoryPages) < minSavedCost/2 || plan.TiledCost > min(maxCostRatio*plan.DirectCost, plan.DirectCost-minSavedCost-spillCost) {
		return nil, nil
	}
	for position, sliceCount := range sliceCounts {
		plan.sliced = append(plan.sliced, slicedIndex{key: random[position].key, bounds: random[position].sample.getQuantiles(int(sliceCount))})
		plan.TileCount *= int(sliceCount)
	}
	return plan, nil
}
