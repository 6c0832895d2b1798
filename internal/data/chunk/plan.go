// Package chunk divides a tenant's tables into key ranges, called chunks, and tracks
// each chunk from its copy to its verification. The record of a chunk lives on the target
// and commits with its rows, so a crash loses only the chunks in flight. A large table is instead
// copied and verified in physical order, by package heapscan, which then marks its chunks.
package chunk

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// DefaultChunkBytes keeps a chunk's snapshot, and the changes that wait for it, below a second.
	DefaultChunkBytes = 16 << 20
	// samplesPerChunk is the number of sampled rows of average size between two chunk boundaries.
	samplesPerChunk = 200
	// minSampledPagesPerChunk applies to narrow rows. TABLESAMPLE SYSTEM selects whole pages, and one page can hold samplesPerChunk rows.
	minSampledPagesPerChunk = 8
	defaultRowBytes         = 512
)

// PlanRanges returns ranges that cover the whole key space of a table, each holding about chunkBytes of the tenant's
// rows in at most one transfer.PartitionGroup, and the estimated number of those rows, or 0 if it has not counted them.
func PlanRanges(ctx context.Context, pool *pg.Pool, table transfer.Side, chunkBytes int64) (ranges []transfer.Range, rowCount int64, err error) {
	return planner{table: table, chunkBytes: chunkBytes, usesCollations: true}.planTable(ctx, pool)
}

// DivideTableRange divides the rows of all tenants in whole into ranges of chunkBytes.
func DivideTableRange(ctx context.Context, pool *pg.Pool, table transfer.Side, whole transfer.Range, chunkBytes int64) (ranges []transfer.Range, err error) {
	planner := planner{table: table, chunkBytes: chunkBytes, usesCollations: true, weighsAllTenants: true}
	if table.HasMappedKeys() { // The bounds of a range are the source's values.
		return []transfer.Range{whole}, nil
	}
	if whole.Lower == nil && whole.Upper == nil && whole.Partition == nil {
		ranges, _, err = planner.planTable(ctx, pool)
		return ranges, err
	}
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		result, err := planner.divideRange(ctx, conn, whole, planner.getChunkRowCount())
		ranges = result.ranges
		return err
	})
	return ranges, err
}

// planner divides the tenant's rows of one table.
type planner struct {
	table      transfer.Side
	chunkBytes int64
	// usesCollations is false if a range of text would select different rows on the two cells.
	usesCollations   bool
	weighsAllTenants bool
	// expectedRowCount is an estimate of the tenant's rows in the table, or 0.
	expectedRowCount int64
}

// getRangeSQL returns the FROM and WHERE clauses of the weighed rows in keyRange.
func (planner planner) getRangeSQL(keyRange transfer.Range) string {
	if planner.weighsAllTenants {
		return planner.table.GetTableRangeSQL(keyRange)
	}
	return planner.table.GetRangeSQL(keyRange)
}

func (planner planner) isUnordered(column tenancy.Column) bool {
	return !planner.usesCollations && isOrderedByCollation(column)
}

func (planner planner) planTable(ctx context.Context, pool *pg.Pool) (ranges []transfer.Range, rowCount int64, err error) {
	table := planner.table
	if table.GetEstimatedBytes() <= planner.chunkBytes && !table.HasManyPartitions() {
		return []transfer.Range{{}}, 0, nil
	}
	hasUncountedGroup := false
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		groups, err := table.ListPartitionGroups(ctx, conn, slices.DeleteFunc(table.ListPruningColumns(), planner.isUnordered))
		for index := 0; index < len(groups) && err == nil; index++ {
			result := division{ranges: []transfer.Range{{Partition: groups[index].Range}}}
			if groups[index].ByteCount > planner.chunkBytes {
				result, err = planner.divideRange(ctx, conn, result.ranges[0], planner.getChunkRowCount())
			} else if groups[index].ByteCount > 0 {
				hasUncountedGroup = true
			}
			ranges, rowCount = append(ranges, result.ranges...), rowCount+result.rowCount
		}
		return err
	})
	if err != nil {
		return nil, 0, fmt.Errorf("plan chunks of %s: %w", table.Name, err)
	}
	if hasUncountedGroup {
		rowCount = 0
	}
	return ranges, rowCount, nil
}

// division is a range's parts, with estimates of the tenant's rows and bytes in all of them.
type division struct {
	ranges              []transfer.Range
	rowCount, byteCount int64
}

