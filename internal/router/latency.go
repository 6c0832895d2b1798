package router

import (
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/latency"
)

const (
	idleLatencyReportInterval = time.Second
	latencyReportInterval     = 500 * time.Millisecond
)

// processStart is the origin of request times. time.Since reads one clock, and time.Now two.
var processStart = time.Now()

// recordLatency counts a request that began start after processStart, if a cell has served it for a tenant that is not moving.
func (s *session) recordLatency(start time.Duration) {
	if s.backend == nil || s.route == nil || s.route.NextCell != "" {
		return
	}
	if cell := s.group.Address.Name; s.latencies == nil || s.latencies.Cell != cell {
		s.latencies = s.router.latencies.GetCounter(cell)
	}
	class := latency.ClassStatement
	if s.requestAttempt.mayCommit && s.transaction.timing.hasWrite {
		class = latency.ClassCommit
	}
	s.latencies.Record(class, time.Since(processStart)-start)
}

// reportLatencies feeds the movers' throttles until ctx ends. A report that fails is dropped.
func (r *Router) reportLatencies(ctx context.Context) {
	name, interval := rand.Text(), idleLatencyReportInterval
	var observedCells []string
	for pg.Sleep(ctx, interval) == nil {
		callContext, cancel := context.WithTimeout(ctx, latency.ReportTimeout)
		response, err := r.client.Reports.ReportLatency(callContext, &cellshiftv1.ReportLatencyRequest{Router: name, Cells: r.latencies.TakeReport(observedCells, time.Now())})
		cancel()
		if err != nil {
			slog.Debug("latency was not reported", "error", err)
			continue
		}
		observedCells, interval = response.GetObservedCells(), idleLatencyReportInterval
		if len(observedCells) > 0 {
			interval = latencyReportInterval
		}
	}
}
