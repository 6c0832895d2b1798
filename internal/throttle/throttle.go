// Package throttle limits the bulk work of a move: how many streams copy, verify or
// delete at once, and how many bytes they write per second.
package throttle

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const (
	// DefaultStreams is the stream limit unless the operator sets one.
	DefaultStreams = 16
	// streamBytesPerSecond is a low estimate of one stream's speed. A rate limit is spread
	// over no more streams than it needs, since a slow stream holds its snapshot longer.
	streamBytesPerSecond = 16 << 20
	burstBytes           = 256 << 10
)

// Throttle is the limit of one job. It is safe for concurrent use.
type Throttle struct {
	// cellStreams are shared with the other jobs on the same cells, and acquired in order.
	cellStreams []*semaphore.Weighted
	limiter     *rate.Limiter
	pacedBytes  atomic.Int64

	mutex         sync.Mutex
	limits        *cellshiftv1.Limits
	adaptiveRate  float64
	reason        string
	activeStreams int
	changed       chan struct{}
}

// New returns a throttle whose streams also take one unit of each of cellStreams.
func New(limits *cellshiftv1.Limits, cellStreams ...*semaphore.Weighted) *Throttle {
	throttle := &Throttle{cellStreams: cellStreams, limiter: rate.NewLimiter(rate.Inf, burstBytes), adaptiveRate: math.Inf(1), changed: make(chan struct{})}
	throttle.SetLimits(limits)
	return throttle
}

// SetLimits applies the operator's limits, also to streams in progress.
func (throttle *Throttle) SetLimits(limits *cellshiftv1.Limits) {
	throttle.update(func() { throttle.limits = limits })
}

func (throttle *Throttle) update(change func()) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	change()
	throttle.limiter.SetLimit(rate.Limit(min(throttle.getRate(), math.MaxFloat64)))
	close(throttle.changed)
	throttle.changed = make(chan struct{})
}

// getRate returns the limit in bytes per second. It requires the mutex.
func (throttle *Throttle) getRate() float64 {
	limit := math.Inf(1)
	if !throttle.limits.GetUnthrottled() {
		limit = throttle.adaptiveRate
	}
	if operatorLimit := throttle.limits.GetMaxBytesPerSecond(); operatorLimit > 0 {
		limit = min(limit, float64(operatorLimit))
	}
	return limit
}

func (throttle *Throttle) getStreamLimit() int {
	limit := float64(DefaultStreams)
	if operatorLimit := throttle.limits.GetMaxStreams(); operatorLimit > 0 {
		limit = float64(operatorLimit)
	}
	return int(min(limit, math.Ceil(throttle.getRate()/streamBytesPerSecond)))
}

// GetStatus returns the number of running streams, and why the rate is reduced, if it is.
func (throttle *Throttle) GetStatus() (streams int, reason string) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if throttle.limits.GetUnthrottled() || throttle.activeStreams == 0 {
		return throttle.activeStreams, ""
	}
	return throttle.activeStreams, throttle.reason
}

// Pace blocks until byteCount bytes fit the rate limit.
func (throttle *Throttle) Pace(ctx context.Context, byteCount int) error {
	for remaining := byteCount; remaining > 0; remaining -= burstBytes {
		if err := throttle.limiter.WaitN(ctx, min(remaining, burstBytes)); err != nil {
			return err
		}
		throttle.pacedBytes.Add(int64(min(remaining, burstBytes)))
	}
	return nil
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
	for {
		throttle.mutex.Lock()
		isAllowed, changed := throttle.activeStreams < throttle.getStreamLimit(), throttle.changed
		if isAllowed {
			throttle.activeStreams++
		}
		throttle.mutex.Unlock()
		if isAllowed {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for index, streams := range throttle.cellStreams {
		if err := streams.Acquire(ctx, 1); err != nil {
			throttle.release(index)
			return context.Cause(ctx)
		}
	}
	return nil
}

func (throttle *Throttle) release(cellCount int) {
	for _, streams := range throttle.cellStreams[:cellCount] {
		streams.Release(1)
	}
	throttle.update(func() { throttle.activeStreams-- })
}

// Go runs the acquired stream.
func (group *Group) Go(stream func() error) {
	group.group.Go(func() error {
		defer group.throttle.release(len(group.throttle.cellStreams))
		return stream()
	})
}

// Wait returns the first error, when all streams have ended.
func (group *Group) Wait() error { return group.group.Wait() }

// Abort cancels the streams, and returns the first error of theirs, or else cause.
func (group *Group) Abort(cause error) error {
	group.group.Go(func() error { return cause })
	return group.Wait()
}
