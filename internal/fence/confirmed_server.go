package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// NeedsConfirmation reports whether conn's server differs from the one that ConfirmServer has last recorded.
// It is false for a schema of an earlier format version.
func NeedsConfirmation(ctx context.Context, conn *pgx.Conn) (isNeeded bool, err error) {
	err = conn.QueryRow(ctx, "SELECT NOT cellshift.is_server_recorded()").Scan(&isNeeded)
	if err != nil && !pg.HasCode(err, pgerrcode.UndefinedFunction) {
		return false, fmt.Errorf("read cellshift.confirmed_server: %w", err)
	}
	return isNeeded, nil
}

// IsUnconfirmedDump reports whether the database, or its schema cellshift, has been created again since ConfirmServer.
// While that record is not loaded, it compares the database with cellID. It is false for a schema of an earlier format version.
func IsUnconfirmedDump(ctx context.Context, conn *pgx.Conn, cellID string) (isDump bool, err error) {
	err = conn.QueryRow(ctx, `SELECT coalesce(
		(SELECT database_id <> cellshift.get_database_id() OR ownership_oid <> 'cellshift.ownership'::regclass FROM cellshift.confirmed_server),
		cellshift.get_database_id() <> $1)`, cellID).Scan(&isDump)
	if err != nil && !pg.HasCode(err, pgerrcode.UndefinedFunction, pgerrcode.UndefinedTable, pgerrcode.UndefinedColumn) {
		return false, fmt.Errorf("read cellshift.confirmed_server: %w", err)
	}
	return isDump, nil
}

// ConfirmServer lets a restored server serve its tenants. The caller must have seen, on conn, that it owns none which has left.
func ConfirmServer(ctx context.Context, conn *pgx.Conn) error {
	if err := executeSQL(ctx, conn, "SELECT cellshift.confirm_server()"); err != nil {
		return fmt.Errorf("write cellshift.confirmed_server: %w", err)
	}
	return nil
}
