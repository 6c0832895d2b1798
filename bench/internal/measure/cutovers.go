package measure

import (
	"context"
	"log/slog"
	"sort"
	"sync"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
)

// backlogTimeout bounds the wait for the clients' backlog after a cutover.
const backlogTimeout = time.Minute

// Cutovers records, for the cutovers of one group's tenants, the time from the request until the backlog has cleared.
type Cutovers struct {
	Log     *history.Log
	Clients *workload.Group
	// Periods are in order of time, and may overlap.
	Periods []Period

	mutex                              sync.Mutex
	request                            time.Time // The earliest since the last call of Finish; zero if there is none.
	commandDurations, backlogDurations []time.Duration
	unclearedCount                     int
	events                             []event
}

// event is a step of a move. Its time is on the history's clock.
type event struct {
	time time.Duration
	name string
}

// RecordEvent notes a step of a move for Timeline. It is safe for concurrent use.
func (cutovers *Cutovers) RecordEvent(moment time.Time, name string) {
	cutovers.mutex.Lock()
	defer cutovers.mutex.Unlock()
	cutovers.events = append(cutovers.events, event{cutovers.Log.GetTime() - time.Since(moment), name})
}

// RecordRequest notes that a cutover was requested at moment. It is safe for concurrent use.
func (cutovers *Cutovers) RecordRequest(moment time.Time) {
	cutovers.mutex.Lock()
	defer cutovers.mutex.Unlock()
	if cutovers.request.IsZero() || moment.Before(cutovers.request) {
		cutovers.request = moment
	}
}

// RecordAutomaticRequest calls RecordRequest with the controllers' time at which move was first ready, if it has been.
func (cutovers *Cutovers) RecordAutomaticRequest(move *cellshiftv1.Move) {
	for _, change := range move.GetPhaseChanges() {
		if change.GetPhase() >= cellshiftv1.Phase_PHASE_READY && change.GetPhase() <= cellshiftv1.Phase_PHASE_MOVED {
			cutovers.RecordRequest(change.GetTime().AsTime())
		}
	}
}

// Finish follows the flip of all requested cutovers. It waits for minimum and for the clients' backlog,
// and adds a period. Without a request it only waits.
func (cutovers *Cutovers) Finish(ctx context.Context, minimum time.Duration) {
	flip := cutovers.Log.GetTime()
	backlogDuration, isCleared := waitForBacklog(ctx, []scheduledClients{cutovers.Clients}, minimum, backlogTimeout)
	if cutovers.request.IsZero() {
		return
	}
	if !isCleared {
		slog.Warn("the clients' backlog has not cleared after a cutover, so its stall is a lower bound", "waited", backlogDuration)
		cutovers.unclearedCount++
	}
	period := Period{cutovers.Log.GetTime() - time.Since(cutovers.request), cutovers.Log.GetTime()}
	cutovers.RecordEvent(cutovers.request, "request")
	cutovers.Periods, cutovers.request = append(cutovers.Periods, period), time.Time{}
	cutovers.commandDurations = append(cutovers.commandDurations, flip-period.Start)
	cutovers.backlogDurations = append(cutovers.backlogDurations, backlogDuration)
}

// Stalls holds the longest latencies of the requests that were due or in progress in each of some periods.
type Stalls struct {
	periods       []Period
	Writes, Reads []time.Duration
}

// NewStalls takes periods whose starts and ends both ascend.
func NewStalls(periods []Period) Stalls {
	return Stalls{periods, make([]time.Duration, len(periods)), make([]time.Duration, len(periods))}
}

// AddOperation counts failed operations too, and ignores those of long writers.
func (stalls Stalls) AddOperation(operation history.Operation) {
	longest := stalls.Writes
	if operation.IsPlainRead() {
		longest = stalls.Reads
	} else if !operation.IsShortWrite() {
		return
	}
	index := sort.Search(len(stalls.periods), func(index int) bool { return stalls.periods[index].End > operation.Intended })
	for ; index < len(stalls.periods) && stalls.periods[index].Start <= operation.End; index++ {
		longest[index] = max(longest[index], operation.GetLatency())
	}
}

// splitControl divides control into periods of the mean length of cutovers, or returns it whole if it is shorter or there are none.
func splitControl(control Period, cutovers []Period) (periods []Period) {
	var length time.Duration
	for _, cutover := range cutovers {
		length += cutover.GetDuration() / time.Duration(len(cutovers))
	}
	if length == 0 || length > control.GetDuration() {
		return []Period{control}
	}
	for start := control.Start; start+length <= control.End; start += length {
		periods = append(periods, Period{start, start + length})
	}
	return periods
}
