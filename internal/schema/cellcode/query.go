package cellcode

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Query runs several statements in one transaction on a cell's primary, and returns the text of all their rows.
type Query func(sql string) ([][]string, error)

// NewQuery returns a Query on conn that fails soon if a migration holds a lock, since its caller has other periodic work.
func NewQuery(ctx context.Context, conn *pgconn.PgConn) Query {
	return func(sql string) (rows [][]string, err error) {
		results, err := conn.Exec(ctx, "SET LOCAL lock_timeout = '100ms'; "+sql).ReadAll()
		for _, result := range results {
			for _, row := range result.Rows {
				rows = append(rows, sliceutil.Map(row, func(value []byte) string { return string(value) }))
			}
		}
		return rows, err
	}
}
