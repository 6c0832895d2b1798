package heapscan

import (
	"cmp"
	"context"
	"maps"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// hashReader reads the ranges of one cell concurrently, and yields them in order. Only readRanges may run beside its other methods.
type hashReader struct {
	sweep  Sweep
	cell   cell
	view   verify.View
	layout layout
	// ranges has those that are left to read, and heapIndexes their heaps.
	ranges      []transfer.PageRange
	heapIndexes []uint32
	results     chan chan []verify.RowHash

	takenCount         int
	cursor             map[uint32]uint32
	remainingPageCount int64
}

func newHashReader(sweep Sweep, current cell, view verify.View, sample sample) *hashReader {
	layout := sample.layout
	reader := &hashReader{sweep: sweep, cell: current, view: view, layout: layout, cursor: map[uint32]uint32{}, results: make(chan chan []verify.RowHash, prefetchedRangeCount)}
	maps.Copy(reader.cursor, sweep.Start.Cursors[current])
	// A range is sized for the part of the heaps that has the tenant's rows.
	rowCount := int64(float64(sweep.Table.RowCount) / max(sample.density, 1.0/sampledPageCount))
	pageCount := layout.getRangePageCount(sweep.Table.getRangeRowCount(), rowCount, sweep.Table.ChunkBytes)
	for index, heap := range layout.heaps {
		whole := transfer.PageRange{Heap: heap, First: reader.cursor[heap.FileNode], End: heap.PageCount} // Later pages have only changed rows.
		if whole.First >= whole.End {
			continue
		}
		for _, pages := range divideRange(whole, pageCount) {
			reader.ranges, reader.heapIndexes = append(reader.ranges, pages), append(reader.heapIndexes, uint32(index)) //nolint:gosec // It counts partitions.
		}
		reader.remainingPageCount += whole.GetPageCount()
	}
	return reader
}

func (reader *hashReader) readRanges(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(prefetchedRangeCount)
	for _, pages := range reader.ranges {
		result := make(chan []verify.RowHash, 1)
		select {
		case reader.results <- result:
			group.Go(func() error { return reader.readRange(ctx, pages, result) })
		case <-ctx.Done():
			return cmp.Or(group.Wait(), context.Cause(ctx))
		}
	}
	return group.Wait()
}

func (reader *hashReader) readRange(ctx context.Context, pages transfer.PageRange, result chan<- []verify.RowHash) error {
	job := reader.sweep.Job
	var rows []verify.RowHash
	err := job.RunRead(ctx, reader.cell == cellSource, func() (err error) {
		failpoint.Reach("sweep/before-range")
		rows, err = reader.view.ListRowHashes(ctx, reader.sweep.Table.Table, reader.layout.side, pages)
		return err
	})
	if err == nil && reader.cell == cellSource {
		err = job.VisitSourcePages(ctx, pages)
	}
	if err == nil {
		result <- rows
	}
	return err
}

func (reader *hashReader) isExhausted() bool { return reader.takenCount == len(reader.ranges) }

// takeRows waits for the next range.
func (reader *hashReader) takeRows(ctx context.Context) (heapIndex uint32, rows []verify.RowHash, err error) {
	result, err := receive(ctx, reader.results)
	if err == nil {
		rows, err = receive(ctx, result)
	}
	pages, heapIndex := reader.ranges[reader.takenCount], reader.heapIndexes[reader.takenCount]
	reader.takenCount++
	reader.cursor[pages.Heap.FileNode] = pages.End
	reader.remainingPageCount -= pages.GetPageCount()
	return heapIndex, rows, err
}

// getProgress sets only the reader's own cell, up to the ranges that takeRows has returned.
func (reader *hashReader) getProgress() (progress SweepProgress) {
	progress.Cursors[reader.cell] = maps.Clone(reader.cursor)
	progress.SweptFraction = 1 - float64(reader.remainingPageCount)/float64(max(1, reader.layout.pageCount))
	return progress
}

func receive[Value any](ctx context.Context, channel <-chan Value) (value Value, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}
