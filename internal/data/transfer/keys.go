package transfer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

const (
	maxTransfers = 8
	// These connections are left to the checks that run beside an urgent replacement.
	reservedSourceCount, reservedTargetCount = 2, 1
	// maxNullableKeys bounds a statement on a multiset with a nullable key, whose time can be quadratic in its keys.
	maxNullableKeys = 2000
	// itemCost is the planning cost of one table, in keys of weight 1.
	itemCost = 20
	// roundLockTimeoutSQL is needed because two parts of one table can wait for each other's unique values.
	roundLockTimeoutSQL = "SET LOCAL lock_timeout = '200ms';"
)

// ReplaceKeys makes the tenant's target rows with the given keys equal to its source
// rows under snapshot, and compares what the target stored. Each of its transactions ends with markerSQL, and commits asynchronously.
func (applier *Applier) ReplaceKeys(ctx context.Context, snapshot pg.SnapshotID, markerSQL string, keys map[*Table][]changelog.Key) error {
	return applier.StartReplacement(ctx, snapshot, markerSQL, keys, PriorityNormal).Wait()
}

// Replacement is a call of ReplaceKeys in progress. Its owner must call Wait.
type Replacement struct {
	// commits is nil without PriorityUrgent. It has capacity for the ID of each transfer's first transaction, which is empty if updates in place have made that unnecessary.
	commits chan fence.TransferID
	ended   chan struct{}
	err     error
}

// OpenConnections opens the connections that an urgent replacement and the checks beside it need.
func (applier *Applier) OpenConnections(ctx context.Context) error {
	return cmp.Or(applier.Source.OpenConnections(ctx, 1+reservedSourceCount), applier.Target.OpenConnections(ctx, 1+reservedTargetCount))
}

// StartReplacement runs ReplaceKeys on other goroutines.
func (applier *Applier) StartReplacement(ctx context.Context, snapshot pg.SnapshotID, markerSQL string, keys map[*Table][]changelog.Key, priority Priority) *Replacement {
	transferCount := priority.LimitConnections(applier.GetTransferLimit())
	if priority == PriorityUrgent {
		transferCount = max(1, min(transferCount, applier.Source.GetIdleCount()-reservedSourceCount, applier.Target.GetIdleCount()-reservedTargetCount))
	}
	transfers, undivided, err := applier.divideByPartition(ctx, keys)
	replacement := &Replacement{ended: make(chan struct{})}
	if priority == PriorityUrgent {
		transfers, undivided = append(transfers, distributeKeys(undivided, transferCount)...), nil
		replacement.commits = make(chan fence.TransferID, len(transfers))
	}
	applyKeys := func() error {
		if err != nil || len(transfers)+len(undivided) == 0 {
			return err
		}
		if priority != PriorityUrgent {
			if err := applier.Catalog.refreshIndexCosts(ctx, applier.Target); err != nil {
				return err
			}
		}
		update := inPlaceUpdate{applier: applier, snapshot: applier.replaceSnapshotForTest(ctx, snapshot), markerSQL: markerSQL, tables: selectUpdatedTables(keys, priority)}
		err := replacement.probeKeyCosts(ctx, update, undivided)
		transfers = append(transfers, distributeKeys(undivided, transferCount)...)
		if err == nil {
			var conflicted [][]item
			if conflicted, err = replacement.runTransfers(ctx, update, transfers); err == nil {
				err = applier.resolveConflicts(ctx, update, conflicted)
			}
		}
		if IsBlockedByOtherMove(err) {
			return cmp.Or(applier.releaseOutdatedValues(ctx, snapshot, markerSQL, transfers), err)
		}
		return err
	}
	go func() {
		defer close(replacement.ended)
		replacement.err = errgroup.RunRecovering(applyKeys)
	}()
	return replacement
}

// GetTransferLimit returns the highest number of concurrent transactions of a replacement.
func (applier *Applier) GetTransferLimit() int {
	return min(maxTransfers, cmp.Or(applier.MaxTransfers, maxTransfers))
}

// WaitUntilCommitting returns the replacement's transactions as soon as only their commits remain. If all of those
// succeed, so has the replacement. It returns nil if the replacement ends first. Call it at most once, with PriorityUrgent.
func (replacement *Replacement) WaitUntilCommitting() (transfers []fence.TransferID) {
	for range cap(replacement.commits) {
		select {
		case transferID := <-replacement.commits:
			if transferID != "" {
				transfers = append(transfers, transferID)
			}
		case <-replacement.ended:
			return nil
		}
	}
	return transfers
}

