package idrange

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// ErrCachedValues reports that sessions of the target can still issue values of an earlier share. Call PrepareMove again.
var ErrCachedValues = fmt.Errorf("%w in the caches of its sessions", ErrOutOfOrder)

const (
	// moveLockTimeout limits, for a move, both the wait for a sequence's lock holders and the lock request, which blocks nextval.
	moveLockTimeout    = 500 * time.Millisecond
	holderPollInterval = 20 * time.Millisecond
)

const (
	// hasStaleCacheSQL is a condition on a row of sequence_share.
	hasStaleCacheSQL = `EXISTS (SELECT FROM cellshift.stale_sequence_cache stale
		WHERE stale.sequence_name = sequence_share.sequence_name AND filenode = pg_relation_filenode(to_regclass(stale.sequence_name)))`
	// recordStaleCachesSQL must follow the unlocked jumps of the sequences $1 in their transaction.
	recordStaleCachesSQL = `
		INSERT INTO cellshift.stale_sequence_cache SELECT name, pg_relation_filenode(name::regclass) FROM unnest($1::text[]) name
		ON CONFLICT (sequence_name) DO UPDATE SET filenode = excluded.filenode`
	// listLockHoldersSQL returns the transactions that have used the sequence $1, and are among $2 unless that is NULL.
	listLockHoldersSQL = `SELECT ARRAY(
		SELECT virtualtransaction FROM pg_locks
		WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND relation = to_regclass($1)
		  AND granted AND mode <> 'AccessShareLock' AND COALESCE(virtualtransaction = ANY($2::text[]), true))`
)

// getLockSQL returns a statement that blocks nextval until its transaction ends, and discards the values that sessions have cached.
func (s *sequence) getLockSQL() string {
	return pg.GetOwnerCommandSQL(s.name, fmt.Sprintf(`ALTER SEQUENCE %s CACHE %d`, s.name, s.cacheSize), "LOCK SEQUENCE")
}

// discardStaleCaches makes one attempt per sequence. After a failure the record stays, so CheckOrder fails and the next call repeats the attempt.
// isStale is true if that applies to an ordered sequence.
func discardStaleCaches(ctx context.Context, current *survey, isMoveTarget bool) (isStale bool, err error) {
	rows, _ := current.conn.Query(ctx, `SELECT sequence_name FROM cellshift.sequence_share WHERE `+hasStaleCacheSQL)
	staleNames, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return false, err
	}
	for _, state := range current.sequences {
		if !slices.Contains(staleNames, state.name) {
			continue
		}
		if err := discardCache(ctx, current.conn, state, isMoveTarget); err != nil {
			slog.WarnContext(ctx, "sessions keep cached sequence values", "cell", current.cellName, "sequence", state.name, "error", err)
			isStale = isStale || slices.Contains(current.orderedNames, state.name)
		}
	}
	return isStale, nil
}

func discardCache(ctx context.Context, conn *pgx.Conn, state *sequence, isMoveTarget bool) error {
	lockTimeout := sequenceLockTimeout
	if isMoveTarget {
		// Behind a long transaction, the request would only block inserts until its timeout.
		if err := waitForLockHolders(ctx, conn, state.name); err != nil {
			return err
		}
		lockTimeout = moveLockTimeout.String()
	}
	batch := &pgx.Batch{}
	batch.Queue(setLockTimeoutSQL, lockTimeout)
	batch.Queue(state.getLockSQL())
	return conn.SendBatch(ctx, batch).Close()
}

// waitForLockHolders waits for the transactions that have used the sequence so far. It takes no lock.
func waitForLockHolders(ctx context.Context, conn *pgx.Conn, sequenceName string) error {
	var holders []string
	for deadline := time.Now().Add(moveLockTimeout); time.Now().Before(deadline); {
		if err := conn.QueryRow(ctx, listLockHoldersSQL, sequenceName, holders).Scan(&holders); err != nil || len(holders) == 0 {
			return err
		}
		if err := pg.Sleep(ctx, holderPollInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("virtual transactions %v still hold the sequence's lock after %s", holders, moveLockTimeout)
}
