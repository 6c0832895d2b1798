package throttle

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/domain"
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
	// baseline overlaps a preflight, so the first pause comes sooner.
	calibrationInterval   = 10 * time.Second
	firstCalibrationDelay = 2500 * time.Millisecond
	// calibrationSettleTime lets the statements in flight finish.
	calibrationSettleTime = 80 * time.Millisecond
	calibrationPeriod     = 320 * time.Millisecond
	baselineSampleCount   = 300
	minimumSampleCount    = 20
	idleTimeout           = 2 * time.Second
)

// Governor adapts the bulk work of all of a mover's jobs on one cell to the latency that
// the cell's other clients see, and to its standbys' lag.
type Governor struct {
	name      domain.CellName
	pool      *cell.Pool
	streams   *semaphore.Weighted
	maxBudget float64
	limiter   *rate.Limiter

	// activeJobs counts the throttles that have a stream.
	activeJobs atomic.Int64
	// isLimiting is set when bulk work has had to wait for the budget.
	isLimiting atomic.Bool
	// calibrationEnded is closed when the latest pause of bulk work has ended.
	calibrationEnded atomic.Pointer[chan struct{}]

	mutex     sync.Mutex
	isRunning bool
	lastUse   time.Time
	budget    float64
	reason    string

	// These fields belong to the control loop. baseline holds the latest latencies without bulk work.
	baseline        []time.Duration
	isCalibrated    bool
	wasSlow         bool
	nextCalibration time.Time
}

// NewGovernor returns a governor that probes through pool and allows streamCount streams.
func NewGovernor(name domain.CellName, pool *cell.Pool, streamCount int64) *Governor {
	return &Governor{
		name: name, pool: pool, streams: semaphore.NewWeighted(streamCount), maxBudget: float64(streamCount),
		budget: initialBudget, limiter: rate.NewLimiter(initialBudget*budgetBytesPerSecond, burstBytes),
	}
}

// startControlLoop keeps the control loop running. The loop ends by itself when the cell has no bulk work.
func (governor *Governor) startControlLoop() {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	governor.lastUse = time.Now()
	if !governor.isRunning {
		governor.isRunning = true
		go governor.runControlLoop()
	}
}

func (governor *Governor) shouldStop() bool {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	governor.isRunning = time.Since(governor.lastUse) < idleTimeout
	return !governor.isRunning
}

// getBudget also returns why the budget was reduced, if the last window reduced it.
func (governor *Governor) getBudget() (budget float64, reason string) {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	return governor.budget, governor.reason
}

// allowsStream reports whether a job with streamCount streams may start another one. Every
// job may have one, so that a job that is stuck or slow delays no other.
func (governor *Governor) allowsStream(streamCount int) bool {
	governor.startControlLoop()
	budget, _ := governor.getBudget()
	if float64(streamCount)*float64(governor.activeJobs.Load()) < budget {
		return true
	}
	governor.isLimiting.Store(true)
	return false
}

func (governor *Governor) waitForCalibration() {
	if ended := governor.calibrationEnded.Load(); ended != nil {
		<-*ended
	}
}

func (governor *Governor) waitForBytes(ctx context.Context, byteCount int) error {
	governor.startControlLoop()
	governor.waitForCalibration()
	if governor.limiter.AllowN(time.Now(), byteCount) {
		return nil
	}
	governor.isLimiting.Store(true)
	return governor.limiter.WaitN(ctx, byteCount)
}

func (governor *Governor) runControlLoop() {
	governor.isCalibrated, governor.nextCalibration = false, time.Now().Add(firstCalibrationDelay)
	for !governor.shouldStop() {
		if err := governor.observeWindow(); err != nil {
			// The jobs detect a failed cell themselves; until then the budget stays.
			slog.Debug("throttle probe failed", "cell", governor.name, "error", err)
			time.Sleep(controlWindow)
		}
	}
}

// observeWindow probes the cell for one window, adjusts the budget, and calibrates if that is due.
func (governor *Governor) observeWindow() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*controlWindow)
	defer cancel()
	var latencies []time.Duration
	err := measureCommits(ctx, governor.pool, controlWindow, func(latency time.Duration) {
		if governor.activeJobs.Load() == 0 {
			governor.addBaselineSample(latency)
		} else {
			latencies = append(latencies, latency)
		}
	})
	if err != nil {
		return err
	}
	load, err := readLoad(ctx, governor.pool)
	if err != nil || len(latencies) == 0 {
		return err
	}
	governor.adjustBudget(load, getQuantile(latencies))
	if load.hasClients && time.Now().After(governor.nextCalibration) {
		return governor.calibrateBaseline(ctx)
	}
	return nil
}

// adjustBudget lowers the budget by a quarter on overload, and raises it by a tenth if it was the limit.
// One slow window only stops the increase: on a noisy host it occurs without any bulk work.
func (governor *Governor) adjustBudget(load load, latency time.Duration) {
	budget, _ := governor.getBudget()
	baseline, wasLimiting, reason := getQuantile(governor.baseline), governor.isLimiting.Swap(false), ""
	isSlow := load.hasClients && len(governor.baseline) >= minimumSampleCount && float64(latency) > latencyTolerance*float64(baseline)+float64(latencySlack)
	wasSlow := governor.wasSlow
	governor.wasSlow = isSlow
	switch {
	case load.standbyLag > maxStandbyLag:
		reason = fmt.Sprintf("a standby of %s, which is %s behind", governor.name, load.standbyLag.Round(time.Millisecond))
	case isSlow && wasSlow:
		reason = fmt.Sprintf("the commit latency of %s, which rose from %s to %s", governor.name, baseline.Round(time.Microsecond), latency.Round(time.Microsecond))
	}
	switch {
	case reason != "":
		budget, reason = max(minimumBudget, 0.75*budget), "the throttle, to protect "+reason
	case wasLimiting && !load.hasClients:
		budget *= 4
	case wasLimiting && !isSlow:
		budget *= 1.1
	}
	budget = min(budget, governor.maxBudget)
	governor.limiter.SetLimit(rate.Limit(budget * budgetBytesPerSecond))
	governor.mutex.Lock()
	governor.budget, governor.reason = budget, reason
	governor.mutex.Unlock()
	slog.Debug("throttle adjusted", "cell", governor.name, "budget", budget, "latency", latency, "baseline", baseline)
}

// calibrateBaseline pauses the bulk work and measures the latency without it.
func (governor *Governor) calibrateBaseline(ctx context.Context) error {
	ended := make(chan struct{})
	governor.calibrationEnded.Store(&ended)
	defer close(ended)
	if !governor.isCalibrated {
		governor.baseline = nil
	}
	governor.isCalibrated, governor.nextCalibration = true, time.Now().Add(calibrationInterval)
	time.Sleep(calibrationSettleTime)
	return measureCommits(ctx, governor.pool, calibrationPeriod, governor.addBaselineSample)
}

func (governor *Governor) addBaselineSample(latency time.Duration) {
	governor.baseline = append(governor.baseline[max(0, len(governor.baseline)+1-baselineSampleCount):], latency)
}

func getQuantile(samples []time.Duration) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(samples))[int(latencyQuantile*float64(len(samples)))]
}
