package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// runQuery passes to handle the result of the query that formatQuery returns for the set, which has up to one column
// per expression. If the set has a restricted context, the query runs in it, in a transaction that is rolled back.
func (set keySet) runQuery(ctx context.Context, conn *pgx.Conn, formatQuery func(keySet) string, handle func(pgx.Rows) error) (err error) {
	query := formatQuery(set)
	if scope := set.expressionContext; scope.IsRestricted {
		const output = "pg_temp.cellshift_output"
		definitions := getKeyColumn(0) + " text"
		for index := 1; index < len(set.expressions); index++ {
			definitions += ", " + getKeyColumn(index) + " text"
		}
		relation := set.relation
		set.relation = pg.RestrictedView
		transaction, err := conn.BeginTx(ctx, pgx.TxOptions{AccessMode: pgx.ReadWrite})
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback(ctx) }() // A failure closes the connection.
		insertSQL := fmt.Sprintf("INSERT INTO %s %s", output, formatQuery(set))
		if _, err := conn.Exec(ctx, scope.GetTemporaryTableSQL(output, definitions)+scope.GetRestrictedSQL(relation, insertSQL)); err != nil {
			return err
		}
		query = "TABLE " + output
	}
	rows, _ := conn.Query(ctx, query)
	defer rows.Close()
	return handle(rows)
}

// getFirstValue returns the first value of a query for runQuery, or nil if it has no row.
func (set keySet) getFirstValue(ctx context.Context, conn *pgx.Conn, formatQuery func(keySet) string) (value *string, err error) {
	err = set.runQuery(ctx, conn, formatQuery, func(rows pgx.Rows) error {
		if rows.Next() {
			value = new(string(rows.RawValues()[0]))
		}
		rows.Close()
		return rows.Err()
	})
	return value, err
}
