package pg

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

// DropStandbySlots drops Cellshift's slot on the standbys of dsn that answer. A former primary keeps it, and no mover reads it there.
func DropStandbySlots(ctx context.Context, dsn domain.DSN) error {
	var failures []error
	_, err := findHostConfig(dsn, func(_ string, host *pgx.ConnConfig) bool {
		return checkHost(ctx, host, func(ctx context.Context, conn *pgx.Conn) bool {
			failures = append(failures, DropSlots(ctx, conn, `SELECT @drop_slot@(slot_name) FROM pg_replication_slots
				WHERE pg_is_in_recovery() AND NOT active AND database = current_database() AND slot_name = 'cellshift_' || datoid::text`))
			return false
		})
	})
	return errors.Join(append(failures, err)...)
}
