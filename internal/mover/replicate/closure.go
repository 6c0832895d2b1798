package replicate

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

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
)

// closureGate keeps a cutover from breaking a reference. A scan covers the rows as of its start, and from then on
// every round, including the final one, checks the keys that it applies. Only the round loop uses the fields below the channels.
type closureGate struct {
	checker *closure.Checker
	// isRevert permits references to the old copy: the revert is what repairs them.
	isRevert bool
	requests chan struct{}
	results  chan *closureScan
	// isOutdated is set when a referenced row has changed since the latest scan.
	isOutdated atomic.Bool

	isScanning bool
	latest     *closureScan
	// roundViolation is what a round has found since the latest scan began.
	roundViolation *waitReason
}

// closureScan is the result of closure.Checker.CheckTenant.
type closureScan struct {
	violation *waitReason
	endedAt   time.Time
	duration  time.Duration
}

var closureScanWait = newWaitReason("the check of the tenant's references")

func (run *run) newClosureGate(mapping *remap.Mapping) *closureGate {
	isRevert := run.specification.GetIsReverse() || run.specification.GetIsRevert()
	return &closureGate{isRevert: isRevert, requests: make(chan struct{}, 1), results: make(chan *closureScan, 1), checker: &closure.Checker{
		Tenant: run.Lease.Tenant, Mapping: mapping, Limiter: run.throttle.RunRead,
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

// serveScans runs the scans that checkClosure requests.
func (gate *closureGate) serveScans(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-gate.requests:
		}
		start := time.Now()
		violations, err := gate.scanCells(ctx)
		if err != nil {
			return err
		}
		gate.results <- &closureScan{violation: describeViolations(violations), endedAt: time.Now(), duration: time.Since(start)}
	}
}

func (gate *closureGate) scanCells(ctx context.Context) ([]closure.Violation, error) {
	failpoint.Reach("closure/before-scan")
	checker := gate.checker
	violations, err := checker.CheckTenant(ctx)
	if err != nil || len(violations) > 0 || gate.isRevert {
		return violations, err
	}
	return closure.Referrers{Tenant: checker.Tenant, Cell: checker.Target, Event: closure.EventActivation}.CheckTenant(ctx, checker.Limiter)
}

// checkClosure is a cutover gate.
func (run *run) checkClosure(ctx context.Context) (*waitReason, error) {
	gate := run.closure
	if !gate.isScanning {
		if latest := gate.latest; latest != nil && gate.roundViolation == nil && !gate.isOutdated.Load() && latest.duration > maxClosureWait && time.Since(latest.endedAt) < closureReuseFactor*latest.duration {
			return latest.violation, nil
		}
		gate.isScanning, gate.roundViolation = true, nil
		gate.isOutdated.Store(false)
		gate.requests <- struct{}{}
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

// checkChanges checks the references of the rows that a round applies, once a scan has begun.
func (gate *closureGate) checkChanges(ctx context.Context, snapshot pg.SnapshotID, keys keysByTable) error {
	if len(keys) == 0 || !gate.isScanning && gate.latest == nil || gate.roundViolation != nil {
		return nil
	}
	violations, err := gate.checker.CheckChanges(ctx, snapshot, keys)
	gate.roundViolation = describeViolations(violations)
	return err
}
