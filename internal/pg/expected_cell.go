package pg

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
)

// expectedCellParameter has the form of a custom setting, which an earlier release passes to the server without effect.
const expectedCellParameter = "cellshift.expected_cell"

// AddExpectedCell returns a DSN whose sessions fail to open unless the database has saved name and cellID. An address can lead to any database.
func AddExpectedCell(dsn domain.DSN, name domain.CellName, cellID string) domain.DSN {
	return addParameter(dsn, expectedCellParameter, formatCellIdentity(name, cellID))
}

func addParameter(dsn domain.DSN, name, value string) domain.DSN {
	parts := urlPattern.FindStringSubmatch(string(dsn))
	if parts == nil {
		return dsn + domain.DSN(" "+name+"='"+keywordEscaper.Replace(value)+"'")
	}
	parts[5] = strings.TrimPrefix(parts[5]+"&"+name+"="+url.QueryEscape(value), "&")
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
	return compareCellIdentities(string(results[0].Rows[0][0]), expected)
}

// CheckCellIdentity fails unless the database of an application's session has saved name and cellID. queryValue runs SQL in that session.
// It passes for an earlier release's controller, which sends no cellID, and schema, which lacks the function.
func CheckCellIdentity(name domain.CellName, cellID string, queryValue func(sql string) (string, error)) error {
	if cellID == "" {
		return nil
	}
	switch actual, err := queryValue("SELECT cellshift.get_cell_identity()"); {
	case HasCode(err, pgerrcode.UndefinedFunction):
		return nil
	case err != nil:
		return err
	default:
		return compareCellIdentities(actual, formatCellIdentity(name, cellID))
	}
}

func formatCellIdentity(name domain.CellName, cellID string) string {
	return string(name) + "/" + cellID
}

func compareCellIdentities(actual, expected string) error {
	if actual != expected {
		return fmt.Errorf("the address leads to the database of cell %q, expected %q", actual, expected)
	}
	return nil
}
