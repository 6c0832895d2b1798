package changelog

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// slotHolderSQL describes the server's oldest write transaction, if most of the slot's log is retained although the reader has acknowledged it.
const slotHolderSQL = `SELECT ` + holderColumnsSQL + `
	FROM pg_replication_slots JOIN pg_locks AS holder ON holder.locktype = 'transactionid' AND holder.granted AND holder.mode = 'ExclusiveLock'` + holderJoinsSQL + `
		AND confirmed_flush_lsn - restart_lsn > pg_current_wal_lsn() - confirmed_flush_lsn
	ORDER BY age(holder.transactionid) DESC LIMIT 1`

// UseSlotHolder calls handleHolder with the open write transaction that can keep the slot from releasing the log. conn is a session of the source.
func (reader *Reader) UseSlotHolder(ctx context.Context, handleHolder func(conn *pgx.Conn, holder fence.Transaction) error) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	return reader.pool.Use(ctx, func(conn *pgx.Conn) error {
		var holder fence.Transaction
		err := conn.QueryRow(ctx, slotHolderSQL).Scan(&holder.Identifier, &holder.Description)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return fmt.Errorf("find the transaction that holds the replication slot: %w", err)
		}
		return handleHolder(conn, holder)
	})
}
