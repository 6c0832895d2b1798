package changelog

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// marker is one numbered message in the log.
type marker struct {
	readerID string
	number   int64
	// arrived is closed when the reader has read the marker and set commitLSN.
	arrived   chan struct{}
	commitLSN pglogrepl.LSN
}

// markers commits numbered messages to the log. When one has been read, so has every
// transaction that was visible before it was requested. Concurrent requests share one.
type markers struct {
	// nonce is secret, so that no other role can write a marker. readerID is stored in a table.
	nonce, readerID string
	requested       chan struct{}

	mutex sync.Mutex
	// nextNumber numbers the marker that has not been started yet.
	nextNumber int64
	pending    map[int64]*marker
	// standalone has the markers of newStandaloneMarker, by their own nonces.
	standalone map[string]*marker
}

func newMarkers() *markers {
	return &markers{nonce: rand.Text(), readerID: rand.Text(), requested: make(chan struct{}, 1), pending: map[int64]*marker{}, standalone: map[string]*marker{}}
}

// requestMarker returns a marker that is written after this call.
func (markers *markers) requestMarker() *marker {
	markers.mutex.Lock()
	defer markers.mutex.Unlock()
	next := markers.pending[markers.nextNumber]
	if next == nil {
		next = &marker{readerID: markers.readerID, number: markers.nextNumber, arrived: make(chan struct{})}
		markers.pending[next.number] = next
		markers.requested <- struct{}{}
	}
	return next
}

// RequestMarker returns a marker that is committed soon after this call.
func (reader *Reader) RequestMarker() checkpoint.Marker {
	return checkpoint.Marker{ReaderID: reader.markers.readerID, Number: reader.markers.requestMarker().number}
}

// emitRequested also stores each marker as a row, by which the ledger recognizes a source that has lost it.
// Each row has a new key and is found by index, so the versions that an old snapshot retains cannot slow the statement.
func (markers *markers) emitRequested(ctx context.Context, conn *pgx.Conn) error {
	// Only flushed WAL is decoded; waiting for a standby as well would delay the next marker.
	// A move that was paused since before the deleted rows of an earlier reader is verified again.
	_, err := conn.Exec(ctx, `SET synchronous_commit = local; DELETE FROM cellshift.log_marker WHERE written_at < now() - interval '30 days';
		SET enable_seqscan = off`)
	if err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-markers.requested:
		}
		markers.mutex.Lock()
		number := markers.nextNumber
		markers.nextNumber++
		markers.mutex.Unlock()
		_, err := conn.Exec(ctx, `WITH deleted AS (DELETE FROM cellshift.log_marker WHERE reader_id = $3 AND marker_number = $4::bigint - 1)
			INSERT INTO cellshift.log_marker (reader_id, marker_number) SELECT $3, $4 FROM pg_logical_emit_message(true, $1, $2::bytea)`,
			fence.MessagePrefix, encodeMarker(markers.nonce, number), markers.readerID, number)
		if err != nil {
			return fmt.Errorf("write marker: %w", err)
		}
	}
}

func encodeMarker(nonce string, number int64) []byte {
	return []byte(strings.Join([]string{string(kindMarker), nonce, "0", strconv.FormatInt(number, 10)}, separator))
}

// newStandaloneMarker returns a marker, and the transaction by which the caller writes it after the statement waitSQL.
// Its commit has no order relative to the numbered markers, so it is stored under a reader ID of its own. Call unregister at the end.
func (markers *markers) newStandaloneMarker(waitSQL string) (standalone *marker, script string, unregister func()) {
	nonce := rand.Text()
	standalone = &marker{readerID: rand.Text(), arrived: make(chan struct{})}
	markers.mutex.Lock()
	defer markers.mutex.Unlock()
	markers.standalone[nonce] = standalone
	script = fmt.Sprintf(`BEGIN; SET LOCAL synchronous_commit = local; %s
		INSERT INTO cellshift.log_marker (reader_id, marker_number) SELECT %s, 0 FROM pg_logical_emit_message(true, %s, decode('%x', 'hex')); COMMIT;`,
		waitSQL, pg.QuoteLiteral(standalone.readerID), pg.QuoteLiteral(fence.MessagePrefix), encodeMarker(nonce, 0))
	return standalone, script, func() {
		markers.mutex.Lock()
		defer markers.mutex.Unlock()
		delete(markers.standalone, nonce)
	}
}

// isOwnNonce is false for a marker that another role has forged, or that another reader has written.
func (markers *markers) isOwnNonce(nonce string) bool {
	markers.mutex.Lock()
	defer markers.mutex.Unlock()
	return nonce == markers.nonce || markers.standalone[nonce] != nil
}

func (markers *markers) recordArrival(nonce string, key Key, commitLSN pglogrepl.LSN) {
	markers.mutex.Lock()
	defer markers.mutex.Unlock()
	read := markers.standalone[nonce]
	delete(markers.standalone, nonce)
	if number, err := strconv.ParseInt(strings.TrimPrefix(string(key), separator), 10, 64); err == nil && nonce == markers.nonce && number < markers.nextNumber {
		read = markers.pending[number]
		delete(markers.pending, number)
	}
	if read != nil {
		read.commitLSN = commitLSN
		close(read.arrived)
	}
}
