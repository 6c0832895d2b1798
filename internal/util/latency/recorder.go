package latency

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
)

// The baseline is the last baselinePeriodCount complete periods. The incomplete one may overlap the start of a move.
const (
	baselinePeriod      = 5 * time.Second
	baselinePeriodCount = 6
)

// Counter counts one router's requests on one cell.
type Counter struct {
	Cell   domain.CellName
	counts [ClassCount][bucketCount]atomic.Uint32

	// These fields are guarded by Recorder.mutex. The last of periods is incomplete, and ends at periodEnd.
	periods   []*Requests
	periodEnd time.Time
}

// Record counts one request. It takes no lock.
func (counter *Counter) Record(class Class, duration time.Duration) {
	counter.counts[class][int(getPosition(duration))].Add(1)
}

func (counter *Counter) takeCounts() *Requests {
	var requests Requests
	for class := range counter.counts {
		for index := range counter.counts[class] {
			if count := &counter.counts[class][index]; count.Load() > 0 {
				requests[class][index] = float64(count.Swap(0))
			}
		}
	}
	return &requests
}

func (counter *Counter) addToBaseline(requests *Requests, now time.Time) {
	if !now.Before(counter.periodEnd) {
		counter.periods = append(counter.periods[max(0, len(counter.periods)-baselinePeriodCount):], &Requests{})
		counter.periodEnd = now.Add(baselinePeriod)
	}
	counter.periods[len(counter.periods)-1].Add(requests, 1)
}

// freezeBaseline empties the incomplete period, and returns the sum of the others.
func (counter *Counter) freezeBaseline(now time.Time) *Requests {
	var baseline Requests
	if len(counter.periods) > 0 {
		*counter.periods[len(counter.periods)-1], counter.periodEnd = Requests{}, now.Add(baselinePeriod)
	}
	for _, period := range counter.periods {
		baseline.Add(period, 1)
	}
	return &baseline
}

// Recorder holds a router's counters. The zero value is empty. It is safe for concurrent use.
type Recorder struct {
	// counters maps a domain.CellName to its *Counter.
	counters sync.Map
	mutex    sync.Mutex
}

// GetCounter returns the counter of cell.
func (recorder *Recorder) GetCounter(cell domain.CellName) *Counter {
	counter, exists := recorder.counters.Load(cell)
	if !exists {
		counter, _ = recorder.counters.LoadOrStore(cell, &Counter{Cell: cell})
	}
	return counter.(*Counter)
}

// TakeReport returns the requests on observedCells since the last call. Those on other cells become their baselines.
func (recorder *Recorder) TakeReport(observedCells []string, now time.Time) (report []*cellshiftv1.CellLatency) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	for _, value := range recorder.counters.Range {
		counter := value.(*Counter)
		requests := counter.takeCounts()
		if !slices.Contains(observedCells, string(counter.Cell)) {
			counter.addToBaseline(requests, now)
			continue
		}
		report = append(report, &cellshiftv1.CellLatency{
			Cell: string(counter.Cell), Observed: requests.encodeRequests(), Baseline: counter.freezeBaseline(now).encodeRequests(),
		})
	}
	return report
}
