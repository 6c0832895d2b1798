// Package throttle limits the bulk work of moves: how many streams copy, verify or delete
// at once, and how many bytes they write per second. A Throttle holds the operator's
// limits for one job, and a Governor adapts to the load of one cell.
package throttle

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const (
	// DefaultStreams is the stream limit unless the operator sets one.
	DefaultStreams = 16
	// streamBytesPerSecond is a low estimate of one stream's speed. An operator's rate limit is spread
	// over no more streams than it needs, since a slow stream holds its snapshot longer.
	streamBytesPerSecond = 12 << 20
	burstBytes           = 256 << 10
)

// Throttle is the limit of one job. It is safe for concurrent use.
type Throttle struct {
	governors []*Governor
	limiter   *rate.Limiter

	mutex         sync.Mutex
	limits        *cellshiftv1.Limits
	activeStreams int
	changed       chan struct{}
}

// New returns a throttle for bulk work on the governors' cells.
func New(limits *cellshiftv1.Limits, governors ...*Governor) *Throttle {
	// One order for all jobs prevents a deadlock between moves in opposite directions.
	slices.SortFunc(governors, func(left, right *Governor) int { return cmp.Compare(left.name, right.name) })
	throttle := &Throttle{governors: governors, limiter: rate.NewLimiter(rate.Inf, burstBytes), changed: make(chan struct{})}
	throttle.SetLimits(limits)
	for _, governor := range throttle.getAdaptiveGovernors() {
		governor.startControlLoop() // It measures its baseline while the job prepares.
	}
	return throttle
}

// SetLimits applies the operator's limits, also to streams in progress.
func (throttle *Throttle) SetLimits(limits *cellshiftv1.Limits) {
	throttle.limiter.SetLimit(cmp.Or(rate.Limit(limits.GetMaxBytesPerSecond()), rate.Inf))
	throttle.updateState(func() { throttle.limits = limits })
}

func (throttle *Throttle) updateState(change func()) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	change()
	close(throttle.changed)
	throttle.changed = make(chan struct{})
}

func (throttle *Throttle) getAdaptiveGovernors() []*Governor {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if throttle.limits.GetUnthrottled() {
		return nil
	}
	return throttle.governors
}

// GetStatus returns the number of running streams, and why the rate was last reduced, if it was.
func (throttle *Throttle) GetStatus() (streams int, reason string) {
	throttle.mutex.Lock()
	streams = throttle.activeStreams
	throttle.mutex.Unlock()
	for _, governor := range throttle.getAdaptiveGovernors() {
		if streams > 0 {
			_, cellReason := governor.getBudget()
			reason = cmp.Or(reason, cellReason)
		}
	}
	return streams, reason
}

// Pace blocks until byteCount bytes fit the rate limits.
func (throttle *Throttle) Pace(ctx context.Context, byteCount int) error {
	for byteCount > 0 {
		// A wait in progress ignores a new limit, so each covers the bytes of at most one second.
		stepBytes := min(byteCount, int(min(burstBytes, math.Ceil(float64(throttle.limiter.Limit())))))
		byteCount -= stepBytes
		if err := throttle.limiter.WaitN(ctx, stepBytes); err != nil {
			return err
		}
		for _, governor := range throttle.getAdaptiveGovernors() {
			if err := governor.waitForBytes(ctx, stepBytes); err != nil {
				return err
			}
		}
	}
	return nil
}

// tryStartStream counts one more stream if the limits allow it.
func (throttle *Throttle) tryStartStream() (isStarted bool, changed <-chan struct{}) {
	governors := throttle.getAdaptiveGovernors()
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	limit := min(float64(cmp.Or(throttle.limits.GetMaxStreams(), DefaultStreams)), 1+math.Ceil(float64(throttle.limiter.Limit())/streamBytesPerSecond))
	if float64(throttle.activeStreams) >= limit || slices.ContainsFunc(governors, func(governor *Governor) bool { return !governor.allowsStream(throttle.activeStreams) }) {
		return false, throttle.changed
	}
	throttle.addStreams(1)
	return true, throttle.changed
}

// addStreams requires throttle.mutex.
func (throttle *Throttle) addStreams(delta int) {
	previous := throttle.activeStreams
	throttle.activeStreams += delta
	for _, governor := range throttle.governors {
		governor.activeJobs.Add(int64(min(throttle.activeStreams, 1) - min(previous, 1)))
	}
}

func (throttle *Throttle) endStream(governors []*Governor) {
	for _, governor := range governors {
		governor.streams.Release(1)
	}
	throttle.updateState(func() { throttle.addStreams(-1) })
}

// Group runs streams under a throttle, and cancels all of them at the first error.
type Group struct {
	throttle *Throttle
	group    *errgroup.Group
}

// NewGroup returns a group and the context for its streams.
func (throttle *Throttle) NewGroup(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{throttle: throttle, group: group}, ctx
}

// Acquire waits for permission to run one stream. Exactly one call of Go must follow.
func (group *Group) Acquire(ctx context.Context) error {
	throttle := group.throttle
	// A comparison writes no bytes, so a calibration can pause it only here.
	for _, governor := range throttle.getAdaptiveGovernors() {
		governor.waitForCalibration()
	}
	for isStarted, changed := throttle.tryStartStream(); !isStarted; isStarted, changed = throttle.tryStartStream() {
		select {
		case <-changed:
		case <-time.After(controlWindow): // A governor may have raised its budget.
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for index, governor := range throttle.governors {
		if err := governor.streams.Acquire(ctx, 1); err != nil {
			throttle.endStream(throttle.governors[:index])
			return context.Cause(ctx)
		}
	}
	return nil
}

// Go runs the acquired stream.
func (group *Group) Go(stream func() error) {
	group.group.Go(func() error {
		defer group.throttle.endStream(group.throttle.governors)
		return stream()
	})
}

// Wait returns the first error, when all streams have ended.
func (group *Group) Wait() error { return group.group.Wait() }

// Abort is Wait, but first cancels the streams with cause, unless that is nil.
func (group *Group) Abort(cause error) error {
	group.group.Go(func() error { return cause })
	return group.Wait()
}