// divideRange weighs every row of the tenant in whole if there are at most maxExactRows, and otherwise a sample.
// A sample reads a share of all tenants' rows, and can miss a few large ones.
func (planner planner) divideRange(ctx context.Context, querier pg.Querier, whole transfer.Range, maxExactRows int64) (division, error) {
	table, best := planner.table, division{ranges: []transfer.Range{whole}}
	rows := weighedRows{fromSQL: planner.getRangeSQL(whole), fraction: 1}
	var err error
	if isTable := whole.Lower == nil && whole.Upper == nil && whole.Partition == nil; isTable && planner.expectedRowCount > 2*maxExactRows {
		best.rowCount = planner.expectedRowCount // The count could read a page for each row, only to reach its limit.
	} else {
		err = querier.QueryRow(ctx, fmt.Sprintf("SELECT count(*), coalesce(sum(size), 0)::int8 FROM (SELECT %s %s LIMIT %d) sizes(size)", getRowSizeSQL(table), rows.fromSQL, maxExactRows+1),
			pgx.QueryExecModeExec).Scan(&best.rowCount, &best.byteCount)
	}
	if best.rowCount > maxExactRows {
		rows.fraction, best.rowCount = planner.getSampleFraction(), 0
		rows.fromSQL = fmt.Sprintf("FROM %s %s TABLESAMPLE SYSTEM (%g) WHERE %s", table.GetRelation(), transfer.Alias, 100*rows.fraction, whole.GetPredicate(table, transfer.Alias))
		if !planner.weighsAllTenants {
			rows.fromSQL += " AND " + table.GetOwnerExpression(transfer.Alias) + " = " + pg.QuoteLiteral(table.Tenant)
		}
	} else if best.byteCount <= planner.chunkBytes {
		return best, err
	}
	orders, err := planner.listOrders(ctx, querier, whole)
	if err != nil {
		return best, err
	}
	for _, order := range orders {
		result, err := planner.findBounds(ctx, querier, whole, order, rows)
		if err != nil {
			return best, err
		}
		if len(result.ranges) > len(best.ranges) {
			best = result
		}
		// A column with few distinct values yields fewer parts than the bytes need.
		if 2*int64(len(result.ranges)) > min(order.maxPartCount, result.byteCount/planner.chunkBytes) {
			break
		}
	}
	best.ranges, err = planner.mergeScans(ctx, querier, best.ranges)
	return best, err
}

// getSampleFraction returns the fraction of the table's pages from which divideRange estimates.
func (planner planner) getSampleFraction() float64 {
	return min(1, max(samplesPerChunk/float64(planner.getChunkRowCount()), minSampledPagesPerChunk*pageBytes/float64(planner.chunkBytes)))
}

// weighedRows selects fraction of the tenant's rows in a range.
type weighedRows struct {
	fromSQL  string
	fraction float64
}

// boundsSQL yields the first key of each part. Rows with equal keys are in one part.
const boundsSQL = `
	SELECT DISTINCT ON (part) bound, row_count, byte_count::int8 FROM (
		SELECT *, floor(preceding_bytes / greatest($1::float8, byte_count / $2::float8)) AS part FROM (
			SELECT {bound} AS bound, row_number() OVER ordered AS position, count(*) OVER () AS row_count, sum(cellshift_size) OVER () AS byte_count,
				coalesce(sum(cellshift_size) OVER (ordered GROUPS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), 0) AS preceding_bytes
			FROM (SELECT {columns}, {size} AS cellshift_size {from} OFFSET 0) {alias} WINDOW ordered AS (ORDER BY {order})
		) weighed
	) parts ORDER BY part, position`

func (planner planner) findBounds(ctx context.Context, querier pg.Querier, whole transfer.Range, order rowOrder, rows weighedRows) (result division, err error) {
	table := planner.table
	whole.Column = order.columnName
	columns := whole.ListColumns(table)
	qualify := func(column tenancy.Column) string { return column.Qualify(transfer.Alias) }
	query := strings.NewReplacer(
		"{bound}", "ARRAY["+transfer.JoinColumns(columns, func(column tenancy.Column) string { return "coalesce(" + qualify(column) + "::text, '')" })+"]",
		"{order}", transfer.JoinColumns(columns, func(column tenancy.Column) string { return qualify(column) + " NULLS FIRST" }),
		"{columns}", transfer.JoinColumns(columns, qualify), "{size}", getRowSizeSQL(table), "{from}", rows.fromSQL, "{alias}", transfer.Alias).Replace(boundsSQL)
	bounds, _ := querier.Query(ctx, query, pgx.QueryExecModeExec, float64(planner.chunkBytes)*rows.fraction, float64(order.maxPartCount))
	result.ranges = []transfer.Range{whole}
	var bound []string
	var rowCount, byteCount int64
	isFirst := true
	_, err = pgx.ForEachRow(bounds, []any{&bound, &rowCount, &byteCount}, func() error {
		// In a multiset's key, the empty string and NULL name the same rows.
		if !isFirst && (order.columnName == "" || bound[0] != "") {
			next := whole
			next.Lower = slices.Clone(bound)
			result.ranges[len(result.ranges)-1].Upper = next.Lower
			result.ranges = append(result.ranges, next)
		}
		isFirst = false
		return nil
	})
	result.rowCount, result.byteCount = int64(math.Round(float64(rowCount)/rows.fraction)), int64(float64(byteCount)/rows.fraction)
	return result, err
}

// getRowSizeSQL returns the approximate size of the selected row. It reads no TOAST value.
func getRowSizeSQL(table transfer.Side) string {
	size := "28::int8" // The tuple's header and its line pointer.
	for _, column := range table.Columns {
		function := "pg_column_size"
		if slices.Contains([]string{"text", "character varying", "bytea"}, column.GetBaseType()) {
			function = "octet_length" // The size before compression.
		}
		if !column.Generated {
			size += fmt.Sprintf(" + coalesce(%s(%s), 0)", function, column.GetBaseValue(transfer.Alias))
		}
	}
	return size
}

func getRowBytes(table transfer.Side) int64 {
	if table.GetEstimatedRows() <= 0 {
		return defaultRowBytes
	}
	return max(1, table.GetEstimatedBytes()/table.GetEstimatedRows())
}

// GetChunkRowCount returns the number of rows of the table's average size in a chunk.
func GetChunkRowCount(table *tenancy.Table, chunkBytes int64) int64 {
	return max(samplesPerChunk, chunkBytes/getRowBytes(transfer.Side{Table: table}))
}

func (planner planner) getChunkRowCount() int64 {
	return GetChunkRowCount(planner.table.Table, planner.chunkBytes)
}
