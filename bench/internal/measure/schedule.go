package measure

import (
	"context"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	pollInterval = 10 * time.Millisecond
	// A control is overloaded if its delay exceeds overloadDelay at its end, or for more than overloadFraction of its duration.
	overloadDelay    = 100 * time.Millisecond
	overloadFraction = 0.02
	// It is also overloaded if one of the tenant's requests takes longer than overloadLatency.
	overloadLatency = time.Second
	// backlogDelay is the delay above which clients have a backlog.
	backlogDelay = 10 * time.Millisecond
)

// Period is a time range on the history's clock.
type Period struct{ Start, End time.Duration }

// Contains reports whether offset is in the period, which excludes its end.
func (period Period) Contains(offset time.Duration) bool {
	return offset >= period.Start && offset < period.End
}

// GetDuration returns the period's length.
func (period Period) GetDuration() time.Duration { return period.End - period.Start }

// scheduledClients is the part of workload.Group that reports how far it is behind its schedule.
type scheduledClients interface {
	GetScheduleDelays() (writes, reads time.Duration)
}

// getMaxDelays returns the longest schedule delays among groups.
func getMaxDelays(groups []scheduledClients) (writes, reads time.Duration) {
	for _, group := range groups {
		groupWrites, groupReads := group.GetScheduleDelays()
		writes, reads = max(writes, groupWrites), max(reads, groupReads)
	}
	return writes, reads
}

// scheduleReport describes how well clients kept their schedule without a move.
type scheduleReport struct {
	maxWriteDelay, maxReadDelay time.Duration
	isOverloaded                bool
}

// watchSchedule samples the delays of groups for duration, and at least once.
func watchSchedule(ctx context.Context, groups []scheduledClients, duration time.Duration) (report scheduleReport) {
	var lateDuration time.Duration
	for start, previous := time.Now(), time.Now(); ; {
		writes, reads := getMaxDelays(groups)
		report.maxWriteDelay, report.maxReadDelay = max(report.maxWriteDelay, writes), max(report.maxReadDelay, reads)
		isLate, now := max(writes, reads) > overloadDelay, time.Now()
		if isLate {
			lateDuration += now.Sub(previous)
		}
		previous = now
		if now.Sub(start) >= duration || pg.Sleep(ctx, pollInterval) != nil {
			report.isOverloaded = isLate || lateDuration.Seconds() > overloadFraction*duration.Seconds()
			return report
		}
	}
}

// waitForBacklog returns when minimum has passed and groups have no backlog, or else after timeout.
// backlogDuration ends at the last sample with a backlog.
func waitForBacklog(ctx context.Context, groups []scheduledClients, minimum, timeout time.Duration) (backlogDuration time.Duration, isCleared bool) {
	for start := time.Now(); ; {
		writes, reads := getMaxDelays(groups)
		elapsed := time.Since(start)
		isCleared = max(writes, reads) <= backlogDelay
		if !isCleared {
			backlogDuration = elapsed
		}
		if elapsed >= minimum && (isCleared || elapsed >= timeout) || pg.Sleep(ctx, pollInterval) != nil {
			return backlogDuration, isCleared
		}
	}
}
