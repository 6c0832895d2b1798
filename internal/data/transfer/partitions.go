package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// maxRoundLockCount is the number of partition locks above which a round divides a table's keys by partition.
const maxRoundLockCount = 16 * tenancy.SessionLockCount

// partitionBoundsSQL yields, for each value of column $2 at which a partition of table $1 begins, the locks and the bytes of the
// leaves below that partition. The value is NULL for the other leaves. Unlike pg_partition_tree, the query holds no partition's lock.
const partitionBoundsSQL = `
	WITH RECURSIVE tree(oid, bound) AS (
		SELECT $1::oid, NULL::text COLLATE "C"
		UNION ALL SELECT inhrelid, CASE WHEN partstrat <> 'h' AND attname = $2 THEN pg_get_expr(c.relpartbound, 0) ELSE bound END
		FROM tree JOIN pg_partitioned_table ON partrelid = tree.oid JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid
			LEFT JOIN pg_attribute ON attrelid = partrelid AND attnum = partattrs[0])
	SELECT coalesce(replace(literal[1], '''''', ''''), literal[2]) COLLATE "default" AS value,
		sum(1 + (SELECT count(*) FROM pg_index WHERE indrelid = oid))::int AS lock_count, coalesce(sum(pg_table_size(oid)), 0)::int8 AS byte_count
	FROM tree JOIN pg_class USING (oid) LEFT JOIN LATERAL regexp_matches(bound, '''((?:[^'']|'''')*)''|([0-9.]+)', 'g') WITH ORDINALITY literals(literal, position)
		ON starts_with(bound, 'FOR VALUES IN') OR position = 1 AND NOT starts_with(bound, 'FOR VALUES FROM (MINVALUE')
	WHERE relkind = 'r' GROUP BY 1`

// PartitionGroup is a range of a partition column whose partitions together need about tenancy.SessionLockCount locks.
// The range selects the same rows under any partition layout; only the number of locks depends on that.
type PartitionGroup struct {
	// Range is nil if the group is the whole table.
	Range *Range
	// ByteCount is an upper bound of the size of all tenants' rows in the group.
	ByteCount int64
}

// ListPartitionGroups returns consecutive groups that cover the table. It divides by the one of columns that yields the most groups.
func (side Side) ListPartitionGroups(ctx context.Context, querier pg.Querier, columns []tenancy.Column) ([]PartitionGroup, error) {
	selected := []PartitionGroup{{ByteCount: side.GetEstimatedBytes()}}
	for _, column := range columns {
		// A shift does not preserve the order between the tenant's keys and a partition's bounds.
		if side.valueMapping.IsShifted(side.Name, column) {
			continue
		}
		groups, err := side.groupPartitions(ctx, querier, column)
		if err != nil {
			return nil, fmt.Errorf("read the partition bounds of %s: %w", side.Name, err)
		}
		if len(groups) > len(selected) {
			selected = groups
		}
	}
	return selected, nil
}

func (side Side) groupPartitions(ctx context.Context, querier pg.Querier, column tenancy.Column) ([]PartitionGroup, error) {
	rows, _ := querier.Query(ctx, "SELECT * FROM ("+partitionBoundsSQL+") bounds ORDER BY "+castText("value", column)+" NULLS FIRST", pgx.QueryExecModeExec, side.OID, column.Name)
	groups := []PartitionGroup{{Range: &Range{Column: column.Name}}}
	var value *string
	var lockCount, groupLockCount int
	var byteCount, unboundedBytes int64
	_, err := pgx.ForEachRow(rows, []any{&value, &lockCount, &byteCount}, func() error {
		if value == nil {
			unboundedBytes = byteCount // A default partition can have rows of every group.
		} else if *value != "" && groupLockCount > 0 && groupLockCount+lockCount > tenancy.SessionLockCount {
			bound := []string{*value}
			groups[len(groups)-1].Range.Upper = bound
			groups, groupLockCount = append(groups, PartitionGroup{Range: &Range{Column: column.Name, Lower: bound}, ByteCount: unboundedBytes}), 0
		}
		groups[len(groups)-1].ByteCount += byteCount
		groupLockCount += lockCount
		return nil
	})
	return groups, err
}

