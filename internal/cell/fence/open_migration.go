package fence

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// MigrationSetting is the parameter by which a session presents a MigrationID.
const MigrationSetting = "cellshift.migration"

// MigrationID identifies one run of `cellshift migrate`.
type MigrationID string

// MigrationCellSeparator precedes the cell's name in the result of MigrationID.BindToCell.
const MigrationCellSeparator = "@"

// BindToCell returns the ID that the run's sessions on cell present. No other cell admits it.
func (id MigrationID) BindToCell(cell domain.CellName) MigrationID {
	return id + MigrationCellSeparator + MigrationID(cell)
}

// GetCell returns the cell to which id is bound, or "" if the command of an earlier release has presented it.
func (id MigrationID) GetCell() domain.CellName {
	_, cell, _ := strings.Cut(string(id), MigrationCellSeparator)
	return domain.CellName(cell)
}

// SetMigration lets only the sessions with id or one of boundIDs write fenced copies, or none if id is empty.
// A repeated call changes no row, so it neither waits for that run's transactions nor interrupts them.
// It first waits, for at most 10 s, for the transactions that have done so under an earlier ID.
func SetMigration(ctx context.Context, conn *pgx.Conn, id MigrationID, boundIDs ...MigrationID) error {
	if id != "" {
		if err := executeSQL(ctx, conn, "SELECT cellshift.check_forced_tables()"); err != nil {
			return fmt.Errorf("check the row security of hide_unowned: %w", err)
		}
	}
	err := executeSQL(ctx, conn, pg.FormatSQL(`SET LOCAL lock_timeout = '10s'; SET LOCAL synchronous_commit = on; DELETE FROM cellshift.open_migration WHERE id <> ALL (@ids@::text[]);
		INSERT INTO cellshift.open_migration SELECT unnest(@ids@::text[]) WHERE @id@ <> '' ON CONFLICT DO NOTHING`,
		pg.Operands{"id": pg.QuoteLiteral(id), "ids": pg.QuoteArray(append([]MigrationID{id}, boundIDs...))}))
	if err != nil {
		return fmt.Errorf("wait for the transactions of the previous migrator, and replace its ID: %w", err)
	}
	return nil
}

// EndMigration is SetMigration with an empty ID, unless a later run has replaced id. It waits for at most lockTimeout.
func EndMigration(ctx context.Context, conn *pgx.Conn, id MigrationID, lockTimeout time.Duration) error {
	if err := executeSQL(ctx, conn, fmt.Sprintf(`SET LOCAL lock_timeout = %d; SET LOCAL synchronous_commit = on;
		DELETE FROM cellshift.open_migration WHERE split_part(id, '%s', 1) = %s`, lockTimeout.Milliseconds(), MigrationCellSeparator, pg.QuoteLiteral(id))); err != nil {
		return fmt.Errorf("wait for the transactions of an ended migration, and delete its ID: %w", err)
	}
	return nil
}

// ReadMigration returns the ID of the run that has not ended on the cell, or an empty one. conn must not be in a transaction.
func ReadMigration(ctx context.Context, conn *pgx.Conn) (id MigrationID, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(max(split_part(id, '"+MigrationCellSeparator+"', 1)), '') FROM cellshift.open_migration").Scan(&id)
	if err != nil && !pg.HasCode(err, pgerrcode.UndefinedTable) {
		return "", fmt.Errorf("read cellshift.open_migration: %w", err)
	}
	return id, nil
}
