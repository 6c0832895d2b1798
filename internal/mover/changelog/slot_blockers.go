package changelog

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

const slotBlockerInterval = 500 * time.Millisecond

// slotBlockerSQL describes the transaction that the slot's creation waits for. It can be in any database of the server.
const slotBlockerSQL = `
	SELECT coalesce(min(CASE WHEN holder.pid IS NULL THEN format('prepared transaction %L in database %s', gid, prepared.database)
		ELSE format('transaction of pid %s (role %s, application "%s") in database %s', holder.pid, usename, application_name, datname) END), '')
	FROM pg_replication_slots JOIN pg_locks AS waiter ON waiter.pid = active_pid AND NOT waiter.granted
		JOIN pg_locks AS holder ON holder.transactionid = waiter.transactionid AND holder.granted
		LEFT JOIN pg_stat_activity AS activity ON activity.pid = holder.pid
		LEFT JOIN pg_prepared_xacts AS prepared ON prepared.transaction = holder.transactionid
	WHERE slot_name = ` + slotNameSQL

// ReportSlotBlockers passes the transaction that delays the creation of cell's slot to setWaitingFor, until stop is called.
// It connects only if that takes longer than slotBlockerInterval.
func ReportSlotBlockers(ctx context.Context, cell domain.CellName, dsn domain.DSN, setWaitingFor func(description string)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		if pg.Sleep(ctx, slotBlockerInterval) != nil {
			return
		}
		conn, err := pg.Connect(ctx, dsn)
		if err == nil {
			defer pg.Close(conn)
			err = pollSlotBlockers(ctx, conn, func(blocker string) {
				setWaitingFor("the replication slot on " + string(cell) + ", whose creation waits for " + fence.AddRemedy(blocker))
			})
		}
		if ctx.Err() == nil {
			slog.Debug("the blockers of a slot's creation are unknown", "cell", cell, "error", err)
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}

// pollSlotBlockers returns only with an error.
func pollSlotBlockers(ctx context.Context, conn *pgx.Conn, report func(blocker string)) (err error) {
	for ; err == nil; err = pg.Sleep(ctx, slotBlockerInterval) {
		var blocker string
		if err := conn.QueryRow(ctx, slotBlockerSQL).Scan(&blocker); err != nil {
			return err
		}
		if blocker != "" {
			report(blocker)
		}
	}
	return err
}