// GroupKeys returns the keys that lie in each of ranges. Only the server can order keys of every type and collation.
func (side Side) GroupKeys(ctx context.Context, querier pg.Querier, keys []changelog.Key, ranges []Range) ([][]changelog.Key, error) {
	var cases strings.Builder
	for index, keyRange := range ranges {
		fmt.Fprintf(&cases, " WHEN %s THEN %d", keyRange.GetPredicate(side, Alias), index)
	}
	rows, _ := querier.Query(ctx, fmt.Sprintf("SELECT cellshift_ordinal, CASE%s END FROM %s", cases.String(), GetKeyRelationSQL(side.Key, keys)), pgx.QueryExecModeExec)
	groups := make([][]changelog.Key, len(ranges))
	var ordinal, rangeIndex int
	_, err := pgx.ForEachRow(rows, []any{&ordinal, &rangeIndex}, func() error {
		groups[rangeIndex] = append(groups[rangeIndex], keys[ordinal-1])
		return nil
	})
	return groups, err
}

// canExceedLockLimit reports whether keys can lie in partitions that need more than maxRoundLockCount locks.
func (side Side) canExceedLockLimit(keys []changelog.Key) bool {
	if side.LockCount <= maxRoundLockCount {
		return false
	}
	locksPerPartition, values := 1+side.LockCount/max(1, len(side.Partitions)), getColumnValues(len(side.Key), keys)
	return slices.ContainsFunc(side.ListPruningColumns(), func(column tenancy.Column) bool {
		distinct := slices.Compact(slices.Sorted(slices.Values(values[slices.Index(side.Key, column)])))
		return len(distinct)*locksPerPartition > maxRoundLockCount
	})
}

// divideByPartition returns a transfer for each partition group of the tables whose keys lie in many partitions, and the other tables' keys.
// A unique index includes the partition columns, so the groups cannot conflict.
func (applier *Applier) divideByPartition(ctx context.Context, keys map[*Table][]changelog.Key) (transfers [][]item, remaining map[*Table][]changelog.Key, err error) {
	remaining = make(map[*Table][]changelog.Key, len(keys))
	for table, tableKeys := range keys {
		if !table.Source.canExceedLockLimit(tableKeys) {
			remaining[table] = tableKeys
			continue
		}
		keyGroups, err := applier.groupKeysByPartition(ctx, table.Source, tableKeys)
		if err != nil {
			return nil, nil, err
		}
		for _, group := range keyGroups {
			if len(group) == len(tableKeys) {
				remaining[table] = tableKeys
			} else if len(group) > 0 {
				transfers = append(transfers, []item{{table: table, keys: group}})
			}
		}
	}
	return transfers, remaining, nil
}

func (applier *Applier) groupKeysByPartition(ctx context.Context, side Side, keys []changelog.Key) (keyGroups [][]changelog.Key, err error) {
	err = applier.Source.Use(ctx, func(conn *pgx.Conn) error {
		// The ranges are cached, because a busy table with a timestamp as its partition column needs them in every round.
		ranges, isCached := applier.partitionRanges.Load(side.OID)
		if !isCached {
			groups, err := side.ListPartitionGroups(ctx, conn, side.ListPruningColumns())
			if err != nil {
				return err
			}
			ranges, _ = applier.partitionRanges.LoadOrStore(side.OID, sliceutil.Map(groups, func(group PartitionGroup) Range { return Range{Partition: group.Range} }))
		}
		keyGroups, err = side.GroupKeys(ctx, conn, keys, ranges.([]Range))
		return err
	})
	return keyGroups, err
}
