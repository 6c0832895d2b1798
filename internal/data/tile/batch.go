package tile

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// batchesPerTile keeps the streams in one tile most of the time.
	batchesPerTile = 32
	// A batch has at most a chunk's bytes. Between these limits, its round trips cost little, and rounds wait little for its keys.
	minBatchBytes, maxBatchBytes = 512 << 10, 4 << 20
)

// spilledRow is a decoded record.
type spilledRow struct {
	key  changelog.Key
	data []byte
}

// readBatch returns the next rows, or none at the end of the spill.
func readBatch(reader *spill.Reader, batchBytes int) (rows []spilledRow, err error) {
	for content := make([]byte, 0, batchBytes+batchBytes/8); len(content) < batchBytes; {
		start := len(content)
		if content, err = reader.AppendValue(content); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		keyBytes, prefixBytes := binary.Uvarint(content[start:])
		record := content[start+prefixBytes:]
		rows = append(rows, spilledRow{key: changelog.Key(record[:keyBytes]), data: record[keyBytes:]})
	}
	return rows, nil
}

// loadBatches gives consecutive parts of the spill to the streams.
func (load *segmentLoad) loadBatches(ctx context.Context, source *spill.Spill) error {
	reader, err := source.NewReader()
	if err != nil {
		return err
	}
	batchBytes := int(min(load.chunkBytes, maxBatchBytes, max(minBatchBytes, source.GetSize()/int64(load.plan.TileCount)/batchesPerTile)))
	streams, ctx := load.Streams.Throttle.NewCopyGroup(ctx)
	for {
		rows, err := readBatch(reader, batchBytes)
		if err == nil && len(rows) > 0 {
			err = load.Streams.AcquireCopy(ctx, streams)
		}
		if err != nil || len(rows) == 0 {
			return streams.Abort(err)
		}
		if failpoint.IsEnabled("sabotage/drop-spilled-row") {
			rows = rows[1:]
		}
		streams.Go(func() error {
			failpoint.Reach("tile/before-batch")
			defer failpoint.Reach("tile/after-batch")
			return load.loadBatch(ctx, rows, false)
		})
	}
}

// loadBatch writes rows in one transaction, or in several after a conflict. Rows of different snapshots can conflict with each other.
func (load *segmentLoad) loadBatch(ctx context.Context, rows []spilledRow, hasConflicted bool) (err error) {
	if hasConflicted || load.segment.MayBePresent {
		if rows, err = load.removePresentRows(ctx, rows); err != nil || len(rows) == 0 {
			return err
		}
	}
	err = load.runTransaction(ctx, func(ctx context.Context, admit func(changelog.Key) bool, pace func(int) error) (volume transfer.Volume, err error) {
		var admitted transfer.SpilledRows
		for _, row := range rows {
			if admit(row.key) || failpoint.IsEnabled("sabotage/load-claimed-row") {
				admitted.Keys, admitted.Data = append(admitted.Keys, row.key), append(admitted.Data, row.data)
				volume.RowCount, volume.ByteCount = volume.RowCount+1, volume.ByteCount+int64(len(row.data))
			}
		}
		return volume, load.Applier.LoadRows(ctx, load.segment.Table, admitted, hasConflicted, pace)
	})
	switch {
	case !transfer.IsConflict(err) || hasConflicted && len(rows) == 1:
		return err
	case !hasConflicted:
		return load.loadBatch(ctx, rows, true)
	}
	if err := load.loadBatch(ctx, rows[:len(rows)/2], false); err != nil {
		return err
	}
	return load.loadBatch(ctx, rows[len(rows)/2:], false)
}

// removePresentRows counts the removed rows as copied.
func (load *segmentLoad) removePresentRows(ctx context.Context, rows []spilledRow) ([]spilledRow, error) {
	keys := make([]changelog.Key, len(rows))
	for index, row := range rows {
		keys[index] = row.key
	}
	isPresent, err := load.listPresentKeys(ctx, keys)
	var present transfer.Volume
	rows = slices.DeleteFunc(slices.Clone(rows), func(row spilledRow) bool {
		if isPresent[row.key] {
			present.RowCount, present.ByteCount = present.RowCount+1, present.ByteCount+int64(len(row.data))
		}
		return isPresent[row.key]
	})
	load.addVolume(present)
	return rows, errors.Join(err, load.countBytes(int(present.ByteCount)))
}

func (load *segmentLoad) listPresentKeys(ctx context.Context, keys []changelog.Key) (map[changelog.Key]bool, error) {
	keys, err := load.Applier.ListPresentKeys(ctx, load.segment.Table, keys)
	isPresent := make(map[changelog.Key]bool, len(keys))
	for _, key := range keys {
		isPresent[key] = true
	}
	if len(keys) > 0 {
		load.segment.ReportPresentRows()
	}
	return isPresent, err
}

// runTransaction runs write, which may send only the rows whose keys admit accepts.
func (load *segmentLoad) runTransaction(ctx context.Context, write func(ctx context.Context, admit func(changelog.Key) bool, pace func(int) error) (transfer.Volume, error)) error {
	return load.Streams.RunPaced(ctx, func(ctx context.Context, pace func(byteCount int) error) error {
		transaction := load.segment.BeginLoad()
		volume, err := write(ctx, transaction.Admit, pace)
		// After another error the commit may be under way, so rounds go on deferring the keys.
		if err == nil || transfer.IsConflict(err) {
			transaction.End()
		}
		if err != nil {
			return err
		}
		load.addVolume(volume)
		return load.countBytes(int(volume.ByteCount))
	})
}

func (load *segmentLoad) addVolume(added transfer.Volume) {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.volume.RowCount += added.RowCount
	load.volume.ByteCount += added.ByteCount
}

// copyDirectly sends ranges to the target without a spill.
func (load *segmentLoad) copyDirectly(ctx context.Context, ranges []transfer.PageRange) error {
	streams, ctx := load.Streams.Throttle.NewCopyGroup(ctx)
	for _, pages := range ranges {
		if err := load.Streams.AcquireCopy(ctx, streams); err != nil {
			return streams.Abort(err)
		}
		streams.Go(func() error { return load.copyRange(ctx, pages) })
	}
	return streams.Wait()
}

func (load *segmentLoad) copyRange(ctx context.Context, pages transfer.PageRange) error {
	var isPresent map[changelog.Key]bool
	if load.segment.MayBePresent {
		keys, err := load.Applier.ListPageKeys(ctx, load.segment.Table, pages)
		if err == nil {
			isPresent, err = load.listPresentKeys(ctx, keys)
		}
		if err != nil {
			return err
		}
	}
	return load.runTransaction(ctx, func(ctx context.Context, admit func(changelog.Key) bool, pace func(int) error) (volume transfer.Volume, err error) {
		admitAbsent := func(key changelog.Key) bool { return !isPresent[key] && admit(key) }
		err = load.Applier.CopyPages(ctx, load.segment.Table, pages, admitAbsent, pace, func(sent transfer.Volume) string {
			volume = sent
			return ""
		})
		return volume, err
	})
}
