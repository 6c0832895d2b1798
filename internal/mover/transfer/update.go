package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// canUpdateRows reports whether UPDATE can give a row any values and still check every unique index.
func (table *Table) canUpdateRows() bool {
	return table.Target.KeyIsUnique && !table.hasDeferrableIndex() &&
		!slices.ContainsFunc(table.listUpdatedColumns(), func(column tenancy.Column) bool { return column.Identity })
}

// listUpdatedColumns omits the identity columns of the key, which UPDATE may be unable to assign.
func (table *Table) listUpdatedColumns() []tenancy.Column {
	return slices.DeleteFunc(slices.Clone(table.copyColumns), func(column tenancy.Column) bool {
		return column.Identity && slices.ContainsFunc(table.Target.Key, func(key tenancy.Column) bool { return key.Name == column.Name })
	})
}

// listReferencedColumns returns the columns by which other rows name the table's rows.
func (side Side) listReferencedColumns() []tenancy.Column {
	columns := side.getParentColumns()
	for _, reference := range side.ReferencedBy {
		columns = sliceutil.AppendDistinct(columns, reference.ParentColumns...)
	}
	return columns
}

// updateFromStaging gives the item's rows their staged values, and leaves in staging only the rows that the target lacks.
// Other tenants can use these rows. If one were deleted and inserted again, a concurrent foreign key check
// would fail and a concurrent UPDATE would miss it.
func (item item) updateFromStaging(ctx context.Context, target *pgx.Conn, staging string) error {
	table, side := item.table, item.table.Target
	var matches []string
	for _, column := range side.Key {
		matches = append(matches, column.GetComparison(Alias, "=", column.GetBaseValue("s")))
	}
	isMatch, importedSQL := strings.Join(matches, " AND "), side.getImportedKeysSQL(item.keys)
	isUpdatable := isMatch
	// Only GetDeleteSQL records a referenced value that goes away, so a row that changes one is replaced.
	for _, column := range side.listReferencedColumns() {
		isUpdatable += fmt.Sprintf(" AND pg_catalog.record_image_eq(ROW(%s), ROW(s.%s))", qualifyColumn(column), column.Quote())
	}
	script := fmt.Sprintf("SELECT count(*) FROM (SELECT %s FOR NO KEY UPDATE OF %s) locked; %s;", importedSQL, Alias,
		side.GetDeleteSQL(fmt.Sprintf("%s AND NOT EXISTS (SELECT FROM %s s WHERE %s)", importedSQL, staging, isUpdatable), ""))
	if columns := table.listUpdatedColumns(); len(columns) > 0 {
		staged := JoinColumns(columns, func(column tenancy.Column) string { return "s." + column.Quote() })
		script += table.getOwnerSQL(side.GetRelation(), func(relation string) string {
			return fmt.Sprintf("UPDATE %s %s SET (%s) = ROW(%s) FROM %s s WHERE %s AND pg_catalog.record_image_ne(ROW(%s), ROW(%[4]s))",
				relation, Alias, JoinColumns(columns, tenancy.Column.Quote), staged, staging, isMatch, JoinColumns(columns, qualifyColumn))
		})
	}
	script += fmt.Sprintf("DELETE FROM %s s WHERE EXISTS (SELECT %s)", staging, side.getFromSQL(isMatch))
	if _, err := target.Exec(ctx, script); err != nil {
		return fmt.Errorf("update %s: %w", table.GetName(), err)
	}
	return nil
}
