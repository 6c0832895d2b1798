package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// getOwnerSQL returns statements that run, in the table's expression context, the statement
// that formatStatement returns. relation is the table, in the form that the statement needs.
func (table *Table) getOwnerSQL(relation string, formatStatement func(relation string) string) string {
	if scope := table.expressionContext; scope.IsRestricted {
		return scope.GetRestrictedSQL(relation, formatStatement(pg.RestrictedView))
	}
	return table.enterSQL + formatStatement(relation) + ";" + table.leaveSQL
}

// getInsertSQL returns statements that insert the result of query, which has the copied columns, into destination.
func (table *Table) getInsertSQL(destination, query string) string {
	return table.getOwnerSQL(destination, func(relation string) string {
		return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE %s", relation, JoinColumns(table.copyColumns, tenancy.Column.Quote), query)
	})
}

// getRestrictedCopySQL returns the statements that replace a COPY FROM STDIN into destination, since a restricted
// operation cannot read from the client. The rows pass through a table that has no constraint, not even that of a domain.
func (table *Table) getRestrictedCopySQL(destination string) string {
	const input = "pg_temp.cellshift_input"
	definitions := JoinColumns(table.copyColumns, func(column tenancy.Column) string {
		if column.HasNestedDomain() { // Such a column is never copied in binary.
			return column.Quote() + " text"
		}
		return column.Quote() + " " + column.GetBaseType()
	})
	values := JoinColumns(table.copyColumns, func(column tenancy.Column) string {
		if column.HasNestedDomain() {
			return column.Quote() + "::" + column.GetBaseType()
		}
		return column.Quote()
	})
	return fmt.Sprintf("%sCOPY %s FROM STDIN%s;%sDROP TABLE %[2]s;", table.expressionContext.GetTemporaryTableSQL(input, definitions),
		input, table.copyOptions, table.getInsertSQL(destination, "SELECT "+values+" FROM "+input))
}

// evaluateOnRows returns the tableoid, the ctid and the text valueSQL of each target row that satisfies predicate.
// It evaluates both in the table's expression context.
func (table *Table) evaluateOnRows(ctx context.Context, target *pgx.Conn, valueSQL, predicate string) ([][][]byte, error) {
	const output = "pg_temp.cellshift_output"
	script := table.expressionContext.GetTemporaryTableSQL(output, "table_oid oid, location tid, value text") +
		table.getOwnerSQL(table.Target.GetRelation(), func(relation string) string {
			return fmt.Sprintf("INSERT INTO %s SELECT %s.tableoid, %[2]s.ctid, %s FROM %s %[2]s WHERE %[5]s", output, Alias, valueSQL, relation, predicate)
		})
	results, err := target.PgConn().Exec(ctx, script+"TABLE "+output+"; DROP TABLE "+output).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[len(results)-2].Rows, nil
}
