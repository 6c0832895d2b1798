package replicate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// maxReferenceCheckWait is how long the round loop waits for the chunks' checks. Slower ones continue beside the rounds.
	maxReferenceCheckWait = time.Second
	// referenceCheckRetryFactor times the duration of slow checks that have failed is the delay before they are repeated.
	referenceCheckRetryFactor = 4
	// referenceCheckValidity exceeds the time between two evaluations of the gates.
	referenceCheckValidity = 10 * time.Second
	// maxRecheckedChunkCount times the chunk size is the largest tenant that is checked again before each attempt.
	maxRecheckedChunkCount = 4
	// backgroundDelayFactor times the duration of one background check is the delay before the next, if that exceeds referenceCheckValidity.
	backgroundDelayFactor = 100
)

// referenceGate keeps a cutover from breaking a reference. Each chunk is checked once, after its verification, and every
// round of every run, including the final one, checks the keys that have changed. See journal/reference-scan.md.
type referenceGate struct {
	mapping *remap.Mapping
	// sourceStartID is read before the run's first check. A later start of the source ends the run, with its control connection.
	sourceStartID pg.ServerStartID
	// checker is replaced when a referenced row has changed, which sets isOutdated.
	checker    atomic.Pointer[refcheck.Checker]
	isOutdated atomic.Bool
	// findings are those of the chunks whose checks have failed.
	findings  atomic.Pointer[refcheck.Findings]
	hasWarned atomic.Bool
	orphans   orphanGate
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
	// immutableRowsChecker is the checker with which checkImmutableRows has passed, or nil.
	immutableRowsChecker     *refcheck.Checker
	hasRecordedOldReferences bool
}

var referenceCheckScanWait = newWaitReason("the check of the tenant's references")

func newReferenceGate(mapping *remap.Mapping) *referenceGate {
	gate := &referenceGate{mapping: mapping, started: make(chan struct{}), orphans: orphanGate{finished: make(chan struct{})}}
	gate.start = sync.OnceFunc(func() { close(gate.started) })
	gate.findings.Store(&refcheck.Findings{})
	return gate
}

func describeViolations(violations []refcheck.Violation) *waitReason {
	if len(violations) == 0 {
		return nil
	}
	return newWaitReason("the operator to resolve references that the cutover would break: %s", refcheck.Summarize(violations))
}

// prepareReferenceCheck follows the loading of the chunks.
func (boundary *boundaryChecker) prepareReferenceCheck(ctx context.Context) (err error) {
	if boundary.references.sourceStartID, err = pg.ReadServerStartID(ctx, boundary.source.Control); err != nil {
		return err
	}
	if !boundary.specification.GetIsReverse() {
		boundary.references.start()
		if boundary.GetSpecification().GetCutoverAllowed() {
			boundary.references.validUntil = time.Now().Add(referenceCheckValidity)
		}
	}
	if err := boundary.planChecks(ctx); err != nil {
		return err
	}
	return boundary.references.checker.Load().RecordSearchedReferences(ctx, boundary.Lease)
}

// planChecks replaces the checker, and repeats the checks that have failed or that depend on rows which do not move.
func (boundary *boundaryChecker) planChecks(ctx context.Context) error {
	gate := boundary.references
	checker := &refcheck.Checker{
		Tenant: boundary.Lease.Tenant, Mapping: gate.mapping, Limiter: boundary.throttle.RunSourceRead, ChunkBytes: boundary.ChunkBytes,
		IsRevert: boundary.specification.GetIsReverse() || boundary.specification.GetIsRevert(),
		Source:   refcheck.Cell{Name: boundary.source.Name, Schema: boundary.source.Catalog.Schema, Pool: boundary.source.Reads},
		Target:   refcheck.Cell{Name: boundary.target.Name, Schema: boundary.target.Catalog.Schema, Pool: boundary.target.Reads},
	}
	if err := checker.Prepare(ctx, boundary.tracker.GetSizes()); err != nil {
		return err
	}
	gate.checker.Store(checker)
	return boundary.tracker.PlanChecks(ctx, func(table *transfer.Table) chunk.CheckPlan {
		return chunk.CheckPlan{Signature: checker.GetSignature(table, gate.sourceStartID, boundary.signatures, boundary.keySignatures), Prerequisites: checker.ListPrerequisites(table, boundary.applier.Catalog)}
	})
}

