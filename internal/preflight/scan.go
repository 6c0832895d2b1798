package preflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	pageBytes = 8192
	// rangePageCount is the number of heap pages that one statement, and so one snapshot, reads.
	rangePageCount = 1024
	// With a row for every maxPagesPerRow pages, the tenant's keys are read from much of the table.
	maxPagesPerRow = 4
	// defaultMaxScannedRows is the default of Request.MaxScannedRows. It takes about 10 CPU-seconds.
	defaultMaxScannedRows = 2_000_000
)

var errEnoughMatches = errors.New("enough matches")

func (r *run) getSourceRowCount(c *comparison) int64 {
	if size := r.sizes[c.source.table]; size != nil {
		return size.rowCount
	}
	return c.source.table.GetEstimatedRows()
}

// compareLargeSets scans the smaller set and looks its keys up in the other, unless the sets
// lie in disjoint ranges. Memory is bounded by probeBatchSize.
func (r *run) compareLargeSets(ctx context.Context, c *comparison) error {
	sourceRowCount, targetRowCount := r.getSourceRowCount(c), c.target.table.GetEstimatedRows()
	scansTarget := !c.target.isIndexed || c.source.isIndexed && targetRowCount < sourceRowCount
	var ranges []tenancy.RowFilter
	var isExtraRead bool
	err := r.useComparisonSession(ctx, c, func(current session) (err error) {
		if err := c.describeTypes(ctx, current.source); err != nil {
			return err
		}
		if c.hasIntegerPrefix && !c.callsApplicationCode {
			if isDisjoint, err := c.proveDisjoint(ctx, current); err != nil || isDisjoint {
				return err
			}
		}
		if scansTarget {
			ranges, err = c.target.splitIntoRanges(ctx, current.target)
		} else if ranges, err = c.source.splitIntoRanges(ctx, current.source); err == nil && !r.Thorough && sourceRowCount*maxPagesPerRow*pageBytes >= c.source.table.GetEstimatedBytes() {
			// The copy reads the same pages, and finds them cached only if they are few.
			err = current.source.QueryRow(ctx, "SELECT $1::int8 > pg_size_bytes(current_setting('shared_buffers')) / 2", c.source.table.GetEstimatedBytes()).Scan(&isExtraRead)
		}
		return err
	})
	if err != nil || len(ranges) == 0 {
		return err
	}
	scanned, scannedRowCount := c.source, sourceRowCount
	if scansTarget {
		scanned, scannedRowCount = c.target, targetRowCount
	}
	// The policy isolate needs the answer before the copy.
	if c.isRepeatedByCopy && r.OnCollision != cellshiftv1.CollisionPolicy_COLLISION_POLICY_ISOLATE && (isExtraRead || !r.reserveScan(scannedRowCount)) {
		ranges, scanned.maxKeyCount = sampleRanges(ranges), smallRowCount
	}
	return runConcurrently(ctx, ranges, func(ctx context.Context, _ int, filter tenancy.RowFilter) error {
		return r.useComparisonSession(ctx, c, func(current session) error {
			if scansTarget {
				return c.scanAndProbe(ctx, current.target, scanned, filter, current.source, c.source)
			}
			return c.scanAndProbe(ctx, current.source, scanned, filter, current.target, c.target)
		})
	})
}

// reserveScan reports whether a check that the copy repeats may read all of rowCount rows. Otherwise it reads a
// sample, so that the time before the copy does not grow with the tenant.
func (r *run) reserveScan(rowCount int64) bool {
	if r.Thorough || r.scannedRowCount.Add(rowCount) <= cmp.Or(r.MaxScannedRows, defaultMaxScannedRows) {
		return true
	}
	r.scannedRowCount.Add(-rowCount)
	return false
}

// sampleRanges returns the first and the last of ranges.
func sampleRanges(ranges []tenancy.RowFilter) []tenancy.RowFilter {
	if len(ranges) <= 2 {
		return ranges
	}
	return []tenancy.RowFilter{ranges[0], ranges[len(ranges)-1]}
}

func runQuery(ctx context.Context, conn *pgx.Conn, query string, handle func(pgx.Rows) error) error {
	rows, _ := conn.Query(ctx, query) // handle receives the error from rows.
	defer rows.Close()
	return handle(rows)
}

func (c *comparison) scanAndProbe(ctx context.Context, scanned *pgx.Conn, scannedSet keySet, filter tenancy.RowFilter, probed *pgx.Conn, probedSet keySet) error {
	if c.matches.isComplete() {
		return nil
	}
	probeKeys := func(keys []key) error {
		if c.matches.isComplete() {
			return errEnoughMatches
		}
		for _, group := range c.groupKeys(keys) {
			if err := runQuery(ctx, probed, c.getProbeSQL(probedSet, group), c.matches.addRows); err != nil {
				return err
			}
		}
		return nil
	}
	err := runQuery(ctx, scanned, scannedSet.getScanSQL(filter), func(rows pgx.Rows) error { return scanKeys(rows, probeKeys) })
	if err != nil && !errors.Is(err, errEnoughMatches) {
		return fmt.Errorf("compare the keys of %s: %w", c.source.table.Name, err)
	}
	return nil
}

// splitIntoRanges returns filters on heap pages that together cover the table. It returns one
// filter if the table is small, or an index finds the set without reading most of the table.
func (set keySet) splitIntoRanges(ctx context.Context, conn *pgx.Conn) ([]tenancy.RowFilter, error) {
	whole := []tenancy.RowFilter{acceptAllRows}
	if set.table.GetEstimatedBytes() <= 2*rangePageCount*pageBytes {
		return whole, nil
	}
	var maxPageCount, totalPageCount int64
	if err := conn.QueryRow(ctx, `
		SELECT max(size) / $2, sum(size)::int8 / $2 FROM (
			SELECT pg_relation_size(relid) FROM pg_partition_tree($1::oid) UNION ALL SELECT pg_relation_size($1::oid)
		) AS relation(size)`, set.table.OID, pageBytes).Scan(&maxPageCount, &totalPageCount); err != nil {
		return nil, fmt.Errorf("read the size of %s: %w", set.table.Name, err)
	}
	if totalPageCount == 0 {
		return whole, nil
	}
	plan, err := explainQuery(ctx, conn, set.getScanSQL(acceptAllRows))
	if err != nil || plan.TotalCost < float64(totalPageCount)/2 {
		return whole, err
	}
	// A filter selects the same page numbers in every partition.
	step := max(1, rangePageCount*maxPageCount/totalPageCount)
	var ranges []tenancy.RowFilter
	for first := int64(0); first < maxPageCount; first += step {
		ranges = append(ranges, func(alias string) string {
			if first+step >= maxPageCount {
				return fmt.Sprintf("%s.ctid >= '(%d,0)'", alias, first)
			}
			return pg.FormatSQL("@alias@.ctid >= '(@first@,0)' AND @alias@.ctid < '(@end@,0)'", pg.Operands{
				"alias": alias, "first": fmt.Sprint(first), "end": fmt.Sprint(first + step),
			})
		})
	}
	return ranges, nil
}
