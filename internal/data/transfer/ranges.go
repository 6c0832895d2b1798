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
// conflict in one for each range. getEpilogue returns the statements that commit with ranges[first:first+len(volumes)].
// pace is called before each write, and may block.
func (applier *Applier) CopyRanges(ctx context.Context, ranges []TableRange, pace func(byteCount int) error, getEpilogue func(first int, volumes []Volume) string) error {
	items := make([]item, len(ranges))
	for index, selected := range ranges {
		items[index] = item{table: selected.Table, keyRange: selected.Range}
	}
	if len(items) > 1 && !slices.ContainsFunc(items, func(item item) bool { return item.table.Target.HasDeferrableIndex() }) {
		batch, volumes := transfer{items: items, prologue: batchPrologue, sourcePrologue: batchPrologue, pace: pace}, make([]Volume, len(items))
		batch.getEpilogue = func(index int, volume Volume) string {
			volumes[index] = volume
			if index < len(items)-1 {
				return ""
			}
			return getEpilogue(0, volumes)
		}
		if err := applier.copyPreferringStandby(ctx, batch, applier.runTransfer); !IsConflict(err) {
			return err
		}
	}
	for index := range items {
		single := transfer{items: items[index : index+1], pace: pace, getEpilogue: func(_ int, volume Volume) string { return getEpilogue(index, []Volume{volume}) }}
		if err := applier.copyPreferringStandby(ctx, single, applier.runResolvingConflicts); err != nil {
			return err
		}
	}
	return nil
}

func (applier *Applier) copyPreferringStandby(ctx context.Context, copied transfer, copyFromPrimary func(context.Context, transfer) error) error {
	isCopied, err := applier.copyFromStandby(ctx, copied)
	if !isCopied && err == nil {
		err = copyFromPrimary(ctx, copied)
	}
	return err
}
