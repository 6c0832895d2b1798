package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// getOwnerSQL returns statements that run, in the table's expression context, the statement
// that formatStatement returns. relation is the table, in the form that the statement needs.
func (table *Table) getOwnerSQL(relation string, formatStatement func(relation string) string) string {
	return table.enterSQL + formatStatement(relation) + ";" + table.leaveSQL
}

// getInsertSQL returns statements that insert the result of query, which has the copied columns, into destination.
func (table *Table) getInsertSQL(destination, query string) string {
	return table.getOwnerSQL(destination, func(relation string) string {
		return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE %s", relation, JoinColumns(table.copyColumns, tenancy.Column.Quote), query)
	})
}

// evaluateOnRows returns the tableoid, the ctid and the text valueSQL of each target row that satisfies predicate.
// It evaluates both in the table's expression context.
func (table *Table) evaluateOnRows(ctx context.Context, target *pgx.Conn, valueSQL, predicate string) ([][][]byte, error) {
	query := fmt.Sprintf("SELECT %s.tableoid, %[1]s.ctid, %s %s;", Alias, valueSQL, table.Target.getFromSQL(predicate))
	results, err := target.PgConn().Exec(ctx, table.enterSQL+query+table.leaveSQL).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[len(results)-2].Rows, nil
}
