package fence

import (
	"context"
	"errors"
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
// While that record is not loaded, or has an earlier format version, the result is hasNewID.
func IsUnconfirmedDump(ctx context.Context, conn *pgx.Conn, hasNewID bool) (isDump bool, err error) {
	err = conn.QueryRow(ctx, `SELECT database_id <> cellshift.get_database_id() OR ownership_oid IS DISTINCT FROM 'cellshift.ownership'::regclass
		FROM cellshift.confirmed_server`).Scan(&isDump)
	if errors.Is(err, pgx.ErrNoRows) || pg.HasCode(err, pgerrcode.UndefinedFunction, pgerrcode.UndefinedTable, pgerrcode.UndefinedColumn) {
		return hasNewID, nil
	} else if err != nil {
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

// HasOutdatedConfirmation is NeedsConfirmation, but false if no server was ever confirmed, or an administrator has deleted the record.
func HasOutdatedConfirmation(ctx context.Context, conn *pgx.Conn) (isOutdated bool, err error) {
	if isNeeded, err := NeedsConfirmation(ctx, conn); err != nil || !isNeeded {
		return false, err
	}
	if err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM cellshift.confirmed_server)").Scan(&isOutdated); err != nil {
		return false, fmt.Errorf("read cellshift.confirmed_server: %w", err)
	}
	return isOutdated, nil
}
