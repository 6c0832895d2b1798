package replicate

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/closure"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/remap"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// maxClosureWait is how long the round loop waits for the chunks' checks. Slower ones continue beside the rounds.
	maxClosureWait = time.Second
	// closureRetryFactor times the duration of slow checks that have failed is the delay before they are repeated.
	closureRetryFactor = 4
	// closureValidity exceeds the time between two evaluations of cutoverGates.
	closureValidity = 10 * time.Second
	// maxRecheckedChunkCount times the chunk size is the largest tenant that is checked again before each attempt.
	maxRecheckedChunkCount = 4
	// backgroundDelayFactor times the duration of one background check is the delay before the next, if that exceeds closureValidity.
	backgroundDelayFactor = 100
)

// closureGate keeps a cutover from breaking a reference. Each chunk is checked once, after its verification, and every
// round of every run, including the final one, checks the keys that have changed. See journal/reference-scan.md.
type closureGate struct {
	mapping *remap.Mapping
	// checker is replaced when a referenced row has changed, which sets isOutdated.
	checker    atomic.Pointer[closure.Checker]
	isOutdated atomic.Bool
	// findings are those of the chunks whose checks have failed.
	findings  atomic.Pointer[closure.Findings]
	hasWarned atomic.Bool
	// boundaryMutex is held during checkBoundaryWrites.
	boundaryMutex sync.Mutex
	// started is closed by start. A reverse job checks no chunk before a revert is requested.
	started chan struct{}
	start   func()

	// Only the round loop uses the other fields.

	// Until validUntil, the gate waits for the checks in progress, or uses their result, and does not repeat any.
	validUntil time.Time
	// repeatedAt is when the gate last repeated checks.
	repeatedAt     time.Time
	isRetryDelayed bool
	chunkViolation *waitReason
	// roundViolation is what the latest round has found, among its own keys and the violatingKeys of the round before.
	roundViolation *waitReason
	violatingKeys  keysByTable
	// previousRowsViolation becomes the roundViolation of the round in progress.
	previousRowsViolation *waitReason
	// createdRowsChecker is the checker with which checkCreatedRows has passed, or nil.
	createdRowsChecker       *closure.Checker
	hasRecordedOldReferences bool
}

var closureScanWait = newWaitReason("the check of the tenant's references")

func newClosureGate(mapping *remap.Mapping) *closureGate {
	gate := &closureGate{mapping: mapping, started: make(chan struct{})}
	gate.start = sync.OnceFunc(func() { close(gate.started) })
	gate.findings.Store(&closure.Findings{})
	return gate
}

func describeViolations(violations []closure.Violation) *waitReason {
	if len(violations) == 0 {
		return nil
	}
	return newWaitReason("the operator to resolve references that the cutover would break: %s", closure.Summarize(violations))
}

// prepareClosure follows the loading of the chunks.
func (run *run) prepareClosure(ctx context.Context) error {
	if !run.specification.GetIsReverse() {
		run.closure.start()
		if run.GetSpecification().GetCutoverAllowed() {
			run.closure.validUntil = time.Now().Add(closureValidity)
		}
	}
	if err := run.planChecks(ctx); err != nil {
		return err
	}
	return run.closure.checker.Load().RecordSearchedReferences(ctx, run.Lease)
}

// planChecks replaces the checker, and repeats the checks that have failed or that depend on rows which do not move.
func (run *run) planChecks(ctx context.Context) error {
	gate := run.closure
	checker := &closure.Checker{
		Tenant: run.Lease.Tenant, Mapping: gate.mapping, Limiter: run.throttle.RunRead, ChunkBytes: run.ChunkBytes,
		IsRevert: run.specification.GetIsReverse() || run.specification.GetIsRevert(),
		Source:   closure.Cell{Name: run.source.Name, Schema: run.source.Catalog.Schema, Pool: run.source.Reads},
		Target:   closure.Cell{Name: run.target.Name, Schema: run.target.Catalog.Schema, Pool: run.target.Reads},
	}
	if err := checker.Prepare(ctx, run.tracker.GetSizes()); err != nil {
		return err
	}
	gate.checker.Store(checker)
	return run.tracker.PlanChecks(ctx, func(table *transfer.Table) chunk.CheckPlan {
		return chunk.CheckPlan{Signature: checker.GetSignature(table, run.signatures), Prerequisites: checker.ListPrerequisites(table, run.applier.Catalog)}
	})
}

