package changelog

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	slotPrefix       = "cellshift_"
	slotPollInterval = 20 * time.Millisecond
	// A restart point is requested once per restartPointInterval while the slot retains restartPointBytes.
	restartPointInterval = time.Second
	restartPointBytes    = 32 << 20
)

// slotNameSQL is GetSlotName for the current database.
const slotNameSQL = `(SELECT '` + slotPrefix + `' || oid::text FROM pg_database WHERE datname = current_database())::name`

const isSlotUsableSQL = `EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ` + slotNameSQL + `
	AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL)`

// dropLostSlotSQL takes a lock, so that it cannot drop a slot that has replaced the lost one.
// Both statements travel in one message, so a paused client cannot hold the lock.
const dropLostSlotSQL = `SELECT pg_advisory_xact_lock(hashtextextended('replication slot', 4));
	SELECT @drop_slot@(slot_name) FROM pg_replication_slots WHERE wal_status = 'lost' AND slot_name = ` + slotNameSQL

const requestRestartPointSQL = `DO $$ BEGIN
	IF has_function_privilege(to_regproc('pg_catalog.pg_log_standby_snapshot'), 'EXECUTE') THEN PERFORM pg_log_standby_snapshot(); END IF;
END $$`

// GetSlotName returns the name of a cell's replication slot.
func GetSlotName(databaseOID uint32) string {
	return fmt.Sprintf("%s%d", slotPrefix, databaseOID)
}

// Incarnation identifies one gapless run of a slot. What was verified under another
// incarnation may have missed changes.
type Incarnation string

// EnsureSlot creates the cell's slot if it is missing or invalidated. The incarnation
// changes unless the slot has provably skipped nothing since its last acknowledgement.
// Several sessions can call it concurrently.
func EnsureSlot(ctx context.Context, conn *pgx.Conn) (Incarnation, error) {
	if err := ensureUsableSlot(ctx, conn); err != nil {
		return "", fmt.Errorf("create replication slot: %w", err)
	}
	// ON CONFLICT reads the latest row version, after the slot: a concurrent reader
	// records a position before it acknowledges it, so it cannot look like a gap.
	var incarnation Incarnation
	err := conn.QueryRow(ctx, `
		INSERT INTO cellshift.log_position AS recorded (incarnation, timeline, acknowledged_lsn)
		SELECT $1, `+pg.IdentitySQL+`, confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = `+slotNameSQL+`
		ON CONFLICT (singleton) DO UPDATE SET
			incarnation = CASE WHEN recorded.timeline = excluded.timeline AND recorded.acknowledged_lsn >= excluded.acknowledged_lsn
				THEN recorded.incarnation ELSE excluded.incarnation END,
			acknowledged_lsn = CASE WHEN recorded.timeline = excluded.timeline
				THEN greatest(recorded.acknowledged_lsn, excluded.acknowledged_lsn) ELSE excluded.acknowledged_lsn END,
			timeline = excluded.timeline
		RETURNING incarnation`, rand.Text()).Scan(&incarnation)
	if err != nil {
		return "", fmt.Errorf("record replication slot: %w", err)
	}
	return incarnation, nil
}

// ensureUsableSlot returns when this session or a concurrent one has finished creating the slot.
func ensureUsableSlot(ctx context.Context, conn *pgx.Conn) error {
	for {
		var slotName string
		var isUsable, exists, isLost bool
		err := conn.QueryRow(ctx, `SELECT name, `+isSlotUsableSQL+`, slot_name IS NOT NULL, coalesce(wal_status = 'lost', false)
			FROM (SELECT `+slotNameSQL+`) AS expected(name) LEFT JOIN pg_replication_slots ON slot_name = name`).Scan(&slotName, &isUsable, &exists, &isLost)
		switch {
		case err != nil || isUsable:
			return err
		case !exists:
			err = createSlot(ctx, conn, slotName)
		case isLost:
			err = pg.DropSlots(ctx, conn, dropLostSlotSQL)
		default: // Another session is creating the slot, which disappears if that fails.
			err = pg.Sleep(ctx, slotPollInterval)
		}
		if pg.HasCode(err, pgerrcode.DuplicateObject, pgerrcode.ObjectInUse, pgerrcode.UndefinedObject) {
			err = pg.Sleep(ctx, slotPollInterval) // Another session was first.
		}
		if err != nil {
			return err
		}
	}
}

