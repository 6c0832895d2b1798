package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// replacementLockSQL precedes the lock of a whole table. Other tenants' statements queue behind the request, and a suspended mover must lose the lock.
const replacementLockSQL = "SET LOCAL lock_timeout = '50ms'; SET LOCAL idle_in_transaction_session_timeout = '2s';"

// listUpdatedColumns omits the identity columns, which UPDATE may be unable to assign.
func (table *Table) listUpdatedColumns() []tenancy.Column {
	return slices.DeleteFunc(slices.Clone(table.copyColumns), func(column tenancy.Column) bool { return column.Identity })
}

// listReferencedColumns returns the columns by which other rows name the table's rows.
func (side Side) listReferencedColumns() []tenancy.Column {
	columns := side.getParentColumns()
	for _, reference := range side.ReferencedBy {
		columns = sliceutil.AppendDistinct(columns, reference.ParentColumns...)
	}
	return columns
}

// getStagedKeyMatch is true if the selected row has the key of the staged row called s.
func (side Side) getStagedKeyMatch() string {
	return strings.Join(sliceutil.Map(side.Key, func(column tenancy.Column) string { return column.GetComparison(Alias, "=", column.GetBaseValue("s")) }), " AND ")
}

// refreshFromStaging gives the item's rows their staged values, and leaves in staging only the rows that must be inserted.
// Other tenants can use these rows, so it updates them unless that is impossible, or hasUpdateFailed.
func (item item) refreshFromStaging(ctx context.Context, target *pgx.Conn, staging string, indexes []tenancy.UniqueIndex, hasUpdateFailed bool) (err error) {
	canUpdate := item.table.Target.KeyIsUnique && !hasUpdateFailed
	if canUpdate {
		canUpdate, err = item.canUpdateRows(ctx, target, staging, indexes)
	}
	switch {
	case err != nil:
	case canUpdate:
		err = item.updateRows(ctx, target, staging, indexes)
	default:
		err = item.deleteRowsUnderLock(ctx, target)
	}
	if err != nil {
		return fmt.Errorf("refresh %s: %w", item.table.GetName(), err)
	}
	return nil
}

// canUpdateRows is false if a row has to be deleted: the source has lost it, its identity or referenced value
// has changed, or a row that is not staged holds a staged value of a deferrable index, which UPDATE would not notice.
func (item item) canUpdateRows(ctx context.Context, target *pgx.Conn, staging string, indexes []tenancy.UniqueIndex) (bool, error) {
	table, side := item.table, item.table.Target
	isUpdatable := side.getStagedKeyMatch()
	// Only GetDeleteSQL records a referenced value that goes away.
	identityColumns := slices.DeleteFunc(slices.Clone(side.Columns), func(column tenancy.Column) bool { return !column.Identity })
	for _, column := range sliceutil.AppendDistinct(side.listReferencedColumns(), identityColumns...) {
		isUpdatable += fmt.Sprintf(" AND pg_catalog.record_image_eq(ROW(%s), ROW(s.%s))", qualifyColumn(column), column.Quote())
	}
	selectUnstaged := func(fromSQL, match string) string {
		return fmt.Sprintf("(SELECT count(*) %s AND NOT EXISTS (SELECT FROM %s s WHERE %s)) = 0", fromSQL, staging, match)
	}
	conditions := []string{selectUnstaged(side.getImportedKeysSQL(item.keys), isUpdatable)}
	for _, index := range indexes {
		if !index.Deferrable {
			continue
		}
		conflicts, err := table.findConflicts(ctx, target, index, staging)
		if err != nil {
			return false, err
		}
		conditions = append(conditions, selectUnstaged(conflicts.fromSQL, side.getStagedKeyMatch()))
	}
	// The row locks keep the result true until the UPDATE.
	results, err := target.PgConn().Exec(ctx, fmt.Sprintf("SELECT count(*) FROM (SELECT %s FOR NO KEY UPDATE OF %s) locked; SELECT %s",
		side.getImportedKeysSQL(item.keys), Alias, strings.Join(conditions, " AND "))).ReadAll()
	return err == nil && string(results[1].Rows[0][0]) == "t", err
}

func (item item) updateRows(ctx context.Context, target *pgx.Conn, staging string, indexes []tenancy.UniqueIndex) error {
	table, side := item.table, item.table.Target
	isMatch := side.getStagedKeyMatch()
	if columns := table.listUpdatedColumns(); len(columns) > 0 {
		staged := JoinColumns(columns, func(column tenancy.Column) string { return "s." + column.Quote() })
		_, err := target.Exec(ctx, table.getOwnerSQL(pg.FormatSQL("UPDATE @table@ @alias@ SET (@columns@) = ROW(@staged@) FROM @staging@ s WHERE @is_match@ AND pg_catalog.record_image_ne(ROW(@current@), ROW(@staged@))", pg.Operands{
			"table": side.GetRelation(), "alias": Alias, "columns": JoinColumns(columns, tenancy.Column.Quote), "staged": staged, "staging": staging,
			"is_match": isMatch, "current": JoinColumns(columns, qualifyColumn),
		})))
		if err != nil {
			return err
		}
	}
	if err := table.recheckDeferrableIndexes(ctx, target, staging, indexes); err != nil {
		return err
	}
	_, err := target.Exec(ctx, fmt.Sprintf("DELETE FROM %s s WHERE EXISTS (SELECT %s)", staging, side.getFromSQL(isMatch)))
	return err
}

// deleteRowsUnderLock precedes the insertion of the staged rows. A foreign key check or an UPDATE that waited for a
// deleted row would not find its successor. One that waits for the table's lock takes its snapshot afterwards, and does.
func (item item) deleteRowsUnderLock(ctx context.Context, target *pgx.Conn) error {
	side := item.table.Target
	script := side.GetDeleteSQL(side.getImportedKeysSQL(item.keys), "")
	// Every refresh of a table without a key comes here, so only a foreign key justifies the lock.
	if side.KeyIsUnique || slices.ContainsFunc(side.ReferencedBy, func(reference *tenancy.Reference) bool { return reference.ForeignKey != nil }) {
		script = fmt.Sprintf("%sLOCK TABLE %s IN EXCLUSIVE MODE;%s", replacementLockSQL, side.GetRelation(), script)
	}
	_, err := target.Exec(ctx, script)
	return err
}
