package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkLossyTypes refuses a column whose values a move would pass on as text, if that text does not determine them.
func (r *run) checkLossyTypes(context.Context) (problems []*problem, _ error) {
	for _, table := range listTables(r.SourceSchema, tenancy.KindOwned, tenancy.KindShared) {
		keyColumns := slices.Concat(table.Key, table.OwnerColumns)
		for _, reference := range table.ReferencedBy {
			keyColumns = append(keyColumns, reference.ParentColumns...)
		}
		textColumn, needsText := table.FindTextColumn(cmp.Or(r.TargetSchema.GetTable(table.Name), table))
		for _, column := range table.Columns {
			var cause string
			switch {
			case !column.HasLossyText():
				continue
			case slices.ContainsFunc(keyColumns, func(key tenancy.Column) bool { return key.Name == column.Name }):
				cause = "is part of a key, which is logged as text"
			case needsText && !column.Generated:
				cause = fmt.Sprintf("is copied as text, because column %s has no portable binary form", textColumn.Name)
			default:
				continue
			}
			problems = append(problems, newBlocker("unsupported",
				fmt.Sprintf("column %s of table %s %s, and the text of a %s can parse to another value", column.Name, table.Name, cause, column.Type),
				"change the column's type to text, and cast it where it is used"))
		}
	}
	return problems, nil
}
