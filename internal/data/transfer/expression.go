package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// getOwnerSQL returns statements that run statement in the table's expression context.
func (table *Table) getOwnerSQL(statement string) string {
	return table.enterSQL + statement + ";" + table.leaveSQL
}

// getInsertSQL returns statements that insert the result of query, which has the copied columns, into destination.
func (table *Table) getInsertSQL(destination, query string) string {
	return table.getOwnerSQL(fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE %s", destination, JoinColumns(table.copyColumns, tenancy.Column.Quote), query))
}

// evaluateOnRows returns the tableoid, the ctid and the text valueSQL of each target row that satisfies predicate.
// It evaluates both in the table's expression context.
func (table *Table) evaluateOnRows(ctx context.Context, target *pgx.Conn, valueSQL, predicate string) ([][][]byte, error) {
	query := pg.FormatSQL("SELECT @alias@.tableoid, @alias@.ctid, @value@ @from@", pg.Operands{
		"alias": Alias, "value": valueSQL, "from": table.Target.getFromSQL(predicate),
	})
	results, err := target.PgConn().Exec(ctx, table.getOwnerSQL(query)).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[len(results)-2].Rows, nil
}
