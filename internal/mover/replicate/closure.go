package replicate

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/closure"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/remap"
)

const (
	// maxClosureWait is how long the round loop waits for a scan. A slower scan continues beside the rounds.
	maxClosureWait = time.Second
	// closureReuseFactor times its duration is how long the result of a slow scan is reused. A quick one precedes every attempt.
	closureReuseFactor = 4
	// minClosureValidity exceeds the time between two evaluations of cutoverGates.
	minClosureValidity = 10 * time.Second
	// maxKeysInPause bounds the referenced rows that the pause compares again. The last gate compares all.
	maxKeysInPause = 2000
	// The early scan starts at earlyScanPercent of a copy of at least minEarlyScanChunkCount times the chunk size.
	earlyScanPercent       = 60
	minEarlyScanChunkCount = 16
)

// closureGate keeps a cutover from breaking a reference. A scan covers the rows as of its start, and from then on
// every round, including the final one, checks the keys that have changed. Only the round loop uses the fields below the channels.
type closureGate struct {
	checker *closure.Checker
	// isRevert permits references to the old copy: the revert is what repairs them.
	isRevert bool
	// requests has room for an early scan and the gate's.
	requests chan scanKind
	results  chan *closureScan
	// isOutdated is set when a referenced row has changed since the latest scan.
	isOutdated atomic.Bool

	// hasEarlyScan is true from the request of an early scan until the gate's first request.
	hasEarlyScan bool
	isScanning   bool
	latest       *closureScan
	// roundViolation is what a round has found since the latest scan began.
	roundViolation *waitReason
}

// closureScan is the result of closure.Checker.CheckTenant.
type closureScan struct {
	violation *waitReason
	endedAt   time.Time
	duration  time.Duration
}

// isReusable reports whether the scan was slow, and is recent relative to its duration.
func (scan *closureScan) isReusable(now time.Time) bool {
	return scan != nil && scan.duration > maxClosureWait && now.Sub(scan.endedAt) < closureReuseFactor*scan.duration
}

// scanKind selects the work of one request to serveScans.
type scanKind int

const (
	// scanBothCells reads the source, and then the target.
	scanBothCells scanKind = iota
	// scanEarly reads the source, and sends no result. The target is still incomplete.
	scanEarly
	// scanAfterEarly is scanBothCells, but omits the source if the early scan has no violation and is reusable.
	scanAfterEarly
)

var closureScanWait = newWaitReason("the check of the tenant's references")

func (run *run) newClosureGate(mapping *remap.Mapping) *closureGate {
	isRevert := run.specification.GetIsReverse() || run.specification.GetIsRevert()
	return &closureGate{isRevert: isRevert, requests: make(chan scanKind, 2), results: make(chan *closureScan, 1), checker: &closure.Checker{
		Tenant: run.Lease.Tenant, Mapping: mapping, Limiter: run.runGateRead,
		Source: closure.Cell{Name: run.source.Name, Schema: run.source.Catalog.Schema, Pool: run.source.Reads},
		Target: closure.Cell{Name: run.target.Name, Schema: run.target.Catalog.Schema, Pool: run.target.Reads},
	}}
}

func describeViolations(violations []closure.Violation) *waitReason {
	if len(violations) == 0 {
		return nil
	}
	return newWaitReason("the operator to resolve references that the cutover would break: %s", closure.Summarize(violations))
}

// serveScans runs the scans that startEarlyScan and checkClosure request.
func (gate *closureGate) serveScans(ctx context.Context) (err error) {
	var scan *closureScan
	for {
		var kind scanKind
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case kind = <-gate.requests:
		}
		if kind != scanAfterEarly || scan.violation != nil || !scan.isReusable(time.Now()) {
			if scan, err = gate.scanSource(ctx); err != nil {
				return err
			}
		}
		if kind == scanEarly {
			continue
		}
		if scan.violation == nil && !gate.isRevert {
			if scan, err = gate.scanTarget(ctx, scan); err != nil {
				return err
			}
		}
		gate.results <- scan
	}
}

func (gate *closureGate) scanSource(ctx context.Context) (*closureScan, error) {
	start := time.Now()
	failpoint.Reach("closure/before-scan")
	violations, err := gate.checker.CheckTenant(ctx)
	failpoint.Reach("closure/after-scan")
	return &closureScan{violation: describeViolations(violations), endedAt: time.Now(), duration: time.Since(start)}, err
}

