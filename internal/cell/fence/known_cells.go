package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// AddKnownCells records names as cells of the fleet. It deletes no name, because a new authority has only some of the cells.
func AddKnownCells(ctx context.Context, conn *pgx.Conn, names []domain.CellName) error {
	return writeKnownCells(ctx, conn, "INSERT INTO cellshift.known_cell SELECT unnest(ARRAY["+formatList(names, pg.QuoteLiteral)+"]::text[]) ORDER BY 1 ON CONFLICT DO NOTHING")
}

// DeleteKnownCell deletes the record of a cell that is being removed.
func DeleteKnownCell(ctx context.Context, conn *pgx.Conn, name domain.CellName) error {
	return writeKnownCells(ctx, conn, "DELETE FROM cellshift.known_cell WHERE name = "+pg.QuoteLiteral(name))
}

// writeKnownCells commits sql without a wait for standbys.
func writeKnownCells(ctx context.Context, conn *pgx.Conn, sql string) error {
	if err := executeSQL(ctx, conn, "SET LOCAL synchronous_commit = local; "+sql); err != nil {
		return fmt.Errorf("write cellshift.known_cell: %w", err)
	}
	return nil
}

// ListKnownCells returns no names for a database without a fence, or with an earlier format version.
func ListKnownCells(ctx context.Context, conn *pgx.Conn) (names []domain.CellName, err error) {
	err = conn.QueryRow(ctx, "SELECT array_agg(name) FROM cellshift.known_cell").Scan(&names)
	if err != nil && !pg.HasCode(err, pgerrcode.UndefinedTable) {
		return nil, fmt.Errorf("read cellshift.known_cell: %w", err)
	}
	return names, nil
}
