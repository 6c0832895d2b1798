package catalog

import (
	"math"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// LockTableSizeSQL is the expression for the number of locks that the server's sessions can hold together.
const LockTableSizeSQL = `current_setting('max_locks_per_transaction')::int8 * (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int)`

// lockTableDivisor gives a job's streams a quarter of the lock table, and its rounds another.
const lockTableDivisor = 4

// GetTransactionLimit returns how many transactions on owned tables fit in a job's share of the lock table, and at least 1.
// getLockCount returns the locks of a transaction on one table.
func (catalog *Catalog) GetTransactionLimit(getLockCount func(*tenancy.Table) int) int {
	limit := math.MaxInt32
	if !catalog.Schema.HasManyPartitions() {
		return limit
	}
	for _, table := range catalog.Schema.Tables {
		if table.Kind == tenancy.KindOwned {
			limit = min(limit, catalog.lockTableSize/lockTableDivisor/max(1, getLockCount(table)))
		}
	}
	return max(1, limit)
}
