package transfer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/cell/changelog"
)

// The parts of one table can wait for each other's unique values, so a table is split only as far as its measured cost needs.
const (
	// A part has at least minPartCost keys of weight 1, which are expected to take up to minPartDuration.
	minPartCost     = 2000
	minPartDuration = 25 * time.Millisecond
	// minPartKeyCount bounds the weight. A transfer of fewer keys mostly measures its round trips.
	minPartKeyCount = 8
	// probeKeyCount keys measure a table of unknown cost, if it has more than minProbedKeyCount and a connection's share of a round's keys.
	probeKeyCount, minProbedKeyCount = 128, 512
	// A probe below minProbedKeyDuration mostly measures a cold connection, and its result would unbalance the transfers.
	minProbedKeyDuration = 600 * time.Microsecond
)

// GetKeyDuration returns the measured time of one key on one connection, or zero.
func (table *Table) GetKeyDuration() time.Duration { return time.Duration(table.keyNanoseconds.Load()) }

// EstimateDuration returns the time that the rows of changes take on one connection, by the measured time of each table's keys.
func (catalog *Catalog) EstimateDuration(changes changelog.Set) (duration time.Duration) {
	for change := range changes {
		if table := catalog.GetTable(change.TableOID); table != nil {
			duration += table.GetKeyDuration()
		}
	}
	return duration
}

// getKeyWeight returns how many keys of a cheap table take as long as one of this table.
func (table *Table) getKeyWeight() int {
	return min(max(1, int(table.keyNanoseconds.Load()*minPartCost/int64(minPartDuration))), minPartCost/minPartKeyCount)
}

func (item item) getCost() int { return itemCost + len(item.keys)*item.table.getKeyWeight() }

// probeKeyCosts applies a few keys of the large tables whose cost is unknown, and removes them from keys. Without that
// measurement, a new mover would neither divide the backlog of a slow table among its connections nor apply back-pressure.
func (replacement *Replacement) probeKeyCosts(ctx context.Context, update inPlaceUpdate, keys map[*Table][]changelog.Key) error {
	totalCount := 0
	for _, tableKeys := range keys {
		totalCount += len(tableKeys)
	}
	var probes [][]item
	for table, tableKeys := range keys {
		if table.GetKeyDuration() == 0 && len(tableKeys) > max(minProbedKeyCount, totalCount/maxTransfers) && table.Source.KeyIsUnique && !(item{table: table, keys: tableKeys}).isSequential() {
			probes = append(probes, []item{{table: table, keys: slices.Clone(tableKeys[:probeKeyCount])}})
		}
	}
	conflicted, err := replacement.runTransfers(ctx, update, probes)
	for index, probe := range probes {
		table := probe[0].table
		if err == nil && conflicted[index] == nil { // The other keys can release the value of a conflict.
			keys[table] = keys[table][probeKeyCount:]
		}
		if table.GetKeyDuration() < minProbedKeyDuration {
			table.keyNanoseconds.Store(0)
		}
	}
	return err
}

// recordKeyCost attributes the duration of a transfer to the table that has most of its keys.
func recordKeyCost(items []item, duration time.Duration) {
	keyCount := 0
	for _, item := range items {
		keyCount += itemCost + len(item.keys)
	}
	largest := slices.MaxFunc(items, func(left, right item) int { return cmp.Compare(len(left.keys), len(right.keys)) })
	if len(largest.keys) >= minPartKeyCount {
		// The mean with the previous value dampens a single stall. Concurrent parts may overwrite each other.
		measured, previous := int64(duration)/int64(keyCount), largest.table.keyNanoseconds.Load()
		largest.table.keyNanoseconds.Store((measured + cmp.Or(previous, measured)) / 2)
	}
}
