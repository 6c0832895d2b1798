package controller

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/scheduler"
	"github.com/cellshift/cellshift/internal/util/latency"
)

const latencyPublishInterval = 250 * time.Millisecond

// ReportLatency stores nothing, so the authority's load does not grow with the number of routers.
func (s routeService) ReportLatency(_ context.Context, request *cellshiftv1.ReportLatencyRequest) (*cellshiftv1.ReportLatencyResponse, error) {
	if request.GetRouter() == "" {
		return nil, authority.NewError(authority.ErrInvalidArgument, "a latency report needs the name of the router")
	}
	s.latencies.AddReport(request, time.Now())
	return &cellshiftv1.ReportLatencyResponse{ObservedCells: s.listObservedCells()}, nil
}

// listObservedCells returns the cells on which a live mover throttles bulk work.
func (c *controller) listObservedCells() (cells []string) {
	for _, entry := range c.store.Movers.List() {
		if c.store.GetAge(entry.ObserveTime) < scheduler.LeaseTimeout {
			cells = append(cells, entry.Value.GetObservedCells()...)
		}
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

// publishLatencies stores the sum of this controller's routers, because a mover may call another controller.
func (c *controller) publishLatencies(ctx context.Context) {
	key := authority.NewID()
	for authority.Sleep(ctx, latencyPublishInterval) {
		report := &authorityv1.LatencyReport{Cells: c.latencies.ListSeries(c.listObservedCells(), time.Now())}
		if len(report.GetCells()) == 0 || proto.Equal(report, c.store.Latencies.Get(key)) {
			continue
		}
		if err := c.store.Latencies.Put(ctx, key, report); err != nil {
			slog.Debug("the routers' latency was not stored", "error", err)
		}
	}
}

// listLatencies returns each controller's current series of cells.
func (c *controller) listLatencies(cells []string) (allSeries []*cellshiftv1.CellLatency) {
	for _, entry := range c.store.Latencies.List() {
		for _, series := range entry.Value.GetCells() {
			if time.Since(entry.ObserveTime) < latency.ReportTimeout && slices.Contains(cells, series.GetCell()) {
				allSeries = append(allSeries, series)
			}
		}
	}
	return allSeries
}
