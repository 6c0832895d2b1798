package global

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// Retention bounds the home's log. A replica that falls further behind compares its tables.
type Retention struct {
	MaxAge        time.Duration
	MaxEntryCount int64
	// TombstoneAge applies to the deletions of referenced rows, whatever their number. A comparison cannot replace those.
	TombstoneAge time.Duration
}

// DefaultRetention keeps the log at about 150 MB or less.
var DefaultRetention = Retention{MaxAge: time.Hour, MaxEntryCount: 1_000_000, TombstoneAge: 30 * 24 * time.Hour}

// Status describes the global tables of one cell.
type Status struct {
	IsHome bool
	// LogEntryCount is the size of the home's log, without old tombstones.
	LogEntryCount int64
	// Lag is the age of the replica's rows: it has every change that the home had committed that long ago.
	Lag time.Duration
	// Error is the replica's latest failure, if no synchronization has followed it.
	Error string
}

// MaintainLog starts or prunes the log, if querier is a session on the home.
func MaintainLog(ctx context.Context, querier pg.Querier, retention Retention) error {
	_, err := querier.Exec(ctx, `SELECT cellshift.maintain_global_log($1, $2, $3) FROM cellshift.global_state WHERE is_home`, retention.MaxAge, retention.MaxEntryCount, retention.TombstoneAge)
	if err != nil {
		return fmt.Errorf("maintain the log of global tables: %w", err)
	}
	return nil
}

// ReadStatus returns nil for a cell without global tables.
func ReadStatus(ctx context.Context, querier pg.Querier) (*Status, error) {
	rows, _ := querier.Query(ctx, `SELECT is_home, (SELECT coalesce(max(change_count) - min(change_count), 0) FROM cellshift.global_checkpoint),
		CASE WHEN is_home THEN '0' ELSE clock_timestamp() - greatest(to_timestamp(pg_sequence_last_value('cellshift.global_cycle_time') / 1e6), created_at) END,
		error FROM cellshift.global_state`) // CollectOneRow reports the error.
	status, err := pgx.CollectOneRow(rows, pgx.RowToAddrOfStructByPos[Status])
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("read the status of the global tables: %w", err)
	}
	return status, nil
}

// ErrNotCurrent means that a replica has not caught up in time.
var ErrNotCurrent = errors.New("the global tables are not current")

// WaitUntilCurrent returns when the cell has tableCount or more global tables, with every change that the home had committed before the call.
// After timeout it returns ErrNotCurrent, with the replica's latest failure.
func WaitUntilCurrent(ctx context.Context, querier pg.Querier, tableCount int, timeout time.Duration) error {
	startCycle := int64(-1)
	for deadline := time.Now().Add(timeout); ; {
		var cycle int64
		var isHome, hasTables bool
		var failure string
		err := querier.QueryRow(ctx, `SELECT cellshift.get_global_cycle(), coalesce(bool_or(is_home), false), coalesce(max(error), ''),
			(SELECT count(*) >= $1 FROM cellshift.global_table, cellshift.global_state WHERE is_home OR signature IS NOT NULL)
			FROM cellshift.global_state`, tableCount).Scan(&cycle, &isHome, &failure, &hasTables)
		if startCycle < 0 {
			startCycle = cycle
		}
		switch {
		case err != nil || hasTables && (isHome || cycle >= startCycle+2):
			return err
		case time.Now().After(deadline) && failure != "":
			return fmt.Errorf("%w: %s", ErrNotCurrent, failure)
		case time.Now().After(deadline):
			return fmt.Errorf("%w: a mover is still copying them, or no mover runs", ErrNotCurrent)
		}
		if err := pg.Sleep(ctx, minPollInterval); err != nil {
			return err
		}
	}
}

// WaitUntilCompared returns ErrNotCurrent if the replica still has its own run's version of a table after timeout, which the next migration would read.
// It does not wait for a replica with an open migration or a failure, which that migration may be meant to repair.
func WaitUntilCompared(ctx context.Context, querier pg.Querier, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		var tableName string
		err := querier.QueryRow(ctx, `SELECT coalesce(min(relation::text), '') FROM cellshift.global_table, cellshift.global_state
			WHERE NOT is_home AND error = '' AND NOT EXISTS (TABLE cellshift.open_migration) AND EXISTS (SELECT FROM pg_class WHERE oid = relation)
				AND (relation IN (SELECT relation FROM cellshift.global_modification) OR split_part(signature, '/', 2) <> cellshift.get_global_signature(relation))`).Scan(&tableName)
		if err != nil || tableName == "" {
			return err
		} else if time.Now().After(deadline) {
			return fmt.Errorf("%w: no mover has compared %s with the home's since its last migration; repeat the command when `cellshift cell list` shows no lag", ErrNotCurrent, tableName)
		}
		if err := pg.Sleep(ctx, minRetryDelay); err != nil {
			return err
		}
	}
}
