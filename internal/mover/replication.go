package mover

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/mover/throttle"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// errMoved ends a session's goroutines after a committed cutover.
var errMoved = errors.New("the tenant has moved")

// replication is the state of a replication job that outlives its sessions.
type replication struct {
	*job
	phase         cellshiftv1.Phase
	estimatedRows map[string]int64
	schedule      cutoverSchedule
}

func newReplication(job *job) *replication {
	return &replication{job: job, phase: job.assignment.Load().GetReplication().GetPhase(), estimatedRows: map[string]int64{}}
}

// run returns nil after a cutover. It keeps the source's log flowing into the spool
// while the job is paused or the target is unavailable.
func (replication *replication) run(ctx context.Context) error {
	var shared *sharedReader
	release := func() {}
	defer func() { release() }()
	return replication.retryWork(ctx, func(ctx context.Context, current *assignment) error {
		if dsn := domain.DSN(current.GetSource().GetDsn()); shared == nil || shared.dsn != dsn {
			release()
			shared, release = replication.mover.cells.retainReader(dsn)
		}
		if replication.phase <= cellshiftv1.Phase_PHASE_PREFLIGHT {
			if err := replication.setPhase(ctx, cellshiftv1.Phase_PHASE_PREFLIGHT); err != nil {
				return err
			}
			replication.status.setWaitingFor("the replication slot, whose creation waits for the source's open write transactions")
		}
		reader, err := shared.getReader(ctx)
		if err != nil {
			return fmt.Errorf("cell %s: %w", current.GetSource().GetName(), err)
		}
		replication.status.updateFields(func() { replication.status.reader = reader })
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(reader.GetLifetime(), func() { cancel(context.Cause(reader.GetLifetime())) })()
		if current.GetPaused() {
			return replication.waitWhilePaused(ctx)
		}
		if err := replication.runSession(ctx, current, reader); !errors.Is(err, errMoved) {
			return cmp.Or(context.Cause(ctx), err)
		}
		return nil
	})
}

func (replication *replication) setPhase(ctx context.Context, phase cellshiftv1.Phase) error {
	if phase == replication.phase {
		return nil
	}
	name := strings.ToLower(strings.TrimPrefix(phase.String(), "PHASE_"))
	// The counts go first, so that no status shows a phase that is ahead of them.
	if err := replication.mover.sendHeartbeat(ctx, false); err != nil {
		replication.logger.Debug("progress was not reported", "error", err)
	}
	failpoint.Reach(failpoint.Name("phase/before-" + name))
	if _, err := replication.mover.config.Authority.SetPhase(ctx, &cellshiftv1.SetPhaseRequest{Lease: replication.jobLease, Phase: phase}); err != nil {
		return fmt.Errorf("record phase %s: %w", name, err)
	}
	replication.phase = phase
	replication.logger.Info("phase changed", "phase", name)
	failpoint.Reach(failpoint.Name("phase/after-" + name))
	return nil
}

// session is one try of a replication job. It is bound to one primary and one schema on
// each side, and to one slot incarnation; when any of them changes, it ends.
type session struct {
	*replication
	source, target *endpoint
	reader         *changelog.Reader
	backlog        *changelog.Backlog
	applier        *transfer.Applier
	tracker        *chunk.Tracker
	throttle       *throttle.Throttle
	subtrees       *subtreeBarriers
	startedAt      time.Time
	isRemapped     bool
	hasRepaired    atomic.Bool
	// pairRequests asks the round loop for the snapshots of its next consistent round.
	pairRequests chan chan *snapshotPair
	// wake starts the next round at once.
	wake chan struct{}

	// These fields belong to the round loop.
	// needsSweep is true while the target may hold orphans that no logged change names.
	needsSweep bool
	// needsOrphanSearch is true if something other than this move may have changed the copy.
	needsOrphanSearch bool
	nextOrphanSearch  time.Time
	foreignOrphan     string
	isTargetPrepared  bool
	indexes           indexState
}

