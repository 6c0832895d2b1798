package global

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	barrierPollInterval = 2 * time.Millisecond
	// alignmentTimeout bounds the wait for both cells to have applied the same deletions.
	alignmentTimeout  = time.Second
	keepaliveInterval = 250 * time.Millisecond
	keepaliveTimeout  = 3 * time.Second
	// lockDeletionsSQL has an idle timeout for a mover that hangs. One that runs resets it every keepaliveInterval.
	lockDeletionsSQL = `BEGIN; SET LOCAL lock_timeout = '200ms'; SET LOCAL idle_in_transaction_session_timeout = '3s';
		SELECT pg_advisory_xact_lock(cellshift.get_global_deletion_lock())`
)

// Barrier orders one cutover attempt with the replication of global tables. It ensures that:
//
//   - The target is as new as the source was after the seal, so the tenant never reads an older row and its references resolve.
//   - Each deletion of a global row reaches the tenant's rows either on the source before the final round, or on the target after it.
//     Otherwise the round could write a row whose parent the target has deleted, or lose one to a deletion that the source had before that row.
type Barrier struct {
	source, target barrierSession
}

// barrierSession is a connection that stays active while the mover runs.
type barrierSession struct {
	mutex sync.Mutex
	conn  *pgx.Conn
	stop  func()
	// isLocked is true while the session holds the lock of deletions. position is the cell's when it took that.
	isLocked bool
	position position
}

func (session *barrierSession) openConnection(ctx context.Context, cell Cell) (err error) {
	if session.conn, err = pg.Connect(ctx, cell.DSN); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var keepalive sync.WaitGroup
	keepalive.Go(func() {
		for pg.Sleep(ctx, keepaliveInterval) == nil {
			// The barrier's next statement reports a failure.
			_ = session.useConnection(func(conn *pgx.Conn) error {
				ctx, cancel := context.WithTimeout(ctx, keepaliveTimeout)
				defer cancel()
				return conn.Ping(ctx)
			})
		}
	})
	session.stop = func() {
		cancel()
		keepalive.Wait()
		pg.Close(session.conn)
	}
	return nil
}

func (session *barrierSession) useConnection(work func(*pgx.Conn) error) error {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	return work(session.conn)
}

func (session *barrierSession) executeSQL(ctx context.Context, sql string) error {
	return session.useConnection(func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql)
		return err
	})
}

func (session *barrierSession) updatePosition(ctx context.Context) error {
	return session.useConnection(func(conn *pgx.Conn) (err error) {
		session.position, err = readPosition(ctx, conn)
		return err
	})
}

func (session *barrierSession) queryCondition(ctx context.Context, sql string, arguments ...any) (isTrue bool, err error) {
	err = session.useConnection(func(conn *pgx.Conn) error { return conn.QueryRow(ctx, sql, arguments...).Scan(&isTrue) })
	return isTrue, err
}

// OpenBarrier delays the deletions of global rows on both cells, from a moment at which they have applied the same ones.
// It returns ErrNotCurrent if there is no such moment soon. The caller must close the barrier.
func OpenBarrier(ctx context.Context, source, target Cell) (*Barrier, error) {
	barrier := &Barrier{}
	err := barrier.source.openConnection(ctx, source)
	if err == nil {
		err = barrier.target.openConnection(ctx, target)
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

// lockDeletions returns true if it holds both locks. Otherwise it keeps only that of a cell which has more deletions, so that the other can catch up.
func (barrier *Barrier) lockDeletions(ctx context.Context) (isAligned bool, err error) {
	sessions := []*barrierSession{&barrier.source, &barrier.target}
	for _, session := range sessions {
		if err == nil && !session.isLocked {
			if err, session.isLocked = session.executeSQL(ctx, lockDeletionsSQL), true; err == nil {
				err = session.updatePosition(ctx)
			}
		}
	}
	if err != nil && !pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return false, err
	}
	isAhead := make([]bool, len(sessions))
	if err == nil && barrier.source.position.Snapshot != "" && barrier.target.position.Snapshot != "" {
		for index, session := range sessions {
			isAhead[index], err = session.queryCondition(ctx, `SELECT EXISTS (SELECT FROM cellshift.list_global_changes($1) WHERE is_tombstone)`, sessions[1-index].position.Snapshot)
			if err != nil {
				return false, err
			}
		}
		if !slices.Contains(isAhead, true) {
			return true, nil
		}
	}
	for index, session := range sessions {
		if session.isLocked && (!isAhead[index] || isAhead[1-index]) {
			session.isLocked = false
			if err := session.executeSQL(ctx, "ROLLBACK"); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// WaitForTarget must follow the seal and the commit of the final round, and precede the decision. After timeout it returns ErrNotCurrent.
func (barrier *Barrier) WaitForTarget(ctx context.Context, timeout time.Duration) error {
	// Both statements fail if their session has ended, and with it the lock.
	if err := barrier.source.updatePosition(ctx); err != nil {
		return err
	}
	if err := barrier.target.executeSQL(ctx, "COMMIT"); err != nil {
		return err
	}
	sealed := barrier.source.position
	return pollUntil(ctx, timeout, barrierPollInterval, "the target lacks changes that the source has", func(ctx context.Context) (bool, error) {
		return barrier.target.queryCondition(ctx, `SELECT cellshift.contains_global_position($1, $2)`, sealed.Snapshot, sealed.Checksum)
	})
}

// Close lets deletions continue.
func (barrier *Barrier) Close() {
	for _, session := range []*barrierSession{&barrier.source, &barrier.target} {
		if session.stop != nil {
			session.stop()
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
