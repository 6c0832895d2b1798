package pool

import (
	"cmp"
	"time"
)

const (
	// saturationDelay is the mean scheduling delay from which another backend would only share the same CPU time.
	saturationDelay = 500 * time.Microsecond
	// The time between two samples is at least sampleIntervalFactor times the last one, so a slow server gets fewer.
	minSampleInterval    = 5 * time.Millisecond
	sampleIntervalFactor = 20
	// minSampleCount samples give a value, which is the mean of about the last meanSampleCount. It expires after sampleLifetime without another.
	minSampleCount  = 4
	meanSampleCount = 16
	sampleLifetime  = 2 * time.Second
	// baselineWindow is how long the shortest round trip counts at least.
	baselineWindow = time.Minute
)

// schedulingDelay estimates how long a backend, or the router, waits for a CPU. That is the excess of an empty round trip over the shortest one.
type schedulingDelay struct {
	mean                       time.Duration
	sampleCount                int
	sampleTime, nextSampleTime time.Time
	// shortest and previousShortest belong to the current and the previous window. Each is zero without a round trip.
	shortest, previousShortest time.Duration
	windowStart                time.Time
}

// startSample returns false if the last sample is too recent.
func (d *schedulingDelay) startSample(now time.Time) bool {
	if now.Before(d.nextSampleTime) {
		return false
	}
	d.nextSampleTime = now.Add(minSampleInterval)
	return true
}

// recordSample takes the duration of an empty round trip that has ended at now.
func (d *schedulingDelay) recordSample(now time.Time, roundTrip time.Duration) {
	if now.Sub(d.sampleTime) > sampleLifetime {
		d.sampleCount = 0
	}
	d.sampleCount = min(d.sampleCount+1, meanSampleCount)
	d.mean += (roundTrip - d.mean) / time.Duration(d.sampleCount)
	d.sampleTime, d.nextSampleTime = now, now.Add(min(max(minSampleInterval, sampleIntervalFactor*d.getExcess(roundTrip)), sampleLifetime/2))
	d.recordBaseline(now, roundTrip)
}

// recordBaseline takes the duration of any round trip.
func (d *schedulingDelay) recordBaseline(now time.Time, roundTrip time.Duration) {
	if now.Sub(d.windowStart) >= baselineWindow {
		d.shortest, d.previousShortest, d.windowStart = 0, d.shortest, now
	}
	d.shortest = min(cmp.Or(d.shortest, roundTrip), roundTrip)
}

func (d *schedulingDelay) getBaseline() time.Duration {
	return min(cmp.Or(d.previousShortest, d.shortest), d.shortest)
}

func (d *schedulingDelay) getExcess(roundTrip time.Duration) time.Duration {
	return max(roundTrip-d.getBaseline(), 0)
}

func (d *schedulingDelay) isKnown(now time.Time) bool {
	return d.sampleCount >= minSampleCount && now.Sub(d.sampleTime) <= sampleLifetime
}

// getRecentValue returns zero without a recent sample.
func (d *schedulingDelay) getRecentValue(now time.Time) time.Duration {
	if now.Sub(d.sampleTime) > sampleLifetime {
		return 0
	}
	return d.getExcess(d.mean)
}

// isSaturated tolerates more on a long link, whose own variation is larger.
func (d *schedulingDelay) isSaturated() bool {
	return d.getExcess(d.mean) > max(saturationDelay, d.getBaseline()/2)
}
