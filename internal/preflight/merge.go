package preflight

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
)

const (
	minWindowSize = 16
	maxWindowSize = 1 << 16
	// mergeAdvantage is how many index entries can be read in order for the cost of one lookup.
	mergeAdvantage = 8
	// skipBudget is the number of index entries spent on proving that two large ranges are disjoint.
	skipBudget = 4096
)

// mergeIndexes intersects the leading integer columns of both indexes, for all tenants, and then
// compares only the rows with a common value. It skips over ranges that only one cell has, so
// disjoint ID ranges take a few round trips. It gives up, with no matches recorded, when
// lookupCount lookups would be cheaper.
func (c *comparison) mergeIndexes(ctx context.Context, current session, lookupCount int64) (isDecided bool, err error) {
	isAffordable := c.source.table.EstimatedRows+c.target.table.EstimatedRows <= mergeAdvantage*lookupCount
	cursor, windowSize, readCount := int64(math.MinInt64), minWindowSize, 0
	for !c.matches.isComplete() {
		targetValues, err := c.target.readWindow(ctx, current.target, cursor, windowSize)
		if err != nil || len(targetValues) == 0 {
			return true, err
		}
		sourceValues, err := c.source.readWindow(ctx, current.source, targetValues[0], windowSize)
		if err != nil || len(sourceValues) == 0 {
			return true, err
		}
		common := intersectSorted(sourceValues, targetValues)
		if readCount += len(sourceValues) + len(targetValues); !isAffordable && (readCount > skipBudget || len(common) > 0) {
			return false, nil
		}
		if len(common) > 0 {
			filter := func(alias string) string {
				return fmt.Sprintf("%s.%s = ANY ('{%s}'::int8[])", alias, c.source.expressions[0], strings.Join(common, ","))
			}
			// The per-row owner filter suits a list of keys better than the filter for scans does.
			candidates := c.source
			candidates.getScanFilter = nil
			if err := c.scanAndProbe(ctx, current.source, candidates.getScanSQL(filter), current.target, c.target); err != nil {
				return true, err
			}
		}

		comparedThrough := min(sourceValues[len(sourceValues)-1], targetValues[len(targetValues)-1])
		if comparedThrough == math.MaxInt64 {
			break
		}
		nextIndex, _ := slices.BinarySearch(sourceValues, comparedThrough+1)
		if cursor = comparedThrough + 1; nextIndex < len(sourceValues) {
			cursor = sourceValues[nextIndex]
		}
		if nextIndex == 0 {
			windowSize = max(minWindowSize, windowSize/2)
		} else {
			windowSize = min(maxWindowSize, 2*windowSize)
		}
	}
	return true, nil
}

// readWindow returns the lowest values of the leading column that are at least from, in order.
func (set keySet) readWindow(ctx context.Context, conn *pgx.Conn, from int64, size int) ([]int64, error) {
	var values []int64
	if err := conn.QueryRow(ctx, fmt.Sprintf(`SELECT ARRAY(SELECT %[1]s.%[2]s::int8 FROM %[3]s AS %[1]s WHERE %[1]s.%[2]s >= $1::int8 AND %[4]s ORDER BY %[1]s.%[2]s LIMIT $2)`,
		rowAlias, set.expressions[0], set.relation, joinConditions(set.predicate)), pgx.QueryExecModeCacheDescribe, from, size).Scan(&values); err != nil {
		return nil, fmt.Errorf("read the index on %s of %s: %w", set.expressions[0], set.table.Name, err)
	}
	return values, nil
}

// intersectSorted returns the distinct common values, as text.
func intersectSorted(left, right []int64) []string {
	var common []string
	for len(left) > 0 && len(right) > 0 {
		switch {
		case left[0] < right[0]:
			left = left[1:]
		case left[0] > right[0]:
			right = right[1:]
		default:
			common = append(common, strconv.FormatInt(left[0], 10))
			left, right = left[1:], right[1:]
		}
	}
	return slices.Compact(common)
}
