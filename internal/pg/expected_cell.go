package pg

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
)

// expectedCellParameter has the form of a custom setting, which an earlier release passes to the server without effect.
const expectedCellParameter = "cellshift.expected_cell"

// AddExpectedCell returns a DSN whose sessions fail to open unless the database has saved name and cellID. An address can lead to any database.
func AddExpectedCell(dsn domain.DSN, name domain.CellName, cellID string) domain.DSN {
	value := string(name) + "/" + cellID
	parts := urlPattern.FindStringSubmatch(string(dsn))
	if parts == nil {
		return dsn + domain.DSN(" "+expectedCellParameter+"='"+keywordEscaper.Replace(value)+"'")
	}
	parts[5] = strings.TrimPrefix(parts[5]+"&"+expectedCellParameter+"="+url.QueryEscape(value), "&")
	return joinURL(parts)
}

// checkExpectedCell does nothing if expected, the value of expectedCellParameter, is empty.
func checkExpectedCell(ctx context.Context, conn *pgconn.PgConn, expected string) error {
	if expected == "" {
		return nil
	}
	results, err := conn.Exec(ctx, "SELECT pg_catalog.max(pg_catalog.concat(cell_name, '/', cell_id)) FROM cellshift.cell_identity").ReadAll()
	if err != nil {
		return fmt.Errorf("read cellshift.cell_identity: %w", err)
	}
	if actual := string(results[0].Rows[0][0]); actual != expected {
		return fmt.Errorf("the address leads to the database of cell %q, expected %q", actual, expected)
	}
	return nil
}
