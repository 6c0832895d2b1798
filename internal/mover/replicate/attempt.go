package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/idrange"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/mover/ledger"
	"github.com/cellshift/cellshift/internal/mover/transfer"
)

// gateRetryDelay is the least time between two evaluations of cutoverGates. After a slow
// evaluation the delay is four times its duration, so that the gates do not load the cells.
const gateRetryDelay = maxRoundInterval

// minPreparationLifetime is how long gates that have passed count as passed. For slow ones it is ten times their duration.
const minPreparationLifetime = 15 * time.Second

// maxRoundTripForEarlyRound limits the round that runs while an attempt is prepared. On a slower
// link it would outlast the freeze's start, and the final round would wait for it.
const maxRoundTripForEarlyRound = time.Millisecond

// errNotDrained aborts an attempt without ending the run.
var errNotDrained = errors.New("the target is not complete")

// prepareTarget evaluates the gates, and then does the slow steps of a cutover before its pause.
func (loop *roundLoop) prepareTarget(ctx context.Context) error {
	start := time.Now()
	for _, check := range cutoverGates {
		reason, err := check(loop.run, ctx)
		if err != nil {
			return err
		}
		if reason != nil {
			loop.state.closedGate = deferredCheck{reason: reason, retryAt: time.Now().Add(max(gateRetryDelay, 4*time.Since(start)))}
			return nil
		}
	}
	loop.Status.SetWaitingFor("the target's sequences and replication slot to be prepared")
	if err := loop.measureLimits(ctx); err != nil {
		return err
	}
	run := loop.run
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return run.prepareSequences(ctx) })
	group.Go(func() error {
		if run.GetSpecification().GetReverseAfterCutover() {
			if err := run.prepareReverseJob(ctx); err != nil {
				return err
			}
		}
		// prepareReverseJob uses both control connections, so these must follow it.
		group.Go(func() error { return fence.WarmCutoverPlans(ctx, run.source.Control) })
		return fence.WarmCutoverPlans(ctx, run.target.Control)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	loop.Status.SetWaitingFor("")
	loop.state.isTargetPrepared, loop.state.latest = true, nil
	loop.state.preparedUntil = time.Now().Add(max(minPreparationLifetime, 10*time.Since(start)))
	return nil
}

func (run *run) measureLimits(ctx context.Context) error {
	limits := cutover.Limits{MaxPause: run.GetSpecification().GetMaxPause().AsDuration()}
	for _, endpoint := range []*cells.Endpoint{run.source, run.target} {
		roundTrip, err := cutover.MeasureRoundTrip(ctx, endpoint.Control)
		if err != nil {
			return err
		}
		limits.RoundTrip = max(limits.RoundTrip, roundTrip)
	}
	run.schedule.limits = limits
	return nil
}

// drainRequest asks the round loop for the final rounds, which ctx bounds.
type drainRequest struct {
	ctx    context.Context
	result chan drainResult
}

type drainResult struct {
	final ledger.Round
	err   error
}

// attemptCutover runs the attempt on another goroutine. Meanwhile, on a fast link, the round loop runs one round, so that
// the final one has few keys. It runs the final rounds when the tenant is frozen. After a commit the error is errMoved.
func (loop *roundLoop) attemptCutover(ctx context.Context, lockTimeout time.Duration) error {
	run, drainRequests := loop.run, make(chan drainRequest)
	defer run.backlog.RequestLowLatency()()
	run.Status.SetWaitingFor("")
	attempt := &cutover.Cutover{
		Authority: run.Authority, JobLease: run.JobLease, Lease: run.Lease,
		Source: run.source.Control, Target: run.target.Control, SourceName: run.source.Name, TargetName: run.target.Name,
		ExportsAfterwards: run.GetSpecification().GetReverseAfterCutover(), Limits: run.schedule.limits, LockTimeout: lockTimeout,
		Drain: func(ctx context.Context) (ledger.Round, error) { return run.drainChanges(ctx, drainRequests) }, Progress: run.GetProgress(),
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for _, endpoint := range []*cells.Endpoint{run.source, run.target} {
		// This makes the same check fast in the drain, which reports any error.
		goroutines.Go(func() { _ = endpoint.CheckCatalog(ctx) })
	}
	var err error
	goroutines.Go(func() {
		defer close(drainRequests)
		err = attempt.Run(ctx)
	})
	roundErr := loop.serveDrain(ctx, drainRequests)
	if err == nil {
		run.Logger.Info("cutover committed", "timeline", attempt.GetTimeline())
		run.clearRecords(ctx)
		return errMoved
	}
	run.Logger.Warn("cutover attempt did not complete", "timeline", attempt.GetTimeline(), "error", err)
	run.schedule.recordFailure(err, time.Now())
	loop.state.isTargetPrepared, loop.state.latest = false, nil
	if ledger.IsIncomplete(err) {
		run.backlog.RereadSpool()
		return roundErr
	}
	if errors.Is(err, fence.ErrFreezeTimeout) || errors.Is(err, errNotDrained) || errors.Is(err, fence.ErrUncheckedAssignment) || errors.Is(err, idrange.ErrOutOfOrder) {
		return roundErr
	}
	return fmt.Errorf("cutover: %w", err)
}

// serveDrain returns, when requests is closed, the error of the round that precedes the final ones.
func (loop *roundLoop) serveDrain(ctx context.Context, requests <-chan drainRequest) (err error) {
	if loop.schedule.limits.RoundTrip <= maxRoundTripForEarlyRound {
		var latest *round
		if latest, err = loop.runRound(ctx, false); err == nil {
			latest.batch.Snapshot.Close()
		}
	}
	for request := range requests {
		result := drainResult{err: err}
		if err == nil {
			result.final, result.err = loop.runFinalRounds(request.ctx)
		}
		request.result <- result
	}
	return err
}

// drainChanges runs while the tenant is frozen: the final rounds, and the checks that verification still holds.
func (run *run) drainChanges(ctx context.Context, requests chan<- drainRequest) (ledger.Round, error) {
	var group errgroup.Group
	for _, check := range drainChecks {
		group.Go(func() error { return check(run, ctx) })
	}
	request, result := drainRequest{ctx: ctx, result: make(chan drainResult)}, drainResult{}
	select {
	case requests <- request:
		result = <-request.result
	case <-ctx.Done():
		result.err = fmt.Errorf("%w: an earlier round is still running", errNotDrained)
	}
	return result.final, cmp.Or(group.Wait(), result.err)
}

// runFinalRounds runs one round, unless a row has just changed tenant or been assigned. The result is the account of the last one.
func (loop *roundLoop) runFinalRounds(ctx context.Context) (ledger.Round, error) {
	for {
		final, err := loop.runRound(ctx, true)
		if err != nil {
			return ledger.Round{}, err
		}
		final.batch.Snapshot.Close()
		if reason := final.getWaitReason(); reason != nil {
			return ledger.Round{}, fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
		}
		if final.hasNewAssignments {
			continue
		}
		if !final.subtrees.hasWaitingTransfers {
			// A final round also applies the changes that it defers.
			return final.batch.PrepareSettlement(nil).Round, loop.requireNoOrphans(ctx)
		}
		if err := loop.subtrees.waitForAll(ctx); err != nil {
			return ledger.Round{}, fmt.Errorf("%w: a row changed tenant while other transactions were open", errNotDrained)
		}
	}
}

func (loop *roundLoop) requireNoOrphans(ctx context.Context) error {
	if !loop.state.needsSweep {
		return nil
	}
	if err := loop.sweepOrphans(ctx); err != nil || !loop.state.needsSweep {
		return err
	}
	return fmt.Errorf("%w: it has orphans", errNotDrained)
}

// prepareReverseJob creates the target's slot, and records the chunks on the source as copied and
// verified for the reverse job, so that a revert need not wait for the copy audit. The records apply only if the cutover
// commits, when the two copies are equal; otherwise the source's next run or cleanup deletes them.
func (run *run) prepareReverseJob(ctx context.Context) error {
	incarnation, err := changelog.EnsureSlot(ctx, run.target.Control)
	if err != nil {
		return err
	}
	ledgerID, err := ledger.StartReversed(ctx, run.source.Control, run.target.Control, run.Lease, string(incarnation))
	if err == nil {
		err = run.getAuditBaseline(run.target, run.source, ledgerID).WriteBeforeFlip(ctx, run.source.Control, run.Lease)
	}
	if err != nil || run.isRemapped {
		return err // Under a remap the bounds of the chunks would differ.
	}
	reversed := transfer.NewCatalog(run.target.Catalog.Schema, run.source.Catalog.Schema, run.Lease.Tenant)
	return run.tracker.WriteReversed(ctx, run.source.Control, func(table *transfer.Table) chunk.Signature {
		return getSignature(reversed.GetTable(table.Target.OID), run.target, run.source, ledgerID, &cellshiftv1.Replication{IsReverse: true})
	})
}

// clearRecords follows a committed cutover, which revokes the job. If it fails, the
// tenant's next export or cleanup does the same.
func (run *run) clearRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cells.HealthTimeout)
	defer cancel()
	// A concurrent update of the ledger would fail its deletion.
	if err := run.reader.RecordReleasedRounds(ctx); err != nil {
		run.Logger.Debug("the last round was not recorded", "error", err)
	}
	for _, endpoint := range []*cells.Endpoint{run.source, run.target} {
		if err := cleanup.ClearRecords(ctx, endpoint.Control, run.Lease.Tenant); err != nil {
			run.Logger.Debug("move records remain", "cell", endpoint.Name, "error", err)
		}
	}
}
