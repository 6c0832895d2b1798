package replicate

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
	"github.com/cellshift/cellshift/internal/mover/standby"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// errMoved ends a run's goroutines after a committed cutover.
var errMoved = errors.New("the tenant has moved")

// Connections are the resources of one run. Reader must read the primary that Source is connected to.
type Connections struct {
	Source, Target *cells.Endpoint
	Reader         *changelog.Reader
	Throttle       *throttle.Throttle
}

// run is one try of a replication job. It is bound to one primary and one schema on each side,
// and to one slot incarnation; when any of them changes, it ends. Its goroutines share it,
// so no field is assigned after startReplication. The state that changes is in roundLoop.
type run struct {
	*Replication
	runParts
	// specification describes the job as of the run's start.
	specification  *cellshiftv1.Replication
	source, target *cells.Endpoint
	catalogs       *catalogWatch
	reader         *changelog.Reader
	backlog        *changelog.Backlog
	applier        *transfer.Applier
	tracker        *chunk.Tracker
	standbys       *standby.Source
	throttle       *throttle.Throttle
	references     *referenceGate
	indexGate      indexGate
	startedAt      time.Time
	// copyAudit is nil unless the target is an old copy under audit.
	copyAudit *copyaudit.Audit
	// signatures has the signature under which each owned table is verified, and keySignatures the part on which other tables depend.
	signatures, keySignatures map[string]chunk.Signature
	// sharedSignatures is signatures for the shared tables.
	sharedSignatures map[string]chunk.Signature
	isRemapped       bool
	mapping          *remap.Mapping
	// hasRetainedRows is true if the target has rows from a time when it owned the tenant.
	hasRetainedRows bool

	// streamPriority is held while comparisons wait for streams under an open pair of snapshots. No copy starts meanwhile.
	streamPriority sync.Mutex
	// hasRepaired tells the round loop that the verifier has found a difference.
	hasRepaired atomic.Bool
	// isTenantBusy is true if the latest round has found busyChangesPerSecond.
	isTenantBusy atomic.Bool
	// definitions is written by gates on the round loop, and read by the attempt that follows them.
	definitions definitionState
	// pairRequests asks the round loop for the snapshots of its next complete round.
	pairRequests chan chan *snapshotPair
	// wake starts the next round at once.
	wake chan struct{}
}

// Run replicates until a cutover commits, and then returns nil. All of its goroutines have ended when it returns.
func (replication *Replication) Run(ctx context.Context, specification *cellshiftv1.Replication, connections Connections) error {
	backlog, err := connections.Reader.Attach(replication.Lease)
	if err != nil {
		return err
	}
	defer backlog.Detach()
	run := &run{
		Replication: replication, specification: specification, source: connections.Source, target: connections.Target,
		reader: connections.Reader, backlog: backlog, throttle: connections.Throttle,
		pairRequests: make(chan chan *snapshotPair, 1), wake: make(chan struct{}, 1), startedAt: time.Now(),
		indexGate: indexGate{requests: make(chan *indexScan, 1)},
	}
	run.runParts = newRunParts(run)
	run.catalogs = newCatalogWatch(unusedTableSearch{
		source: run.source, target: run.target, tenant: run.Lease.Tenant, logger: run.Logger, isAudit: specification.GetCopyAudit() != nil,
	})
	jobContext := ctx
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return run.catalogs.watchCells(ctx) })
	group.Go(func() error {
		if err := run.startReplication(ctx); err != nil {
			return err
		}
		loop, err := run.prepareRoundLoop(ctx)
		if err != nil {
			return err
		}
		isSpaceMeasured, err := run.maintainer.checkSpaceForCopy(ctx)
		if err != nil {
			return err
		}
		reserve, err := run.maintainer.createReserve(ctx)
		if err != nil {
			return err
		}
		if reserve != nil {
			group.Go(func() error { return run.maintainer.keepReserve(ctx, reserve, isSpaceMeasured) })
		}
		group.Go(func() error {
			run.maintainer.prepareSequencesEarly(ctx)
			return nil
		})
		group.Go(func() error {
			run.maintainer.serveRefreshLocks(ctx)
			return nil
		})
		group.Go(func() error { return run.copyChunks(ctx) })
		group.Go(func() error { return verifier{run}.verifyChunks(ctx) })
		group.Go(func() error { return verifier{run}.sweepTables(ctx) })
		group.Go(func() error { return run.maintainer.vacuumDuringCopy(ctx) })
		group.Go(func() error { return run.freezeDuringCopy(ctx) })
		group.Go(func() error { return run.auditor.auditCopy(ctx) })
		group.Go(func() error { return loop.rounds.edges.ServeLocks(ctx) })
		group.Go(func() error { return loop.rounds.regulator.Serve(ctx) })
		group.Go(func() error { return run.boundary.checkChunks(ctx) })
		group.Go(func() error { return run.maintainer.serveIndexScans(ctx) })
		group.Go(func() error { return run.boundary.searchSourceOrphans(ctx) })
		group.Go(func() error { return run.boundary.pruneBoundaryWrites(ctx) })
		return loop.runSteps(ctx)
	})
	err = group.Wait()
	switch {
	case errors.Is(err, errMoved):
		return nil
	case errors.Is(err, checkpoint.ErrViolated):
		run.reportViolation(err)
		run.invalidateCheckpoint(ctx)
	case transfer.IsBlockedByOtherMove(err):
		return cmp.Or(run.evictLostRows(jobContext), err)
	case transfer.IsCollision(err):
		return cmp.Or(run.auditor.finishAuditWithoutRounds(jobContext, "a row of the owner collides on the old cell"), err)
	case errors.Is(err, errTargetFull):
		return cmp.Or(run.auditor.finishAuditWithoutRounds(jobContext, "the old cell has no space for the owner's changes"), err)
	case errors.Is(err, transfer.ErrUnmovable) || remap.DescribeUnmappableKey(err) != "":
		return cmp.Or(run.auditor.finishAuditWithoutRounds(jobContext, "a change of the owner cannot be applied to the old cell"), err)
	}
	return err
}

// sendSignal wakes the receiver of a channel with capacity 1, without blocking.
func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
