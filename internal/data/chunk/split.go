package chunk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// splitFactor is the multiple of the chunk size at which a chunk in flight is weighed again.
	splitFactor = 4
	// minSplitPartCount keeps a chunk whose copy has nearly ended, or that is mostly one row, from being repeated.
	minSplitPartCount = splitFactor + 2
	// exactRowsFactor is the multiple of a chunk's expected rows up to which a split weighs every row.
	exactRowsFactor = 16
	// The chunk holds table locks and pooled connections while it is weighed, so weighTimeout ends a deadlock that the server cannot see.
	weighTimeout = 20 * time.Second
)

var errChunkTooLarge = errors.New("the chunk exceeds its planned size")

// sizeGuard stops the copy of a chunk that is far larger than planned, because the sample has missed its large rows or the table has grown.
type sizeGuard struct {
	tracker *Tracker
	chunk   *Chunk
	// The chunk is weighed when sentBytes exceeds limitBytes.
	sentBytes, limitBytes int64
	// parts is set once the copy must stop.
	parts []transfer.Range
}

func (tracker *Tracker) newSizeGuard(chunk *Chunk) *sizeGuard {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return &sizeGuard{tracker: tracker, chunk: chunk, limitBytes: splitFactor * chunk.owner.getPlannedChunkBytes()}
}

// addSentBytes returns errChunkTooLarge after it has set guard.parts.
func (guard *sizeGuard) addSentBytes(ctx context.Context, byteCount int) error {
	guard.sentBytes += int64(byteCount)
	if guard.sentBytes <= guard.limitBytes {
		return nil
	}
	guard.limitBytes *= splitFactor
	ctx, cancel := context.WithTimeout(ctx, weighTimeout)
	defer cancel()
	planner := guard.chunk.owner.planner
	var result division
	err := guard.tracker.applier.Source.Use(ctx, func(conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: "BEGIN READ ONLY; SET LOCAL lock_timeout = '50ms'"}, func(transaction pgx.Tx) (err error) {
			result, err = planner.divideRange(ctx, transaction, guard.chunk.Range, exactRowsFactor*planner.getChunkRowCount())
			return err
		})
	})
	if err != nil {
		slog.Warn("a large chunk was not split", "table", guard.chunk.owner.name, "sent_bytes", guard.sentBytes, "error", err)
	}
	if err != nil || len(result.ranges) < minSplitPartCount {
		return nil
	}
	guard.parts = result.ranges
	return errChunkTooLarge
}

// splitChunk replaces a chunk in flight, whose transaction has been rolled back, with pending parts.
// The first part takes its index and the others take new ones, so no other chunk's record changes.
func (tracker *Tracker) splitChunk(ctx context.Context, whole *Chunk, ranges []transfer.Range) error {
	tracker.splitMutex.Lock()
	defer tracker.splitMutex.Unlock()
	state, lease := whole.owner, tracker.applier.Lease
	chunkCount := len(state.chunks) + len(ranges) - 1
	parts, records := make([]*Chunk, len(ranges)), make([]chunkRecord, len(ranges))
	for position, keyRange := range ranges {
		index := len(state.chunks) + position - 1
		if position == 0 {
			index = whole.index
		}
		parts[position] = &Chunk{TableRange: transfer.TableRange{Table: state.table, Range: keyRange}, owner: state, index: index}
		records[position] = parts[position].newRecord(chunkCount, "")
	}
	err := tracker.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, `DELETE FROM cellshift.chunk WHERE tenant = $1 AND relation = $2 AND chunk_index = $3`, lease.Tenant, state.name, whole.index); err != nil {
			return err
		}
		return writeRecords(ctx, conn, lease, records, "true")
	})
	if err != nil {
		return fmt.Errorf("record the parts of a chunk of %s: %w", state.name, err)
	}
	failpoint.Reach("copy/after-split")
	tracker.updateState(func() {
		position := slices.Index(state.chunks, whole)
		state.chunks = slices.Concat(state.chunks[:position], parts, state.chunks[position+1:])
		state.counts[stateCopying]--
		state.counts[statePending] += len(parts)
	})
	return nil
}
