package chunk

import (
	"sync/atomic"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// The work of a copy is measured in bytes. A row adds rowOverheadBytes for its index entries, and a chunk
// chunkOverheadBytes for its round trips. Verification is verificationFraction of the whole. See journal/progress.md.
const (
	rowOverheadBytes     = 200
	chunkOverheadBytes   = 128 << 10
	verificationFraction = 0.2
	// maxInFlightFraction keeps a chunk that is larger than its estimate from counting as copied.
	maxInFlightFraction = 0.99
)

// batchProgress is shared by the chunks of a batch in flight.
type batchProgress struct {
	chunkCount int64
	sentBytes  atomic.Int64
}

// countSentBytes returns pace, extended to count the batch's bytes for AddProgress.
func (tracker *Tracker) countSentBytes(batch Batch, pace func(byteCount int) error) func(byteCount int) error {
	sending := &batchProgress{chunkCount: int64(len(batch))}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, chunk := range batch {
		chunk.sending = sending
	}
	return func(byteCount int) error {
		defer sending.sentBytes.Add(int64(byteCount))
		return pace(byteCount)
	}
}

// tableProgress includes the chunks in flight. Their rows are estimated from their bytes.
type tableProgress struct {
	rowCount, byteCount, estimatedRows, estimatedBytes int64
	// copiedFraction is from 0 to 1.
	copiedFraction float64
}

func (state *tableState) getCopiedChunkCount() int {
	return len(state.chunks) - state.counts[statePending] - state.counts[stateCopying]
}

// countFinishedChunks returns the copied and the verified chunks, or their equivalent in pages while a table is scanned.
func (state *tableState) countFinishedChunks() (copied, verified float64) {
	copied, verified = float64(state.getCopiedChunkCount()), float64(state.counts[stateVerified])
	if state.scan != nil {
		copied = min(maxInFlightFraction, state.scan.GetStatus().CopiedFraction) * float64(len(state.chunks))
	}
	if state.sweep != nil && !state.sweep.hasEnded {
		verified = min(maxInFlightFraction, state.sweep.record.Progress.SweptFraction) * float64(len(state.chunks))
	}
	return copied, verified
}

func (state *tableState) getProgress() tableProgress {
	total := float64(len(state.chunks))
	copied, _ := state.countFinishedChunks()
	rowBytes, chunkRows := float64(getRowBytes(state.table.Source)), float64(state.estimatedRows)/total
	if state.volume.RowCount > 0 {
		rowBytes = max(1, float64(state.volume.ByteCount)/float64(state.volume.RowCount))
	}
	progress := tableProgress{rowCount: state.volume.RowCount, byteCount: state.volume.ByteCount, copiedFraction: copied / total}
	addSentBytes := func(sentBytes int64, chunkCount float64) {
		progress.byteCount += sentBytes
		progress.rowCount += int64(float64(sentBytes) / rowBytes)
		progress.copiedFraction += min(maxInFlightFraction*chunkCount, float64(sentBytes)/rowBytes/max(1, chunkRows)) / total
	}
	addSentBytes(state.scanSentBytes, total-copied)
	for _, chunk := range state.chunks {
		if chunk.state == stateCopying && chunk.sending != nil {
			addSentBytes(chunk.sending.sentBytes.Load()/chunk.sending.chunkCount, 1)
		}
	}
	remainingRows := chunkRows * (total - copied)
	progress.estimatedRows = max(progress.rowCount, state.volume.RowCount+int64(remainingRows))
	progress.estimatedBytes = max(progress.byteCount, state.volume.ByteCount+int64(remainingRows*rowBytes))
	return progress
}

// getWork returns the table's weight in the percentage. It is constant, so that the percentage does not fall when an estimate is corrected.
func (state *tableState) getWork() float64 {
	return float64(state.estimatedRows*(getRowBytes(state.table.Source)+rowOverheadBytes) + int64(len(state.chunks))*chunkOverheadBytes)
}

// GetEstimatedBytes returns the size of the tenant's rows.
func (tracker *Tracker) GetEstimatedBytes() (byteCount int64) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, state := range tracker.tables {
		tableBytes := state.table.Source.GetEstimatedBytes()
		if state.hasEstimate {
			tableBytes = state.estimatedRows * getRowBytes(state.table.Source)
		}
		byteCount += max(state.volume.ByteCount, tableBytes)
	}
	return byteCount
}

// AddProgress adds the row, byte and chunk counts to progress, and sets its percentage.
func (tracker *Tracker) AddProgress(progress *cellshiftv1.Progress) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	var totalWork, remainingWork float64
	for _, state := range tracker.tables {
		total, table := len(state.chunks), state.getProgress()
		copied, verified := state.countFinishedChunks()
		totalWork += state.getWork()
		remainingWork += state.getWork() * ((1-verificationFraction)*(1-table.copiedFraction) + verificationFraction*(1-verified/float64(total)))
		progress.RowsCopied += table.rowCount
		progress.BytesCopied += table.byteCount
		progress.RowsEstimated += table.estimatedRows
		progress.BytesEstimated += table.estimatedBytes
		progress.ChunksTotal += int64(total)
		progress.ChunksCopied += int64(copied)
		progress.ChunksVerified += int64(verified)
		progress.ChunksAudited += int64(min(maxInFlightFraction, state.auditedFraction) * float64(total))
		for _, chunk := range state.chunks {
			if chunk.auditRequest > 0 && chunk.auditRequest == tracker.auditRequest {
				progress.ChunksAudited++
			}
		}
		progress.Tables = append(progress.Tables, &cellshiftv1.TableProgress{
			Table: state.name, RowsCopied: table.rowCount, ChunksTotal: int32(total), ChunksCopied: int32(copied), ChunksVerified: int32(verified),
		})
	}
	failures := tracker.listAnalysisFailures()
	for _, failure := range failures[:min(len(failures), maxReportedAnalysisFailures)] {
		progress.FailedAnalyses = append(progress.FailedAnalyses, failure.Description)
	}
	progress.PercentComplete = max(0, 100*(1-remainingWork/max(1, totalWork)))
}
