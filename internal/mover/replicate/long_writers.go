package replicate

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	// interventionDelay is how long the move waits for long writers to end by themselves.
	interventionDelay = 500 * time.Millisecond
	// delaysPerLongFreeze is more than one, because routers may learn the long transactions only during the first hold.
	delaysPerLongFreeze = 2
	// maxDelayDuration leaves a held request a second of the 5 s that it may wait.
	maxDelayDuration = 4 * time.Second
	// attemptStartRoundTrips covers the steps between the end of a round and the routers' receipt of an attempt.
	attemptStartRoundTrips = 6
	// The interval between interventions doubles from initialInterventionInterval to maxAttemptDelay.
	initialInterventionInterval = time.Second
	// maxInterventionCount limits how often one request of a cutover holds the tenant's writes, unless it may cancel the long ones.
	maxInterventionCount = 9
	// maxWriterAge is the longest that a write may wait, so that no intervention can outlast an older writer.
	maxWriterAge = 5 * time.Second
	// writerAgeLifetime is how long the greatest age of a writer describes the tenant.
	writerAgeLifetime   = 10 * time.Second
	maxNamedWriterCount = 3
	// minCancelledAge exempts short writers. A freeze that cancels waits up to this long for one.
	minCancelledAge    = time.Second
	writerPollInterval = 20 * time.Millisecond
)

// intervention is a way to reach a moment without a long writer.
type intervention int

const (
	interventionNone intervention = iota
	// interventionDelayWriters makes routers delay new long transactions, while open ones finish and short ones continue.
	// If the tenant's edges keep ending, the fence delays those writes meanwhile.
	interventionDelayWriters
	// interventionLongFreeze attempts the cutover with the longest lock timeout, and so delays every write.
	interventionLongFreeze
	// interventionCancellation attempts the cutover near the end of a hold, and terminates the writers that remain.
	interventionCancellation
)

// writerHistory describes the long writers that have delayed a cutover, and the interventions so far.
type writerHistory struct {
	// blockedSince is when a long writer first delayed an attempt.
	blockedSince time.Time
	// greatestAge is the age of the oldest recent writer, and is valid until greatestAgeExpiry.
	greatestAge                         time.Duration
	greatestAgeExpiry                   time.Time
	interventionCount, holdCount        int
	interventionEnd, nextInterventionAt time.Time
	// hasUncancellable is true if a cancellation could not end one of the latest long writers.
	hasUncancellable bool
	// cancelAt is not zero between a hold and the cancellation that it announces.
	cancelAt     time.Time
	hasCancelled bool
}

func (history *writerHistory) recordWriter(age time.Duration, now time.Time) {
	history.blockedSince = cmp.Or(history.blockedSince, now)
	if age >= history.greatestAge || now.After(history.greatestAgeExpiry) {
		history.greatestAge, history.greatestAgeExpiry = age, now.Add(writerAgeLifetime)
	}
}

func (history *writerHistory) mayIntervene(now time.Time) bool {
	return history.interventionCount < maxInterventionCount && !now.Before(history.nextInterventionAt)
}

// canRoundOutlastHold reports whether a hold is in effect, and could end during a round that starts now.
func (schedule cutoverSchedule) canRoundOutlastHold(now time.Time) bool {
	remaining := schedule.writers.interventionEnd.Sub(now)
	return remaining > 0 && remaining < schedule.peakRoundDuration+attemptStartRoundTrips*schedule.limits.RoundTrip
}

// chooseIntervention applies while there is a long writer.
func (schedule cutoverSchedule) chooseIntervention(now time.Time) intervention {
	switch history := schedule.writers; {
	case schedule.mayCancelWriters(now):
		return schedule.chooseCancellationStep(now)
	case now.Sub(history.blockedSince) < interventionDelay || !history.mayIntervene(now) || history.greatestAge >= maxWriterAge:
		return interventionNone
	case history.interventionCount%(delaysPerLongFreeze+1) == delaysPerLongFreeze && history.greatestAge < schedule.limits.GetMaxLockTimeout():
		return interventionLongFreeze
	}
	return interventionDelayWriters
}

func (schedule cutoverSchedule) mayCancelWriters(now time.Time) bool {
	history := schedule.writers
	return schedule.cancelWritersAfter > 0 && !history.blockedSince.IsZero() && now.Sub(history.blockedSince) >= schedule.cancelWritersAfter && !history.hasUncancellable
}

