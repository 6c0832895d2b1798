package transfer

// GetLargestRowBytes returns the largest mean size of the rows of a transfer, or 0 before the first one.
func (table *Table) GetLargestRowBytes() int64 { return table.cost.rowBytes.Load() }
