package replicate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/feature/tenantsequence"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// gateRetryDelay is the least time between two evaluations of the gates. After a slow
// evaluation the delay is four times its duration, so that the gates do not load the cells.
const gateRetryDelay = maxRoundInterval

// minPreparationLifetime is how long gates that have passed count as passed. For slow ones it is ten times their duration.
const minPreparationLifetime = 15 * time.Second

// errNotDrained aborts an attempt without ending the run.
var errNotDrained = errors.New("the target is not complete")

// prepareTarget evaluates the gates, and then does the slow steps of a cutover before its pause.
func (loop *roundLoop) prepareTarget(ctx context.Context) error {
	if !loop.waitForSlot(ctx) {
		loop.state.latest = nil // A round keeps the backlog short.
		return context.Cause(ctx)
	}
	start := time.Now()
	reason, err := loop.evaluateGates(ctx)
	if err != nil {
		return err
	}
	if reason != nil {
		loop.closeGate(reason, start)
		return nil
	}
	defer loop.suspendBulkWork(ctx)()
	loop.Status.SetWaitingFor("the target's sequences and replication slot to be prepared")
	run := loop.run
	roundTrip, err := cutover.MeasureRoundTrip(ctx, run.source.Control, run.target.Control)
	if err != nil {
		return err
	}
	run.schedule.limits.RoundTrip = roundTrip
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := run.maintainer.prepareSequences(groupContext)
		if connect.CodeOf(err) == connect.CodeAborted {
			reason = newWaitReason("the controllers to grant sequence shares: %v", err)
			return nil
		}
		return err
	})
	group.Go(func() error { return run.applier.OpenConnections(groupContext) })
	group.Go(func() error {
		if err := fence.AnnounceCutover(groupContext, run.source.Control, run.Lease.Tenant); err != nil {
			return err
		}
		if run.GetSpecification().GetReverseAfterCutover() {
			if err := run.prepareReverseJob(groupContext); err != nil {
				return err
			}
		}
		// prepareReverseJob uses both control connections, so these must follow it.
		group.Go(func() error { return fence.WarmCutoverPlans(groupContext, run.source.Control) })
		return fence.WarmCutoverPlans(groupContext, run.target.Control)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if reason != nil {
		loop.closeGate(reason, start)
		return nil
	}
	loop.warmDrainChecks(ctx)
	loop.Status.SetWaitingFor("")
	loop.state.isTargetPrepared, loop.state.latest = true, nil
	loop.state.preparedUntil = time.Now().Add(max(minPreparationLifetime, 10*time.Since(start)))
	return nil
}

// closeGate defers the next preparation, after one that began at start has ended with reason.
func (loop *roundLoop) closeGate(reason *waitReason, start time.Time) {
	loop.releaseSlot()
	delay := gateRetryDelay
	if !reason.isScanWait() { // Waiting for the scan has not loaded the cells.
		delay = max(delay, 4*time.Since(start))
	}
	loop.state.closedGate = deferredCheck{reason: reason, retryAt: time.Now().Add(delay)}
}

// waitForSlot returns false if the job is still queued after a round interval. It exempts a job that
// a gate has stopped, whose repeated checks must not delay the other cutovers. It also exempts a tenant
// without writes, whose pause delays no write: the queue would limit a batch of small moves to about two per second.
func (loop *roundLoop) waitForSlot(ctx context.Context) bool {
	if loop.state.closedGate.reason != nil || loop.rounds.changeRate.isIdle(time.Now()) {
		return true
	}
	if loop.slot == nil {
		loop.slot = loop.target.CutoverSlots.Request(ctx)
	}
	select {
	case <-loop.slot.Granted:
		return true
	case <-ctx.Done():
	case <-time.After(maxBackgroundInterval):
		loop.Status.SetWaitingFor("other cutovers to cell " + string(loop.target.Name))
	}
	return false
}

func (loop *roundLoop) releaseSlot() {
	if loop.slot != nil {
		loop.slot.Release()
		loop.slot = nil
	}
}

// attemptCutover returns errMoved after a commit.
func (loop *roundLoop) attemptCutover(ctx context.Context, lockTimeout time.Duration) error {
	run := loop.run
	defer run.backlog.RequestLowLatency()()
	defer loop.suspendBulkWork(ctx)()
	run.Status.SetWaitingFor("")
	attempt := &cutover.Cutover{
		Authority: run.Authority, JobLease: run.JobLease, Lease: run.Lease, TenancyDigest: run.target.TenancyDigest,
		Source: run.source.Control, Target: run.target.Control, SourceName: run.source.Name, TargetName: run.target.Name,
		ExportsAfterwards: run.GetSpecification().GetReverseAfterCutover(), Limits: run.schedule.limits, LockTimeout: lockTimeout,
		FreezeDelay: run.schedule.getFreezeDelay(lockTimeout), Progress: run.GetProgress(),
	}
	attempt.Drain = func(ctx context.Context, freeze cutover.Freeze) (cutover.FinalRound, error) {
		defer run.boundary.addRemovalCheck(attempt)
		return loop.drainChanges(ctx, freeze)
	}
	if len(run.definitions.views.refreshed) > 0 {
		attempt.SealedSteps = append(attempt.SealedSteps, cutover.SealedStep{Name: "materialized-views", Run: run.maintainer.checkViewVersions})
	}
	loop.keepDrainChecksWarm(ctx)
	err := run.cellChecks.runAttemptInBarrier(ctx, attempt)
	loop.releaseSlot()
	if err == nil {
		run.Logger.Info("cutover committed", "timeline", attempt.GetTimeline(), "lock_timeout", lockTimeout)
		run.clearRecords(ctx)
		return errMoved
	}
	run.Logger.Warn("cutover attempt did not complete", "timeline", attempt.GetTimeline(), "error", err)
	run.schedule.recordFailure(err, time.Now())
	// A freeze that has timed out says nothing against the gates.
	loop.state.isTargetPrepared, loop.state.latest = loop.state.isTargetPrepared && errors.Is(err, fence.ErrFreezeTimeout), nil
	if !isAttemptRepeatable(err) {
		return fmt.Errorf("cutover: %w", err)
	}
	if checkpoint.IsIncomplete(err) {
		run.backlog.RereadSpool()
	}
	// A transfer that the attempt has abandoned can still commit. After the next round, it would restore old rows.
	if err := fence.EndImportTransactions(ctx, run.target.Control, run.Lease); err != nil || !attempt.HasSentSeal() {
		return err
	}
	// While the source was sealed, writes below absent parents were not logged for the tenant.
	return run.waitForUnloggedWriters(ctx)
}

// isAttemptRepeatable reports whether the run can continue after an attempt that has failed with err.
func isAttemptRepeatable(err error) bool {
	return checkpoint.IsIncomplete(err) || errors.Is(err, fence.ErrFreezeTimeout) || errors.Is(err, errNotDrained) || errors.Is(err, fence.ErrTransferAborted) ||
		errors.Is(err, fence.ErrUncheckedAssignment) || errors.Is(err, idrange.ErrOutOfOrder) || errors.Is(err, tenantsequence.ErrInUse)
}

// prepareReverseJob creates the target's slot, and records the chunks on the source as copied and
// verified for the reverse job, so that a revert need not wait for the copy audit. The records apply only if the cutover
// commits, when the two copies are equal; otherwise the source's next run or cleanup deletes them.
func (run *run) prepareReverseJob(ctx context.Context) error {
	var incarnation changelog.Incarnation
	err := changelog.WatchSlotCreation(ctx, run.target.Name, run.target.DSN, run.Status.SetWaitingFor, func(ctx context.Context) (err error) {
		incarnation, err = changelog.EnsureSlot(ctx, run.target.Control)
		return err
	})
	if err != nil {
		return err
	}
	checkpointID, err := checkpoint.StartReversed(ctx, run.source.Control, run.target.Control, run.Lease, string(incarnation))
	if err == nil {
		err = run.auditor.getAuditBaseline(run.target, run.source, checkpointID).WriteBeforeFlip(ctx, run.source.Control, run.Lease)
	}
	if err != nil || run.isRemapped {
		return err // Under a remap the bounds of the chunks would differ.
	}
	startID, err := pg.ReadServerStartID(ctx, run.target.Control)
	if err != nil {
		return err
	}
	reversed := transfer.NewCatalog(run.target.Catalog.Schema, run.source.Catalog.Schema, run.Lease.Tenant)
	verified, keys := signer{source: run.target, target: run.source, checkpointID: checkpointID, specification: &cellshiftv1.Replication{IsReverse: true}, isOldCopy: true}.signTables(reversed.Owned)
	return run.tracker.WriteReversed(ctx, run.source.Control, func(table *transfer.Table) chunk.Signatures {
		return chunk.Signatures{Verified: verified[table.GetName()], Checked: run.references.checker.Load().GetRevertSignature(table.Target.Table, startID, verified, keys)}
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
