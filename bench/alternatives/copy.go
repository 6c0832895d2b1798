package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	roundInterval = 40 * time.Millisecond
	// convergedRoundDuration is the longest complete round that counts as converged.
	convergedRoundDuration = 100 * time.Millisecond
)

// runRounds applies changes until a short and complete round follows the copy, and then compares the cells.
func (run *copyRun) runRounds(ctx context.Context, applier *transfer.Applier, backlog *changelog.Backlog, classify keyClassifier, isCopied func() bool) error {
	for {
		start, followsCopy := time.Now(), isCopied()
		batch, err := backlog.TakeBatch(ctx, applier.Source)
		if err != nil {
			return err
		}
		err = applyBatch(ctx, applier, batch, classify)
		if err == nil && followsCopy && batch.IsComplete() && time.Since(start) < convergedRoundDuration {
			defer batch.Snapshot.Close() // The loop ends here.
			run.convergedAt = time.Now()
			run.isConverged.Store(true)
			return compareTables(ctx, applier, batch.Snapshot.ID)
		}
		batch.Snapshot.Close()
		if err == nil && !followsCopy {
			err = pg.Sleep(ctx, roundInterval-time.Since(start))
		}
		if err != nil {
			return err
		}
	}
}

// copyWithChunkSnapshots is the product's method.
func copyWithChunkSnapshots(ctx context.Context, run *copyRun, applier *transfer.Applier) error {
	reader, err := changelog.OpenReader(ctx, run.source.getDSN())
	if err != nil {
		return err
	}
	defer reader.Close()
	backlog, err := reader.Attach(lease)
	if err != nil {
		return err
	}
	applier.Spool = backlog.Spool
	tracker, err := chunk.Load(ctx, applier, chunk.LoadOptions{
		ChunkBytes: chunk.DefaultChunkBytes, GetSignature: func(*transfer.Table) chunk.Signature { return "unused" },
	})
	if err != nil {
		return err
	}
	var isCopied atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return run.runRounds(ctx, applier, backlog, tracker.ClassifyKeys, isCopied.Load) })
	group.Go(func() error {
		streams, ctx := run.throttle.NewGroup(ctx)
		for {
			hasChunk, err := tracker.WaitForCopy(ctx)
			if err == nil && hasChunk {
				err = streams.Acquire(ctx)
			}
			if err != nil || !hasChunk {
				if err := streams.Abort(err); err != nil {
					return err
				}
				break
			}
			task, err := tracker.TakeCopyTask(ctx)
			streams.Go(func() error {
				if task == nil || err != nil {
					return err
				}
				return task.Copy(ctx, func(byteCount int) error { return run.paceBytes(ctx, byteCount) })
			})
		}
		progress := &cellshiftv1.Progress{}
		tracker.AddProgress(progress)
		run.committedBytes.Store(progress.GetBytesCopied())
		run.copiedAt = time.Now()
		isCopied.Store(true)
		return nil
	})
	return group.Wait()
}

// exportedCopy copies every range under one exported snapshot, and applies nothing until it
// has ended. After a crash it copies the remaining ranges under a second snapshot, which is
// correct only because replacing rows by key is idempotent.
type exportedCopy struct {
	// spools reads the log during the copy. Otherwise the slot retains it.
	spools bool
	ranges []tableRange
}

type tableRange struct {
	tableOID uint32
	keyRange transfer.Range
	position float64 // From 0 to 1 in each table.
}

