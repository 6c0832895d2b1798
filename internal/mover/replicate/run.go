package replicate

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/assignment"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
	"github.com/cellshift/cellshift/internal/mover/ledger"
	"github.com/cellshift/cellshift/internal/mover/standby"
	"github.com/cellshift/cellshift/internal/mover/throttle"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/remap"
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
	// specification describes the job as of the run's start.
	specification  *cellshiftv1.Replication
	source, target *cells.Endpoint
	reader         *changelog.Reader
	backlog        *changelog.Backlog
	applier        *transfer.Applier
	tracker        *chunk.Tracker
	standbys       *standby.Source
	throttle       *throttle.Throttle
	closure        *closureGate
	indexGate      indexGate
	startedAt      time.Time
	// copyAudit is nil unless the target is an old copy under audit.
	copyAudit *copyaudit.Audit
	// signatures has the signature under which each owned table is verified.
	signatures map[string]chunk.Signature
	isRemapped bool
	mapping    *remap.Mapping
	// hasRetainedRows is true if the target has rows from a time when it owned the tenant.
	hasRetainedRows bool
	exemption       exemptionState

	// streamPriority is held while comparisons wait for streams under an open pair of snapshots. No copy starts meanwhile.
	streamPriority sync.Mutex
	// hasRepaired tells the round loop that the verifier has found a difference.
	hasRepaired      atomic.Bool
	isTargetVacuumed atomic.Bool
	// isTenantBusy is true if the latest round has found busyChangesPerSecond.
	isTenantBusy atomic.Bool
	// definitions is written by gates on the round loop, and read by the attempt that follows them.
	definitions definitionState
	// sourceStandbys has the sessions of the last gate, through which the attempt confirms its seal.
	sourceStandbys pg.StandbySessions
	refreshHold    refreshHold
	// assignmentWait belongs to the round loop.
	assignmentWait assignment.Wait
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
		refreshHold: refreshHold{requests: make(chan []string, 1)}, indexGate: indexGate{requests: make(chan *indexScan, 1)},
	}
	defer func() { run.sourceStandbys.Close() }()

	jobContext := ctx
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return run.source.WatchCatalog(ctx) })
	group.Go(func() error { return run.target.WatchCatalog(ctx) })
	group.Go(func() error {
		if err := run.startReplication(ctx); err != nil {
			return err
		}
		loop, err := run.prepareRoundLoop(ctx)
		if err != nil {
			return err
		}
		isSpaceMeasured, err := run.checkSpaceForCopy(ctx)
		if err != nil {
			return err
		}
		reserve, err := run.createReserve(ctx)
		if err != nil {
			return err
		}
		if reserve != nil {
			group.Go(func() error { return run.holdReserve(ctx, reserve, isSpaceMeasured) })
		}
		group.Go(func() error {
			run.prepareSequencesEarly(ctx)
			return nil
		})
		group.Go(func() error {
			run.serveRefreshHolds(ctx)
			return nil
		})
		group.Go(func() error { return run.copyChunks(ctx) })
		group.Go(func() error { return run.verifyChunks(ctx) })
		group.Go(func() error { return run.vacuumDuringCopy(ctx) })
		group.Go(func() error { return run.auditCopy(ctx) })
		group.Go(func() error { return loop.edges.ServeHolds(ctx) })
		group.Go(func() error { return run.checkChunks(ctx) })
		group.Go(func() error { return run.serveIndexScans(ctx) })
		group.Go(func() error { return run.pruneBoundaryWrites(ctx) })
		return loop.runSteps(ctx)
	})
	err = group.Wait()
	switch {
	case errors.Is(err, errMoved):
		return nil
	case errors.Is(err, ledger.ErrViolated):
		run.reportViolation(err)
		run.voidLedger(ctx)
	case transfer.IsCollision(err):
		return cmp.Or(run.finishAuditWithoutRounds(jobContext), err)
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
