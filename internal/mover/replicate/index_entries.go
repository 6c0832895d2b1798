package replicate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/indexcheck"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// indexGate keeps a cutover from changing a row's index entries. A scan checks all rows once, and
// every round from the scan's start, including the final one, checks the rows that have changed.
type indexGate struct {
	// requests has a capacity of 1, and passes a scan to serveIndexScans.
	requests chan *indexScan
	// scan is nil until a cutover is due. Only the round loop assigns it and the following fields.
	scan              *indexScan
	previousViolation *waitReason
	// previousChecker has found previousViolation.
	previousChecker *indexcheck.Checker
}

type indexScan struct {
	checker *indexcheck.Checker
	// finished is closed at the end of the scan. A round can set violation later.
	finished  chan struct{}
	violation atomic.Pointer[waitReason]
}

var indexScanWait = newWaitReason("the check of the indexes that call the application's functions")

// getViolation accepts a nil scan.
func (scan *indexScan) getViolation() *waitReason {
	if scan == nil {
		return nil
	}
	return scan.violation.Load()
}

// checkIndexEntries is a cutover gate. It starts a new scan after a violation, and after a change of the indexes.
func (maintainer *targetMaintainer) checkIndexEntries(ctx context.Context) (*waitReason, error) {
	var checker *indexcheck.Checker
	if err := maintainer.source.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
		checker, err = indexcheck.LoadChecker(ctx, conn, maintainer.source.Name, maintainer.source.Catalog.Schema)
		return err
	}); err != nil {
		return nil, err
	}
	gate := &maintainer.indexGate
	if gate.previousViolation != nil && !gate.previousChecker.IsEquivalent(checker) {
		gate.previousViolation = nil
	}
	for ; ; gate.scan = nil {
		if gate.scan == nil {
			gate.scan = &indexScan{checker: checker, finished: make(chan struct{})}
			gate.requests <- gate.scan
		}
		select {
		case <-gate.scan.finished:
		case <-time.After(maxReferenceCheckWait):
			return cmp.Or(gate.previousViolation, indexScanWait), nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if gate.scan.checker.IsEquivalent(checker) {
			if gate.previousViolation = gate.scan.getViolation(); gate.previousViolation != nil {
				gate.scan, gate.previousChecker = nil, checker
			}
			return gate.previousViolation, nil
		}
	}
}

func (maintainer *targetMaintainer) serveIndexScans(ctx context.Context) error {
	for {
		select {
		case scan := <-maintainer.indexGate.requests:
			if err := maintainer.scanIndexEntries(ctx, scan); err != nil {
				return fmt.Errorf("check the entries of indexes: %w", err)
			}
			close(scan.finished)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (maintainer *targetMaintainer) scanIndexEntries(ctx context.Context, scan *indexScan) error {
	selections, err := maintainer.listIndexedRanges(ctx, scan.checker)
	runRead := func(read func(*pgx.Conn) error) error {
		return maintainer.throttle.RunSourceRead(ctx, func() error { return maintainer.source.Reads.Use(ctx, read) })
	}
	for ; len(selections) > 0 && err == nil && scan.getViolation() == nil; selections = selections[1:] {
		err = scan.checkRows(ctx, scan.checker, selections[0], runRead)
	}
	return err
}

// listIndexedRanges returns FROM and WHERE clauses for the tenant's chunks, and for all rows of the tables from which it copies rows on demand.
func (maintainer *targetMaintainer) listIndexedRanges(ctx context.Context, checker *indexcheck.Checker) (selections []string, err error) {
	for _, batch := range maintainer.tracker.ListBatches() {
		for _, selected := range batch.GetRanges() {
			if checker.HasIndex(selected.Table.Source.Table) {
				selections = append(selections, selected.Table.Source.GetRangeSQL(selected.Range))
			}
		}
	}
	for _, table := range maintainer.source.Catalog.Schema.Tables {
		if table.Kind != tenancy.KindShared || !checker.HasIndex(table) {
			continue
		}
		side := transfer.Side{Table: table, Tenant: maintainer.Lease.Tenant}
		ranges, err := chunk.DivideTableRange(ctx, maintainer.source.Reads, side, transfer.Range{}, maintainer.ChunkBytes)
		if err != nil {
			return nil, err
		}
		for _, keyRange := range ranges {
			selections = append(selections, side.GetTableRangeSQL(keyRange))
		}
	}
	return selections, nil
}

// checkChangedIndexEntries is a round's part of the check.
func (maintainer *targetMaintainer) checkChangedIndexEntries(ctx context.Context, scan *indexScan, keySets ...keysByTable) error {
	if scan == nil {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(refcheck.MaxConcurrentReads)
	runRead := func(read func(*pgx.Conn) error) error { return maintainer.source.Reads.Use(ctx, read) }
	for _, keySet := range keySets {
		for table, keys := range keySet {
			if !scan.checker.HasIndex(table.Source.Table) {
				continue
			}
			for page := range slices.Chunk(keys, indexcheck.BatchRowCount) {
				group.Go(func() error {
					return scan.checkRows(ctx, scan.checker.WithShortLookups(), table.Source.GetOwnedKeysSQL(page), runRead)
				})
			}
		}
	}
	return group.Wait()
}

// checkRows records a violation among the rows of fromSQL, unless the scan has one.
func (scan *indexScan) checkRows(ctx context.Context, checker *indexcheck.Checker, fromSQL string, runRead func(read func(*pgx.Conn) error) error) error {
	var batches []indexcheck.RowBatch
	err := runRead(func(conn *pgx.Conn) (err error) {
		batches, err = indexcheck.ListBatches(ctx, conn, fromSQL)
		return err
	})
	for ; len(batches) > 0 && err == nil && scan.getViolation() == nil; batches = batches[1:] {
		err = runRead(func(conn *pgx.Conn) error {
			violation, err := checker.CheckBatch(ctx, conn, batches[0])
			if violation != nil {
				scan.violation.Store(newWaitReason("an index that can be moved: %s; remedy: %s", violation.Description, violation.Remedy))
			}
			return err
		})
	}
	return err
}
