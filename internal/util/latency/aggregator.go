package latency

import (
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// ReportTimeout is how long a report counts without being renewed.
const ReportTimeout = 3 * time.Second

// Aggregator adds up the routers' reports to one controller. The zero value is empty. It is safe for concurrent use.
type Aggregator struct {
	mutex sync.Mutex
	cells map[string]*cellSeries
}

// cellSeries is cumulative, so that a reader can skip or repeat any version of it.
type cellSeries struct {
	id       string
	observed Requests
	// baselines has each router's latest.
	baselines map[string]routerBaseline
}

type routerBaseline struct {
	requests   *cellshiftv1.RequestLatency
	reportTime time.Time
}

// AddReport adds one router's report.
func (aggregator *Aggregator) AddReport(report *cellshiftv1.ReportLatencyRequest, now time.Time) {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	if aggregator.cells == nil {
		aggregator.cells = map[string]*cellSeries{}
	}
	for _, cell := range report.GetCells() {
		series := aggregator.cells[cell.GetCell()]
		if series == nil {
			series = &cellSeries{id: rand.Text(), baselines: map[string]routerBaseline{}}
			aggregator.cells[cell.GetCell()] = series
		}
		series.observed.Add(decodeRequests(cell.GetObserved()), 1)
		series.baselines[report.GetRouter()] = routerBaseline{cell.GetBaseline(), now}
	}
}

// ListSeries returns the series of observedCells, in order of name. It forgets the others, and the routers that have stopped reporting.
func (aggregator *Aggregator) ListSeries(observedCells []string, now time.Time) (cells []*cellshiftv1.CellLatency) {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(aggregator.cells)) {
		series := aggregator.cells[name]
		maps.DeleteFunc(series.baselines, func(_ string, baseline routerBaseline) bool { return now.Sub(baseline.reportTime) > ReportTimeout })
		if len(series.baselines) == 0 || !slices.Contains(observedCells, name) {
			delete(aggregator.cells, name)
			continue
		}
		var baseline Requests
		for _, reported := range series.baselines {
			baseline.Add(decodeRequests(reported.requests), 1)
		}
		cells = append(cells, &cellshiftv1.CellLatency{Cell: name, SeriesId: series.id, Observed: series.observed.encodeRequests(), Baseline: baseline.encodeRequests()})
	}
	return cells
}
