package cutover

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	// baseDrainTimeout is the drain's time on the servers, and drainRoundTrips is about twice the round trips of a usual drain.
	baseDrainTimeout = 500 * time.Millisecond
	drainRoundTrips  = 20
	// otherRoundTrips covers the freeze, the seal, the authority's commit and the activation.
	otherRoundTrips = 6
	// standbyRoundTrips covers the polls for a standby's replay.
	standbyRoundTrips    = 4
	roundTripSampleCount = 3
)

// SlowDrainFactor is the ratio of a raised drain timeout to the duration of the slowest round that it admits.
const SlowDrainFactor = 2

// Limits derives the timeouts of an attempt. The zero value is valid.
type Limits struct {
	// RoundTrip is the time of an empty query from the mover to the more distant cell.
	RoundTrip time.Duration
	// MaxPause bounds the pause of an attempt whose servers all answer. Zero selects domain.DefaultMaxPause.
	MaxPause time.Duration
	// MinDrainTimeout raises the drain's timeout, within MaxPause, for cells that cannot drain in the usual time.
	MinDrainTimeout time.Duration
	// extension is added to the timeouts of the drain and the decision. Only the failpoint cutover/extend-timeouts sets it.
	extension time.Duration
}

// MeasureRoundTrip returns the round trip of the slowest of conns. That is the shortest time of a few empty queries, so that load on the cell does not raise it.
func MeasureRoundTrip(ctx context.Context, conns ...*pgx.Conn) (roundTrip time.Duration, err error) {
	for _, conn := range conns {
		shortest := time.Duration(math.MaxInt64)
		for range roundTripSampleCount {
			start := time.Now()
			if err := conn.Ping(ctx); err != nil {
				return 0, fmt.Errorf("measure the round trip: %w", err)
			}
			shortest = min(shortest, time.Since(start))
		}
		roundTrip = max(roundTrip, shortest)
	}
	return roundTrip, nil
}

// getFreezeBudget is the part of MaxPause that the wait for writers and the drain share.
func (limits Limits) getFreezeBudget() time.Duration {
	return max(0, cmp.Or(limits.MaxPause, domain.DefaultMaxPause)-otherRoundTrips*limits.RoundTrip)
}

// GetDrainTimeout returns the longest time for which an attempt keeps the tenant frozen for the drain.
func (limits Limits) GetDrainTimeout() time.Duration {
	return min(max(limits.getUsualDrainTimeout(), limits.MinDrainTimeout), limits.getFreezeBudget()*3/4) + limits.extension
}

func (limits Limits) getUsualDrainTimeout() time.Duration {
	return baseDrainTimeout + drainRoundTrips*limits.RoundTrip
}

// GetMaxRoundDuration returns the duration of the slowest round after which a drain is expected to finish in time.
func (limits Limits) GetMaxRoundDuration() time.Duration {
	usualTimeout := min(limits.getUsualDrainTimeout(), limits.GetDrainTimeout())
	return max(usualTimeout-min(usualTimeout, baseDrainTimeout)/2, limits.GetDrainTimeout()/SlowDrainFactor)
}

// GetRoundDurationRange returns GetMaxRoundDuration for the least and the greatest MinDrainTimeout.
func (limits Limits) GetRoundDurationRange() (usual, greatest time.Duration) {
	limits.MinDrainTimeout = 0
	usual = limits.GetMaxRoundDuration()
	limits.MinDrainTimeout = math.MaxInt64
	return usual, limits.GetMaxRoundDuration()
}

// GetMaxLockTimeout returns the longest wait for the tenant's writers in flight.
func (limits Limits) GetMaxLockTimeout() time.Duration {
	return max(time.Millisecond, limits.getFreezeBudget()-limits.GetDrainTimeout())
}

func (limits Limits) getStandbyTimeout() time.Duration {
	return max(time.Millisecond, min(baseDrainTimeout+standbyRoundTrips*limits.RoundTrip, limits.GetDrainTimeout()))
}

// getPauseTimeout returns the longest pause of an attempt that waits up to lockTimeout for writers.
func (limits Limits) getPauseTimeout(lockTimeout time.Duration) time.Duration {
	return lockTimeout + limits.GetDrainTimeout() + otherRoundTrips*limits.RoundTrip
}
