// Package sliceutil has the functions that the standard packages slices and cmp lack.
package sliceutil

import "slices"

// Map returns the result of convert for each item.
func Map[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

// AppendDistinct appends the additions that items does not contain.
func AppendDistinct[Item comparable](items []Item, additions ...Item) []Item {
	for _, addition := range additions {
		if !slices.Contains(items, addition) {
			items = append(items, addition)
		}
	}
	return items
}

// CompareBooleans orders false before true.
func CompareBooleans(left, right bool) int {
	switch {
	case left == right:
		return 0
	case right:
		return -1
	default:
		return 1
	}
}

// GroupBy returns the items that have equal keys, with the groups in the order of their first items.
func GroupBy[Item any, Key comparable](items []Item, getKey func(Item) Key) (groups [][]Item) {
	indexes := map[Key]int{}
	for _, item := range items {
		key := getKey(item)
		if _, exists := indexes[key]; !exists {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], item)
	}
	return groups
}
