package heapscan

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// See journal/physical-scan.md for the limits.
const (
	sampledPageCount = 256
	// minDensity is the fraction of a table's pages with a row of the tenant, below which an index reads less than a scan.
	minDensity = 1.0 / 4
	// minOrderedDensity replaces it if only a scan keeps an order on which the table's indexes depend.
	minOrderedDensity = 1.0 / 64
	// A sweep requires minSweptDensity on each cell, or else a random key and at most maxPagesPerRow, since key ranges then read a page for each row.
	minSweptDensity, maxPagesPerRow = 1.0 / 16, 4
	// minScatter is the fraction of neighbouring rows whose keys lie in different halves, from which a key counts as random. It is then 0.5.
	minScatter = 0.1
	// A table of up to maxCachedBytes, and half of shared_buffers, stays cached between the reads of its key ranges.
	maxCachedBytes = 128 << 20
)

// sampleSQL yields the density and the scatter.
const sampleSQL = `
	SELECT coalesce(count(DISTINCT page) FILTER (WHERE is_owned)::float8 / nullif(count(DISTINCT page), 0), 0),
		coalesce(avg((is_high <> is_previous_high)::int) FILTER (WHERE is_owned), 0)::float8
	FROM (SELECT *, lag(is_high) OVER (PARTITION BY heap, is_owned ORDER BY position) AS is_previous_high FROM (
		SELECT @alias@.tableoid, @alias@.ctid, concat(@alias@.tableoid, ' ', (@alias@.ctid::text::point)[0]), @is_owned@, @is_high@
		FROM @table@ @alias@ TABLESAMPLE SYSTEM (@percent@)) sampled(heap, position, page, is_owned, is_high)) ordered`

// Table is one table of a move, with what a scan knows of the tenant's part.
type Table struct {
	*transfer.Table
	// RowCount is an estimate of the tenant's rows.
	RowCount   int64
	ChunkBytes int64
	// KeyRanges divide those rows into chunks.
	KeyRanges []transfer.Range
}

// getRangeRowCount returns the number of the tenant's rows that one range should have.
func (table Table) getRangeRowCount() int64 {
	return max(1, min(maxRangeRowCount, table.ChunkBytes/table.getRowBytes()))
}

// getRowBytes includes TOAST values.
func (table Table) getRowBytes() int64 {
	return max(1, table.Source.GetEstimatedBytes()/max(1, table.Source.GetEstimatedRows()))
}

// IsSupported reports whether the schema permits a scan. Only a unique key finds a row that was read twice.
func (table Table) IsSupported() bool {
	return table.Source.KeyIsUnique && table.Target.KeyIsUnique && !table.Source.HasManyPartitions() && !table.Target.HasManyPartitions()
}

// sample describes the tenant's rows in the heaps of one cell.
type sample struct {
	layout
	density     float64
	isScattered bool
}

// readSample has a density of 0 if the cell's heaps cannot be scanned.
func (table Table) readSample(ctx context.Context, pool *pg.Pool, side transfer.Side) (result sample, err error) {
	if result.layout, err = readLayout(ctx, pool, side); err != nil || !result.isReadable {
		return result, err
	}
	var scatter float64
	if err := pool.Use(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, pg.FormatSQL(sampleSQL, pg.Operands{
			"table": side.GetRelation(), "alias": transfer.Alias, "is_owned": "(" + side.GetOwnerExpression(transfer.Alias) + " = " + pg.QuoteLiteral(side.Tenant) + ") IS TRUE",
			"is_high": transfer.Range{Lower: table.KeyRanges[len(table.KeyRanges)/2].Lower}.GetPredicate(side, transfer.Alias),
			"percent": fmt.Sprint(min(100, 100*sampledPageCount/float64(max(1, result.pageCount)))),
		}), pgx.QueryExecModeExec).Scan(&result.density, &scatter)
	}); err != nil {
		return result, fmt.Errorf("sample the pages of %s: %w", side.Name, err)
	}
	result.isScattered = scatter >= minScatter
	return result, nil
}

// IsScanBetter reports whether a scan reads less of the source than the key ranges do, keeps an order that they lose, or is needed by loader, which may be nil.
func (table Table) IsScanBetter(ctx context.Context, source *pg.Pool, loader Loader) (bool, error) {
	if len(table.KeyRanges) < 2 || !table.IsSupported() || failpoint.IsEnabled("scan/never") {
		return false, nil
	}
	sample, err := table.readSample(ctx, source, table.Source)
	if err != nil || !sample.isReadable {
		return false, err
	}
	if loader != nil {
		if isReordered, err := loader.ReordersTable(ctx, table); isReordered || err != nil {
			return isReordered, err
		}
	}
	switch {
	case failpoint.IsEnabled("scan/always"):
		return true, nil
	case sample.isScattered && table.Source.DependsOnRowOrder:
		return sample.density >= minOrderedDensity, nil
	default:
		return sample.density >= minDensity && (sample.isScattered || sample.pageCount > min(maxCachedBytes/pageBytes, sample.cachePageCount/2)), nil
	}
}

// isSweepBetter is false if the cell has so many pages of other tenants that the key ranges read far less there.
func (table Table) isSweepBetter(sample sample, isReordered bool) bool {
	return sample.isReadable && (sample.density >= minSweptDensity || sample.pageCount <= sampledPageCount ||
		(sample.isScattered || isReordered) && sample.pageCount <= maxPagesPerRow*table.RowCount)
}
