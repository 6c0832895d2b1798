package tenancy

import "github.com/cellshift/cellshift/internal/util/sliceutil"

func getColumnNames(columns []Column) []string {
	return sliceutil.Map(columns, func(column Column) string { return column.Name })
}
