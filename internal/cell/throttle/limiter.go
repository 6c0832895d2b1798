package throttle

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/latency"
)

const (
	// A stream occupies its share of admissionWeight for at most admissionTimeout, which bounds
	// the delay that a blocked or paced stream causes for other jobs.
	admissionWeight  = 1 << 20
	admissionTimeout = 200 * time.Millisecond
	// maxUnusedTime is how long an unused budget stays available. The work that catches up is a burst of WAL.
	maxUnusedTime = 10 * time.Millisecond
	// demandLifetime is how long a job's demand counts after its last charge.
	demandLifetime = 5 * time.Second
)

// CellLimiter holds the bulk work of all of a mover's jobs on one cell to a budget.
type CellLimiter struct {
	// Latencies receives the routers' measurements while IsObserved.
	Latencies latency.Receiver

	name    domain.CellName
	pool    *pg.Pool
	streams *semaphore.Weighted
	// admissions holds the short streams of all jobs to the budget, in order of arrival.
	admissions *semaphore.Weighted
	maxBudget  float64

	// activeJobs counts the throttles that have a stream.
	activeJobs atomic.Int64
	// needsFlush is true while the cell has FlushFunction, and answers the control loop.
	needsFlush atomic.Bool
	// pagesPerSecond is the latest result of getPagesPerSecond, or 0.
	pagesPerSecond atomic.Int64
	yield          yieldState

	mutex     sync.Mutex
	isRunning bool
	lastUse   time.Time
	budget    float64
	// status describes the budget, for which work last waited at waitTime.
	status   Status
	waitTime time.Time
	// paidUntil is when the budget will have covered all charges so far.
	paidUntil time.Time
	// unusedTime is the recent time in which the budget covered no charge. It is kept for work that is charged at its end.
	unusedTime time.Duration
	// chargedTime and hasWrites describe the current window.
	chargedTime time.Duration
	hasWrites   bool
	demands     map[*Throttle]demand
}

// demand is what one job needs from a cell.
type demand struct {
	requiredBudget float64
	remainingBytes int64
	// Both are false for a job on one cell.
	isSource, isTarget bool
	updateTime         time.Time
}

// NewCellLimiter returns a limiter that probes through pool and allows streamCount streams.
func NewCellLimiter(name domain.CellName, pool *pg.Pool, streamCount int64) *CellLimiter {
	return &CellLimiter{
		name: name, pool: pool, streams: semaphore.NewWeighted(streamCount), maxBudget: float64(streamCount),
		admissions: semaphore.NewWeighted(admissionWeight), budget: initialBudget, demands: map[*Throttle]demand{},
	}
}

// GetName returns the name of the cell.
func (cell *CellLimiter) GetName() domain.CellName { return cell.name }

// getStreamLimit returns how many streams may be busy at once. The initial budget has those of the
// default, because the charges limit it, and a small move is over before it rises.
func (cell *CellLimiter) getStreamLimit() float64 {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	if cell.budget < initialBudget {
		return cell.budget
	}
	return max(cell.budget, defaultBudget)
}

// isLimited reports whether the cell's clients or standbys limit the budget.
func (cell *CellLimiter) isLimited() bool { return cell.getStreamLimit() < cell.maxBudget }

// getStatus returns the zero value unless the budget is limiting the bulk work, or a standby lags.
func (cell *CellLimiter) getStatus() Status {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	if time.Since(cell.waitTime) > bottleneckLifetime && cell.status.Bottleneck != cellshiftv1.Bottleneck_BOTTLENECK_STANDBY_LAG {
		return Status{}
	}
	return cell.status
}

func (cell *CellLimiter) setBudget(budget float64, status Status) {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	cell.budget, cell.status = budget, status
}

func (cell *CellLimiter) setDemand(job *Throttle, current demand) {
	cell.StartControlLoop()
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	current.updateTime = time.Now()
	cell.demands[job] = current
}

func (cell *CellLimiter) isSource() bool {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	for _, current := range cell.demands {
		if current.isSource {
			return true
		}
	}
	return false
}

// takeUsage adds the charges of the time elapsed since the last call, and the jobs' demands, to observed.
func (cell *CellLimiter) takeUsage(observed *window, elapsed time.Duration) {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	observed.chargedBudget, observed.hasWrites = cell.chargedTime.Seconds()/elapsed.Seconds(), cell.hasWrites
	cell.chargedTime, cell.hasWrites = 0, false
	if observed.chargedBudget == 0 && cell.activeJobs.Load() > 0 {
		// The streams wait for an earlier charge, or run a statement that is charged at its end.
		observed.chargedBudget = minCorrectedBudget
	}
	observed.isSource, observed.lacksCopy = len(cell.demands) > 0, true
	for job, current := range cell.demands {
		observed.isSource = observed.isSource && current.isSource
		observed.lacksCopy = observed.lacksCopy && !current.isTarget
		observed.requiredBudget += current.requiredBudget
		observed.remainingBytes += current.remainingBytes
		if time.Since(current.updateTime) > demandLifetime {
			delete(cell.demands, job)
		}
	}
}

// allowsStream reports whether a job whose streams have jobCost may start another one. Every
// job may have one, so that a job that is stuck or slow delays no other.
func (cell *CellLimiter) allowsStream(jobCost float64) bool {
	return jobCost*float64(cell.activeJobs.Load()) < cell.getStreamLimit()
}

// admitStream waits until fewer streams than the limit have started within admissionTimeout and still run.
func (cell *CellLimiter) admitStream(ctx context.Context, streamCost float64) (release func(), err error) {
	weight := int64(admissionWeight / math.Ceil(cell.getStreamLimit()/streamCost))
	if err := cell.admissions.Acquire(ctx, weight); err != nil {
		return nil, context.Cause(ctx)
	}
	timer := time.AfterFunc(admissionTimeout, func() { cell.admissions.Release(weight) })
	return func() {
		if timer.Stop() {
			cell.admissions.Release(weight)
		}
	}, nil
}

// pauseWork delays the next charge until pause has elapsed.
func (cell *CellLimiter) pauseWork(pause time.Duration) {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	if end := time.Now().Add(pause); end.After(cell.paidUntil) {
		cell.paidUntil = end
	}
}

// addCharge charges busyTime of one stream, and returns how long the budget needs to cover all charges beyond maxDebt.
// Only a write is charged in advance. Other work has already run, and is first covered by the time that was unused meanwhile.
func (cell *CellLimiter) addCharge(busyTime, maxDebt time.Duration, isWrite bool) (delay time.Duration) {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	now := time.Now()
	cell.chargedTime, cell.hasWrites = cell.chargedTime+busyTime, cell.hasWrites || isWrite
	delay = time.Duration(float64(busyTime) / cell.budget)
	if !cell.paidUntil.IsZero() {
		cell.unusedTime = min(maxChargedTime, cell.unusedTime+max(0, now.Sub(cell.paidUntil)-maxUnusedTime))
	}
	if !isWrite {
		coveredTime := min(delay, busyTime, cell.unusedTime)
		delay, cell.unusedTime = delay-coveredTime, cell.unusedTime-coveredTime
	}
	delay += max(cell.paidUntil.Sub(now), -maxUnusedTime)
	cell.paidUntil = now.Add(delay)
	if delay > maxDebt {
		cell.waitTime = now
	}
	return delay - maxDebt
}
