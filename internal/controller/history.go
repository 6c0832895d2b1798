package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/latency"
)

const (
	sampleInterval = 500 * time.Millisecond
	maxSampleCount = 600
	maxSeriesCount = 256
)

// series covers a whole move: when it is full, it halves its resolution.
type series struct {
	samples    []*cellshiftv1.ProgressSample
	interval   time.Duration
	updateTime time.Time
	// neighbours has the source and the target.
	neighbours [2]latency.Receiver
}

// progressHistory holds samples for plots. It is in memory only, so each controller has its own.
type progressHistory struct {
	mutex  sync.Mutex
	byMove map[string]*series
}

func (c *controller) sampleProgress(ctx context.Context) {
	for authority.Sleep(ctx, sampleInterval) {
		view := c.scheduler.NewStatusView()
		for _, tenant := range c.fleet.Tenants.ListTenantsWithJob() {
			if tenant.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD {
				move := view.GetMove(tenant, false)
				c.history.addSample(move, [2][]*cellshiftv1.CellLatency{c.listLatencies([]string{move.GetSource()}), c.listLatencies([]string{move.GetTarget()})}, time.Now())
			}
		}
	}
}

func (h *progressHistory) addSample(move *cellshiftv1.Move, latencies [2][]*cellshiftv1.CellLatency, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current, progress := h.byMove[move.GetId()], move.GetProgress()
	if current == nil {
		current = h.addSeries(move.GetId())
	}
	for index := range latencies {
		current.neighbours[index].AddSeries(latencies[index], now)
	}
	if now.Sub(current.updateTime) < current.interval {
		return
	}
	current.updateTime = now
	current.samples = append(current.samples, &cellshiftv1.ProgressSample{
		Time: timestamppb.New(now), LagMs: progress.GetLagMs(), RetainedWalBytes: progress.GetRetainedWalBytes(),
		RowsCopied: progress.GetRowsCopied(), BytesPerSecond: progress.GetBytesPerSecond(),
		SourceNeighbourP99Ms: takeP99Ms(&current.neighbours[0], now), TargetNeighbourP99Ms: takeP99Ms(&current.neighbours[1], now),
	})
	if len(current.samples) > maxSampleCount {
		var kept []*cellshiftv1.ProgressSample
		for pair := range slices.Chunk(current.samples, 2) {
			kept = append(kept, pair[0])
		}
		current.samples, current.interval = kept, 2*current.interval
	}
}

// takeP99Ms returns 0 if no request has arrived since the last call.
func takeP99Ms(receiver *latency.Receiver, now time.Time) float64 {
	window, _ := receiver.TakeWindow(now)
	if window.GetCount() == 0 {
		return 0
	}
	all := &window[latency.ClassStatement]
	all.Add(&window[latency.ClassCommit], 1)
	return 1000 * all.GetQuantile(0.99).Seconds()
}

// addSeries evicts the series that was updated least recently, if there are too many.
func (h *progressHistory) addSeries(moveID string) *series {
	if h.byMove == nil {
		h.byMove = map[string]*series{}
	}
	if len(h.byMove) >= maxSeriesCount {
		oldest := ""
		for id, candidate := range h.byMove {
			if oldest == "" || candidate.getNextTime().Before(h.byMove[oldest].getNextTime()) {
				oldest = id
			}
		}
		delete(h.byMove, oldest)
	}
	h.byMove[moveID] = &series{interval: sampleInterval}
	return h.byMove[moveID]
}

func (s *series) getNextTime() time.Time {
	return s.updateTime.Add(s.interval)
}

func (h *progressHistory) listSamples(moveID string) []*cellshiftv1.ProgressSample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current := h.byMove[moveID]; current != nil {
		return slices.Clone(current.samples)
	}
	return nil
}
