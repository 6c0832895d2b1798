package chunk

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/data/transfer"
)

const (
	maxBatchChunks = 12
	// batchesPerChunk is the ratio of the chunk size to the size of a batch of small tables.
	batchesPerChunk = 32
)

// Batch is the work of one stream: one chunk, or several small tables that share their round trips.
type Batch []*Chunk

// GetRanges returns the range of each chunk.
func (batch Batch) GetRanges() []transfer.TableRange {
	ranges := make([]transfer.TableRange, len(batch))
	for index, chunk := range batch {
		ranges[index] = chunk.TableRange
	}
	return ranges
}

func (batch Batch) String() string {
	if len(batch) == 1 {
		return batch[0].Table.GetName()
	}
	return fmt.Sprintf("%s and %d other tables", batch[0].Table.GetName(), len(batch)-1)
}

// takeBatch moves the results of selectChunk to state, for as long as they fit in one batch.
func (tracker *Tracker) takeBatch(state chunkState, selectChunk func() *Chunk) (batch Batch) {
	tracker.updateState(func() {
		for chunk := selectChunk(); chunk != nil && tracker.fitsInBatch(batch, chunk); chunk = selectChunk() {
			chunk.setState(state)
			batch = append(batch, chunk)
		}
	})
	return batch
}

// groupChunks requires tracker.mutex.
func (tracker *Tracker) groupChunks(isSelected func(*Chunk) bool) (batches []Batch) {
	for _, state := range tracker.tables {
		for _, chunk := range state.chunks {
			if !isSelected(chunk) {
				continue
			}
			if len(batches) == 0 || !tracker.fitsInBatch(batches[len(batches)-1], chunk) {
				batches = append(batches, nil)
			}
			batches[len(batches)-1] = append(batches[len(batches)-1], chunk)
		}
	}
	return batches
}

// fitsInBatch requires tracker.mutex.
func (tracker *Tracker) fitsInBatch(batch Batch, next *Chunk) bool {
	byteCount := tracker.estimateChunkBytes(next.owner)
	for _, chunk := range batch {
		byteCount += tracker.estimateChunkBytes(chunk.owner)
	}
	return len(batch) == 0 || len(batch) < maxBatchChunks && byteCount <= tracker.chunkBytes/batchesPerChunk
}

func (tracker *Tracker) estimateChunkBytes(state *tableState) int64 {
	switch {
	case len(state.chunks) > 1:
		return tracker.chunkBytes
	case state.isCopied && !state.chunks[0].predatesTracker:
		return state.volume.ByteCount
	case state.hasEstimate:
		return state.estimatedRows * getRowBytes(state.table.Source)
	}
	return state.table.Source.GetEstimatedBytes()
}
