// Package throttle limits the bulk work of moves: how many streams copy, verify or delete
// at once, and how many bytes they write per second. A Throttle holds the operator's
// limits and the deadline of one job, and a CellLimiter holds a steady rate on one cell.
package throttle

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

const (
	// DefaultStreams is the stream limit unless the operator sets one.
	DefaultStreams = 16
	// MinBytesPerSecond is the lowest rate to which a cell's load reduces a copy.
	MinBytesPerSecond = minimumBudget * budgetBytesPerSecond
	// DefaultBytesPerSecond is the steady rate of a copy, with its verification, between cells that have clients.
	DefaultBytesPerSecond = defaultBudget * budgetBytesPerSecond / verificationFactor
	// budgetBytesPerSecond is the speed at which a copy keeps one core of its target busy.
	budgetBytesPerSecond = 40 << 20
	// streamBytesPerSecond is a low estimate of one stream's speed. An operator's rate limit is spread
	// over no more streams than it needs, since a slow stream holds its snapshot longer.
	streamBytesPerSecond = 12 << 20
	burstBytes           = 256 << 10
	// A read is charged for its time up to maxChargedTime, since a longer one has probably waited for a lock. Its first
	// roundTripTime is free, so that a series of short statements is limited as a stream only.
	roundTripTime  = 25 * time.Millisecond
	maxChargedTime = 2 * time.Second
	// maxReadDebt is the charge that a read may leave to the work that follows, so that the comparisons release their streams and snapshots sooner than a copy.
	maxReadDebt = 500 * time.Millisecond
	// copySourceCost is what a copy costs its source, which only scans, as a share of what it costs its target.
	copySourceCost = 0.25
	// copyBusyFraction is the share of its time for which a copy's stream is assumed to work. It is paced for the rest.
	copyBusyFraction = 0.4
	// bottleneckLifetime is how long a limit is reported after work has waited for it.
	bottleneckLifetime = 2 * time.Second
)

// Throttle is the limit of one job. It is safe for concurrent use.
type Throttle struct {
	cellLimiters []*CellLimiter
	// source and target are nil unless the job has two cells.
	source, target *CellLimiter
	limiter        *rate.Limiter

	mutex         sync.Mutex
	limits        *cellshiftv1.Limits
	deadline      deadlinePlan
	activeStreams int
	// streamCounts divides activeStreams by their kind.
	streamCounts map[streamKind]int
	// operatorLimit is the operator's limit for which work last waited, at operatorLimitTime.
	operatorLimit     cellshiftv1.Bottleneck
	operatorLimitTime time.Time
	changed           chan struct{}
}

// streamKind says which limits apply to a stream.
type streamKind struct {
	isCopy bool
	// onlyCell is nil if the stream works on all of the job's cells.
	onlyCell *CellLimiter
}

func (kind streamKind) usesCell(cell *CellLimiter) bool {
	return kind.onlyCell == nil || kind.onlyCell == cell
}

// New returns a throttle for bulk work on the cellLimiters' cells. Of two, the first is the source.
func New(limits *cellshiftv1.Limits, cellLimiters ...*CellLimiter) *Throttle {
	throttle := &Throttle{limiter: rate.NewLimiter(rate.Inf, burstBytes), streamCounts: map[streamKind]int{}, changed: make(chan struct{})}
	if len(cellLimiters) == 2 {
		throttle.source, throttle.target = cellLimiters[0], cellLimiters[1]
	}
	// One order for all jobs prevents a deadlock between moves in opposite directions.
	throttle.cellLimiters = slices.SortedFunc(slices.Values(cellLimiters), func(left, right *CellLimiter) int { return cmp.Compare(left.name, right.name) })
	throttle.SetLimits(limits)
	for _, cell := range throttle.getAdaptiveLimiters() {
		cell.StartControlLoop() // The routers start to report while the job prepares.
	}
	return throttle
}

// SetLimits applies the operator's limits, also to streams in progress.
func (throttle *Throttle) SetLimits(limits *cellshiftv1.Limits) {
	var deadline time.Time
	if limits.GetDeadline().GetSeconds() != 0 && !limits.GetUnthrottled() {
		deadline = limits.GetDeadline().AsTime()
	}
	throttle.updateState(func() {
		throttle.limits = limits
		throttle.deadline.setDeadline(deadline, time.Now())
		throttle.updateRate()
	})
}

