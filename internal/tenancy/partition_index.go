package tenancy

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// PartitionIndex is a unique index or an exclusion constraint that covers one partition of a table.
type PartitionIndex struct {
	UniqueIndex
	Partition TableName
}

// HasDeferrableIndex reports whether the replica role would let a duplicate into the table or one of its partitions.
func (table *Table) HasDeferrableIndex() bool {
	return slices.ContainsFunc(table.UniqueIndexes, func(index UniqueIndex) bool { return index.Deferrable }) ||
		slices.ContainsFunc(table.PartitionIndexes, func(index PartitionIndex) bool { return index.Deferrable })
}

// ListEnforcedIndexes returns UniqueIndexes, and each of PartitionIndexes as a partial index on its partition's bounds.
// Reading the bounds locks the partitions, so the catalog does not have them.
func (table *Table) ListEnforcedIndexes(ctx context.Context, querier pg.Querier) ([]UniqueIndex, error) {
	indexes := slices.Clone(table.UniqueIndexes)
	if len(table.PartitionIndexes) == 0 {
		return indexes, nil
	}
	var bounds []string
	err := querier.QueryRow(ctx, `SELECT array_agg(coalesce(pg_get_partition_constraintdef(name::regclass), 'true') ORDER BY position)
		FROM unnest($1::text[]) WITH ORDINALITY AS partition(name, position)`,
		sliceutil.Map(table.PartitionIndexes, func(index PartitionIndex) string { return index.Partition.Quote() })).Scan(&bounds)
	if err != nil {
		return nil, fmt.Errorf("read the partition bounds of %s: %w", table.Name, err)
	}
	for position, index := range table.PartitionIndexes {
		if index.Predicate != "" {
			bounds[position] = joinAnd(bounds[position], "("+index.Predicate+")")
		}
		index.Predicate = bounds[position]
		indexes = append(indexes, index.UniqueIndex)
	}
	return indexes, nil
}
