package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/heapscan"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// maxConcurrentSweeps lets other tables use the streams while one waits for a round.
const maxConcurrentSweeps = 3

// sweepTables verifies each table that was copied in physical order.
func (run verifier) sweepTables(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for range maxConcurrentSweeps {
		group.Go(func() error {
			for {
				sweep, err := run.tracker.WaitForSweep(ctx)
				if err != nil || sweep == nil {
					return err
				}
				views := verify.Pair{Source: verify.View{Pool: run.source.Reads}, Target: verify.View{Pool: run.target.Reads}}
				job := sweepJob{run: run.run, Sweep: sweep, views: views, requestSnapshots: run.requestSnapshots}
				if err := job.sweepTable(ctx); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// sweepJob implements heapscan.Job.
type sweepJob struct {
	run *run
	*chunk.Sweep
	// views has no snapshots, and restricted is as for auditedRun.RunSweeps.
	views            verify.Pair
	restricted       map[string]*transfer.Table
	requestSnapshots func(context.Context) (*snapshotPair, error)
}

func (job sweepJob) sweepTable(ctx context.Context) error {
	scan := job.Prepare(job, job.views)
	scan.Spills = job.run.Spills.Hashes
	scan.Table.Table = cmp.Or(job.restricted[scan.Table.GetName()], scan.Table.Table)
	err := scan.Run(ctx)
	if err != nil && !errors.Is(err, heapscan.ErrUnreadable) {
		return fmt.Errorf("sweep %s: %w", scan.Table.GetName(), err)
	}
	return job.Finish(ctx, err == nil)
}

func (job sweepJob) RunRead(ctx context.Context, isSource bool, read func() error) error {
	if isSource {
		return job.run.throttle.RunSourceRead(ctx, read)
	}
	return job.run.throttle.RunTargetRead(ctx, read)
}

// VisitSourcePages reports no violation. The checks of the table's chunks then find it again, and repeat only the chunks that fail.
func (job sweepJob) VisitSourcePages(ctx context.Context, pages transfer.PageRange) error {
	return job.CheckSourcePages(ctx, pages, func(selected transfer.TableRange) (bool, error) {
		checker, findings := job.run.references.checker.Load(), &refcheck.Findings{}
		err := checker.CheckSource(ctx, []transfer.TableRange{selected}, findings)
		if err == nil {
			err = job.run.tracker.StopRecordingChecks(ctx, checker.ListExternalChildren())
		}
		return err == nil && findings.IsEmpty(), err
	})
}

func (job sweepJob) UseSnapshots(ctx context.Context, compare func(verify.Pair) error) error {
	run := job.run
	for clock := run.tracker.AdvanceClock(); ; {
		pair, err := job.requestSnapshots(ctx)
		if err != nil {
			return err
		}
		if pair.clock < clock {
			pair.close()
			continue
		}
		start, views := time.Now(), job.views
		views.Source.Snapshot, views.Target.Snapshot = pair.source.ID, pair.target.ID
		err = compare(views)
		pair.close()
		if err != nil {
			return err
		}
		return run.throttle.PaceRead(ctx, start)
	}
}