// chooseCancellationStep lets the writers that can finish within a hold do so first. Only a repetition waits for the backoff.
func (schedule cutoverSchedule) chooseCancellationStep(now time.Time) intervention {
	history := schedule.writers
	isDelayRecent := now.Before(history.interventionEnd.Add(initialInterventionInterval))
	switch {
	case isDelayRecent && !history.cancelAt.IsZero() && !now.Before(history.cancelAt):
		return interventionCancellation
	case isDelayRecent || history.hasCancelled && now.Before(history.nextInterventionAt):
		return interventionNone
	}
	return interventionDelayWriters
}

// recordDelay returns whether a cancellation follows the hold. That leaves the last tenth of duration for its attempt.
func (schedule *cutoverSchedule) recordDelay(now time.Time, duration time.Duration) (cancelsWriters bool) {
	schedule.recordIntervention(now, now.Add(duration))
	schedule.writers.holdCount++
	if !schedule.mayCancelWriters(now) {
		return false
	}
	schedule.writers.cancelAt = now.Add(duration - duration/10)
	return true
}

// recordIntervention takes the latest time at which the intervention ends.
func (schedule *cutoverSchedule) recordIntervention(now, end time.Time) {
	history := &schedule.writers
	history.interventionEnd, history.cancelAt = end, time.Time{}
	history.nextInterventionAt = end.Add(backoff.GetDelay(initialInterventionInterval, maxAttemptDelay, history.interventionCount))
	history.interventionCount++
	// The moment without a long writer is short, so the drain budget relaxes before it.
	schedule.waitingSince = cmp.Or(schedule.waitingSince, now)
}

func (loop *roundLoop) checkWriters(ctx context.Context) error {
	schedule, latest := &loop.schedule, loop.state.latest
	writers, err := loop.sampleWriters(ctx)
	if err != nil {
		return err
	}
	longAge := schedule.getLongWriterAge(time.Now())
	writers = slices.DeleteFunc(writers, func(writer fence.Writer) bool { return writer.Age < longAge })
	latest.areWritersChecked = true
	var oldestAge time.Duration
	if len(writers) > 0 {
		latest.longWriter, oldestAge = loop.describeWriters(writers), writers[0].Age
	}
	schedule.writers.hasUncancellable = slices.ContainsFunc(writers, isUncancellable)
	schedule.recordWriters(oldestAge, loop.state.isTargetPrepared, time.Now())
	if oldestAge < abandonedWriterTimeout {
		return nil
	}
	return loop.cancelAbandonedWriters(ctx)
}

// sampleWriters returns all of the tenant's writers, the oldest first.
func (loop *roundLoop) sampleWriters(ctx context.Context) ([]fence.Writer, error) {
	writers, err := fence.ListLongWriters(ctx, loop.source.Control, loop.Lease.Tenant, 0)
	if loop.schedule.discountsWriteDelay() {
		discountWriteDelay(writers)
	}
	var oldestAge time.Duration
	if len(writers) > 0 {
		oldestAge = writers[0].Age
	}
	loop.schedule.shortWriters.addSample(oldestAge, time.Now())
	return writers, err
}

func isUncancellable(writer fence.Writer) bool {
	return !writer.IsCancellable && writer.Age >= minCancelledAge
}

// describeWriters takes at least one writer, the oldest first.
func (loop *roundLoop) describeWriters(writers []fence.Writer) *waitReason {
	var descriptions []string
	for _, writer := range writers[:min(len(writers), maxNamedWriterCount)] {
		descriptions = append(descriptions, writer.Description)
	}
	if len(writers) > maxNamedWriterCount {
		descriptions = append(descriptions, fmt.Sprintf("and %d more", len(writers)-maxNamedWriterCount))
	}
	description := strings.Join(descriptions, "; ")
	switch schedule, uncancellable := loop.schedule, slices.IndexFunc(writers, isUncancellable); {
	case uncancellable >= 0:
		description += ". The mover cannot cancel the " + fence.AddRemedy(writers[uncancellable].Description)
	case schedule.cancelWritersAfter > 0:
		description += fmt.Sprintf(". Long writers are cancelled once they have delayed the cutover for %s", schedule.cancelWritersAfter)
	case max(writers[0].Age, schedule.writers.greatestAge) >= maxWriterAge || schedule.writers.interventionCount > delaysPerLongFreeze:
		description += fmt.Sprintf(". No write may wait more than %s for it, so shorten or suspend that work, end it with pg_terminate_backend(pid), "+
			"or let the move cancel it: `%s`", maxWriterAge, textformat.FormatCommand("move limits", string(loop.Lease.Tenant), "--cancel-writers-after", "1s"))
	}
	if pauses := loop.schedule.pauses; pauses.limitsNextAttempt() {
		description += ". A freeze cannot wait for longer than " + loop.schedule.limits.GetMaxLockTimeout().Round(time.Millisecond).String() + ", because " + pauses.describeLimit()
	}
	return newWaitReason("a long write transaction of the tenant to end: %s", description)
}

