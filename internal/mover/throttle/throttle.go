// Package throttle limits the bulk work of moves: how many streams copy, verify or delete
// at once, and how many bytes they write per second. A Throttle holds the operator's
// limits for one job, and a CellLimiter adapts to the load of one cell.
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
	// A read is charged for its time between these bounds. A shorter one is limited as a stream
	// only, and a longer one has probably waited for a lock.
	minChargedTime = 25 * time.Millisecond
	maxChargedTime = 500 * time.Millisecond
)

// Throttle is the limit of one job. It is safe for concurrent use.
type Throttle struct {
	cellLimiters []*CellLimiter
	limiter      *rate.Limiter

	mutex         sync.Mutex
	limits        *cellshiftv1.Limits
	activeStreams int
	changed       chan struct{}
}

// New returns a throttle for bulk work on the cellLimiters' cells.
func New(limits *cellshiftv1.Limits, cellLimiters ...*CellLimiter) *Throttle {
	// One order for all jobs prevents a deadlock between moves in opposite directions.
	slices.SortFunc(cellLimiters, func(left, right *CellLimiter) int { return cmp.Compare(left.name, right.name) })
	throttle := &Throttle{cellLimiters: cellLimiters, limiter: rate.NewLimiter(rate.Inf, burstBytes), changed: make(chan struct{})}
	throttle.SetLimits(limits)
	for _, cell := range throttle.getAdaptiveLimiters() {
		cell.StartControlLoop() // It measures its baseline while the job prepares.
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

func (throttle *Throttle) getAdaptiveLimiters() []*CellLimiter {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if throttle.limits.GetUnthrottled() {
		return nil
	}
	return throttle.cellLimiters
}

// GetStatus returns the number of running streams, and why the rate was last reduced, if it was.
func (throttle *Throttle) GetStatus() (streams int, reason string) {
	throttle.mutex.Lock()
	streams = throttle.activeStreams
	throttle.mutex.Unlock()
	for _, cell := range throttle.getAdaptiveLimiters() {
		if streams > 0 {
			_, cellReason := cell.getBudget()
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
		if err := throttle.chargeCellLimiters(ctx, stepBytes); err != nil {
			return err
		}
	}
	return nil
}

// PaceRead blocks until a stream that began at start, and wrote nothing, fits the cells' budgets.
func (throttle *Throttle) PaceRead(ctx context.Context, start time.Time) error {
	return throttle.chargeCellLimiters(ctx, int((min(time.Since(start), maxChargedTime)-minChargedTime).Seconds()*budgetBytesPerSecond))
}

func (throttle *Throttle) chargeCellLimiters(ctx context.Context, byteCount int) error {
	for ; byteCount > 0; byteCount -= burstBytes {
		for _, cell := range throttle.getAdaptiveLimiters() {
			if err := cell.waitForBytes(ctx, min(byteCount, burstBytes)); err != nil {
				return err
			}
		}
	}
	return nil
}

// tryStartStream counts one more stream if the limits allow it.
func (throttle *Throttle) tryStartStream() (isStarted bool, changed <-chan struct{}) {
	cellLimiters := throttle.getAdaptiveLimiters()
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	limit := min(float64(cmp.Or(throttle.limits.GetMaxStreams(), DefaultStreams)), 1+math.Ceil(float64(throttle.limiter.Limit())/streamBytesPerSecond))
	if float64(throttle.activeStreams) >= limit || slices.ContainsFunc(cellLimiters, func(cell *CellLimiter) bool { return !cell.allowsStream(throttle.activeStreams) }) {
		return false, throttle.changed
	}
	throttle.addStreams(1)
	return true, throttle.changed
}

// addStreams requires throttle.mutex.
func (throttle *Throttle) addStreams(delta int) {
	previous := throttle.activeStreams
	throttle.activeStreams += delta
	for _, cell := range throttle.cellLimiters {
		cell.activeJobs.Add(int64(min(throttle.activeStreams, 1) - min(previous, 1)))
		if count := cell.streamCount.Add(int64(delta)); count > cell.peakStreamCount.Load() {
			cell.peakStreamCount.Store(count)
		}
	}
}

// startStream waits for permission to run one stream, which lasts until end is called.
func (throttle *Throttle) startStream(ctx context.Context) (end func(), err error) {
	for isStarted, changed := throttle.tryStartStream(); !isStarted; isStarted, changed = throttle.tryStartStream() {
		select {
		case <-changed:
		case <-time.After(controlWindow): // A cell limiter may have raised its budget.
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	var releases []func()
	end = func() {
		for _, release := range releases {
			release()
		}
		throttle.updateState(func() { throttle.addStreams(-1) })
	}
	for _, cell := range throttle.cellLimiters {
		if err := cell.streams.Acquire(ctx, 1); err != nil {
			end()
			return nil, context.Cause(ctx)
		}
		releases = append(releases, func() { cell.streams.Release(1) })
	}
	for _, cell := range throttle.getAdaptiveLimiters() {
		release, err := cell.admitStream(ctx)
		if err != nil {
			end()
			return nil, err
		}
		releases = append(releases, release)
		cell.waitForCalibration() // A read can be paused only before it starts.
	}
	return end, nil
}

// RunRead runs read as one stream, and charges its duration.
func (throttle *Throttle) RunRead(ctx context.Context, read func() error) error {
	end, err := throttle.startStream(ctx)
	if err != nil {
		return err
	}
	defer end()
	start := time.Now()
	if err := read(); err != nil {
		return err
	}
	return throttle.PaceRead(ctx, start)
}

// Group runs streams under a throttle, and cancels all of them at the first error.
// One goroutine starts its streams.
type Group struct {
	throttle *Throttle
	group    *errgroup.Group
	// endAcquired ends the stream of the latest Acquire.
	endAcquired func()
}

// NewGroup returns a group and the context for its streams.
func (throttle *Throttle) NewGroup(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{throttle: throttle, group: group}, ctx
}

// Acquire waits for permission to run one stream. Exactly one call of Go must follow.
func (group *Group) Acquire(ctx context.Context) (err error) {
	group.endAcquired, err = group.throttle.startStream(ctx)
	return err
}

// Go runs the acquired stream.
func (group *Group) Go(stream func() error) {
	end := group.endAcquired
	group.group.Go(func() error {
		defer end()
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
