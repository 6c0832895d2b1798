package chunk

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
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
		query := getUncoveredCountSQL(getSide(state.table), state.getRanges())
		if query == "" {
			continue
		}
		var rowCount int64
		if err := pool.Use(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&rowCount) }); err != nil {
			return fmt.Errorf("count the rows of %s that lie in no chunk: %w", state.name, err)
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

// listGaps returns the intervals that ranges, in their order, leave out. If there is none, each upper
// bound is the next lower bound, so every key without a NULL lies in a range under any collation.
func listGaps(ranges []transfer.Range) (gaps []transfer.Range) {
	var previousUpper []string
	for _, keyRange := range ranges {
		if keyRange.Lower != nil && !slices.Equal(previousUpper, keyRange.Lower) {
			gaps = append(gaps, transfer.Range{Lower: previousUpper, Upper: keyRange.Lower})
		}
		if keyRange.Upper == nil {
			return gaps
		}
		previousUpper = keyRange.Upper
	}
	return append(gaps, transfer.Range{Lower: previousUpper})
}

// getUncoveredCountSQL returns "" if one of ranges is unbounded, and so needs no comparison of keys.
func getUncoveredCountSQL(side transfer.Side, ranges []transfer.Range) string {
	if slices.ContainsFunc(ranges, func(keyRange transfer.Range) bool { return keyRange.Lower == nil && keyRange.Upper == nil }) {
		return ""
	}
	var counts, nullTests []string
	// Only since PostgreSQL 18 can a NOT NULL column hold a NULL, and its planner removes the test where it cannot.
	isNullPossible := "current_setting('server_version_num')::int >= 180000"
	for _, column := range side.Key {
		nullTests = append(nullTests, transfer.Alias+"."+column.Quote()+" IS NULL")
		if !column.NotNull {
			isNullPossible = "true"
		}
	}
	counts = append(counts, fmt.Sprintf("(SELECT count(*) %s AND %s AND (%s))", side.GetRangeSQL(transfer.Range{}), isNullPossible, strings.Join(nullTests, " OR ")))
	for _, gap := range listGaps(ranges) {
		counts = append(counts, "(SELECT count(*) "+side.GetRangeSQL(gap)+")")
	}
	return "SELECT " + strings.Join(counts, " + ")
}
