package changelog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

const (
	feedbackInterval = 250 * time.Millisecond
	// controlTimeout bounds the reader's own statements, and so detects an unreachable source.
	controlTimeout = 15 * time.Second
	// maxEntryBytes splits a large transaction, so that its parts can be spooled as they arrive.
	maxEntryBytes = 1 << 20
)

var errReaderClosed = errors.New("change log reader closed")

// Reader consumes a source cell's slot for all of its exporting tenants.
// It does not reconnect: after a failure, open a new one.
type Reader struct {
	// Incarnation and Identity describe the slot and the server that the reader uses.
	Incarnation Incarnation
	Identity    pg.Identity

	lifetime    context.Context // Subscribers derive their contexts from it.
	stop        context.CancelCauseFunc
	goroutines  sync.WaitGroup
	pool        *pg.Pool
	stream      *stream
	encoding    *pg.Encoding
	markers     *markers
	urgentCount atomic.Int32
	retainedWAL atomic.Int64
	// silence belongs to sendFeedback.
	silence streamSilence

	// spoolMutex serializes the movement of entries from memory to the spool.
	spoolMutex sync.Mutex
	// checkpointMutex serializes RecordReleasedRounds.
	checkpointMutex sync.Mutex

	mutex  sync.Mutex
	queues map[domain.TenantKey]*queue
	// unrecordedRounds has the end of each tenant's last settled round, until the source has recorded it.
	unrecordedRounds map[domain.TenantKey]checkpoint.Position
	bufferedBytes    int
	// received is the position before which every commit is in a queue or settled.
	received pglogrepl.LSN
}

// OpenReader takes over the cell's slot, creating it if necessary, and starts to read it.
func OpenReader(ctx context.Context, dsn domain.DSN) (*Reader, error) {
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	reader := &Reader{queues: map[domain.TenantKey]*queue{}, unrecordedRounds: map[domain.TenantKey]checkpoint.Position{}, markers: newMarkers(), encoding: pg.GetEncoding(conn)}
	err = pg.RunOnPrimary(ctx, dsn, conn, func(ctx context.Context, identity pg.Identity) error {
		reader.Identity = identity
		return reader.openStream(ctx, conn, dsn)
	})
	if err != nil {
		pg.Close(conn)
		return nil, err
	}
	reader.lifetime, reader.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	for _, loop := range []func(context.Context) error{
		reader.receiveMessages, reader.sendFeedback, reader.spoolOldEntries, reader.requestRestartPoints,
		func(ctx context.Context) error {
			defer pg.Close(conn)
			return reader.markers.emitRequested(ctx, conn)
		},
	} {
		reader.goroutines.Go(func() {
			reader.stop(fmt.Errorf("read change log: %w", errgroup.RunRecovering(func() error { return loop(reader.lifetime) })))
		})
	}
	context.AfterFunc(reader.lifetime, func() { _ = reader.stream.conn.Close() })
	return reader, nil
}

func (reader *Reader) openStream(ctx context.Context, conn *pgx.Conn, dsn domain.DSN) (err error) {
	if _, err = EnsureSlot(ctx, conn); err != nil {
		return err
	}
	slotName, err := takeOverSlot(ctx, conn)
	if err != nil {
		return err
	}
	if err := checkFreeSender(ctx, conn); err != nil {
		return err
	}
	access, err := pg.ReadSlotAccess(ctx, conn)
	if err != nil {
		return err
	}
	reader.stream, err = startStream(ctx, dsn, access, slotName, func() bool { return reader.urgentCount.Load() > 0 })
	if err != nil {
		return err
	}
	// Only now can nobody else replace or advance the slot.
	reader.Incarnation, err = EnsureSlot(ctx, conn)
	if err == nil {
		reader.pool, err = pg.NewPool(dsn, reader.Identity, 4, nil)
	}
	if err != nil {
		return errors.Join(err, reader.stream.conn.Close())
	}
	return nil
}

// GetLifetime returns a context that ends, with the cause, when the reader fails or is closed.
func (reader *Reader) GetLifetime() context.Context { return reader.lifetime }

// GetRetainedWAL returns the number of bytes of log that the slot retains.
func (reader *Reader) GetRetainedWAL() int64 { return reader.retainedWAL.Load() }

// Close disconnects. Unsettled changes stay in the log.
func (reader *Reader) Close() {
	reader.stop(errReaderClosed)
	reader.goroutines.Wait()
	reader.pool.Close()
}

func (reader *Reader) advancePosition(position pglogrepl.LSN) {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	reader.received = max(reader.received, position)
}

// getReleasablePosition returns the position before which no commit is unsettled.
func (reader *Reader) getReleasablePosition() pglogrepl.LSN {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	position := reader.received
	for _, queue := range reader.queues {
		if len(queue.entries) > 0 {
			position = min(position, queue.entries[0].commitLSN)
		}
	}
	return position
}

func (reader *Reader) sendFeedback(ctx context.Context) error {
	return runPeriodically(ctx, feedbackInterval, reader.recordPosition)
}

// recordPosition records on the source how far the log is settled, and then lets the slot advance.
func (reader *Reader) recordPosition(ctx context.Context) error {
	position := reader.getReleasablePosition()
	// The update of log_position flushes this commit, before the slot passes the changes of those rounds.
	if err := reader.RecordReleasedRounds(ctx); err != nil {
		return err
	}
	var retainedBytes int64
	var canDisplaceStandby bool
	err := reader.pool.Use(ctx, func(conn *pgx.Conn) error {
		// The record needs no standby, because a failover starts a new incarnation. But if the server
		// counts this reader as a synchronous standby, the real ones must have the position first.
		return conn.QueryRow(ctx, `
			UPDATE cellshift.log_position SET acknowledged_lsn = greatest(acknowledged_lsn, $2::text::pg_lsn) WHERE incarnation = $1
			RETURNING set_config('synchronous_commit', CASE WHEN `+pg.IsSynchronousCandidateSQL+` THEN 'on' ELSE 'local' END, true),
				`+pg.CanDisplaceStandbySQL+`,
				(SELECT coalesce(sum(pg_current_wal_lsn() - restart_lsn), 0)::bigint FROM pg_replication_slots WHERE slot_name = `+slotNameSQL+`)`,
			reader.Incarnation, position.String()).Scan(nil, &canDisplaceStandby, &retainedBytes)
	})
	if err != nil {
		return fmt.Errorf("record log position of incarnation %s: %w", reader.Incarnation, err)
	}
	if canDisplaceStandby {
		return errors.New("synchronous_standby_names matches this reader: list the standbys by name, or use ANY")
	}
	reader.retainedWAL.Store(retainedBytes)
	if err := reader.checkSilence(ctx); err != nil {
		return err
	}
	return reader.stream.acknowledgePosition(position, reader.silence.intervalCount > 0)
}

// runPeriodically calls step, under controlTimeout, until it fails or ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, step func(context.Context) error) error {
	for {
		if err := pg.Sleep(ctx, interval); err != nil {
			return err
		}
		stepContext, cancel := context.WithTimeout(ctx, controlTimeout)
		err := step(stepContext)
		cancel()
		if err != nil {
			return err
		}
	}
}

// Fail stops the reader, and so every move that depends on it.
func (reader *Reader) Fail(cause error) { reader.stop(cause) }
