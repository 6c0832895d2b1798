package throttle

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/util/latency"
)

const (
	controlWindow = 500 * time.Millisecond
	queryTimeout  = 20 * controlWindow
	// idleTimeout is how long the control loop outlasts the bulk work.
	idleTimeout = 5 * time.Second
	// routedClientTimeout is how long a cell has clients after the routers have last counted a request on it.
	routedClientTimeout = 5 * time.Second
	// settingsLifetime is how long the loop takes to notice a reload of the server's settings.
	settingsLifetime = 2 * time.Second
)

var budgetGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "cellshift_mover_throttle_budget", Help: "Busy streams that the throttle allows on a cell. Absent without bulk work.",
}, []string{"cell"})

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

// IsObserved reports whether the control loop is running.
func (cell *CellLimiter) IsObserved() bool {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	return cell.isRunning
}

func (cell *CellLimiter) stopIfIdle() bool {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	// One long statement is charged only at its end.
	cell.isRunning = time.Since(cell.lastUse) < idleTimeout || cell.activeJobs.Load() > 0
	if !cell.isRunning {
		cell.budget, cell.status = initialBudget, Status{}
		cell.pagesPerSecond.Store(0)
		budgetGauge.DeleteLabelValues(string(cell.name))
	}
	return !cell.isRunning
}

// controlLoop is the state of one period of bulk work on a cell.
type controlLoop struct {
	cell       *CellLimiter
	controller controller
	walPeaks   walPeakLimiter
	pageRate   pageRateLimiter
	// load is from the end of the previous window.
	load                     load
	settings                 *cellshiftv1.WalSettings
	maxWALRate               float64
	start                    time.Time
	settingsTime, routedTime time.Time
}

func newControlLoop(cell *CellLimiter) *controlLoop {
	return &controlLoop{cell: cell, controller: newController(cell.maxBudget), pageRate: pageRateLimiter{ceiling: maxPagesPerSecond}, start: time.Now()}
}

func (cell *CellLimiter) runControlLoop() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go cell.runFlushLoop(ctx)
	for loop := newControlLoop(cell); !cell.stopIfIdle(); {
		if err := loop.runWindow(); err != nil {
			cell.needsFlush.Store(false)
			// The jobs detect a failed cell themselves; until then the budget stays.
			slog.Debug("throttle could not read the cell's load", "cell", cell.name, "error", err)
			time.Sleep(controlWindow)
		}
	}
}

// runWindow observes the cell for one window, and adjusts the budget.
func (loop *controlLoop) runWindow() error {
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	cell, observed := loop.cell, &window{}
	if err := cell.pool.Use(ctx, func(conn *pgx.Conn) error { return loop.observeCell(ctx, conn, observed) }); err != nil {
		return err
	}
	loop.pageRate.addWindow(observed, loop.controller.classes[classProbe].median)
	cell.pagesPerSecond.Store(int64(loop.pageRate.getPagesPerSecond()))
	var next decision
	loop.controller, next = loop.controller.computeStep(observed)
	cell.setBudget(next.budget, loop.describeDecision(next, observed))
	loop.walPeaks.bytesPerSecond = loop.controller.getWALPeakRate(observed)
	cell.needsFlush.Store(loop.settings.GetFlushesFileSystem())
	budgetGauge.WithLabelValues(string(cell.name)).Set(next.budget)
	loop.logWindow(ctx, observed, next)
	return nil
}

func (loop *controlLoop) observeCell(ctx context.Context, conn *pgx.Conn, observed *window) error {
	if time.Since(loop.settingsTime) > settingsLifetime {
		settings, err := ReadWALSettings(ctx, conn)
		if err == nil {
			loop.maxWALRate, err = measureMaxWALRate(ctx, conn, settings)
		}
		if err != nil {
			return err
		}
		loop.settings, loop.settingsTime = settings, time.Now()
	}
	if loop.load.readTime.IsZero() {
		first, err := readLoad(ctx, conn, delayedStandbyLag)
		if err != nil {
			return err
		}
		loop.load = first
	}
	previous := loop.load
	if !loop.hasClients() {
		time.Sleep(controlWindow)
	} else if err := probeCell(ctx, conn, controlWindow, observed, loop.limitWALPeak); err != nil {
		return err
	}
	current, err := readLoad(ctx, conn, delayedStandbyLag)
	if err != nil {
		return err
	}
	loop.load = current
	elapsed := current.readTime.Sub(previous.readTime)
	for resource, counter := range current.counters {
		observed.resourceRates[resource] = max(0, counter-previous.counters[resource]) / elapsed.Seconds()
	}
	var routed latency.Requests
	routed, observed.routerBaseline = loop.cell.Latencies.TakeWindow(current.readTime)
	copy(observed.requests[:], routed[:])
	if routed.GetCount() > 0 {
		loop.routedTime = current.readTime
	}
	observed.duration, observed.hasClients = min(elapsed, 4*controlWindow), loop.hasClients()
	observed.standbyLag, observed.maxWALRate = current.standbyLag, loop.maxWALRate
	loop.cell.takeUsage(observed, elapsed)
	return nil
}

func (loop *controlLoop) limitWALPeak(position float64) {
	if pause := loop.walPeaks.addSample(position, time.Now()); pause > 0 {
		loop.cell.pauseWork(pause)
	}
}

// hasClients ignores the routers' sessions only where the routers would have reported their clients'
// requests. They report none of a moving tenant, none in the first seconds, and none without the controllers.
func (loop *controlLoop) hasClients() bool {
	now := time.Now()
	isReported := now.Sub(loop.start) > latency.ReportTimeout && loop.cell.Latencies.IsCurrent(now) && !loop.cell.isSource()
	return loop.load.hasDirectSessions || now.Sub(loop.routedTime) < routedClientTimeout || loop.load.hasRouterSessions && !isReported
}

// logWindow writes the trace of the throttle's decisions.
func (loop *controlLoop) logWindow(ctx context.Context, observed *window, next decision) {
	if !slog.Default().Enabled(ctx, slog.LevelDebug) {
		return
	}
	state := &loop.controller
	attributes := []slog.Attr{
		slog.String("cell", string(loop.cell.name)), slog.String("budget", fmt.Sprintf("%.2f", next.budget)), slog.String("charged", fmt.Sprintf("%.2f", observed.chargedBudget)),
		slog.Int("limit", int(next.limit)), slog.Duration("standby_lag", observed.standbyLag),
		slog.Int("wal_mib", int(observed.resourceRates[resourceWAL])>>20), slog.Int("read_mib", int(observed.resourceRates[resourcePageReads])>>20),
		slog.Int("written_mib", int(observed.resourceRates[resourcePageWrites])>>20),
		slog.Int64("statement_pages", loop.cell.pagesPerSecond.Load()),
		slog.String("active_backends", fmt.Sprintf("%.1f, baseline %.1f", state.activeBackends.level, state.activeBackends.baseline)),
	}
	for class := range state.classes {
		if signal, requests := &state.classes[class], &observed.requests[class]; requests.GetCount() > 0 {
			attributes = append(attributes, slog.String(classNames[class], fmt.Sprintf("count %.0f, p50 %s, p99 %s, pressure %.2f, slow from %s", requests.GetCount(),
				formatLatency(requests.GetQuantile(0.5).Seconds()), formatLatency(requests.GetQuantile(0.99).Seconds()), signal.getPressure(class), formatLatency(signal.getSlowThreshold().Seconds()))))
		}
	}
	slog.LogAttrs(ctx, slog.LevelDebug, "throttle window", attributes...)
}
