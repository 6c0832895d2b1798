package tenancy

import "github.com/cellshift/cellshift/internal/sliceutil"

func mapSlice[From, To any](items []From, convert func(From) To) []To {
	return sliceutil.Map(items, convert)
}

func appendDistinct[Item comparable](items []Item, additions ...Item) []Item {
	return sliceutil.AppendDistinct(items, additions...)
}

func compareBooleans(left, right bool) int { return sliceutil.CompareBooleans(left, right) }

func getColumnNames(columns []Column) []string {
	return mapSlice(columns, func(column Column) string { return column.Name })
}