func (run *run) getDelayDuration() time.Duration {
	return min(maxDelayDuration, cmp.Or(run.GetSpecification().GetMaxPause().AsDuration(), domain.DefaultMaxPause))
}

func (loop *roundLoop) delayLongTransactions(ctx context.Context) error {
	duration := loop.getDelayDuration()
	cancelsWriters := loop.schedule.recordDelay(time.Now(), duration)
	if loop.rounds.edges.LockRecurringEdges(loop.Logger, duration, heldLockTimeout) {
		loop.state.latest = nil
	}
	if loop.schedule.writers.blockedSince.IsZero() {
		return nil
	}
	loop.Logger.Info("holding new long transactions", "duration", duration, "cancels_writers", cancelsWriters)
	_, err := loop.Authority.HoldLongTransactions(ctx, &cellshiftv1.HoldLongTransactionsRequest{
		Lease: loop.JobLease, Hold: &cellshiftv1.LongTransactionHold{Id: rand.Text(), DurationMs: duration.Milliseconds(), CancelsWriters: cancelsWriters},
	})
	if err != nil {
		return fmt.Errorf("hold long transactions: %w", err)
	}
	// The moment without a long writer ends with the hold, so this must not separate it from the attempt.
	loop.keepDrainChecksWarm(ctx)
	loop.checksWarmUntil = loop.schedule.writers.interventionEnd.Add(warmChecksLifetime)
	return nil
}

func (loop *roundLoop) attemptLongFreeze(ctx context.Context) error {
	now, lockTimeout := time.Now(), loop.schedule.limits.GetMaxLockTimeout()
	loop.schedule.recordIntervention(now, now.Add(lockTimeout))
	loop.rounds.edges.LockRecurringEdges(loop.Logger, loop.getDelayDuration(), heldLockTimeout)
	return loop.attemptCutover(ctx, lockTimeout)
}

// attemptCancellation terminates writers only while the freeze waits, so that none of them can start again.
func (loop *roundLoop) attemptCancellation(ctx context.Context) error {
	lockTimeout := loop.schedule.limits.GetMaxLockTimeout()
	loop.schedule.writers.cancelAt, loop.schedule.writers.hasCancelled = time.Time{}, true
	var canceller sync.WaitGroup
	defer canceller.Wait()
	cancellerContext, stop := context.WithCancel(ctx)
	defer stop()
	canceller.Go(func() {
		if err := loop.cancelWriters(cancellerContext, min(minCancelledAge, lockTimeout/2)); cancellerContext.Err() == nil {
			loop.Logger.Warn("long writers were not cancelled", "error", err)
		}
	})
	return loop.attemptCutover(ctx, lockTimeout)
}

// cancelWriters returns only with an error.
func (run *run) cancelWriters(ctx context.Context, age time.Duration) error {
	return run.source.Snapshots.Use(ctx, func(conn *pgx.Conn) error {
		for {
			descriptions, hasSkipped, err := fence.CancelWriters(ctx, conn, run.Lease.Tenant, age)
			for _, description := range descriptions {
				run.Logger.Warn("cancelled a long writer", "transaction", description)
			}
			delay := writerPollInterval
			if hasSkipped {
				delay = age / 2 // A skipped writer can be old only because it has waited, so it gets time to finish.
			}
			if err := cmp.Or(err, pg.Sleep(ctx, delay)); err != nil {
				return err
			}
		}
	})
}
