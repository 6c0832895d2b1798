package throttle

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/latency"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// A cell's budget is a number of busy streams, about one core each. Each of them may write
	// budgetBytesPerSecond, so that a fraction of a stream, and more jobs than streams, are limited as well.
	budgetBytesPerSecond = 32 << 20
	// A stream occupies its share of admissionWeight for at most admissionTimeout, which bounds
	// the delay that a blocked or paced stream causes for other jobs.
	admissionWeight  = 1 << 20
	admissionTimeout = 200 * time.Millisecond
	// saturatedFraction is the share of the allowed bytes above which the budget counts as the limit.
	saturatedFraction = 0.7
)

// CellLimiter holds the bulk work of all of a mover's jobs on one cell to a budget, which
// follows the latency that the cell's other clients see, and its standbys' lag.
type CellLimiter struct {
	// Latencies receives the routers' measurements while IsObserved.
	Latencies latency.Receiver

	name    domain.CellName
	pool    *pg.Pool
	streams *semaphore.Weighted
	// admissions holds the short streams of all jobs to the budget, in order of arrival.
	admissions *semaphore.Weighted
	maxBudget  float64
	limiter    *rate.Limiter

	// activeJobs counts the throttles that have a stream.
	activeJobs atomic.Int64
	// isLimiting is set when a stream has had to wait for the budget.
	isLimiting atomic.Bool
	// chargedBytes counts the bytes that were charged in the current window.
	chargedBytes atomic.Int64

	mutex     sync.Mutex
	isRunning bool
	lastUse   time.Time
	decision  decision
	// streamCost is that of the streams of all jobs, and peakStreamCost its maximum in the current window.
	streamCost, peakStreamCost float64
}

// NewCellLimiter returns a limiter that probes through pool and allows streamCount streams.
func NewCellLimiter(name domain.CellName, pool *pg.Pool, streamCount int64) *CellLimiter {
	return &CellLimiter{
		name: name, pool: pool, streams: semaphore.NewWeighted(streamCount), maxBudget: float64(streamCount),
		admissions: semaphore.NewWeighted(admissionWeight),
		decision:   decision{budget: initialBudget}, limiter: rate.NewLimiter(initialBudget*budgetBytesPerSecond, burstBytes),
	}
}

// GetName returns the name of the cell.
func (cell *CellLimiter) GetName() domain.CellName { return cell.name }

func (cell *CellLimiter) getDecision() decision {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	return cell.decision
}

func (cell *CellLimiter) setDecision(next decision) {
	cell.limiter.SetLimit(rate.Limit(next.budget * budgetBytesPerSecond))
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	cell.decision = next
}

func (cell *CellLimiter) addStreamCost(delta float64) {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	cell.streamCost += delta
	cell.peakStreamCost = max(cell.peakStreamCost, cell.streamCost)
}

// takeUsage returns how much of the budget was used in the duration since the last call, and whether it was the limit.
func (cell *CellLimiter) takeUsage(duration time.Duration) (usedBudget float64, wasLimiting bool) {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	chargedBudget := float64(cell.chargedBytes.Swap(0)) / budgetBytesPerSecond / duration.Seconds()
	usedBudget = min(cell.decision.budget, max(cell.peakStreamCost, chargedBudget))
	wasLimiting = cell.isLimiting.Swap(false) || chargedBudget > saturatedFraction*cell.decision.budget
	cell.peakStreamCost = cell.streamCost
	if wasLimiting {
		usedBudget = cell.decision.budget
	}
	return usedBudget, wasLimiting
}

// allowsStream reports whether a job whose streams have jobCost may start another one. Every
// job may have one, so that a job that is stuck or slow delays no other.
func (cell *CellLimiter) allowsStream(jobCost float64) bool {
	cell.StartControlLoop()
	if jobCost*float64(cell.activeJobs.Load()) < cell.getDecision().budget {
		return true
	}
	cell.isLimiting.Store(true)
	return false
}

// admitStream waits until fewer streams than the budget have started within admissionTimeout and still run.
func (cell *CellLimiter) admitStream(ctx context.Context, streamCost float64) (release func(), err error) {
	weight := int64(admissionWeight / math.Ceil(cell.getDecision().budget/streamCost))
	if !cell.admissions.TryAcquire(weight) {
		cell.isLimiting.Store(true)
		if err := cell.admissions.Acquire(ctx, weight); err != nil {
			return nil, context.Cause(ctx)
		}
	}
	timer := time.AfterFunc(admissionTimeout, func() { cell.admissions.Release(weight) })
	return func() {
		if timer.Stop() {
			cell.admissions.Release(weight)
		}
	}, nil
}

func (cell *CellLimiter) waitForBytes(ctx context.Context, byteCount int) error {
	cell.StartControlLoop()
	cell.chargedBytes.Add(int64(byteCount))
	return cell.limiter.WaitN(ctx, byteCount)
}
