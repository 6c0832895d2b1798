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
}

// progressHistory holds samples for plots. It is in memory only, so each controller has its own.
type progressHistory struct {
	mutex  sync.Mutex
	byMove map[string]*series
}

func (c *controller) sampleProgress(ctx context.Context) {
	for authority.Sleep(ctx, sampleInterval) {
		view := c.scheduler.NewStatusView()
		for _, tenant := range c.fleet.ListTenantsWithJob() {
			if tenant.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD {
				c.history.addSample(tenant.GetMove().GetId(), view.GetMove(tenant, false).GetProgress(), time.Now())
			}
		}
	}
}

func (h *progressHistory) addSample(moveID string, progress *cellshiftv1.Progress, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.byMove[moveID]
	if current == nil {
		current = h.addSeries(moveID)
	}
	if now.Sub(current.updateTime) < current.interval {
		return
	}
	current.updateTime = now
	current.samples = append(current.samples, &cellshiftv1.ProgressSample{
		Time: timestamppb.New(now), LagMs: progress.GetLagMs(), RetainedWalBytes: progress.GetRetainedWalBytes(),
		RowsCopied: progress.GetRowsCopied(), BytesPerSecond: progress.GetBytesPerSecond(),
	})
	if len(current.samples) > maxSampleCount {
		var kept []*cellshiftv1.ProgressSample
		for pair := range slices.Chunk(current.samples, 2) {
			kept = append(kept, pair[0])
		}
		current.samples, current.interval = kept, 2*current.interval
	}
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
