package global

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	barrierPollInterval = 2 * time.Millisecond
	// alignmentTimeout bounds the wait for both cells to have applied the same deletions.
	alignmentTimeout = time.Second
	// lockDeletionsSQL has an idle timeout for a mover that hangs. It exceeds the longest attempt.
	lockDeletionsSQL = `BEGIN; SET LOCAL lock_timeout = '200ms'; SET LOCAL idle_in_transaction_session_timeout = '10s';
		SELECT pg_advisory_xact_lock(cellshift.get_global_deletion_lock())`
)

// Barrier orders one cutover attempt with the replication of global tables. It ensures that:
//
//   - The target is as new as the source was after the seal, so the tenant never reads an older row and its references resolve.
//   - Each deletion of a global row reaches the tenant's rows either on the source before the final round, or on the target after it.
//     Otherwise the round could write a row whose parent the target has deleted, or lose one to a deletion that the source had before that row.
type Barrier struct {
	source, target *pgx.Conn
}

// OpenBarrier delays the deletions of global rows on both cells, from a moment at which they have applied the same ones.
// It returns ErrNotCurrent if there is no such moment soon. The caller must close the barrier.
func OpenBarrier(ctx context.Context, source, target Cell) (*Barrier, error) {
	barrier := &Barrier{}
	var err error
	if barrier.source, err = pg.Connect(ctx, source.DSN); err == nil {
		barrier.target, err = pg.Connect(ctx, target.DSN)
	}
	if err == nil {
		err = pollUntil(ctx, alignmentTimeout, minPollInterval, "the cells have applied different deletions", barrier.lockDeletions)
	}
	if err != nil {
		barrier.Close()
		return nil, err
	}
	return barrier, nil
}

// lockDeletions keeps the locks only if it returns true.
func (barrier *Barrier) lockDeletions(ctx context.Context) (isAligned bool, err error) {
	conns := []*pgx.Conn{barrier.source, barrier.target}
	positions := make([]position, len(conns))
	for index := 0; index < len(conns) && err == nil; index++ {
		if _, err = conns[index].Exec(ctx, lockDeletionsSQL); err == nil {
			positions[index], err = readPosition(ctx, conns[index])
		}
	}
	isAligned = err == nil && positions[0].Snapshot != "" && positions[1].Snapshot != ""
	for index := 0; index < len(conns) && isAligned; index++ {
		err = conns[index].QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM cellshift.list_global_changes($1) WHERE is_tombstone)`, positions[1-index].Snapshot).Scan(&isAligned)
		isAligned = isAligned && err == nil
	}
	if isAligned || err != nil && !pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return isAligned, err
	}
	_, sourceErr := barrier.source.Exec(ctx, "ROLLBACK")
	_, targetErr := barrier.target.Exec(ctx, "ROLLBACK")
	return false, errors.Join(sourceErr, targetErr)
}

// WaitForTarget must follow the seal and the commit of the final round, and precede the decision. After timeout it returns ErrNotCurrent.
func (barrier *Barrier) WaitForTarget(ctx context.Context, timeout time.Duration) error {
	// Both statements fail if their session has ended, and with it the lock.
	sealed, err := readPosition(ctx, barrier.source)
	if err != nil {
		return err
	}
	if _, err := barrier.target.Exec(ctx, "COMMIT"); err != nil {
		return err
	}
	return pollUntil(ctx, timeout, barrierPollInterval, "the target lacks changes that the source has", func(ctx context.Context) (isCurrent bool, err error) {
		err = barrier.target.QueryRow(ctx, `SELECT cellshift.contains_global_position($1, $2)`, sealed.Snapshot, sealed.Checksum).Scan(&isCurrent)
		return isCurrent, err
	})
}

// Close lets deletions continue.
func (barrier *Barrier) Close() {
	for _, conn := range []*pgx.Conn{barrier.source, barrier.target} {
		if conn != nil {
			pg.Close(conn)
		}
	}
}

func pollUntil(ctx context.Context, timeout, interval time.Duration, cause string, check func(context.Context) (bool, error)) error {
	for deadline := time.Now().Add(timeout); ; {
		if isDone, err := check(ctx); err != nil || isDone {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: %s", ErrNotCurrent, cause)
		}
		if err := pg.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
