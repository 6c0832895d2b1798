package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// MigrationSetting is the parameter by which a session presents a MigrationID.
const MigrationSetting = "cellshift.migration"

// MigrationID identifies one run of `cellshift migrate`.
type MigrationID string

// SetMigration lets only the sessions with id write fenced copies, or none if id is empty.
// It first waits, for at most 10 s, for the transactions that have done so under an earlier ID.
func SetMigration(ctx context.Context, conn *pgx.Conn, id MigrationID) error {
	if id != "" {
		if err := executeSQL(ctx, conn, "SELECT cellshift.check_forced_tables()"); err != nil {
			return fmt.Errorf("check the row security of hide_unowned: %w", err)
		}
	}
	err := executeSQL(ctx, conn, pg.FormatSQL(`SET LOCAL lock_timeout = '10s'; SET LOCAL synchronous_commit = on; DELETE FROM cellshift.open_migration;
		INSERT INTO cellshift.open_migration SELECT @id@ WHERE @id@ <> '' ON CONFLICT DO NOTHING`, pg.Operands{"id": pg.QuoteLiteral(id)}))
	if err != nil {
		return fmt.Errorf("wait for the transactions of the previous migrator, and replace its ID: %w", err)
	}
	return nil
}

// EndMigration is SetMigration with an empty ID, unless a later run has replaced id.
func EndMigration(ctx context.Context, conn *pgx.Conn, id MigrationID) error {
	if err := executeSQL(ctx, conn, "SET LOCAL lock_timeout = '100ms'; DELETE FROM cellshift.open_migration WHERE id = "+pg.QuoteLiteral(id)); err != nil {
		return fmt.Errorf("wait for the transactions of an ended migration, and delete its ID: %w", err)
	}
	return nil
}

// ReadMigration returns the ID of the run that has not ended on the cell, or an empty one. conn must not be in a transaction.
func ReadMigration(ctx context.Context, conn *pgx.Conn) (id MigrationID, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(max(id), '') FROM cellshift.open_migration").Scan(&id)
	if err != nil && !pg.HasCode(err, pgerrcode.UndefinedTable) {
		return "", fmt.Errorf("read cellshift.open_migration: %w", err)
	}
	return id, nil
}
