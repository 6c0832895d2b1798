package tenancy

import "slices"

func mapSlice[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

func appendDistinct[Item comparable](items []Item, additions ...Item) []Item {
	for _, addition := range additions {
		if !slices.Contains(items, addition) {
			items = append(items, addition)
		}
	}
	return items
}

// compareBooleans orders false before true.
func compareBooleans(left, right bool) int {
	switch {
	case left == right:
		return 0
	case right:
		return -1
	default:
		return 1
	}
}

func getColumnNames(columns []Column) []string {
	return mapSlice(columns, func(column Column) string { return column.Name })
}
