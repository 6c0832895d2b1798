package cutover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
)

// Freeze is the drain's view of a freeze that has been requested.
type Freeze struct {
	// Signal lets a session of the source wait for the freeze.
	Signal  fence.FreezeSignal
	granted chan struct{}
}

// WaitUntilGranted must precede every step of a drain other than its marker and snapshot.
func (freeze Freeze) WaitUntilGranted(ctx context.Context) error {
	select {
	case <-freeze.granted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// FinalRound is the result of a drain.
type FinalRound struct {
	Round checkpoint.Round
	// Transfers are the round's transactions whose commits may still be in flight.
	Transfers []fence.TransferID
	// Finish waits for those commits, and releases the round's resources.
	Finish func() error
}

// sealSource freezes the tenant's writes, drains the last changes and seals the source, in four round trips:
//
//	   Source                        Target
//	1  freeze, marker, snapshot      begin the attempt, read the ledger
//	2  read the changed rows         delete their old versions
//	3                                write the rows, read them back, check their references
//	4  check the ledger, seal        check the claims, commit, record the drain
func (cutover *Cutover) sealSource(ctx context.Context, signal fence.FreezeSignal) error {
	// drainContext ends at the drain's timeout. roundContext also ends if the freeze fails.
	drainContext, endDrain := context.WithCancelCause(ctx)
	defer endDrain(nil)
	roundContext, endRound := context.WithCancel(drainContext)
	defer endRound()

	freeze := Freeze{Signal: signal, granted: make(chan struct{})}
	var frozen *fence.Frozen
	var previous checkpoint.TargetEntry
	var freezeErr error
	var freezing sync.WaitGroup
	freezing.Go(func() {
		frozen, previous, freezeErr = cutover.freezeSource(ctx, drainContext, endDrain, signal)
		if freezeErr != nil {
			endRound()
		} else {
			close(freeze.granted)
		}
	})
	var final FinalRound
	var drainMs float64
	err := runStep("drain", &drainMs, func() (err error) {
		final, err = cutover.Drain(roundContext, freeze)
		return err
	})
	freezing.Wait()
	cutover.timeline.DrainMs = max(0, drainMs-cutover.timeline.FreezeMs)
	// A drain succeeds only after the freeze.
	err = cmp.Or(freezeErr, explainTimeout(drainContext, err))
	if err != nil {
		if frozen != nil {
			err = errors.Join(err, frozen.Release(ctx))
		}
		return err
	}

	cutover.hasSentSeal = true
	err = runStep("seal", &cutover.timeline.SealMs, func() error {
		var sealErr error
		var sealing sync.WaitGroup
		sealing.Go(func() {
			sealErr = runStep("source-seal", new(float64), func() error {
				return checkpoint.ClassifyError(frozen.Seal(ctx, cutover.TargetName, final.Round.GetSealSQL(cutover.Lease.Tenant, previous), cutover.abortToken.FormatSourceSQL()))
			})
		})
		recordErr := runStep("drain-record", new(float64), func() error {
			statements := final.Round.GetDrainSQL(cutover.Lease.Tenant, previous)
			if len(cutover.SealedSteps) > 0 {
				statements = append(statements, fence.FormatPendingSteps(cutover.Lease.Tenant, cutover.attempt))
			}
			return checkpoint.ClassifyError(fence.MarkDrainedAfter(drainContext, cutover.Target, cutover.Lease, cutover.attempt,
				cutover.Limits.getStandbyTimeout(), final.Transfers, statements...))
		})
		if recordErr != nil {
			endRound() // The source must not stay sealed while a transfer is repeated.
		}
		// The drain record proves the commits, so their answers cannot change the outcome.
		_ = final.Finish()
		sealing.Wait()
		return errors.Join(explainTimeout(drainContext, recordErr), sealErr)
	})
	if err != nil {
		return err
	}
	return cutover.runSealedSteps(ctx, drainContext)
}

// freezeSource also begins the attempt on the target, whose ledger entry it returns. When the source
// has answered, it starts the timeout of drainContext. The freeze can be open after an error.
func (cutover *Cutover) freezeSource(ctx, drainContext context.Context, endDrain context.CancelCauseFunc, signal fence.FreezeSignal) (frozen *fence.Frozen, previous checkpoint.TargetEntry, err error) {
	var beginErr error
	var beginning sync.WaitGroup
	beginning.Go(func() {
		beginErr = runStep("begin", new(float64), func() error {
			entry, err := fence.BeginAttempt(drainContext, cutover.Target, cutover.Lease, cutover.attempt,
				cutover.abortToken.FormatTargetSQL(cutover.SourceName)+";"+checkpoint.GetTargetEntrySQL(cutover.Lease.Tenant))
			previous = checkpoint.TargetEntry(entry)
			return err
		})
	})
	drainTimeout, start := cutover.Limits.GetDrainTimeout(), time.Now()
	err = runStep("freeze", &cutover.timeline.FreezeMs, func() (err error) {
		frozen, err = fence.Freeze(ctx, cutover.Source, cutover.Lease, cutover.attempt, fence.FreezeOptions{
			LockTimeout: cutover.LockTimeout, IdleTimeout: drainTimeout + freezeIdleMargin, AddsUnusedLockTimeout: true,
			StandbyTimeout: cutover.Limits.getStandbyTimeout(), Signal: signal,
		})
		return err
	})
	// The attempt may pause writes for the sum of both timeouts, and an abort would waste the wait for the writers.
	drainTimeout += max(0, cutover.LockTimeout-time.Since(start)).Truncate(time.Millisecond)
	time.AfterFunc(drainTimeout, func() { endDrain(fmt.Errorf("%w: the drain's limit is %s", context.DeadlineExceeded, drainTimeout)) })
	beginning.Wait()
	return frozen, previous, errors.Join(err, explainTimeout(drainContext, beginErr))
}

// explainTimeout adds the cause of ctx to an error that only reports its cancellation.
func explainTimeout(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); cause != nil && errors.Is(err, context.Canceled) {
		return fmt.Errorf("%w: %s", cause, err.Error())
	}
	return err
}
