package latency

import (
	"sync"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// Receiver turns the controllers' cumulative series of one cell into windows. The zero value is empty. It is safe for concurrent use.
type Receiver struct {
	mutex sync.Mutex
	// totals has the greatest counts of each series so far, as of updateTime.
	totals           map[string]*Requests
	updateTime       time.Time
	window, baseline Requests
}

// AddSeries takes the current version of every series of the cell. A series counts from the version
// that arrives first, or first after ReportTimeout, because its earlier requests are of unknown age.
func (receiver *Receiver) AddSeries(allSeries []*cellshiftv1.CellLatency, now time.Time) {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	previousTotals := receiver.totals
	if now.Sub(receiver.updateTime) > ReportTimeout {
		previousTotals, receiver.window = nil, Requests{}
	}
	receiver.totals, receiver.updateTime, receiver.baseline = map[string]*Requests{}, now, Requests{}
	for _, series := range allSeries {
		receiver.baseline.Add(decodeRequests(series.GetBaseline()), 1)
		previous, total := previousTotals[series.GetSeriesId()], decodeRequests(series.GetObserved())
		switch {
		case previous == nil:
		case total.GetCount() < previous.GetCount():
			total = previous // Another controller has answered, with an older version.
		default:
			receiver.window.Add(total, 1)
			receiver.window.Add(previous, -1)
		}
		receiver.totals[series.GetSeriesId()] = total
	}
}

// TakeWindow returns the requests that have arrived since the last call, and the routers' baseline.
func (receiver *Receiver) TakeWindow(now time.Time) (window, baseline Requests) {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	if now.Sub(receiver.updateTime) <= ReportTimeout {
		window, baseline = receiver.window, receiver.baseline
	}
	receiver.window = Requests{}
	return window, baseline
}

// IsCurrent reports whether the controllers have answered lately, so that an empty window means that the routers had no requests.
func (receiver *Receiver) IsCurrent(now time.Time) bool {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	return now.Sub(receiver.updateTime) <= ReportTimeout
}
