package throttle

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// A cell's budget is a number of streams. Each of them may write budgetBytesPerSecond, so
	// that a fraction of a stream, and more jobs than streams, are limited as well.
	budgetBytesPerSecond = 32 << 20
	initialBudget        = 4
	// minimumBudget lets a move finish even if something else slows the cell.
	minimumBudget = 0.25
	// latencyTolerance and latencySlack bound the rise of the probe's latency over its baseline.
	latencyTolerance = 1.2
	latencySlack     = 100 * time.Microsecond
	latencyQuantile  = 0.9
	maxStandbyLag    = 500 * time.Millisecond
	controlWindow    = 500 * time.Millisecond
	// Bulk work stops once in every calibrationInterval, to measure the baseline. The first
	// baseline overlaps the job's start, so the first pause comes sooner.
	calibrationInterval   = 10 * time.Second
	firstCalibrationDelay = 2500 * time.Millisecond
	// calibrationSettleTime lets the statements in flight finish, and their WAL reach the disk.
	calibrationSettleTime = 80 * time.Millisecond
	calibrationPeriod     = 320 * time.Millisecond
	baselineCount         = 5
	minimumSampleCount    = 15
	// The baseline is at most the median of any windowGroupSize consecutive windows among the latest windowCount.
	windowGroupSize = 7
	windowCount     = 60
	// A stream occupies its share of admissionWeight for at most admissionTimeout, which bounds
	// the delay that a blocked or paced stream causes for other jobs.
	admissionWeight  = 1 << 20
	admissionTimeout = 200 * time.Millisecond
	idleTimeout      = 2 * time.Second
)

// CellLimiter adapts the bulk work of all of a mover's jobs on one cell to the latency that
// the cell's other clients see, and to its standbys' lag.
type CellLimiter struct {
	name    domain.CellName
	pool    *pg.Pool
	streams *semaphore.Weighted
	// admissions holds the short streams of all jobs to the budget, in order of arrival.
	admissions *semaphore.Weighted
	maxBudget  float64
	limiter    *rate.Limiter

	// activeJobs counts the throttles that have a stream.
	activeJobs atomic.Int64
	// streamCount counts the streams of all jobs, and peakStreamCount is its maximum in the current window.
	streamCount, peakStreamCount atomic.Int64
	// isLimiting is set when bulk work has had to wait for the budget.
	isLimiting atomic.Bool
	// calibrationEnded is closed when the latest pause of bulk work has ended.
	calibrationEnded atomic.Pointer[chan struct{}]

	mutex     sync.Mutex
	isRunning bool
	lastUse   time.Time
	budget    float64
	reason    string

	// These fields belong to the control loop. baselines has the latency of each recent period without bulk work.
	baselines []time.Duration
	// windows has the latency of each recent window with bulk work.
	windows         []time.Duration
	isCalibrated    bool
	wasSlow         bool
	nextCalibration time.Time
}

// NewCellLimiter returns a limiter that probes through pool and allows streamCount streams.
func NewCellLimiter(name domain.CellName, pool *pg.Pool, streamCount int64) *CellLimiter {
	return &CellLimiter{
		name: name, pool: pool, streams: semaphore.NewWeighted(streamCount), maxBudget: float64(streamCount),
		admissions: semaphore.NewWeighted(admissionWeight),
		budget:     initialBudget, limiter: rate.NewLimiter(initialBudget*budgetBytesPerSecond, burstBytes),
	}
}

// StartControlLoop keeps the control loop running. The loop ends by itself when the cell has no bulk work.
func (cell *CellLimiter) StartControlLoop() {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	cell.lastUse = time.Now()
	if !cell.isRunning {
		cell.isRunning = true
		go cell.runControlLoop()
	}
}

func (cell *CellLimiter) shouldStop() bool {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	cell.isRunning = time.Since(cell.lastUse) < idleTimeout
	return !cell.isRunning
}

// getBudget also returns why the budget was reduced, if the last window reduced it.
func (cell *CellLimiter) getBudget() (budget float64, reason string) {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	return cell.budget, cell.reason
}

// allowsStream reports whether a job with streamCount streams may start another one. Every
// job may have one, so that a job that is stuck or slow delays no other.
func (cell *CellLimiter) allowsStream(streamCount int) bool {
	cell.StartControlLoop()
	budget, _ := cell.getBudget()
	if float64(streamCount)*float64(cell.activeJobs.Load()) < budget {
		return true
	}
	cell.isLimiting.Store(true)
	return false
}