// scanTarget extends the source's scan by the search for residents that name the tenant's keys.
func (gate *closureGate) scanTarget(ctx context.Context, source *closureScan) (*closureScan, error) {
	start, checker := time.Now(), gate.checker
	violations, err := closure.Referrers{Tenant: checker.Tenant, Cell: checker.Target, Event: closure.EventActivation}.CheckTenant(ctx, checker.Limiter)
	elapsed := time.Since(start)
	return &closureScan{violation: describeViolations(violations), endedAt: source.endedAt.Add(elapsed), duration: source.duration + elapsed}, err
}

// startEarlyScan starts the source's scan during the last part of a large copy that a cutover will follow at once.
// It must follow a round that was not final. See journal/reference-scan.md.
func (run *run) startEarlyScan(latest *round) {
	gate := run.closure
	if gate.hasEarlyScan || gate.isScanning || gate.latest != nil || gate.isRevert || !run.GetSpecification().GetCutoverAllowed() {
		return
	}
	// A round lists the descendants of a parent that leaves the tenant only if the target has that parent.
	if !latest.isComplete || run.tracker.GetPhase() != cellshiftv1.Phase_PHASE_COPYING || !run.tracker.AreParentsCopied(latest.clock) {
		return
	}
	if progress := run.GetProgress(); progress.GetBytesEstimated() >= minEarlyScanChunkCount*run.ChunkBytes && progress.GetPercentComplete() >= earlyScanPercent {
		gate.hasEarlyScan = true
		gate.requests <- scanEarly
	}
}

// checkClosure is a cutover gate.
func (run *run) checkClosure(ctx context.Context) (*waitReason, error) {
	gate := run.closure
	if !gate.isScanning {
		if gate.roundViolation == nil && !gate.isOutdated.Load() && gate.latest.isReusable(time.Now()) {
			return gate.latest.violation, nil
		}
		kind := scanBothCells
		if gate.hasEarlyScan && gate.roundViolation == nil && !gate.isOutdated.Load() {
			kind = scanAfterEarly
		}
		gate.hasEarlyScan, gate.isScanning, gate.roundViolation = false, true, nil
		gate.isOutdated.Store(false)
		gate.requests <- kind
	}
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-time.After(maxClosureWait):
		if gate.latest != nil && gate.latest.violation != nil {
			return gate.latest.violation, nil
		}
		return closureScanWait, nil
	case gate.latest = <-gate.results:
		gate.isScanning = false
	}
	switch latest := gate.latest; {
	case latest.violation != nil:
		return latest.violation, nil
	case time.Since(latest.endedAt) > max(minClosureValidity, closureReuseFactor*latest.duration):
		return closureScanWait, nil
	}
	return gate.roundViolation, nil
}

var changedRowWait = newWaitReason("another check of the tenant's references, because a referenced row has changed on one cell")

func (gate *closureGate) compareReferencedRows(ctx context.Context, maxKeyCount int) (*waitReason, error) {
	hasChanged, err := gate.checker.HasChangedRows(ctx, maxKeyCount)
	if err != nil || !hasChanged {
		return nil, err
	}
	gate.isOutdated.Store(true)
	return changedRowWait, nil
}

// checkReferencedRows is the last cutover gate, since the scan and the other gates can be slow.
func (run *run) checkReferencedRows(ctx context.Context) (*waitReason, error) {
	return run.closure.compareReferencedRows(ctx, math.MaxInt)
}

// checkReferencedRowsInPause is a drain check.
func (run *run) checkReferencedRowsInPause(ctx context.Context) error {
	reason, err := run.closure.compareReferencedRows(ctx, maxKeysInPause)
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	return err
}

// checkChanges checks the references of the rows that have changed in a round, once a scan has begun.
func (gate *closureGate) checkChanges(ctx context.Context, snapshot pg.SnapshotID, keys keysByTable) error {
	if len(keys) == 0 || !gate.hasEarlyScan && !gate.isScanning && gate.latest == nil || gate.roundViolation != nil {
		return nil
	}
	violations, err := gate.checker.CheckRound(ctx, snapshot, keys)
	gate.roundViolation = describeViolations(violations)
	return err
}