// checkChunks checks each chunk that is verified, and each whose check is reset.
func (boundary *boundaryChecker) checkChunks(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-boundary.references.started:
	}
	group, ctx := errgroup.WithContext(ctx)
	if !boundary.specification.GetIsReverse() {
		group.Go(func() error { return boundary.repeatChecksSlowly(ctx) })
	}
	for range refcheck.MaxConcurrentReads {
		group.Go(func() error {
			for {
				batch, err := boundary.tracker.WaitForCheckBatch(ctx)
				if err == nil {
					err = boundary.checkBatch(ctx, batch)
				}
				if err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (boundary *boundaryChecker) checkBatch(ctx context.Context, batch chunk.Batch) error {
	failpoint.Reach("closure/before-scan")
	checker := boundary.references.checker.Load()
	findings := &refcheck.Findings{}
	var err error
	if !batch.IsSourceChecked() {
		err = checker.CheckSource(ctx, batch.GetRanges(), findings)
	}
	if err == nil {
		err = checker.CheckTarget(ctx, batch.GetRanges(), findings)
	}
	if err == nil {
		err = boundary.tracker.StopRecordingChecks(ctx, checker.ListExternalChildren())
	}
	if err != nil {
		return fmt.Errorf("check the references of %s: %w", batch, err)
	}
	hasFailed := boundary.references.findings.Load().Merge(findings)
	if hasFailed && !boundary.references.hasWarned.Swap(true) {
		boundary.Logger.Warn("the cutover will wait for references to be resolved", "violations", refcheck.Summarize(checker.ListViolations(findings)))
	}
	return boundary.tracker.FinishCheck(ctx, batch, !hasFailed)
}

// repeatChecksSlowly finds, while a move waits for its cutover, the references that other tenants have added since. No round sees those.
func (boundary *boundaryChecker) repeatChecksSlowly(ctx context.Context) error {
	if err := boundary.tracker.WaitForChecks(ctx); err != nil {
		return err
	}
	for delay := referenceCheckValidity; ; {
		for _, batch := range boundary.tracker.ListBatches() {
			if err := pg.Sleep(ctx, delay); err != nil {
				return err
			}
			if boundary.GetSpecification().GetCutoverAllowed() && boundary.isRecheckedAtGate() {
				continue
			}
			start := time.Now()
			findings, err := boundary.references.checker.Load().CheckRanges(ctx, batch.GetRanges())
			if err != nil {
				return fmt.Errorf("check the references of %s: %w", batch, err)
			}
			if !findings.IsEmpty() {
				boundary.tracker.ResetPassedChecks(batch)
			}
			delay = max(referenceCheckValidity, backgroundDelayFactor*time.Since(start))
		}
	}
}

func (boundary *boundaryChecker) isRecheckedAtGate() bool {
	return boundary.tracker.GetEstimatedBytes() <= maxRecheckedChunkCount*boundary.ChunkBytes
}

// repeatChecks repeats the failed checks, and all of a small tenant's.
func (boundary *boundaryChecker) repeatChecks(ctx context.Context) error {
	gate := boundary.references
	gate.repeatedAt, gate.isRetryDelayed = time.Now(), false
	if gate.isOutdated.Swap(false) {
		if err := boundary.planChecks(ctx); err != nil {
			return err
		}
	}
	gate.findings.Store(&refcheck.Findings{})
	boundary.tracker.ResetFailedChecks()
	if boundary.isRecheckedAtGate() {
		boundary.tracker.ResetChecks(func(*tenancy.Table) bool { return true })
	}
	return nil
}

// checkReferenceBoundary is a cutover gate. For a large tenant whose chunks have passed, it reads nothing.
func (boundary *boundaryChecker) checkReferenceBoundary(ctx context.Context) (*waitReason, error) {
	gate := boundary.references
	if gate.isOutdated.Load() || time.Now().After(gate.validUntil) {
		if err := boundary.repeatChecks(ctx); err != nil {
			return nil, err
		}
	}
	gate.start()
	waitContext, cancel := context.WithTimeout(ctx, maxReferenceCheckWait)
	defer cancel()
	if boundary.tracker.WaitForChecks(waitContext) != nil {
		gate.validUntil = time.Now().Add(referenceCheckValidity)
		return cmp.Or(gate.chunkViolation, referenceCheckScanWait), context.Cause(ctx)
	}
	gate.chunkViolation = nil
	switch violations := gate.checker.Load().ListViolations(gate.findings.Load()); {
	case boundary.isReferenceSampleOmitted && len(violations) > 0 && !slices.ContainsFunc(violations, refcheck.Violation.MayPrecedeAssignment):
		return nil, fmt.Errorf("%w: the cutover would break references: %s", transfer.ErrUnmovable, refcheck.Summarize(violations))
	case len(violations) > 0:
		gate.chunkViolation = describeViolations(violations)
		gate.delayRetry()
		return gate.chunkViolation, nil
	case !boundary.tracker.HaveChecksPassed(): // A failed check has ended while the findings were replaced.
		gate.validUntil = time.Time{}
		return referenceCheckScanWait, nil
	}
	gate.validUntil = time.Time{}
	if gate.roundViolation != nil {
		return gate.roundViolation, nil
	}
	if err := boundary.recordOldCopyReferences(ctx); err != nil {
		return nil, err
	}
	return boundary.sharedRows.checkImmutableRows(ctx)
}

// delayRetry sets validUntil at the first call after the checks have failed.
func (gate *referenceGate) delayRetry() {
	if gate.isRetryDelayed {
		return
	}
	gate.isRetryDelayed, gate.validUntil = true, time.Time{}
	if duration := time.Since(gate.repeatedAt); !gate.repeatedAt.IsZero() && duration > maxReferenceCheckWait {
		gate.validUntil = time.Now().Add(referenceCheckRetryFactor * duration)
	}
}
