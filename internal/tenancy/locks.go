package tenancy

import (
	"slices"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// SessionLockCount is one session's share of the server's lock table under the default max_locks_per_transaction.
const SessionLockCount = 64

// HasManyPartitions reports whether a statement on all of the table's partitions exceeds SessionLockCount.
func (table *Table) HasManyPartitions() bool {
	return table.Partitioned && table.LockCount > SessionLockCount
}

// HasManyPartitions reports whether that is true of one of the schema's tables.
func (schema *Schema) HasManyPartitions() bool {
	return slices.ContainsFunc(schema.Tables, (*Table).HasManyPartitions)
}

// ListPruningColumns returns the key columns by which a statement on a table with HasManyPartitions can lock only some of them.
func (table *Table) ListPruningColumns() []Column {
	if !table.HasManyPartitions() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(table.Key), func(column Column) bool { return !slices.Contains(table.partitionColumnNames, column.Name) })
}

// GetScanLockCount returns an upper bound of the partition locks of a transaction on all of the table's rows, and on the rows related to them.
func (table *Table) GetScanLockCount() int {
	return countPartitionLocks(sliceutil.AppendDistinct(table.listRelatedTables(), table))
}

// GetRangeLockCount is GetScanLockCount for a transaction that selects the table's rows by ListPruningColumns. The related tables cannot be pruned.
func (table *Table) GetRangeLockCount() int {
	if len(table.ListPruningColumns()) == 0 {
		return table.GetScanLockCount()
	}
	return countPartitionLocks(table.listRelatedTables())
}

// listRelatedTables returns the tables in which the table's rule and its references look rows up.
func (table *Table) listRelatedTables() (related []*Table) {
	for pending := []*Table{table}; len(pending) > 0; pending = pending[1:] {
		for _, link := range pending[0].Parents {
			if !slices.Contains(related, link.Parent) {
				related, pending = append(related, link.Parent), append(pending, link.Parent)
			}
		}
	}
	for _, reference := range table.References {
		related = sliceutil.AppendDistinct(related, reference.Parent)
	}
	for _, reference := range table.ReferencedBy {
		related = sliceutil.AppendDistinct(related, reference.Child)
	}
	return related
}

func countPartitionLocks(tables []*Table) (lockCount int) {
	for _, table := range tables {
		if table.HasManyPartitions() {
			lockCount += table.LockCount
		}
	}
	return lockCount
}