// SetRemainingBytes reports what the job has yet to copy, from which its deadline sets its rate.
func (throttle *Throttle) SetRemainingBytes(byteCount int64) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	throttle.deadline.remainingBytes = byteCount
	throttle.updateRate()
}

// updateRate requires throttle.mutex.
func (throttle *Throttle) updateRate() {
	maxRate, deadlineRate := rate.Limit(throttle.limits.GetMaxBytesPerSecond()), rate.Limit(throttle.deadline.getRate(time.Now()))
	throttle.limiter.SetLimit(min(cmp.Or(maxRate, rate.Inf), cmp.Or(deadlineRate, rate.Inf)))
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

// IsLimited reports whether a cell's clients or standbys limit the job. It is for a long statement, which must pace itself.
func (throttle *Throttle) IsLimited() bool {
	return slices.ContainsFunc(throttle.getAdaptiveLimiters(), (*CellLimiter).isLimited)
}

// ReportActivity keeps the cells' control loops, and so their flushes, running during such a statement. Call it every second.
func (throttle *Throttle) ReportActivity() { throttle.useAdaptiveLimiters() }

// useAdaptiveLimiters is getAdaptiveLimiters for work. It renews the job's demand on each cell.
func (throttle *Throttle) useAdaptiveLimiters() []*CellLimiter {
	throttle.mutex.Lock()
	requiredRate, remainingBytes := min(throttle.deadline.getRate(time.Now()), float64(throttle.limiter.Limit())), throttle.deadline.remainingBytes
	throttle.mutex.Unlock()
	cellLimiters := throttle.getAdaptiveLimiters()
	for _, cell := range cellLimiters {
		requiredBudget := min(maxDeadlineBudget, requiredRate/budgetBytesPerSecond*(throttle.getCost(cell, true)+verificationFactor-1))
		cell.setDemand(throttle, demand{requiredBudget: requiredBudget, remainingBytes: remainingBytes, isSource: cell == throttle.source, isTarget: cell == throttle.target})
	}
	return cellLimiters
}

// Status describes a job's bulk work.
type Status struct {
	StreamCount    int
	Bottleneck     cellshiftv1.Bottleneck
	BottleneckCell domain.CellName
	// Reason is empty unless the bottleneck is a cell's budget.
	Reason string
}

// GetStatus returns the number of running streams, and what limits them.
func (throttle *Throttle) GetStatus() Status {
	throttle.mutex.Lock()
	status := Status{StreamCount: throttle.activeStreams}
	if time.Since(throttle.operatorLimitTime) < bottleneckLifetime {
		status.Bottleneck = throttle.operatorLimit
	}
	throttle.mutex.Unlock()
	for _, cell := range throttle.getAdaptiveLimiters() {
		// A standby's lag is reported first, since the operator may have to repair the standby.
		latest := cell.getStatus()
		if status.StreamCount > 0 && latest.Bottleneck > status.Bottleneck {
			latest.StreamCount = status.StreamCount
			status = latest
		}
	}
	return status
}

// recordOperatorLimit requires throttle.mutex.
func (throttle *Throttle) recordOperatorLimit(limit cellshiftv1.Bottleneck) {
	if limit == cellshiftv1.Bottleneck_BOTTLENECK_MAX_RATE || limit == throttle.operatorLimit || time.Since(throttle.operatorLimitTime) > bottleneckLifetime {
		throttle.operatorLimit, throttle.operatorLimitTime = limit, time.Now()
	}
}

// getCost returns the share of a whole stream that one stream takes from cell.
func (throttle *Throttle) getCost(cell *CellLimiter, isCopy bool) float64 {
	if isCopy && cell == throttle.source {
		return copySourceCost
	}
	return 1
}

// getBusyFraction returns the share of cell's stream limit that one stream takes.
func (throttle *Throttle) getBusyFraction(cell *CellLimiter, isCopy bool) float64 {
	if isCopy {
		return copyBusyFraction * throttle.getCost(cell, true)
	}
	return 1
}

// Pace blocks until byteCount written bytes fit the rate limits.
func (throttle *Throttle) Pace(ctx context.Context, byteCount int) error {
	return throttle.paceBytes(ctx, byteCount, 0)
}

// PaceWrite follows a stream that began at start and has written byteCount bytes. It charges the greater of its time and its bytes.
func (throttle *Throttle) PaceWrite(ctx context.Context, start time.Time, byteCount int) error {
	chargedTime := getChargedTime(start)
	if err := throttle.chargeTime(ctx, chargedTime, nil); err != nil {
		return err
	}
	return throttle.paceBytes(ctx, byteCount, chargedTime)
}

// paceBytes deducts chargedTime from the charge for byteCount.
func (throttle *Throttle) paceBytes(ctx context.Context, byteCount int, chargedTime time.Duration) error {
	if err := throttle.waitForCutovers(ctx); err != nil {
		return err
	}
	for byteCount > 0 {
		// A wait in progress ignores a new limit, so each covers the bytes of at most one second.
		stepBytes := min(byteCount, int(min(burstBytes, math.Ceil(float64(throttle.limiter.Limit())))))
		byteCount -= stepBytes
		if !throttle.limiter.AllowN(time.Now(), stepBytes) {
			throttle.mutex.Lock()
			if throttle.limiter.Limit() == rate.Limit(throttle.limits.GetMaxBytesPerSecond()) {
				throttle.recordOperatorLimit(cellshiftv1.Bottleneck_BOTTLENECK_MAX_RATE)
			}
			throttle.mutex.Unlock()
			if err := throttle.limiter.WaitN(ctx, stepBytes); err != nil {
				return err
			}
		}
		stepTime := time.Duration(stepBytes) * time.Second / budgetBytesPerSecond
		if err := throttle.chargeCellLimiters(ctx, max(0, stepTime-chargedTime), true, nil); err != nil {
			return err
		}
		chargedTime = max(0, chargedTime-stepTime)
	}
	return nil
}

// PaceRead blocks until a stream that began at start, and wrote nothing, fits the cells' budgets.
func (throttle *Throttle) PaceRead(ctx context.Context, start time.Time) error {
	return throttle.chargeTime(ctx, getChargedTime(start), nil)
}

func getChargedTime(start time.Time) time.Duration {
	return max(0, min(time.Since(start), maxChargedTime)-roundTripTime)
}

func (throttle *Throttle) chargeTime(ctx context.Context, chargedTime time.Duration, onlyCell *CellLimiter) error {
	// A wait in progress ignores a new budget, so a long read is charged in steps.
	for remaining := chargedTime; remaining > 0; remaining -= roundTripTime {
		if err := throttle.chargeCellLimiters(ctx, min(remaining, roundTripTime), false, onlyCell); err != nil {
			return err
		}
	}
	return nil
}

// chargeCellLimiters charges busyTime of one stream to onlyCell, or to every cell if that is nil, and waits for the slowest.
func (throttle *Throttle) chargeCellLimiters(ctx context.Context, busyTime time.Duration, isWrite bool, onlyCell *CellLimiter) error {
	var delay, maxDebt time.Duration
	if !isWrite {
		maxDebt = maxReadDebt
	}
	for _, cell := range throttle.useAdaptiveLimiters() {
		if onlyCell == nil || cell == onlyCell {
			delay = max(delay, cell.addCharge(time.Duration(throttle.getCost(cell, isWrite)*float64(busyTime)), maxDebt, isWrite))
		}
	}
	if delay <= 0 {
		return context.Cause(ctx)
	}
	return pg.Sleep(ctx, delay)
}

// tryStartStream counts one more stream if the limits allow it.
func (throttle *Throttle) tryStartStream(kind streamKind) (isStarted bool, changed <-chan struct{}) {
	cellLimiters := throttle.useAdaptiveLimiters()
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if throttle.activeStreams >= int(cmp.Or(throttle.limits.GetMaxStreams(), DefaultStreams)) {
		throttle.recordOperatorLimit(cellshiftv1.Bottleneck_BOTTLENECK_MAX_STREAMS)
		return false, throttle.changed
	}
	isRefused := func(cell *CellLimiter) bool {
		// Copies and reads have separate limits, because the copies are paced and the reads are not.
		streamCount := throttle.streamCounts[streamKind{isCopy: kind.isCopy}] + throttle.streamCounts[streamKind{isCopy: kind.isCopy, onlyCell: cell}]
		return kind.usesCell(cell) && !cell.allowsStream(float64(streamCount)*throttle.getBusyFraction(cell, kind.isCopy))
	}
	if float64(throttle.activeStreams) >= 1+math.Ceil(float64(throttle.limiter.Limit())/streamBytesPerSecond) {
		return false, throttle.changed
	}
	// Each kind may have one stream. Otherwise the reads of one cell would starve those that need both.
	if throttle.streamCounts[kind] > 0 && slices.ContainsFunc(cellLimiters, isRefused) {
		return false, throttle.changed
	}
	throttle.addStreams(1, kind)
	return true, throttle.changed
}

// addStreams requires throttle.mutex.
func (throttle *Throttle) addStreams(delta int, kind streamKind) {
	previous := throttle.activeStreams
	throttle.activeStreams += delta
	throttle.streamCounts[kind] += delta
	for _, cell := range throttle.cellLimiters {
		cell.activeJobs.Add(int64(min(throttle.activeStreams, 1) - min(previous, 1)))
	}
}

// startStream waits for permission to run one stream, which lasts until end is called.
func (throttle *Throttle) startStream(ctx context.Context, kind streamKind) (end func(), err error) {
	for isStarted, changed := throttle.tryStartStream(kind); !isStarted; isStarted, changed = throttle.tryStartStream(kind) {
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
		throttle.updateState(func() { throttle.addStreams(-1, kind) })
	}
	for _, cell := range throttle.cellLimiters {
		if err := cell.streams.Acquire(ctx, 1); err != nil {
			end()
			return nil, context.Cause(ctx)
		}
		releases = append(releases, func() { cell.streams.Release(1) })
	}
	for _, cell := range throttle.getAdaptiveLimiters() {
		if !kind.usesCell(cell) {
			continue
		}
		release, err := cell.admitStream(ctx, throttle.getBusyFraction(cell, kind.isCopy))
		if err != nil {
			end()
			return nil, err
		}
		releases = append(releases, release)
	}
	if err := throttle.waitForCutovers(ctx); err != nil {
		end()
		return nil, err
	}
	return end, nil
}

// RunRead runs read as one stream, and charges its duration.
func (throttle *Throttle) RunRead(ctx context.Context, read func() error) error {
	return throttle.runRead(ctx, read, nil)
}

// RunSourceRead is RunRead for a read that costs the target little or nothing.
func (throttle *Throttle) RunSourceRead(ctx context.Context, read func() error) error {
	return throttle.runRead(ctx, read, throttle.source)
}

// RunTargetRead is RunRead for a read of the target alone.
func (throttle *Throttle) RunTargetRead(ctx context.Context, read func() error) error {
	return throttle.runRead(ctx, read, throttle.target)
}

func (throttle *Throttle) runRead(ctx context.Context, read func() error, onlyCell *CellLimiter) error {
	end, err := throttle.startStream(ctx, streamKind{onlyCell: onlyCell})
	if err != nil {
		return err
	}
	defer end()
	start := time.Now()
	if err := read(); err != nil {
		return err
	}
	return throttle.chargeTime(ctx, getChargedTime(start), onlyCell)
}

// Group runs streams under a throttle, and cancels all of them at the first error.
// One goroutine starts its streams.
type Group struct {
	throttle *Throttle
	group    *errgroup.Group
	isCopy   bool
	// endAcquired ends the stream of the latest Acquire.
	endAcquired func()
}

// NewGroup returns a group and the context for its streams.
func (throttle *Throttle) NewGroup(ctx context.Context) (*Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return &Group{throttle: throttle, group: group}, ctx
}

// NewCopyGroup is NewGroup for streams that copy rows from the source to the target, and call Pace.
func (throttle *Throttle) NewCopyGroup(ctx context.Context) (*Group, context.Context) {
	group, ctx := throttle.NewGroup(ctx)
	group.isCopy = true
	return group, ctx
}

// Acquire waits for permission to run one stream. Exactly one call of Go must follow.
func (group *Group) Acquire(ctx context.Context) (err error) {
	group.endAcquired, err = group.throttle.startStream(ctx, streamKind{isCopy: group.isCopy})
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
