package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

// lagCheckInterval is the time between two checks of a standby's replay during a read.
const lagCheckInterval = 250 * time.Millisecond

// Source reads the chunks of one run from standbys. It is safe for concurrent use.
type Source struct {
	servers Servers
	// requestMarker returns a marker that is committed on the primary soon after the call.
	requestMarker func() checkpoint.Marker

	mutex sync.Mutex
	// required follows every change whose keys a round may have dropped.
	required checkpoint.Marker
	// recent, requested at recentAt, is the marker by which all reads in progress measure the lag.
	recent   checkpoint.Marker
	recentAt time.Time
	// readPosition is at or after every commit that a finished read has seen.
	readPosition pglogrepl.LSN
}

// NewSource returns a source whose reads see every commit that precedes the call.
func NewSource(servers Servers, requestMarker func() checkpoint.Marker) *Source {
	return &Source{servers: servers, requestMarker: requestMarker, required: requestMarker()}
}

// RequireMarker must be called for each round that has changes, before its keys are classified:
// it drops the keys of pending chunks, because the snapshots of those chunks will contain its changes.
func (source *Source) RequireMarker(marker checkpoint.Marker) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	source.required = marker
}

func (source *Source) getRequiredMarker() checkpoint.Marker {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	return source.required
}

func (source *Source) getRecentMarker() checkpoint.Marker {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	if time.Since(source.recentAt) >= lagCheckInterval {
		source.recent, source.recentAt = source.requestMarker(), time.Now()
	}
	return source.recent
}

// GetReadPosition returns a position at or after every commit that the copied chunks contain. A standby can show a commit
// that the primary still hides while it waits for synchronous replication, and no chunk can be verified until it does not.
func (source *Source) GetReadPosition() pglogrepl.LSN {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	return source.readPosition
}

// UseStandby implements transfer.StandbySource. The chunks that read copies must be in flight already.
func (source *Source) UseStandby(ctx context.Context, read func(conn *pgx.Conn, assertionSQL string) error) error {
	required := source.getRequiredMarker()
	for _, server := range source.servers {
		if server.isSuspended() {
			continue
		}
		err := server.waitForMarker(ctx, required)
		if err == nil {
			return source.readFromServer(ctx, server, required, read)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		server.suspend(err)
	}
	return transfer.ErrNoStandby
}

func (source *Source) readFromServer(ctx context.Context, server *server, required checkpoint.Marker, read func(conn *pgx.Conn, assertionSQL string) error) error {
	// A hung standby reports no error, and a conflict with the read can stall its replay.
	healthContext, cancel := context.WithCancelCause(ctx)
	var lagWatcher sync.WaitGroup
	defer lagWatcher.Wait()
	defer cancel(nil)
	lagWatcher.Go(func() {
		for pg.Sleep(healthContext, lagCheckInterval) == nil {
			if err := server.waitForMarker(healthContext, source.getRecentMarker()); err != nil {
				cancel(err)
			}
		}
	})
	isConnected := false
	err := server.reads.Use(healthContext, func(conn *pgx.Conn) error {
		isConnected = true
		// Closing the socket ends the read, but not a commit on the target that is under way.
		stopWatching := context.AfterFunc(healthContext, func() { _ = conn.PgConn().Conn().Close() })
		// The assertion fails with a division by zero, under the snapshot of the read.
		err := read(conn, fmt.Sprintf("SELECT 1 / (%s)::int;", getReplayedPredicate(required)))
		if err == nil {
			source.recordReadPosition(healthContext, conn)
		}
		if !stopWatching() {
			pg.Close(conn)
		}
		return err
	})
	_, hasSourceFailed := errors.AsType[*transfer.SourceError](err)
	switch {
	case err == nil:
		readsCounter.Inc()
	case ctx.Err() == nil && (!isConnected || hasSourceFailed):
		server.suspend(cmp.Or(context.Cause(healthContext), err))
	}
	return err
}

// recordReadPosition ignores an error, whose worst effect is a repair of rows that are about to become right.
func (source *Source) recordReadPosition(ctx context.Context, conn *pgx.Conn) {
	var position pglogrepl.LSN
	if conn.QueryRow(ctx, "SELECT pg_last_wal_replay_lsn()::text").Scan(&position) == nil {
		source.mutex.Lock()
		defer source.mutex.Unlock()
		source.readPosition = max(source.readPosition, position)
	}
}
