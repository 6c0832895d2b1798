package chunk

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// CheckCoverage fails with transfer.ErrUnmovable if either cell has rows of the tenant that lie in no chunk's range,
// since no copy or comparison sees those. GetPhase does not return READY until it has succeeded.
func (tracker *Tracker) CheckCoverage(ctx context.Context) error {
	tracker.mutex.Lock()
	isCovered := tracker.isCovered
	tracker.mutex.Unlock()
	if !isCovered && !failpoint.IsEnabled("sabotage/skip-coverage") {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error {
			return tracker.countUncoveredRows(ctx, "source", tracker.applier.Source, func(table *transfer.Table) transfer.Side { return table.Source })
		})
		group.Go(func() error {
			return tracker.countUncoveredRows(ctx, "target", tracker.applier.Target, func(table *transfer.Table) transfer.Side { return table.Target })
		})
		if err := group.Wait(); err != nil {
			return err
		}
	}
	tracker.updateState(func() { tracker.isCovered = true })
	return nil
}

// countUncoveredRows sends no query for a table whose only range is unbounded.
func (tracker *Tracker) countUncoveredRows(ctx context.Context, cellRole string, pool *pg.Pool, getSide func(*transfer.Table) transfer.Side) error {
	for _, state := range tracker.tables {
		var rowCount int64
		for _, query := range listUncoveredCountQueries(getSide(state.table), state.getRanges()) {
			var partCount int64
			if err := pool.Use(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&partCount) }); err != nil {
				return fmt.Errorf("count the rows of %s that lie in no chunk: %w", state.name, err)
			}
			rowCount += partCount
		}
		if rowCount > 0 {
			return fmt.Errorf("%w: verification failed: %d rows of %s on the %s lie in no chunk; check the key (%s) for NULL values",
				transfer.ErrUnmovable, rowCount, state.name, cellRole, getKeyNames(state.table))
		}
	}
	return nil
}

func (state *tableState) getRanges() []transfer.Range {
	ranges := make([]transfer.Range, len(state.chunks))
	for index, chunk := range state.chunks {
		ranges[index] = chunk.Range
	}
	return ranges
}

// listGaps returns the intervals that ranges of one partition group, in their order, leave out. If there is none, each upper
// bound is the next lower bound, so every key without a NULL lies in a range under any collation.
func listGaps(ranges []transfer.Range) (gaps []transfer.Range) {
	var gap transfer.Range
	for _, keyRange := range ranges {
		gap.Column, gap.Partition = keyRange.Column, keyRange.Partition
		if keyRange.Lower != nil && !slices.Equal(gap.Lower, keyRange.Lower) {
			gaps = append(gaps, transfer.Range{Lower: gap.Lower, Upper: keyRange.Lower, Column: gap.Column, Partition: gap.Partition})
		}
		if keyRange.Upper == nil {
			return gaps
		}
		gap.Lower = keyRange.Upper
	}
	return append(gaps, gap)
}

// listUncoveredCountQueries returns queries for the rows that lie in none of ranges. None of them spans two partition groups that have ranges.
func listUncoveredCountQueries(side transfer.Side, ranges []transfer.Range) (queries []string) {
	groups := [][]transfer.Range{nil}
	var partitions []transfer.Range
	for index, keyRange := range ranges {
		if keyRange.Partition != nil && (index == 0 || keyRange.Partition != ranges[index-1].Partition) {
			groups, partitions = append(groups, nil), append(partitions, *keyRange.Partition)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], keyRange)
	}
	if partitions != nil {
		groups[0] = partitions
	}
	for _, group := range groups {
		if query := getUncoveredCountSQL(side, group); query != "" {
			queries = append(queries, query)
		}
	}
	return queries
}

// getUncoveredCountSQL applies to the ranges of one partition group. It returns "" if they cover every row without a comparison of keys.
func getUncoveredCountSQL(side transfer.Side, ranges []transfer.Range) string {
	if slices.ContainsFunc(ranges, func(keyRange transfer.Range) bool { return keyRange.Lower == nil && keyRange.Upper == nil }) {
		return ""
	}
	var counts []string
	if len(ranges) > 0 && ranges[0].Column == "" {
		counts = append(counts, getNullKeyCountSQL(side, ranges[0].Partition))
	}
	for _, gap := range listGaps(ranges) {
		counts = append(counts, "(SELECT count(*) "+side.GetRangeSQL(gap)+")")
	}
	if len(counts) == 0 {
		return ""
	}
	return "SELECT " + strings.Join(counts, " + ")
}

func getNullKeyCountSQL(side transfer.Side, partition *transfer.Range) string {
	var nullTests []string
	// Only since PostgreSQL 18 can a NOT NULL column hold a NULL, and its planner removes the test where it cannot.
	isNullPossible := "current_setting('server_version_num')::int >= 180000"
	for _, column := range side.Key {
		nullTests = append(nullTests, transfer.Alias+"."+column.Quote()+" IS NULL")
		if !column.NotNull {
			isNullPossible = "true"
		}
	}
	return fmt.Sprintf("(SELECT count(*) %s AND %s AND (%s))", side.GetRangeSQL(transfer.Range{Partition: partition}), isNullPossible, strings.Join(nullTests, " OR "))
}
