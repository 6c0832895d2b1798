package changelog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const slotBlockerInterval = 500 * time.Millisecond

const (
	// holderColumnsSQL and holderJoinsSQL yield the fence.Transaction of the row of pg_locks that is called holder, for the cell's slot.
	holderColumnsSQL = `holder.virtualtransaction, CASE WHEN holder.pid IS NULL THEN format('prepared transaction %L in database %s', gid, prepared.database)
		ELSE format('transaction of pid %s (role %s, application "%s") in database %s', holder.pid, usename, application_name, datname) END`
	holderJoinsSQL = `
		LEFT JOIN pg_stat_activity AS activity ON activity.pid = holder.pid
		LEFT JOIN pg_prepared_xacts AS prepared ON prepared.transaction = holder.transactionid
	WHERE slot_name = ` + slotNameSQL
)

// slotBlockerSQL describes the transaction that the slot's creation waits for. It can be in any database of the server.
const slotBlockerSQL = `SELECT ` + holderColumnsSQL + `
	FROM pg_replication_slots JOIN pg_locks AS waiter ON waiter.pid = active_pid AND NOT waiter.granted
		JOIN pg_locks AS holder ON holder.transactionid = waiter.transactionid AND holder.granted` + holderJoinsSQL

// WatchSlotCreation runs create, which can wait for the creation of cell's slot. Meanwhile it passes the transaction that delays
// the slot to setWaitingFor, and to the fence.WaitLimit of ctx. It connects only if create takes longer than slotBlockerInterval.
func WatchSlotCreation(ctx context.Context, cell domain.CellName, dsn domain.DSN, setWaitingFor func(description string), create func(context.Context) error) error {
	createContext, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watchContext, stopWatcher := context.WithCancel(ctx)
	defer stopWatcher()
	watcher.Go(func() {
		for pg.Sleep(watchContext, slotBlockerInterval) == nil {
			err := pollSlotBlockers(watchContext, dsn, func(conn *pgx.Conn, blocker fence.Transaction) error {
				setWaitingFor("the replication slot on " + string(cell) + ", whose creation waits for " + fence.AddRemedy(blocker.Description))
				err := fence.ApplyWaitLimit(watchContext, conn, blocker)
				if err != nil && watchContext.Err() == nil {
					interrupt(err)
				}
				return err
			})
			if watchContext.Err() == nil {
				slog.Debug("the blockers of a slot's creation are unknown", "cell", cell, "error", err)
			}
		}
	})
	if err := create(createContext); err != nil {
		return cmp.Or(context.Cause(createContext), err)
	}
	return nil
}

// pollSlotBlockers returns only with an error.
func pollSlotBlockers(ctx context.Context, dsn domain.DSN, handleBlocker func(*pgx.Conn, fence.Transaction) error) error {
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	for ; err == nil; err = pg.Sleep(ctx, slotBlockerInterval) {
		var blocker fence.Transaction
		err := conn.QueryRow(ctx, slotBlockerSQL).Scan(&blocker.Identifier, &blocker.Description)
		if err == nil {
			err = handleBlocker(conn, blocker)
		}
		if err != nil && !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
	}
	return err
}
