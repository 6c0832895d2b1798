package replicate

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/fence"
)

const (
	// interventionDelay is how long the move waits for long writers to end by themselves.
	interventionDelay = 500 * time.Millisecond
	// holdsPerLongFreeze is more than one, because routers may learn the long transactions only during the first hold.
	holdsPerLongFreeze = 2
	// maxHoldDuration leaves a held request a second of the 5 s that it may wait.
	maxHoldDuration = 4 * time.Second
	// The interval between interventions doubles from initialInterventionInterval to maxAttemptDelay.
	initialInterventionInterval = time.Second
	// maxWriterAge is the longest that a write may wait, so that no intervention can outlast an older writer.
	maxWriterAge = 5 * time.Second
	// writerAgeLifetime is how long the greatest age of a writer describes the tenant.
	writerAgeLifetime   = 10 * time.Second
	maxNamedWriterCount = 3
)

// intervention is a way to reach a moment without a long writer.
type intervention int

const (
	interventionNone intervention = iota
	// interventionHold makes routers delay new long transactions, while open ones finish and short ones continue.
	interventionHold
	// interventionLongFreeze attempts the cutover with the longest lock timeout, and so delays every write.
	interventionLongFreeze
)

// writerHistory describes the long writers that have delayed a cutover, and the interventions so far.
type writerHistory struct {
	// blockedSince is when a long writer first delayed an attempt.
	blockedSince time.Time
	// greatestAge is the age of the oldest recent writer, and is valid until greatestAgeExpiry.
	greatestAge        time.Duration
	greatestAgeExpiry  time.Time
	interventionCount  int
	nextInterventionAt time.Time
}

func (history *writerHistory) recordWriter(age time.Duration, now time.Time) {
	history.blockedSince = cmp.Or(history.blockedSince, now)
	if age >= history.greatestAge || now.After(history.greatestAgeExpiry) {
		history.greatestAge, history.greatestAgeExpiry = age, now.Add(writerAgeLifetime)
	}
}

// chooseIntervention applies while there is a long writer.
func (schedule cutoverSchedule) chooseIntervention(now time.Time) intervention {
	switch history := schedule.writers; {
	case now.Sub(history.blockedSince) < interventionDelay || now.Before(history.nextInterventionAt) || history.greatestAge >= maxWriterAge:
		return interventionNone
	case history.interventionCount%(holdsPerLongFreeze+1) == holdsPerLongFreeze && history.greatestAge < schedule.limits.GetMaxLockTimeout():
		return interventionLongFreeze
	}
	return interventionHold
}

// recordIntervention takes the latest time at which the intervention ends.
func (schedule *cutoverSchedule) recordIntervention(now, end time.Time) {
	history := &schedule.writers
	history.nextInterventionAt = end.Add(min(maxAttemptDelay, initialInterventionInterval<<min(10, history.interventionCount)))
	history.interventionCount++
	// The moment without a long writer is short, so the drain budget relaxes before it.
	schedule.waitingSince = cmp.Or(schedule.waitingSince, now)
}

func (loop *roundLoop) checkWriters(ctx context.Context) error {
	schedule, latest := &loop.schedule, loop.state.latest
	writers, err := fence.ListLongWriters(ctx, loop.source.Control, loop.Lease.Tenant, schedule.getLockTimeout(time.Now()))
	if err != nil {
		return err
	}
	latest.areWritersChecked = true
	var oldestAge time.Duration
	if len(writers) > 0 {
		latest.longWriter, oldestAge = describeWriters(writers), writers[0].Age
	}
	schedule.recordWriters(oldestAge, loop.state.isTargetPrepared, time.Now())
	return nil
}

// describeWriters takes at least one writer, the oldest first.
func describeWriters(writers []fence.Writer) *waitReason {
	var descriptions []string
	for _, writer := range writers[:min(len(writers), maxNamedWriterCount)] {
		descriptions = append(descriptions, writer.Description)
	}
	if len(writers) > maxNamedWriterCount {
		descriptions = append(descriptions, fmt.Sprintf("and %d more", len(writers)-maxNamedWriterCount))
	}
	description := strings.Join(descriptions, "; ")
	if writers[0].Age >= maxWriterAge {
		description += fmt.Sprintf(". No write may wait more than %s for it, so shorten or suspend that work, "+
			"or end the transaction with pg_terminate_backend(pid), COMMIT PREPARED or ROLLBACK PREPARED", maxWriterAge)
	}
	return newWaitReason("a long write transaction of the tenant to end: %s", description)
}

func (loop *roundLoop) holdLongTransactions(ctx context.Context) error {
	now, duration := time.Now(), min(maxHoldDuration, cmp.Or(loop.schedule.limits.MaxPause, maxHoldDuration))
	loop.schedule.recordIntervention(now, now.Add(duration))
	loop.Logger.Info("holding new long transactions", "duration", duration)
	_, err := loop.Authority.HoldLongTransactions(ctx, &cellshiftv1.HoldLongTransactionsRequest{
		Lease: loop.JobLease, Hold: &cellshiftv1.LongTransactionHold{Id: rand.Text(), DurationMs: duration.Milliseconds()},
	})
	if err != nil {
		return fmt.Errorf("hold long transactions: %w", err)
	}
	return nil
}

func (loop *roundLoop) attemptLongFreeze(ctx context.Context) error {
	now, lockTimeout := time.Now(), loop.schedule.limits.GetMaxLockTimeout()
	loop.schedule.recordIntervention(now, now.Add(lockTimeout))
	return loop.attemptCutover(ctx, lockTimeout)
}