func (replication *replication) runSession(ctx context.Context, current *assignment, reader *changelog.Reader) error {
	release, err := replication.waitForCapacity(ctx, current, current.GetSource(), current.GetTarget())
	if err != nil {
		return err
	}
	defer release()
	source, target, err := replication.openEndpoints(ctx, current)
	if err != nil {
		return err
	}
	defer source.close()
	defer target.close()
	defer target.releaseOrigins()
	if source.identity != reader.Identity {
		reader.Fail(fmt.Errorf("the primary of %s changed from timeline %s to %s", source.name, reader.Identity, source.identity))
		return context.Cause(reader.GetLifetime())
	}
	session := &session{
		replication: replication, source: source, target: target, reader: reader, backlog: reader.Attach(replication.lease.Tenant),
		pairRequests: make(chan chan *snapshotPair, 1), wake: make(chan struct{}, 1), subtrees: newSubtreeBarriers(), needsSweep: true,
		startedAt: time.Now(),
	}
	defer session.backlog.Detach()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return source.watchCatalog(ctx) })
	group.Go(func() error { return target.watchCatalog(ctx) })
	group.Go(func() error {
		if err := session.startReplication(ctx, current); err != nil {
			return err
		}
		group.Go(func() error {
			session.prepareSequencesEarly(ctx)
			return nil
		})
		group.Go(func() error { return session.copyChunks(ctx) })
		group.Go(func() error { return session.verifyChunks(ctx) })
		group.Go(func() error { return session.subtrees.run(ctx, source.snapshots) })
		return session.runRounds(ctx)
	})
	return group.Wait()
}

// startReplication checks the cells, takes over both fences and loads the chunks.
func (session *session) startReplication(ctx context.Context, current *assignment) error {
	source, target := session.source, session.target
	session.throttle = session.startThrottle(source, target)
	if err := session.checkCells(ctx, current.GetReplication()); err != nil {
		return err
	}
	// The export comes first: it fails on a sealed source, whose target may be about to activate.
	failpoint.Reach("start/before-export")
	if err := fence.BeginExport(ctx, source.control, session.lease); err != nil {
		return fmt.Errorf("begin export on %s: %w", source.name, err)
	}
	failpoint.Reach("start/after-export")
	if err := cleanup.ClearRecords(ctx, source.control, session.lease.Tenant); err != nil {
		return err
	}
	hasRetainedRows, err := fence.BeginImport(ctx, target.control, session.lease)
	if err != nil {
		return fmt.Errorf("begin import on %s: %w", target.name, err)
	}
	failpoint.Reach("start/after-import")
	err = fence.WaitForWriters(ctx, source.control, func(description string) {
		session.status.setWaitingFor("a transaction that began before the move: " + description)
	})
	if err == nil && hasRetainedRows {
		err = session.waitForOldReaders(ctx, target)
	} else if err == nil {
		err = fence.WaitForLinkWriters(ctx, target.control, target.catalog.Schema, func(description string) {
			session.status.setWaitingFor(fmt.Sprintf("a transaction on %s that began before the move: %s", target.name, description))
		})
	}
	if err == nil {
		err = fence.OutdateSnapshots(ctx, target.control, session.lease.Tenant)
	}
	if err != nil {
		return err
	}
	session.status.setWaitingFor("")

	mapping, err := session.reserveMapping(ctx, current.GetReplication())
	if err != nil {
		return err
	}
	request := current.GetReplication().GetVerificationRequest()
	session.applier = &transfer.Applier{
		Catalog: transfer.NewCatalog(source.catalog.Schema, target.catalog.Schema, session.lease.Tenant),
		Lease:   session.lease, Source: source.reads, Target: target.writes, Spool: session.backlog.Spool,
	}
	session.applier.Catalog.SetMapping(mapping)
	session.isRemapped = mapping != nil
	session.tracker, err = chunk.Load(ctx, session.applier, chunk.LoadOptions{
		ChunkBytes: session.mover.config.ChunkBytes, HasRetainedRows: hasRetainedRows,
		HasEqualCollation: source.catalog.Collation == target.catalog.Collation, EstimatedRows: session.estimatedRows,
		GetSignature: func(table *transfer.Table) chunk.Signature {
			return getSignature(table, source, target, session.reader.Incarnation, current.GetReplication())
		},
	})
	if err != nil {
		return err
	}
	if err := session.prepareIndexes(ctx); err != nil {
		return err
	}
	session.needsOrphanSearch = request > 0 || session.tracker.HasVoidedVerification
	session.status.beginVerification(request)
	session.status.updateFields(func() { session.status.tracker = session.tracker })
	if err := session.setPhase(ctx, min(session.tracker.GetPhase(), max(session.phase, cellshiftv1.Phase_PHASE_VERIFYING))); err != nil {
		return err
	}
	return session.applier.RefreshAllSharedRows(ctx)
}