// checkChunks checks each chunk that is verified, and each whose check is reset.
func (run *run) checkChunks(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-run.closure.started:
	}
	group, ctx := errgroup.WithContext(ctx)
	if !run.specification.GetIsReverse() {
		group.Go(func() error { return run.repeatChecksSlowly(ctx) })
	}
	for range closure.MaxConcurrentReads {
		group.Go(func() error {
			for {
				batch, err := run.tracker.WaitForCheckBatch(ctx)
				if err == nil {
					err = run.checkBatch(ctx, batch)
				}
				if err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (run *run) checkBatch(ctx context.Context, batch chunk.Batch) error {
	failpoint.Reach("closure/before-scan")
	checker := run.closure.checker.Load()
	findings, err := checker.CheckRanges(ctx, batch.GetRanges())
	if err == nil {
		err = run.tracker.StopRecordingChecks(ctx, checker.ListExternalChildren())
	}
	if err != nil {
		return fmt.Errorf("check the references of %s: %w", batch, err)
	}
	hasFailed := run.closure.findings.Load().Merge(findings)
	if hasFailed && !run.closure.hasWarned.Swap(true) {
		run.Logger.Warn("the cutover will wait for references to be resolved", "violations", closure.Summarize(checker.ListViolations(findings)))
	}
	return run.tracker.FinishCheck(ctx, batch, !hasFailed)
}

// repeatChecksSlowly finds, while a move waits for its cutover, the references that other tenants have added since. No round sees those.
func (run *run) repeatChecksSlowly(ctx context.Context) error {
	if err := run.tracker.WaitForChecks(ctx); err != nil {
		return err
	}
	for delay := closureValidity; ; {
		for _, batch := range run.tracker.ListBatches() {
			if err := pg.Sleep(ctx, delay); err != nil {
				return err
			}
			if run.GetSpecification().GetCutoverAllowed() && run.isRecheckedAtGate() {
				continue
			}
			start := time.Now()
			findings, err := run.closure.checker.Load().CheckRanges(ctx, batch.GetRanges())
			if err != nil {
				return fmt.Errorf("check the references of %s: %w", batch, err)
			}
			if !findings.IsEmpty() {
				run.tracker.ResetPassedChecks(batch)
			}
			delay = max(closureValidity, backgroundDelayFactor*time.Since(start))
		}
	}
}

func (run *run) isRecheckedAtGate() bool {
	return run.tracker.GetEstimatedBytes() <= maxRecheckedChunkCount*run.ChunkBytes
}

// repeatChecks repeats the failed checks, and all of a small tenant's.
func (run *run) repeatChecks(ctx context.Context) error {
	gate := run.closure
	gate.repeatedAt, gate.isRetryDelayed = time.Now(), false
	if gate.isOutdated.Swap(false) {
		if err := run.planChecks(ctx); err != nil {
			return err
		}
	}
	gate.findings.Store(&closure.Findings{})
	run.tracker.ResetFailedChecks()
	if run.isRecheckedAtGate() {
		run.tracker.ResetChecks(func(*tenancy.Table) bool { return true })
	}
	return nil
}

// checkClosure is a cutover gate. For a large tenant whose chunks have passed, it reads nothing.
func (run *run) checkClosure(ctx context.Context) (*waitReason, error) {
	gate := run.closure
	if gate.isOutdated.Load() || time.Now().After(gate.validUntil) {
		if err := run.repeatChecks(ctx); err != nil {
			return nil, err
		}
	}
	gate.start()
	waitContext, cancel := context.WithTimeout(ctx, maxClosureWait)
	defer cancel()
	if run.tracker.WaitForChecks(waitContext) != nil {
		gate.validUntil = time.Now().Add(closureValidity)
		return cmp.Or(gate.chunkViolation, closureScanWait), context.Cause(ctx)
	}
	gate.chunkViolation = nil
	switch violations := gate.checker.Load().ListViolations(gate.findings.Load()); {
	case len(violations) > 0:
		gate.chunkViolation = describeViolations(violations)
		gate.delayRetry()
		return gate.chunkViolation, nil
	case !run.tracker.HaveChecksPassed(): // A failed check has ended while the findings were replaced.
		gate.validUntil = time.Time{}
		return closureScanWait, nil
	}
	gate.validUntil = time.Time{}
	if gate.roundViolation != nil {
		return gate.roundViolation, nil
	}
	if err := run.recordOldCopyReferences(ctx); err != nil {
		return nil, err
	}
	return run.checkCreatedRows(ctx)
}

// delayRetry sets validUntil at the first call after the checks have failed.
func (gate *closureGate) delayRetry() {
	if gate.isRetryDelayed {
		return
	}
	gate.isRetryDelayed, gate.validUntil = true, time.Time{}
	if duration := time.Since(gate.repeatedAt); !gate.repeatedAt.IsZero() && duration > maxClosureWait {
		gate.validUntil = time.Now().Add(closureRetryFactor * duration)
	}
}

var changedRowWait = newWaitReason("another check of the tenant's references, because a referenced row has changed on one cell")

func (gate *closureGate) compareReferencedRows(ctx context.Context, isCompared func(*tenancy.Table) bool) (*waitReason, error) {
	hasChanged, err := gate.checker.Load().HasChangedRows(ctx, isCompared)
	if err != nil || !hasChanged {
		return nil, err
	}
	gate.isOutdated.Store(true)
	return changedRowWait, nil
}

// checkReferencedRows is the last cutover gate, since the other gates can be slow.
func (run *run) checkReferencedRows(ctx context.Context) (*waitReason, error) {
	return run.closure.compareReferencedRows(ctx, func(*tenancy.Table) bool { return true })
}

// checkReferencedRowsInPause is a drain check. It leaves the large reference tables to checkBoundaryWritesInPause.
func (run *run) checkReferencedRowsInPause(ctx context.Context) error {
	reason, err := run.closure.compareReferencedRows(ctx, func(table *tenancy.Table) bool { return table.Kind != tenancy.KindReference })
	if reason == nil && !run.tracker.HaveChecksPassed() {
		reason = closureScanWait
	}
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	return err
}
