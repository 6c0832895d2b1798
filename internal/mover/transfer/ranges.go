package transfer

import (
	"context"
	"slices"
)

// TableRange is a key range of one table.
type TableRange struct {
	Table *Table
	Range Range
}

// batchPrologue ends a transaction on several tables before it can deadlock with a migration.
const batchPrologue = "SET LOCAL lock_timeout = '50ms';"

// CopyRanges copies the tenant's rows in ranges under a new snapshot: in one transaction, or after a
// conflict in one for each range. The statements of getEpilogue commit with the range at index.
// pace is called before each write, and may block.
func (applier *Applier) CopyRanges(ctx context.Context, ranges []TableRange, pace func(byteCount int) error, getEpilogue func(index int, volume Volume) string) error {
	items := make([]item, len(ranges))
	for index, selected := range ranges {
		items[index] = item{table: selected.Table, keyRange: selected.Range}
	}
	if len(items) > 1 && !slices.ContainsFunc(items, func(item item) bool { return item.table.hasDeferrableIndex() }) {
		batch := transfer{items: items, prologue: batchPrologue, sourcePrologue: batchPrologue, getEpilogue: getEpilogue, pace: pace}
		if err := applier.copyPreferringStandby(ctx, batch, applier.runTransfer); !isConflict(err) {
			return err
		}
	}
	for index := range items {
		single := transfer{items: items[index : index+1], pace: pace, getEpilogue: func(_ int, volume Volume) string { return getEpilogue(index, volume) }}
		if err := applier.copyPreferringStandby(ctx, single, applier.runResolvingConflicts); err != nil {
			return err
		}
	}
	return nil
}

func (applier *Applier) copyPreferringStandby(ctx context.Context, copied transfer, copyFromPrimary func(context.Context, transfer) (Volume, error)) error {
	isCopied, err := applier.copyFromStandby(ctx, copied)
	if !isCopied && err == nil {
		_, err = copyFromPrimary(ctx, copied)
	}
	return err
}