// checkCells runs the preflight checks of a new move. A move under way waits instead of
// failing, since a migration reaches one cell before the other.
func (session *session) checkCells(ctx context.Context, specification *cellshiftv1.Replication) error {
	source, target := session.source, session.target
	if session.phase <= cellshiftv1.Phase_PHASE_PREFLIGHT && !specification.GetIsReverse() {
		session.status.setWaitingFor("")
		request := session.newPreflightRequest(source, target, specification.GetOnCollision())
		request.Throttle = session.throttle
		plan, err := preflight.Run(ctx, request)
		if err != nil {
			return fmt.Errorf("preflight: %w", err)
		}
		if err := preflight.GetBlockingError(plan); err != nil {
			if preflight.IsBlockedOnlyByFence(plan) {
				return err
			}
			return fmt.Errorf("%w: %w", transfer.ErrUnmovable, err)
		}
		for _, table := range plan.GetTables() {
			session.estimatedRows[table.GetTable()] = table.GetRows()
		}
		return nil // Preflight includes the checks below.
	}
	if differences := tenancy.CompareSchemas(source.catalog.Schema, target.catalog.Schema); len(differences) > 0 {
		return fmt.Errorf("the cells' schemas must become equal: %s", differences[0])
	}
	var group errgroup.Group
	for _, endpoint := range []*endpoint{source, target} {
		group.Go(func() error {
			schema := endpoint.catalog.Schema
			if len(schema.Unclassified) > 0 {
				return fmt.Errorf("table %s on %s needs a rule in the tenancy file", schema.Unclassified[0], endpoint.name)
			}
			if err := endpoint.preflights.Use(ctx, func(conn *pgx.Conn) error { return fence.CheckInstalled(ctx, conn, schema) }); err != nil {
				return fmt.Errorf("cell %s: %w", endpoint.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// getSignature covers every event that can change a table's rows, or the meaning of its
// rule, without a logged key reaching the target.
func getSignature(table *transfer.Table, source, target *endpoint, incarnation changelog.Incarnation, specification *cellshiftv1.Replication) chunk.Signature {
	hash := sha256.New()
	fmt.Fprintln(hash, source.identity, target.identity, incarnation, specification.GetVerificationRequest())
	// Only a reverse job's export has run since the cutover, so only it can use what was handed over.
	fmt.Fprintln(hash, specification.GetIsReverse() || specification.GetIsRevert())
	for _, dependency := range append([]*transfer.Table{table}, table.Ancestors...) {
		fmt.Fprintln(hash, source.catalog.Fingerprints[dependency.Source.OID], target.catalog.Fingerprints[dependency.Target.OID], dependency.GetMappingFingerprint())
		if dependency.Source.Unlogged || dependency.Target.Unlogged {
			fmt.Fprintln(hash, rand.Text()) // A crash empties the table, and ends the session.
		}
	}
	return chunk.Signature(fmt.Sprintf("%x", hash.Sum(nil)[:16]))
}

func (session *session) copyChunks(ctx context.Context) error {
	streams, ctx := session.throttle.NewGroup(ctx)
	for {
		hasChunk, err := session.tracker.WaitForCopy(ctx)
		if err == nil && hasChunk {
			err = streams.Acquire(ctx)
		}
		if err != nil || !hasChunk {
			return streams.Abort(err)
		}
		batch := session.tracker.ClaimCopy()
		streams.Go(func() error { return session.copyBatch(ctx, batch) })
	}
}