func (method *exportedCopy) copyTenant(ctx context.Context, run *copyRun, applier *transfer.Applier) (err error) {
	var backlog *changelog.Backlog
	closeReader := func() {}
	defer func() { closeReader() }()
	openBacklog := func() error {
		reader, err := changelog.OpenReader(ctx, run.source.getDSN())
		if err != nil {
			return err
		}
		closeReader = reader.Close
		backlog, err = reader.Attach(lease)
		applier.Spool = backlog.Spool
		return err
	}
	// A range that conflicts with one from before a crash evicts rows, whose keys must be copied again.
	evicted := make(chan []changelog.Change, 1000)
	applier.Spool = func(_ context.Context, changes []changelog.Change) error {
		evicted <- changes
		return nil
	}
	if method.spools {
		err = openBacklog()
	} else {
		_, err = changelog.EnsureSlot(ctx, run.source.conn)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(method.planRanges(ctx, applier), method.copyRanges(ctx, run, applier)); err != nil {
		return err
	}
	run.copiedAt = time.Now()
	if backlog == nil {
		err = openBacklog()
	}
	for err == nil && len(evicted) > 0 {
		err = backlog.Spool(ctx, <-evicted)
	}
	if err != nil {
		return err
	}
	return run.runRounds(ctx, applier, backlog, applyAllKeys, func() bool { return true })
}

// planRanges interleaves the tables, so that the streams do not contend for one table's indexes.
func (method *exportedCopy) planRanges(ctx context.Context, applier *transfer.Applier) error {
	if method.ranges != nil {
		return nil
	}
	var group errgroup.Group
	byTable := make([][]tableRange, len(applier.Catalog.Owned))
	for tableIndex, table := range applier.Catalog.Owned {
		group.Go(func() error {
			ranges, _, err := chunk.PlanRanges(ctx, applier.Source, table.Source, chunk.DefaultChunkBytes)
			for index, keyRange := range ranges {
				byTable[tableIndex] = append(byTable[tableIndex], tableRange{table.Source.OID, keyRange, float64(index) / float64(len(ranges))})
			}
			return err
		})
	}
	err := group.Wait()
	method.ranges = slices.Concat(byTable...)
	slices.SortStableFunc(method.ranges, func(left, right tableRange) int { return cmp.Compare(left.position, right.position) })
	return err
}

func (method *exportedCopy) copyRanges(ctx context.Context, run *copyRun, applier *transfer.Applier) error {
	var copied []int
	if err := run.target.conn.QueryRow(ctx, "SELECT array_agg(range_index) FROM cellshift.copied_range").Scan(&copied); err != nil {
		return err
	}
	identity, err := pg.GetIdentity(ctx, run.source.conn)
	if err != nil {
		return err
	}
	exported, err := applier.Source.ExportSnapshot(ctx)
	if err != nil {
		return err
	}
	defer exported.Close()
	streams, streamContext := run.throttle.NewGroup(ctx)
	for index, current := range method.ranges {
		if slices.Contains(copied, index) {
			continue
		}
		if err := streams.Acquire(streamContext); err != nil {
			return streams.Abort(err)
		}
		streams.Go(func() error {
			// CopyRange joins the transaction that its only session has already started.
			source, err := pg.NewPool(run.source.getDSN(), identity, 1, func(ctx context.Context, conn *pgx.Conn) error {
				return errors.Join(transfer.SetUpReadSession(ctx, conn), executeSQL(ctx, conn, exported.ID.GetBeginSQL()))
			})
			if err != nil {
				return err
			}
			defer source.Close()
			bound := &transfer.Applier{Catalog: applier.Catalog, Lease: lease, Source: source, Target: applier.Target, Spool: applier.Spool}
			return bound.CopyRanges(streamContext, []transfer.TableRange{{Table: applier.Catalog.GetTable(current.tableOID), Range: current.keyRange}},
				func(byteCount int) error { return run.paceBytes(streamContext, byteCount) },
				func(_ int, volumes []transfer.Volume) string {
					return fmt.Sprintf("INSERT INTO cellshift.copied_range VALUES (%d, %d)", index, volumes[0].ByteCount)
				})
		})
	}
	if err := streams.Wait(); err != nil {
		return err
	}
	var byteCount int64
	err = run.target.conn.QueryRow(ctx, "SELECT sum(byte_count) FROM cellshift.copied_range").Scan(&byteCount)
	run.committedBytes.Store(byteCount)
	return err
}
