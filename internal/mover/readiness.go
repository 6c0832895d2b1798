package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/idrange"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/mover/verify"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// A cutover first waits for a round as short as initialDrainBudget, and for writers
	// that finish within initialLockTimeout. Both limits relax if they prevent it.
	initialDrainBudget = 15 * time.Millisecond
	initialLockTimeout = 30 * time.Millisecond
	maxLockTimeout     = 480 * time.Millisecond
	// After each aborted attempt the delay doubles, so the tenant is not frozen again and again.
	initialAttemptDelay = 250 * time.Millisecond
	maxAttemptDelay     = time.Minute
	orphanSearchDelay   = 2 * time.Second
)

// awaitingPermission is not reported: the controllers know whether a request or a window is missing.
const awaitingPermission = "permission to cut over"

// errNotDrained aborts an attempt without ending the session.
var errNotDrained = errors.New("the target is not complete")

// cutoverSchedule decides when the next attempt may start.
type cutoverSchedule struct {
	// waitingSince is when the move began to wait for a short round.
	waitingSince time.Time
	// blockedSince is when a long writer first delayed an attempt.
	blockedSince time.Time
	failureCount int
	notBefore    time.Time
	lastFailure  error
}

// getDrainBudget doubles every half second of waiting, up to half the drain's timeout.
func (schedule *cutoverSchedule) getDrainBudget() time.Duration {
	if schedule.waitingSince.IsZero() {
		schedule.waitingSince = time.Now()
	}
	return min(cutover.DrainTimeout/2, initialDrainBudget<<min(8, time.Since(schedule.waitingSince)/(500*time.Millisecond)))
}

// getLockTimeout doubles with every second aborted attempt, and every two seconds after long writers first appeared.
func (schedule *cutoverSchedule) getLockTimeout() time.Duration {
	doublings := schedule.failureCount / 2
	if !schedule.blockedSince.IsZero() {
		doublings += int(time.Since(schedule.blockedSince) / (2 * time.Second))
	}
	return min(maxLockTimeout, initialLockTimeout<<min(8, doublings))
}

func (schedule *cutoverSchedule) recordFailure(cause error) {
	schedule.notBefore = time.Now().Add(min(maxAttemptDelay, initialAttemptDelay<<min(10, schedule.failureCount)))
	schedule.failureCount++
	schedule.waitingSince, schedule.lastFailure = time.Time{}, cause
}

// advanceToCutover follows a round once every chunk is verified. It returns what the move
// waits for, or "" if another round should follow at once. After a commit the error is errMoved.
func (session *session) advanceToCutover(ctx context.Context, latest *round) (waitingFor string, err error) {
	if waitingFor = cmp.Or(latest.obstacle, latest.missingReference); waitingFor != "" {
		return waitingFor, nil
	}
	if isClean, waitingFor, err := session.checkOrphans(ctx); !isClean {
		return waitingFor, err
	}
	session.status.publishVerification()
	if err := session.setPhase(ctx, cellshiftv1.Phase_PHASE_READY); err != nil {
		return "", err
	}
	specification, schedule := session.assignment.Load().GetReplication(), &session.schedule
	switch {
	case !specification.GetCutoverAllowed():
		*schedule, session.isTargetPrepared = cutoverSchedule{}, false
		return awaitingPermission, nil
	case time.Now().Before(schedule.notBefore):
		return fmt.Sprintf("the next cutover attempt; the last one was aborted: %v", schedule.lastFailure), nil
	}
	if waitingFor = session.subtrees.getObstacle(latest.subtrees); waitingFor != "" {
		return waitingFor, nil
	}
	writers, err := fence.ListLongWriters(ctx, session.source.control, session.lease.Tenant, schedule.getLockTimeout())
	switch {
	case err != nil:
		return "", err
	case len(writers) > 0:
		schedule.blockedSince = cmp.Or(schedule.blockedSince, time.Now())
		return "a long write transaction of the tenant to end: " + writers[0], nil
	case !session.isTargetPrepared:
		return session.prepareTarget(ctx, specification)
	}
	if budget := schedule.getDrainBudget(); latest.duration > budget {
		if budget < cutover.DrainTimeout/2 {
			return "", nil
		}
		return fmt.Sprintf("the changes to converge: applying them takes %s per round, and a cutover needs less than %s", latest.duration.Round(time.Millisecond), budget), nil
	}
	return "", session.attemptCutover(ctx, specification)
}

// sweepOrphans schedules the deletion of imported rows whose parent has left the target.
func (session *session) sweepOrphans(ctx context.Context) (isClean bool, err error) {
	if !session.needsSweep {
		return true, nil
	}
	orphans := session.backlog.NewSpoolWriter()
	err = session.applier.ListOrphans(ctx, func(change changelog.Change) error { return orphans.Add(ctx, change) })
	if err := errors.Join(err, orphans.Flush(ctx)); err != nil || orphans.Count > 0 {
		return false, err
	}
	session.needsSweep = false
	return true, nil
}

