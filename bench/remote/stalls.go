package main

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/local/history"
)

// controlWarmUp precedes the control, so that it has no login or first plan.
const controlWarmUp = 10 * time.Second

// stalls has, for each of some moments, the longest latency of a request that was in progress within stallWindow of it.
type stalls struct {
	moments           []time.Duration
	WritesMS, ReadsMS []float64
}

func newStalls(moments []time.Duration) stalls {
	return stalls{moments, make([]float64, len(moments)), make([]float64, len(moments))}
}

func (stalls stalls) addOperation(operation history.Operation) {
	longest := stalls.WritesMS
	if operation.IsPlainRead() {
		longest = stalls.ReadsMS
	}
	for index, moment := range stalls.moments {
		if operation.End >= moment-stallWindow && operation.Intended <= moment+stallWindow {
			longest[index] = max(longest[index], float64(operation.GetLatency().Microseconds())/1000)
		}
	}
}

// getControlDelay returns the time from planControl until the first move may start.
func (config config) getControlDelay() time.Duration {
	if config.controlDuration == 0 {
		return 0
	}
	return controlWarmUp + config.controlDuration
}

// planControl divides the coming time without a move into windows as long as those of the cutovers.
func (tenant *movingTenant) planControl(config config) {
	start := tenant.log.GetTime() + controlWarmUp
	for offset := stallWindow; offset+stallWindow <= config.controlDuration; offset += 2 * stallWindow {
		tenant.controlTimes = append(tenant.controlTimes, start+offset)
	}
}

func (summary tenantResult) logStalls(method string) {
	slog.Info("longest requests in ms: median / p99 / maximum", "method", method, "tenant", summary.Tenant,
		"cutover_writes", formatDistribution(summary.Cutovers.WritesMS), "control_writes", formatDistribution(summary.Control.WritesMS),
		"cutover_reads", formatDistribution(summary.Cutovers.ReadsMS), "control_reads", formatDistribution(summary.Control.ReadsMS),
		"pause", formatDistribution(summary.PausesMS), "cutovers", len(summary.Cutovers.WritesMS),
		"aborted_attempts", summary.AbortedAttemptCount, "errors", summary.Clients.ErrorCounts)
}

func formatDistribution(values []float64) string {
	if len(values) == 0 {
		return "none"
	}
	return fmt.Sprintf("%.1f / %.1f / %.1f", harness.GetPercentile(values, 50), harness.GetPercentile(values, 99), harness.GetPercentile(values, 100))
}
