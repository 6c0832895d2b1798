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

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/domain"
)

const (
	initialRate = 64 << 20
	// minimumRate lets a move finish even if something else slows the cell.
	minimumRate = 8 << 20
	// latencyTolerance and latencySlack bound the rise of the probe's latency over its baseline.
	latencyTolerance = 1.2
	latencySlack     = 100 * time.Microsecond
	latencyQuantile  = 0.9
	maxStandbyLag    = 500 * time.Millisecond
	controlWindow    = 500 * time.Millisecond
	// Bulk work stops for calibrationPause in every calibrationInterval, to measure the baseline.
	calibrationPause    = 300 * time.Millisecond
	calibrationInterval = 10 * time.Second
	baselineSampleCount = 300
	minimumSampleCount  = 20
	idleTimeout         = 2 * time.Second
)

// Governor adapts the bulk work of all of a mover's jobs on one cell to the latency that
// the cell's other clients see, and to its standbys' lag.
type Governor struct {
	name    domain.CellName
	pool    *cell.Pool
	streams *semaphore.Weighted
	limiter *rate.Limiter

	activeStreams, pacedBytes atomic.Int64
	// calibration is write-locked while bulk work must pause.
	calibration sync.RWMutex

	mutex     sync.Mutex
	isRunning bool
	lastUse   time.Time
	reason    string

	// baseline holds the latest latencies without bulk work. It belongs to the control loop.
	baseline       []time.Duration
	lastCalibrated time.Time
}

// NewGovernor returns a governor that probes through pool and allows streamCount streams.
func NewGovernor(name domain.CellName, pool *cell.Pool, streamCount int64) *Governor {
	return &Governor{name: name, pool: pool, streams: semaphore.NewWeighted(streamCount), limiter: rate.NewLimiter(initialRate, burstBytes)}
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

func (governor *Governor) getReason() string {
	governor.mutex.Lock()
	defer governor.mutex.Unlock()
	return governor.reason
}

func (governor *Governor) waitForBytes(ctx context.Context, byteCount int) error {
	governor.startControlLoop()
	governor.calibration.RLock()
	governor.pacedBytes.Add(int64(byteCount))
	governor.calibration.RUnlock()
	return governor.limiter.WaitN(ctx, byteCount)
}

func (governor *Governor) runControlLoop() {
	governor.lastCalibrated = time.Now()
	for !governor.shouldStop() {
		if err := governor.adjustRate(); err != nil {
			// The jobs detect a failed cell themselves; until then the rate stays.
			slog.Debug("throttle probe failed", "cell", governor.name, "error", err)
			time.Sleep(controlWindow)
		}
	}
}

// adjustRate observes one window and changes the rate: down by a quarter on overload, and up
// by a tenth if the rate was the limit.
func (governor *Governor) adjustRate() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*controlWindow)
	defer cancel()
	start, startBytes := time.Now(), governor.pacedBytes.Load()
	latencies, err := governor.measureLatencies(ctx, controlWindow, false)
	if err != nil {
		return err
	}
	throughput := float64(governor.pacedBytes.Load()-startBytes) / time.Since(start).Seconds()
	load, err := readLoad(ctx, governor.pool)
	if err != nil {
		return err
	}
	current, reason := float64(governor.limiter.Limit()), ""
	hasBaseline := len(governor.baseline) >= minimumSampleCount
	latency, baseline := getQuantile(latencies), getQuantile(governor.baseline)
	switch {
	case load.standbyLag > maxStandbyLag:
		reason = fmt.Sprintf("a standby of %s, which is %s behind", governor.name, load.standbyLag.Round(time.Millisecond))
	case load.hasClients && hasBaseline && len(latencies) > 0 && float64(latency) > latencyTolerance*float64(baseline)+float64(latencySlack):
		reason = fmt.Sprintf("the commit latency of %s, which rose from %s to %s", governor.name, baseline.Round(time.Microsecond), latency.Round(time.Microsecond))
	}
	switch {
	case reason != "" && throughput > 0:
		current = max(minimumRate, 0.75*min(current, 2*throughput))
		reason = "the throttle, to protect " + reason
	case !load.hasClients:
		current = max(current, 4*throughput)
	case throughput > 0.7*current:
		current *= 1.1
	}
	governor.limiter.SetLimit(rate.Limit(current))
	governor.mutex.Lock()
	governor.reason = reason
	governor.mutex.Unlock()
	slog.Debug("throttle adjusted", "cell", governor.name, "rate", math.Round(current), "throughput", math.Round(throughput), "latency", latency, "baseline", baseline)

	if load.hasClients && throughput > 0 && (!hasBaseline || time.Since(governor.lastCalibrated) > calibrationInterval) {
		governor.calibration.Lock()
		defer governor.calibration.Unlock()
		governor.lastCalibrated = time.Now()
		_, err = governor.measureLatencies(ctx, calibrationPause, true)
	}
	return err
}

// measureLatencies returns the commit latencies of a period under bulk work, and adds the others to the baseline.
func (governor *Governor) measureLatencies(ctx context.Context, period time.Duration, isPaused bool) (loaded []time.Duration, err error) {
	err = measureCommits(ctx, governor.pool, period, func(latency time.Duration) {
		if isPaused || governor.activeStreams.Load() == 0 {
			governor.baseline = append(governor.baseline[max(0, len(governor.baseline)+1-baselineSampleCount):], latency)
		} else {
			loaded = append(loaded, latency)
		}
	})
	return loaded, err
}

func getQuantile(samples []time.Duration) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(samples))[int(latencyQuantile*float64(len(samples)))]
}
