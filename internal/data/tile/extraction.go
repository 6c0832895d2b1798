package tile

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/heapscan"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// These bound the mover's memory.
const (
	// A round copies a row above maxSpilledRowBytes, in fragments.
	maxSpilledRowBytes = 8 << 20
	// Each of maxExtractionCount concurrent ranges is sorted in memory. One is several times faster than a stream of the load.
	maxExtractionCount = 4
)

// segmentLoad is the state of one call of LoadSegment.
type segmentLoad struct {
	Options
	plannedTable
	segment    *heapscan.Segment
	countBytes func(byteCount int) error

	mutex  sync.Mutex
	volume transfer.Volume
}

// extraction is a spill with the rows of some ranges.
type extraction struct {
	spill *spill.Spill

	mutex sync.Mutex
	// rejected has the ranges that the spill lacks, and cause says why.
	rejected []transfer.PageRange
	cause    error
	// sharedReferences has each key in one of its elements, and isListed has those keys by their position in an element.
	sharedReferences []transfer.References
	isListed         map[listedReference]bool
}

type listedReference struct {
	position int
	key      string
}

// runPass loads as many of ranges as fit in a spill, and returns the others. If none fits, it copies all of them directly.
func (load *segmentLoad) runPass(ctx context.Context, ranges []transfer.PageRange) (remaining []transfer.PageRange, err error) {
	extracted := &extraction{isListed: map[listedReference]bool{}}
	if extracted.spill, extracted.cause = load.Spills.Create(capacityFactor*load.plan.SpillBytes + load.chunkBytes); extracted.cause != nil {
		extracted.rejected = ranges
	} else {
		defer extracted.spill.Close()
		if err := load.extractRanges(ctx, extracted, ranges); err != nil {
			return nil, err
		}
	}
	if extracted.cause != nil {
		load.Logger.Warn("the spill cannot hold the segment, so its load is slower", "table", load.segment.Table.GetName(),
			"spilled_ranges", len(ranges)-len(extracted.rejected), "ranges", len(ranges), "error", extracted.cause)
	}
	if len(extracted.rejected) == len(ranges) {
		return nil, load.copyDirectly(ctx, ranges)
	}
	failpoint.Reach("tile/after-extraction")
	if err := load.loadBatches(ctx, extracted.spill); err != nil {
		return nil, err
	}
	// Another move's cleanup can have deleted a shared row while nothing on the target referenced it.
	for _, references := range extracted.sharedReferences {
		if err := load.Applier.RecordReferences(ctx, load.segment.Table, references); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(extracted.rejected, func(left, right transfer.PageRange) int { return int(left.First) - int(right.First) })
	return extracted.rejected, nil
}

// extractRanges charges the throttle for reads, as a verification does. The bytes count when they are written to the target.
func (load *segmentLoad) extractRanges(ctx context.Context, extracted *extraction, ranges []transfer.PageRange) error {
	streams, ctx := load.Streams.Throttle.NewGroup(ctx)
	extractions := semaphore.NewWeighted(maxExtractionCount)
	for _, pages := range ranges {
		if extracted.rejectRange(pages, nil) {
			continue
		}
		if extractions.Acquire(ctx, 1) != nil {
			return streams.Abort(context.Cause(ctx))
		}
		if err := streams.Acquire(ctx); err != nil {
			return streams.Abort(err)
		}
		streams.Go(func() error {
			defer extractions.Release(1)
			start := time.Now()
			err := load.extractRange(ctx, extracted, pages)
			if _, isSourceError := errors.AsType[*transfer.SourceError](err); isSourceError { // A standby that has failed is skipped for a while.
				err = load.extractRange(ctx, extracted, pages)
			}
			if errors.Is(err, spill.ErrNotStored) {
				extracted.rejectRange(pages, err)
			} else if err != nil {
				return err
			}
			return load.Streams.Throttle.PaceRead(ctx, start)
		})
	}
	return streams.Wait()
}

// rejectRange leaves pages to the next pass, if cause or that of an earlier call is not nil.
func (extracted *extraction) rejectRange(pages transfer.PageRange, cause error) (isRejected bool) {
	extracted.mutex.Lock()
	defer extracted.mutex.Unlock()
	if extracted.cause == nil {
		extracted.cause = cause
	}
	if extracted.cause != nil {
		extracted.rejected = append(extracted.rejected, pages)
	}
	return extracted.cause != nil
}

// extractRange adds a record for each row. Its sort key is the tile and the range, and its value has the row's key and the row.
func (load *segmentLoad) extractRange(ctx context.Context, extracted *extraction, pages transfer.PageRange) error {
	table, writer, locator := load.segment.Table, extracted.spill.NewWriter(), locator{plan: load.plan}
	var sortKey, value []byte
	var rowStart int
	var largeRows []changelog.Change
	references, err := load.Applier.ExtractRows(ctx, table, pages, func(row transfer.Row) error {
		if row.IsFirst {
			value = append(binary.AppendUvarint(value[:0], uint64(len(row.Key))), row.Key...)
			rowStart = len(value)
		}
		if len(value) <= maxSpilledRowBytes {
			value = append(value, row.Data...)
		}
		switch {
		case !row.IsLast:
			return nil
		case len(value) > maxSpilledRowBytes:
			largeRows = append(largeRows, changelog.Change{Kind: changelog.KindRow, TableOID: table.Source.OID, Key: row.Key})
			return nil
		}
		sortKey = binary.BigEndian.AppendUint32(locator.appendTile(sortKey[:0], value[rowStart:]), pages.First)
		return writer.Add(sortKey, value)
	})
	if err == nil {
		err = load.Applier.RecordReferences(ctx, table, references)
	}
	if err == nil && len(largeRows) > 0 {
		err = load.Applier.Spool(ctx, largeRows)
	}
	if err != nil {
		return err
	}
	extracted.addSharedReferences(table.SelectSharedReferences(references))
	return writer.Commit()
}

func (extracted *extraction) addSharedReferences(references transfer.References) {
	extracted.mutex.Lock()
	defer extracted.mutex.Unlock()
	added := make(transfer.References, len(references))
	for position, keys := range references {
		for _, key := range keys {
			if listed := (listedReference{position, key}); !extracted.isListed[listed] {
				extracted.isListed[listed], added[position] = true, append(added[position], key)
			}
		}
	}
	extracted.sharedReferences = append(extracted.sharedReferences, added)
}
