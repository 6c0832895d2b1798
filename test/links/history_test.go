package links

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// A history has its own chain of rows, with the level as the offset of each key.
const (
	keysPerHistory = 100
	// alternateKeyOffset gives the key that a row has after a key update.
	alternateKeyOffset = 10
	newChildOffset     = 20
)

type operationKind int

const (
	linkToTenant operationKind = iota
	linkToNeighbour
	linkToChain
	updateValue
	insertChild
	// The kinds from here on add or remove a parent's key.
	deleteRow
	insertRow
	reinsertRow
	updateKey
	operationKindCount
)

// history is a sequence of operations on one chain, whose rows can get a parent of either tenant.
type history struct {
	family            family
	tenant, neighbour tenantID
	firstKey          rowKey
	// fallbacks has the column tenant of the row with a parent in each level, or 0.
	fallbacks   [levelCount]tenantID
	initialRows []string
	operations  []string
}

// getStableKey returns the key of a row that never changes. Each tenant has one in each level of each family.
func getStableKey(f family, tenant tenantID, level int) rowKey {
	return -rowKey((int(tenant)*len(families)+slices.Index(families, f))*levelCount + level)
}

// formatLink returns the values of the columns tenant and parent that give a row of level to tenant.
func formatLink(f family, tenant, fallback tenantID, level int) string {
	if level == 0 {
		return fmt.Sprintf("%d, NULL", tenant)
	}
	return formatParentLink(fallback, getStableKey(f, tenant, level-1))
}

func formatParentLink(fallback tenantID, parent rowKey) string {
	return fmt.Sprintf("nullif(%d, 0), %d", fallback, parent)
}

func formatInsert(table string, key rowKey, link string, version int) string {
	return fmt.Sprintf("INSERT INTO %s VALUES (%d, %s, %d)", table, key, link, version)
}

func listStableRows(tenant tenantID) []string {
	statements := []string{fmt.Sprintf("INSERT INTO organizations VALUES (%d)", tenant)}
	for _, f := range families {
		for level := range levelCount {
			statements = append(statements, formatInsert(f.getTable(level), getStableKey(f, tenant, level), formatLink(f, tenant, 0, level), 0))
		}
	}
	return statements
}

// formatChosenLink returns the link of kind. The top of the chain has no row above it, and gets the neighbour instead.
func (h *history) formatChosenLink(kind operationKind, level int) string {
	switch {
	case kind == linkToTenant:
		return formatLink(h.family, h.tenant, h.fallbacks[level], level)
	case kind == linkToNeighbour || level == 0:
		return formatLink(h.family, h.neighbour, h.fallbacks[level], level)
	}
	return formatParentLink(h.fallbacks[level], h.firstKey+rowKey(level)-1)
}

func (h *history) generateInitialRows(random *rand.Rand) {
	for level := range levelCount {
		if h.family.hasFallback {
			h.fallbacks[level] = chooseItem(random, h.tenant, h.neighbour) // A reference to a row without a tenant would block the move.
		}
		kind := linkToChain
		if random.IntN(4) == 0 {
			kind = chooseItem(random, linkToTenant, linkToNeighbour)
		}
		h.initialRows = append(h.initialRows, formatInsert(h.family.getTable(level), h.firstKey+rowKey(level), h.formatChosenLink(kind, level), 0))
	}
}

// generateOperations mostly descends the chain, because a write is misattributed only below a row that has changed.
func (h *history) generateOperations(random *rand.Rand, kinds []operationKind) {
	levels := random.Perm(levelCount)[:len(kinds)]
	slices.Sort(levels)
	for index, kind := range kinds {
		level := levels[index]
		if random.IntN(5) == 0 {
			level = random.IntN(levelCount)
		}
		h.operations = append(h.operations, h.formatOperation(random, kind, level, index+1))
	}
}

func (h *history) formatOperation(random *rand.Rand, kind operationKind, level, version int) string {
	table, key := h.family.getTable(level), h.firstKey+rowKey(level)
	predicate := fmt.Sprintf("WHERE id IN (%d, %d)", key, key+alternateKeyOffset)
	deletion := fmt.Sprintf("DELETE FROM %s %s", table, predicate)
	insertion := formatInsert(table, key, h.formatChosenLink(chooseItem(random, linkToTenant, linkToNeighbour, linkToChain), level), version)
	switch kind {
	case updateValue:
		return fmt.Sprintf("UPDATE %s SET version = %d %s", table, version, predicate)
	case insertChild:
		level = max(level, 1)
		return formatInsert(h.family.getTable(level), h.firstKey+newChildOffset+rowKey(version), h.formatChosenLink(linkToChain, level), version)
	case deleteRow:
		return deletion
	case insertRow:
		return insertion
	case reinsertRow:
		return deletion + "; " + insertion
	case updateKey:
		return fmt.Sprintf("UPDATE %s SET id = %d - id %s", table, 2*key+alternateKeyOffset, predicate)
	default:
		return fmt.Sprintf("UPDATE %s SET (tenant, parent) = (%s) %s", table, h.formatChosenLink(kind, level), predicate)
	}
}

func (h *history) String() string {
	return fmt.Sprintf("tenant %d, neighbour %d\ninitial rows:\n  %s\noperations:\n  %s", h.tenant, h.neighbour,
		strings.Join(h.initialRows, "\n  "), strings.Join(h.operations, "\n  "))
}

// chooseKinds returns the kinds of a tenant's operations in one batch, from a random subset of those below kindCount.
// A round that had every kind of change would let one message repair what another has missed.
func chooseKinds(random *rand.Rand, operationCount int, kindCount operationKind) []operationKind {
	subset := []operationKind{linkToTenant}
	for range 1 + random.IntN(2) {
		subset = append(subset, operationKind(random.IntN(int(kindCount))))
	}
	kinds := make([]operationKind, operationCount)
	for index := range kinds {
		kinds[index] = chooseItem(random, subset...)
	}
	// An arrival and a later write below it show the most defects.
	if random.IntN(2) == 0 {
		kinds[0] = linkToTenant
	}
	if random.IntN(2) == 0 {
		kinds[operationCount-1] = chooseItem(random, updateValue, insertChild)
	}
	return kinds
}

func chooseItem[Item any](random *rand.Rand, items ...Item) Item {
	return items[random.IntN(len(items))]
}
