package changelog

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
)

// markers commits numbered messages to the log. When one has been read, so has every
// transaction that was visible before it was requested. Concurrent requests share one.
type markers struct {
	nonce     string
	requested chan struct{}

	mutex sync.Mutex
	// nextSequence numbers the marker that has not been started yet.
	nextSequence uint64
	arrivals     map[uint64]chan struct{}
}

func newMarkers(nonce string) *markers {
	return &markers{nonce: nonce, requested: make(chan struct{}, 1), arrivals: map[uint64]chan struct{}{}}
}

// requestMarker returns a channel that is closed when a marker written after this call is read.
func (markers *markers) requestMarker() <-chan struct{} {
	markers.mutex.Lock()
	defer markers.mutex.Unlock()
	arrival := markers.arrivals[markers.nextSequence]
	if arrival == nil {
		arrival = make(chan struct{})
		markers.arrivals[markers.nextSequence] = arrival
		markers.requested <- struct{}{}
	}
	return arrival
}

func (markers *markers) emitRequested(ctx context.Context, conn *pgx.Conn) error {
	// Only flushed WAL is decoded; waiting for a standby as well would delay the next marker.
	if _, err := conn.Exec(ctx, `SET synchronous_commit = local`); err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-markers.requested:
		}
		markers.mutex.Lock()
		sequence := markers.nextSequence
		markers.nextSequence++
		markers.mutex.Unlock()
		content := strings.Join([]string{string(kindMarker), markers.nonce, "0", strconv.FormatUint(sequence, 10)}, separator)
		if _, err := conn.Exec(ctx, `SELECT pg_logical_emit_message(true, $1, $2::bytea)`, fence.MessagePrefix, []byte(content)); err != nil {
			return fmt.Errorf("write marker: %w", err)
		}
	}
}

func (markers *markers) recordArrival(nonce string, key Key) {
	sequence, err := strconv.ParseUint(strings.TrimPrefix(string(key), separator), 10, 64)
	if err != nil || nonce != markers.nonce {
		return
	}
	markers.mutex.Lock()
	defer markers.mutex.Unlock()
	if arrival := markers.arrivals[sequence]; arrival != nil && sequence < markers.nextSequence {
		close(arrival)
		delete(markers.arrivals, sequence)
	}
}
