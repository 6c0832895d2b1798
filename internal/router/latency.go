package router

import (
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/latency"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	idleLatencyReportInterval = time.Second
	latencyReportInterval     = 500 * time.Millisecond
)

// processStart is the origin of request times. time.Since reads one clock, and time.Now two.
var processStart = time.Now()

// latencyState is a session's part of the measurement.
type latencyState struct {
	// counter belongs to the cell of the last measured request.
	counter *latency.Counter
	// requestStart and transactionStart are times since processStart.
	requestStart, transactionStart time.Duration
}

func (s *session) startLatencyTimer() {
	s.latency.requestStart = time.Since(processStart)
	if !s.transaction.isExplicit {
		s.latency.transactionStart = s.latency.requestStart
	}
}

// recordLatency counts a request that a cell has served for a tenant that is not moving. One that commits
// a write counts with its whole transaction, because that is what the application waits for.
func (s *session) recordLatency() {
	if s.backend == nil || s.route == nil || s.route.NextCell != "" {
		return
	}
	if cell := s.group.Address.Name; s.latency.counter == nil || s.latency.counter.Cell != cell {
		s.latency.counter = s.router.latencies.GetCounter(cell)
	}
	class, start := latency.ClassStatement, s.latency.requestStart
	if s.round.mayCommit && s.transaction.timing.hasWrite {
		class, start = latency.ClassCommit, s.latency.transactionStart
	}
	s.latency.counter.Record(class, time.Since(processStart)-start)
}

// reportLatencies feeds the movers' throttles until ctx ends. A report that fails is dropped.
func (r *Router) reportLatencies(ctx context.Context) {
	name, interval := rand.Text(), idleLatencyReportInterval
	var observedCells []string
	for pg.Sleep(ctx, interval) == nil {
		callContext, cancel := context.WithTimeout(ctx, latency.ReportTimeout)
		response, err := r.client.Routes.ReportLatency(callContext, &cellshiftv1.ReportLatencyRequest{Router: name, Cells: r.latencies.TakeReport(observedCells, time.Now())})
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