// admitStream waits until fewer streams than the budget have started within admissionTimeout and still run.
func (cell *CellLimiter) admitStream(ctx context.Context) (release func(), err error) {
	budget, _ := cell.getBudget()
	weight := int64(admissionWeight / math.Ceil(budget))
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

func (cell *CellLimiter) waitForCalibration() {
	if ended := cell.calibrationEnded.Load(); ended != nil {
		<-*ended
	}
}

func (cell *CellLimiter) waitForBytes(ctx context.Context, byteCount int) error {
	cell.StartControlLoop()
	cell.waitForCalibration()
	if cell.limiter.AllowN(time.Now(), byteCount) {
		return nil
	}
	cell.isLimiting.Store(true)
	return cell.limiter.WaitN(ctx, byteCount)
}

func (cell *CellLimiter) runControlLoop() {
	cell.baselines, cell.windows = nil, nil
	cell.isCalibrated, cell.nextCalibration = false, time.Now().Add(firstCalibrationDelay)
	cell.wasSlow = true // Nothing has confirmed the budget yet, so one slow window lowers it.
	for !cell.shouldStop() {
		if err := cell.observeWindow(); err != nil {
			// The jobs detect a failed cell themselves; until then the budget stays.
			slog.Debug("throttle probe failed", "cell", cell.name, "error", err)
			time.Sleep(controlWindow)
		}
	}
}

// observeWindow probes the cell for one window, adjusts the budget, and calibrates if that is due.
func (cell *CellLimiter) observeWindow() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*controlWindow)
	defer cancel()
	var idleLatencies, latencies []time.Duration
	period := controlWindow
	if remaining := time.Until(cell.nextCalibration); remaining > 0 && remaining < 3*controlWindow/2 {
		period = remaining
	}
	err := measureCommits(ctx, cell.pool, period, func(latency time.Duration) {
		if cell.activeJobs.Load() == 0 {
			idleLatencies = append(idleLatencies, latency)
		} else {
			latencies = append(latencies, latency)
		}
	})
	if err != nil {
		return err
	}
	cell.addBaseline(idleLatencies)
	load, err := readLoad(ctx, cell.pool)
	if err != nil || len(latencies) < minimumSampleCount {
		return err
	}
	latency := getQuantile(latencies)
	cell.windows = appendBounded(cell.windows, latency, windowCount)
	cell.adjustBudget(load, latency)
	if load.hasClients && time.Now().After(cell.nextCalibration) {
		return cell.calibrateBaseline(ctx)
	}
	return nil
}

// adjustBudget lowers the budget on overload, and raises it by a tenth if it was the limit.
// One slow window only stops the increase: on a noisy host it occurs without any bulk work.
func (cell *CellLimiter) adjustBudget(load load, latency time.Duration) {
	budget, _ := cell.getBudget()
	usedBudget := min(budget, float64(max(1, cell.peakStreamCount.Swap(cell.streamCount.Load()))))
	baseline, wasLimiting, reason, reduction := cell.getBaseline(), cell.isLimiting.Swap(false), "", 0.75
	maxLatency := latencyTolerance*float64(baseline) + float64(latencySlack)
	isSlow := load.hasClients && baseline > 0 && float64(latency) > maxLatency
	wasSlow := cell.wasSlow
	cell.wasSlow = isSlow
	switch {
	case load.standbyLag > maxStandbyLag:
		reason = fmt.Sprintf("a standby of %s, which is %s behind", cell.name, load.standbyLag.Round(time.Millisecond))
	case isSlow && wasSlow:
		reduction = max(0.5, min(reduction, maxLatency/float64(latency)))
		reason = fmt.Sprintf("the commit latency of %s, which rose from %s to %s", cell.name, baseline.Round(time.Microsecond), latency.Round(time.Microsecond))
	}
	switch {
	case reason != "":
		budget, reason = max(minimumBudget, reduction*usedBudget), "the throttle, to protect "+reason
	case wasLimiting && !load.hasClients:
		budget *= 4
	case wasLimiting && !isSlow && baseline > 0:
		// Each job's start and cutover cause slow windows, so with several jobs the budget must recover sooner.
		budget += 0.1 * max(budget, min(initialBudget, float64(cell.activeJobs.Load()-1)))
	}
	budget = min(budget, cell.maxBudget)
	cell.limiter.SetLimit(rate.Limit(budget * budgetBytesPerSecond))
	cell.mutex.Lock()
	cell.budget, cell.reason = budget, reason
	cell.mutex.Unlock()
	slog.Debug("throttle adjusted", "cell", cell.name, "budget", budget, "latency", latency, "baseline", baseline)
}

// calibrateBaseline pauses the bulk work and measures the latency without it.
func (cell *CellLimiter) calibrateBaseline(ctx context.Context) error {
	ended := make(chan struct{})
	cell.calibrationEnded.Store(&ended)
	defer close(ended)
	if !cell.isCalibrated && len(cell.baselines) > 0 {
		cell.baselines = []time.Duration{slices.Min(cell.baselines)} // They overlapped the job's start.
	}
	cell.isCalibrated = true
	// Movers that share a cell pause together, as far as their clocks agree.
	cell.nextCalibration = time.Now().Add(time.Until(time.Now().Add(calibrationInterval).Round(calibrationInterval)))
	if err := measureCommits(ctx, cell.pool, calibrationSettleTime, func(time.Duration) {}); err != nil {
		return err
	}
	var latencies []time.Duration
	err := measureCommits(ctx, cell.pool, calibrationPeriod, func(latency time.Duration) { latencies = append(latencies, latency) })
	cell.addBaseline(latencies)
	return err
}

func (cell *CellLimiter) addBaseline(latencies []time.Duration) {
	if len(latencies) >= minimumSampleCount {
		cell.baselines = appendBounded(cell.baselines, getQuantile(latencies), baselineCount)
	}
}

// getBaseline returns 0 if there is none. Jobs start and cut over during pauses too, so
// a lower latency that has lasted under bulk work is the better estimate.
func (cell *CellLimiter) getBaseline() time.Duration {
	baseline := getLowerMedian(cell.baselines)
	for end := windowGroupSize; end <= len(cell.windows); end++ {
		baseline = min(baseline, getLowerMedian(cell.windows[end-windowGroupSize:end]))
	}
	return baseline
}

func appendBounded(samples []time.Duration, sample time.Duration, maxCount int) []time.Duration {
	return append(samples[max(0, len(samples)+1-maxCount):], sample)
}

func getLowerMedian(samples []time.Duration) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)/2]
}

func getQuantile(samples []time.Duration) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(samples))[int(latencyQuantile*float64(len(samples)))]
}