// Wait returns the result of ReplaceKeys.
func (replacement *Replacement) Wait() error {
	<-replacement.ended
	return replacement.err
}

func (replacement *Replacement) reportCommit(transferID fence.TransferID) {
	if replacement.commits != nil {
		replacement.commits <- transferID
	}
}

// runTransfers runs transfers concurrently, and returns the items of those that have met a conflict or must run alone.
func (replacement *Replacement) runTransfers(ctx context.Context, update inPlaceUpdate, transfers [][]item) (conflicted [][]item, err error) {
	applier := update.applier
	conflicted = make([][]item, len(transfers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(applier.GetTransferLimit())
	for index, allItems := range transfers {
		group.Go(func() (err error) {
			start := time.Now()
			items := update.updateRows(ctx, allItems)
			switch {
			case len(items) == 0:
				replacement.reportCommit("")
			case slices.ContainsFunc(items, item.isSequential):
				conflicted[index] = items
				return nil
			default:
				err = applier.runTransfer(ctx, transfer{
					snapshot: update.snapshot, items: items, markerSQL: update.markerSQL, prologue: roundLockTimeoutSQL, reportCommit: replacement.reportCommit,
				})
			}
			if err == nil {
				recordKeyCost(allItems, time.Since(start))
			}
			if IsConflict(err) {
				conflicted[index] = items
				return nil
			}
			return err
		})
	}
	return conflicted, group.Wait()
}

// isSequential reports whether the item's transfers must not overlap in time. Two keys of a multiset can name the same rows.
func (item item) isSequential() bool {
	return item.table.Target.HasDeferrableIndex() || item.hasManyNullableKeys()
}

func (item item) hasManyNullableKeys() bool {
	return len(item.keys) > maxNullableKeys && item.table.Source.isNullableKey(item.table.Source.Key)
}

func (item item) divideNullableKeys() (parts []item) {
	if !item.hasManyNullableKeys() {
		return append(parts, item)
	}
	for item.keys = range slices.Chunk(slices.Sorted(slices.Values(item.keys)), maxNullableKeys) {
		parts = append(parts, item)
	}
	return parts
}

// resolveConflicts runs the conflicted items of each table one after another.
func (applier *Applier) resolveConflicts(ctx context.Context, update inPlaceUpdate, conflicted [][]item) error {
	transfers := map[*Table][]transfer{}
	for _, items := range conflicted {
		for _, single := range items {
			parts := single.divideNullableKeys()
			for _, part := range parts {
				transfers[single.table] = append(transfers[single.table], transfer{snapshot: update.snapshot, items: []item{part}, markerSQL: update.markerSQL, evicts: len(items) == 1 && len(parts) == 1})
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(applier.GetTransferLimit())
	for _, parts := range transfers {
		group.Go(func() error {
			for _, part := range parts {
				if err := applier.runResolvingConflicts(ctx, part); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// distributeKeys divides the work into transactions of similar cost. A table stays in one
// transaction unless it is slow, so that its deletes precede all of its inserts.
func distributeKeys(keys map[*Table][]changelog.Key, transferCount int) [][]item {
	totalCost := 0
	for table, tableKeys := range keys {
		totalCost += item{table: table, keys: tableKeys}.getCost()
	}
	var items []item
	var transfers [][]item
	for table, tableKeys := range keys {
		if whole := (item{table: table, keys: tableKeys}); whole.isSequential() {
			transfers = append(transfers, []item{whole})
			continue
		}
		partSize := len(tableKeys)
		if table.Source.KeyIsUnique {
			partSize = max(minPartCost, totalCost/transferCount)/table.getKeyWeight() + 1
		}
		// Sorted keys give each part its own index pages, and concurrent lockers one order.
		slices.Sort(tableKeys)
		for part := range slices.Chunk(tableKeys, partSize) {
			items = append(items, item{table: table, keys: part})
		}
	}
	slices.SortFunc(items, func(left, right item) int { return cmp.Compare(right.getCost(), left.getCost()) })
	costs := make([]int, min(len(items), transferCount))
	balanced := make([][]item, len(costs))
	for _, next := range items {
		cheapest := slices.Index(costs, slices.Min(costs))
		balanced[cheapest] = append(balanced[cheapest], next)
		costs[cheapest] += next.getCost()
	}
	return append(transfers, balanced...)
}