// checkOrphans finds the target rows that no comparison can, because they resolve to no tenant.
func (session *session) checkOrphans(ctx context.Context) (isClean bool, waitingFor string, err error) {
	if isClean, err := session.sweepOrphans(ctx); !isClean {
		return false, "", err
	}
	if session.hasRepaired.Swap(false) {
		session.needsOrphanSearch = true
	}
	if !session.needsOrphanSearch {
		return true, "", nil
	}
	if time.Now().After(session.nextOrphanSearch) {
		orphan, err := verify.FindForeignOrphan(ctx, session.target.reads, session.applier.Catalog)
		if session.needsOrphanSearch = orphan != "" || err != nil; orphan == "" {
			return err == nil, "", err
		}
		if orphan != session.foreignOrphan {
			session.status.addMismatch(func() string { return orphan })
			session.status.publishVerification()
		}
		session.foreignOrphan, session.nextOrphanSearch = orphan, time.Now().Add(orphanSearchDelay)
	}
	// Nothing proves that the row is the tenant's, so only the operator may delete it.
	return false, "the operator to delete a row that fails verification: " + session.foreignOrphan, session.setPhase(ctx, cellshiftv1.Phase_PHASE_VERIFYING)
}

// prepareTarget does the slow steps of a cutover before its pause.
func (session *session) prepareTarget(ctx context.Context, specification *cellshiftv1.Replication) (waitingFor string, err error) {
	// The pause waits only for streaming standbys. Another one, if promoted, would know nothing of the cutover.
	for _, endpoint := range []*endpoint{session.source, session.target} {
		if address, err := pg.FindDetachedStandby(ctx, endpoint.dsn); address != "" || err != nil {
			return fmt.Sprintf("standby %s of %s to stream from its primary, or to be stopped", address, endpoint.name), err
		}
	}
	session.status.setWaitingFor("the target's sequences and replication slot to be prepared")
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return session.prepareSequences(ctx) })
	group.Go(func() error {
		if specification.GetReverseAfterCutover() {
			if err := session.prepareReverseJob(ctx); err != nil {
				return err
			}
		}
		// prepareReverseJob uses both control connections, so these must follow it.
		group.Go(func() error { return fence.WarmCutoverPlans(ctx, session.source.control) })
		return fence.WarmCutoverPlans(ctx, session.target.control)
	})
	err = group.Wait()
	session.isTargetPrepared = err == nil
	return "", err
}

func (session *session) attemptCutover(ctx context.Context, specification *cellshiftv1.Replication) error {
	defer session.reader.Expedite()()
	session.status.setWaitingFor("")
	waitForRound := session.startBackgroundRound(ctx)
	attempt := &cutover.Cutover{
		Authority: session.mover.config.Authority, JobLease: session.jobLease, Lease: session.lease,
		Source: session.source.control, Target: session.target.control, TargetName: session.target.name,
		ExportsAfterwards: specification.GetReverseAfterCutover(), LockTimeout: session.schedule.getLockTimeout(),
		Drain: func(ctx context.Context) error { return session.drainChanges(ctx, waitForRound) }, Progress: session.getProgress(),
	}
	err := attempt.Run(ctx)
	roundErr := waitForRound(context.WithoutCancel(ctx))
	if err == nil {
		session.logger.Info("cutover committed", "timeline", attempt.GetTimeline())
		session.clearRecords(ctx)
		return errMoved
	}
	session.logger.Warn("cutover attempt did not complete", "timeline", attempt.GetTimeline(), "error", err)
	session.schedule.recordFailure(err)
	session.isTargetPrepared = false
	if errors.Is(err, fence.ErrFreezeTimeout) || errors.Is(err, errNotDrained) || errors.Is(err, idrange.ErrOutOfOrder) {
		return roundErr
	}
	return fmt.Errorf("cutover: %w", err)
}

// prepareReverseJob creates the target's slot, and records the chunks on the source as copied and
// verified for the reverse job, which then has nothing to compare. The records apply only if the cutover
// commits, when the two copies are equal; otherwise the source's next session or cleanup deletes them.
func (session *session) prepareReverseJob(ctx context.Context) error {
	incarnation, err := changelog.EnsureSlot(ctx, session.target.control)
	if err != nil || session.isRemapped {
		return err // Under a remap the bounds of the chunks would differ.
	}
	reversed := transfer.NewCatalog(session.target.catalog.Schema, session.source.catalog.Schema, session.lease.Tenant)
	return session.tracker.WriteReversed(ctx, session.source.control, func(table *transfer.Table) chunk.Signature {
		return getSignature(reversed.GetTable(table.Target.OID), session.target, session.source, incarnation, &cellshiftv1.Replication{IsReverse: true})
	})
}

// clearRecords follows a committed cutover, which revokes the job. If it fails, the
// tenant's next export or cleanup does the same.
func (session *session) clearRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), healthTimeout)
	defer cancel()
	for _, endpoint := range []*endpoint{session.source, session.target} {
		if err := cleanup.ClearRecords(ctx, endpoint.control, session.lease.Tenant); err != nil {
			session.logger.Debug("move records remain", "cell", endpoint.name, "error", err)
		}
	}
}