func createSlot(ctx context.Context, conn *pgx.Conn, slotName string) error {
	// A transaction that has written cannot create a slot.
	if _, err := conn.Exec(ctx, `DELETE FROM cellshift.log_position WHERE NOT `+isSlotUsableSQL); err != nil {
		return err
	}
	// The function changes the session's resource owner when it decodes a concurrent transaction's DDL. So it
	// must be a top-level statement that reads no table: otherwise the server fails to release that table.
	return pg.ExecuteWithReplication(ctx, conn, fmt.Sprintf(`SELECT pg_create_logical_replication_slot(%s, 'pgoutput')`, pg.QuoteLiteral(slotName)))
}

// AdvanceIdleSlot releases the log that the slot retains, without ending incarnation. It does nothing
// if a reader is connected, or if a tenant is exporting or can return to that state from its seal.
func AdvanceIdleSlot(ctx context.Context, conn *pgx.Conn, incarnation Incarnation) error {
	if _, err := conn.Exec(ctx, requestRestartPointSQL); err != nil {
		return fmt.Errorf("request a restart point: %w", err)
	}
	// The position precedes the snapshot that shows no export, and so every change of a later export.
	var position, slotName string
	if err := conn.QueryRow(ctx, `SELECT pg_current_wal_flush_lsn()::text, `+slotNameSQL).Scan(&position, &slotName); err != nil {
		return fmt.Errorf("read the log position: %w", err)
	}
	tag, err := conn.Exec(ctx, `UPDATE cellshift.log_position SET acknowledged_lsn = greatest(acknowledged_lsn, $2::text::pg_lsn)
		WHERE incarnation = $1 AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active AND slot_name = `+slotNameSQL+`)
			AND NOT EXISTS (SELECT FROM cellshift.ownership WHERE state = 'exporting' OR state = 'sealed' AND tenant IN (SELECT tenant FROM cellshift.source_ledger))`,
		incarnation, position)
	if err == nil && tag.RowsAffected() > 0 {
		// As in createSlot, the statement must read no table.
		err = pg.ExecuteWithReplication(ctx, conn, fmt.Sprintf(`SELECT pg_replication_slot_advance(slot_name, %[1]s) FROM pg_get_replication_slots()
			WHERE slot_name = %[2]s AND confirmed_flush_lsn < %[1]s`, pg.QuoteLiteral(position), pg.QuoteLiteral(slotName)))
	}
	if err != nil && !pg.HasCode(err, pgerrcode.ObjectInUse, pgerrcode.UndefinedObject) {
		return fmt.Errorf("advance replication slot: %w", err)
	}
	return nil
}

// DropIdleSlot drops the cell's slot unless a reader is using it.
func DropIdleSlot(ctx context.Context, conn *pgx.Conn) error {
	err := pg.DropSlots(ctx, conn, `SELECT @drop_slot@(slot_name) FROM pg_replication_slots WHERE NOT active AND slot_name = `+slotNameSQL)
	if err != nil && !pg.HasCode(err, pgerrcode.ObjectInUse, pgerrcode.UndefinedObject) {
		return fmt.Errorf("drop replication slot: %w", err)
	}
	return nil
}

// requestRestartPoints lets the slot follow the acknowledged position closely. A slot can restart
// only at a record of the running transactions, which the server writes every 15 s, so a busy
// cell would retain up to 30 s of log. PostgreSQL 15, and a role without the privilege, still do.
func (reader *Reader) requestRestartPoints(ctx context.Context) error {
	return runPeriodically(ctx, restartPointInterval, func(ctx context.Context) error {
		if reader.GetRetainedWAL() < restartPointBytes {
			return nil
		}
		return reader.pool.Use(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, requestRestartPointSQL)
			return err
		})
	})
}

// IsSlotActive reports whether the cell's slot has a reader.
func IsSlotActive(ctx context.Context, dsn domain.DSN) (isActive bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return false, err
	}
	defer pg.Close(conn)
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_replication_slots WHERE active AND slot_name = `+slotNameSQL+`)`).Scan(&isActive); err != nil {
		return false, fmt.Errorf("read replication slot: %w", err)
	}
	return isActive, nil
}

// takeOverSlot disconnects the previous reader, which may be paused, and returns the slot's name.
func takeOverSlot(ctx context.Context, conn *pgx.Conn) (string, error) {
	var slotName string
	err := conn.QueryRow(ctx, `SELECT slot_name, pg_terminate_backend(active_pid, 2000) FROM pg_replication_slots WHERE slot_name = `+slotNameSQL).Scan(&slotName, nil)
	if err != nil {
		return "", fmt.Errorf("take over replication slot: %w", err)
	}
	return slotName, nil
}
