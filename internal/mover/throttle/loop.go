package throttle

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/latency"
)

const (
	controlWindow = 500 * time.Millisecond
	// idleTimeout is how long the control loop outlasts the bulk work.
	idleTimeout = 5 * time.Second
	// The mover probes a cell on which the routers have counted fewer than minRoutedCount requests in routedCountTime.
	minRoutedCount  = 40
	routedCountTime = 2500 * time.Millisecond
	// reportedLatencyRetention is the weight that the latency in a decision's reason keeps at each window.
	reportedLatencyRetention = 0.9
)

var budgetGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "cellshift_mover_throttle_budget", Help: "Busy streams that the throttle allows on a cell. Absent without bulk work.",
}, []string{"cell"})

// decision is the result of one window.
type decision struct {
	budget float64
	// bottleneck and reason are set if the budget is limiting the bulk work.
	bottleneck cellshiftv1.Bottleneck
	reason     string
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

// IsObserved reports whether the control loop is running.
func (cell *CellLimiter) IsObserved() bool {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	return cell.isRunning
}

func (cell *CellLimiter) stopIfIdle() bool {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	cell.isRunning = time.Since(cell.lastUse) < idleTimeout
	if !cell.isRunning {
		cell.decision = decision{budget: initialBudget}
		cell.limiter.SetLimit(initialBudget * budgetBytesPerSecond)
		budgetGauge.DeleteLabelValues(string(cell.name))
	}
	return !cell.isRunning
}

// controlLoop is the state of one period of bulk work on a cell.
type controlLoop struct {
	cell       *CellLimiter
	controller *budgetController
	// routedCount has the routers' requests since routedCountStart, when it last reached minRoutedCount.
	routedCount      float64
	routedCountStart time.Time
	// recent has the requests of the last seconds, for display only.
	recent [signalCount]latency.Histogram
}

func (cell *CellLimiter) runControlLoop() {
	loop := &controlLoop{cell: cell, controller: newBudgetController(cell.maxBudget, initialBudget), routedCountStart: time.Now()}
	for !cell.stopIfIdle() {
		if err := loop.runWindow(); err != nil {
			// The jobs detect a failed cell themselves; until then the budget stays.
			slog.Debug("throttle could not read the cell's load", "cell", cell.name, "error", err)
			time.Sleep(controlWindow)
		}
	}
}

// runWindow observes the cell for one window, and adjusts the budget.
func (loop *controlLoop) runWindow() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*controlWindow)
	defer cancel()
	cell, start, observed := loop.cell, time.Now(), &window{}
	observed.load, err = readLoad(ctx, cell.pool, delayedStandbyLag)
	if err != nil {
		return err
	}
	if observed.load.hasClients && time.Since(loop.routedCountStart) > routedCountTime {
		err = measureCommits(ctx, cell.pool, controlWindow, observed.requests[signalProbe].Record)
	} else {
		time.Sleep(controlWindow)
	}
	if err != nil {
		return err
	}
	var routed latency.Requests
	observed.end, observed.duration = time.Now(), min(time.Since(start), 2*controlWindow)
	routed, observed.routerBaseline = cell.Latencies.TakeWindow(observed.end)
	copy(observed.requests[:], routed[:])
	loop.routedCount += routed.GetCount()
	if loop.routedCount >= minRoutedCount {
		loop.routedCount, loop.routedCountStart = 0, observed.end
	}
	// The mover's role may not be allowed to see the routers' sessions.
	observed.load.hasClients = observed.load.hasClients || routed.GetCount() > 0
	usedBudget, wasLimiting := cell.takeUsage(observed.duration)
	observed.usedBudget = usedBudget
	loop.controller.addWindow(observed)
	for index := range loop.recent {
		loop.recent[index].Scale(reportedLatencyRetention)
		loop.recent[index].Add(&observed.requests[index], 1)
	}
	cell.setDecision(loop.getDecision(observed.load, wasLimiting))
	budgetGauge.WithLabelValues(string(cell.name)).Set(loop.controller.budget)
	loop.logWindow(ctx, observed)
	return nil
}

func (loop *controlLoop) getDecision(load load, wasLimiting bool) decision {
	controller, name := loop.controller, loop.cell.name
	next := decision{budget: controller.budget}
	switch signal := controller.limitingSignal; {
	case load.standbyLag > maxStandbyLag:
		next.bottleneck = cellshiftv1.Bottleneck_BOTTLENECK_STANDBY_LAG
		next.reason = fmt.Sprintf("the throttle, to protect a standby of %s, which is %s behind", name, load.standbyLag.Round(time.Millisecond))
	case !wasLimiting || !load.hasClients:
	case controller.isCalibrating():
		next.bottleneck = cellshiftv1.Bottleneck_BOTTLENECK_NEIGHBOUR_LATENCY
		next.reason = fmt.Sprintf("the throttle, which measures the latency of %s without the move", name)
	case signal != nil:
		next.bottleneck = cellshiftv1.Bottleneck_BOTTLENECK_NEIGHBOUR_LATENCY
		next.reason = fmt.Sprintf("the throttle, to protect the clients of %s: their %s p99 is %s, and %s without the move",
			name, signalNames[signal.index], formatLatency(loop.recent[signal.index].GetQuantile(0.99)), formatLatency(signal.getUnloadedLatency(0)))
	}
	return next
}

func formatLatency(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", 1000*duration.Seconds())
}

// logWindow writes the trace of the throttle's decisions.
func (loop *controlLoop) logWindow(ctx context.Context, observed *window) {
	if !slog.Default().Enabled(ctx, slog.LevelDebug) {
		return
	}
	controller := loop.controller
	attributes := []slog.Attr{
		slog.String("cell", string(loop.cell.name)), slog.String("budget", fmt.Sprintf("%.2f", controller.budget)),
		slog.String("used", fmt.Sprintf("%.2f", observed.usedBudget)), slog.Bool("calibrating", controller.isCalibrating()),
		slog.Duration("standby_lag", observed.load.standbyLag),
	}
	for index := range controller.signals {
		if signal, requests := &controller.signals[index], &observed.requests[index]; requests.GetCount() > 0 {
			attributes = append(attributes, slog.String(signalNames[index], fmt.Sprintf("count %.0f, p50 %s, p99 %s, unloaded %s, level %.2f, budgets %.2f",
				requests.GetCount(), formatLatency(requests.GetQuantile(0.5)), formatLatency(requests.GetQuantile(0.99)),
				formatLatency(signal.getUnloadedLatency(0)), signal.level, signal.budgets)))
		}
	}
	slog.LogAttrs(ctx, slog.LevelDebug, "throttle window", attributes...)
}
