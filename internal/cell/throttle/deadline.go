package throttle

import (
	"math"
	"time"
)

const (
	// copyTimeFraction is the share of the time until a deadline in which the copy should end. The rest is for the cutover and for delays.
	copyTimeFraction = 0.8
	// verificationFactor is the charge of a copy with its verification, divided by that of the copy.
	verificationFactor = 1.4
)

// deadlinePlan derives the rate of a copy from its deadline.
type deadlinePlan struct {
	// deadline is zero if there is none.
	deadline, copyEnd time.Time
	remainingBytes    int64
}

func (plan *deadlinePlan) setDeadline(deadline, now time.Time) {
	if !deadline.Equal(plan.deadline) {
		plan.deadline, plan.copyEnd = deadline, now.Add(time.Duration(copyTimeFraction*float64(deadline.Sub(now))))
	}
}

// getRate returns the bytes per second that meet the deadline, which are infinite if it is too late. It returns 0 if the deadline does not set the rate.
func (plan *deadlinePlan) getRate(now time.Time) float64 {
	switch {
	case plan.deadline.IsZero() || plan.remainingBytes <= 0:
		return 0
	case !plan.copyEnd.After(now):
		return math.Inf(1)
	}
	return max(MinBytesPerSecond, float64(plan.remainingBytes)/plan.copyEnd.Sub(now).Seconds())
}
