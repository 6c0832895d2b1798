package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkLockTables refuses a move if one of the later checks, which read whole tables, would fill a cell's lock table by itself.
func (r *run) checkLockTables(ctx context.Context) ([]*problem, error) {
	problems, err := checkLockTable(ctx, r.SourceName, r.Source, r.SourceSchema)
	if err != nil {
		return nil, err
	}
	targetProblems, err := checkLockTable(ctx, r.TargetName, r.Target, r.TargetSchema)
	return append(problems, targetProblems...), err
}

func checkLockTable(ctx context.Context, cellName domain.CellName, pool *pg.Pool, schema *tenancy.Schema) (problems []*problem, err error) {
	if !schema.HasManyPartitions() {
		return nil, nil
	}
	var lockTableSize int
	if err := pool.Use(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT "+catalog.LockTableSizeSQL).Scan(&lockTableSize)
	}); err != nil {
		return nil, fmt.Errorf("read the size of the lock table of %s: %w", cellName, err)
	}
	for _, table := range listTables(schema, tenancy.KindOwned) {
		if lockCount := table.GetScanLockCount(); lockCount > lockTableSize {
			problems = append(problems, newBlocker("locks",
				fmt.Sprintf("a check of table %s locks %d partitions and indexes, and the lock table of cell %s holds %d", table.Name, lockCount, cellName, lockTableSize),
				"raise max_locks_per_transaction and restart the server, or drop unused partitions"))
		}
	}
	return problems, nil
}

// batchByLocks divides items into batches of at most maxSize that can share a transaction. An item whose table locks many partitions is alone.
func batchByLocks[Item any](items []Item, maxSize int, getTable func(Item) *tenancy.Table) (batches [][]Item) {
	var shared []Item
	for _, item := range items {
		if getTable(item).HasManyPartitions() {
			batches = append(batches, []Item{item})
		} else {
			shared = append(shared, item)
		}
	}
	return slices.AppendSeq(batches, slices.Chunk(shared, maxSize))
}
