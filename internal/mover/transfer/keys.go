package transfer

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	maxTransfers = 8
	// These connections are left to the checks that run beside an urgent replacement.
	reservedSourceCount, reservedTargetCount = 2, 1
	// minSplitKeys is the smallest part into which one table's keys are split.
	minSplitKeys = 2000
	// maxNullableKeys bounds a statement on a multiset with a nullable key, whose time can be quadratic in its keys.
	maxNullableKeys = 2000
	// itemCost is the planning cost of one table, in keys.
	itemCost = 20
)

// ReplaceKeys makes the tenant's target rows with the given keys equal to its source
// rows under snapshot, and compares what the target stored. Each of its transactions ends with markerSQL, and commits asynchronously.
func (applier *Applier) ReplaceKeys(ctx context.Context, snapshot pg.SnapshotID, markerSQL string, keys map[*Table][]changelog.Key) error {
	return applier.StartReplacement(ctx, snapshot, markerSQL, keys, PriorityNormal).Wait()
}

// Replacement is a call of ReplaceKeys in progress. Its owner must call Wait.
type Replacement struct {
	// commits has capacity for the ID of each transfer's first transaction.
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
	transferCount := priority.LimitConnections(applier.getTransferLimit())
	if priority == PriorityUrgent {
		transferCount = max(1, min(transferCount, applier.Source.GetIdleCount()-reservedSourceCount, applier.Target.GetIdleCount()-reservedTargetCount))
	}
	transfers, keys, err := applier.divideByPartition(ctx, keys)
	transfers = append(transfers, distributeKeys(keys, transferCount)...)
	replacement := &Replacement{commits: make(chan fence.TransferID, len(transfers)), ended: make(chan struct{}), err: err}
	go func() {
		defer close(replacement.ended)
		if len(transfers) > 0 {
			replacement.err = applier.runKeyTransfers(ctx, applier.replaceSnapshotForTest(ctx, snapshot), markerSQL, transfers, replacement.commits)
		}
		if IsBlockedByOtherMove(replacement.err) {
			replacement.err = cmp.Or(applier.releaseOutdatedValues(ctx, snapshot, markerSQL, transfers), replacement.err)
		}
	}()
	return replacement
}

func (applier *Applier) getTransferLimit() int {
	return min(maxTransfers, cmp.Or(applier.MaxTransfers, maxTransfers))
}

// WaitUntilCommitting returns the replacement's transactions as soon as only their commits remain. If all of those
// succeed, so has the replacement. It returns nil if the replacement ends first. Call it at most once.
func (replacement *Replacement) WaitUntilCommitting() (transfers []fence.TransferID) {
	for len(transfers) < cap(replacement.commits) {
		select {
		case transferID := <-replacement.commits:
			transfers = append(transfers, transferID)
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

func (applier *Applier) runKeyTransfers(ctx context.Context, snapshot pg.SnapshotID, markerSQL string, transfers [][]item, commits chan<- fence.TransferID) error {
	conflicted := make([]bool, len(transfers))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(applier.getTransferLimit())
	for index, items := range transfers {
		group.Go(func() error {
			if slices.ContainsFunc(items, item.isSequential) {
				conflicted[index] = true
				return nil
			}
			// Two parts of one table can wait for each other's unique values.
			err := applier.runTransfer(groupContext, transfer{
				snapshot: snapshot, items: items, markerSQL: markerSQL, prologue: "SET LOCAL lock_timeout = '200ms';",
				reportCommit: func(transferID fence.TransferID) { commits <- transferID },
			})
			conflicted[index] = isConflict(err)
			if conflicted[index] {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	remaining := map[*Table][]transfer{}
	for index, items := range transfers {
		if !conflicted[index] {
			continue
		}
		for _, single := range items {
			parts := single.divideNullableKeys()
			for _, part := range parts {
				remaining[single.table] = append(remaining[single.table], transfer{snapshot: snapshot, items: []item{part}, markerSQL: markerSQL, evicts: len(items) == 1 && len(parts) == 1})
			}
		}
	}
	return applier.resolveConflicts(ctx, remaining)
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

// resolveConflicts runs the transfers of each table one after another.
func (applier *Applier) resolveConflicts(ctx context.Context, transfers map[*Table][]transfer) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(applier.getTransferLimit())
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
// transaction unless it is large, so that its deletes precede all of its inserts.
func distributeKeys(keys map[*Table][]changelog.Key, transferCount int) [][]item {
	totalCost := 0
	for _, tableKeys := range keys {
		totalCost += itemCost + len(tableKeys)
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
			partSize = max(minSplitKeys, totalCost/transferCount)
		}
		// Sorted keys give each part its own index pages, and concurrent lockers one order.
		slices.Sort(tableKeys)
		for part := range slices.Chunk(tableKeys, partSize) {
			items = append(items, item{table: table, keys: part})
		}
	}
	slices.SortFunc(items, func(left, right item) int { return cmp.Compare(len(right.keys), len(left.keys)) })
	costs := make([]int, min(len(items), transferCount))
	balanced := make([][]item, len(costs))
	for _, next := range items {
		cheapest := slices.Index(costs, slices.Min(costs))
		balanced[cheapest] = append(balanced[cheapest], next)
		costs[cheapest] += itemCost + len(next.keys)
	}
	return append(transfers, balanced...)
}
