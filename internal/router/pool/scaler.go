package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

const (
	// queueCheckInterval is the least time between two searches for blocked backends. Later ones of the same queue take an eighth of the stall delay, if that is longer.
	queueCheckInterval = 5 * time.Millisecond
	queueCheckDivisor  = 8
	// maxScannedStatementCount is the number of prepared statements above which a hand-over that must list them costs more than a backend of one's own.
	maxScannedStatementCount = 64
)

// scaler shows a pool's load to its sizer, and applies the result. The pool's mutex guards it.
type scaler struct {
	pool  *Pool
	sizer sizer
	watch queueWatch
}

// queueWatch examines a pool while requests wait.
type queueWatch struct {
	timer *time.Timer
	// randomDelay is drawn again for each queue that lasts until a check.
	randomDelay time.Duration
	checkCount  int
}

// getBaseSize returns the number of backends that the pool opens although a hand-over could serve the request.
func (s *scaler) getBaseSize() int {
	return max(fleetBaseSize/max(s.pool.host.getRouterCount(), 1), s.pool.limits.MinimumSize, 1)
}

// countSharedBackends omits those that one client keeps.
func (p *Pool) countSharedBackends() int { return len(p.backends) - p.pinnedCount - p.reservedCount }

// getTargetSize returns the number of backends that the pool opens for waiting requests, if its limits and the share allow them.
func (s *scaler) getTargetSize() int {
	return max(s.sizer.size, s.getBaseSize()) + s.pool.pinnedCount + s.pool.reservedCount
}

// recordLoad follows each change of activeCount, pinnedCount or waiterCount.
func (s *scaler) recordLoad(now time.Time) {
	hadQueue := s.sizer.hasQueue
	s.sizer.recordLoad(now, s.pool.activeCount-s.pool.pinnedCount, s.pool.waiterCount > 0)
	switch watch := &s.watch; {
	case hadQueue == s.sizer.hasQueue:
	case hadQueue:
		watch.timer.Stop()
	case watch.timer == nil:
		watch.timer = time.AfterFunc(queueCheckInterval, s.checkQueue)
	default:
		watch.checkCount = 0
		watch.timer.Reset(queueCheckInterval)
	}
}

// checkQueue guarantees progress: if no backend is released, all become blocked, and the pool grows up to its limits.
func (s *scaler) checkQueue() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if s.pool.waiterCount == 0 {
		return
	}
	now, watch, blockedCount := time.Now(), &s.watch, 0
	if watch.checkCount == 0 {
		watch.randomDelay = newRandomStallDelay(s.pool.host.getRouterCount())
	}
	stallDelay := s.sizer.getStallDelay(now, watch.randomDelay)
	for backend := range s.pool.backends {
		previousProgress := backend.checkedProgress
		backend.checkedProgress = backend.GetProgress()
		// A transaction that waits for its client puts no load on the server, but a router that lacks CPU time makes every one look so.
		isIdle := watch.checkCount > 0 && backend.checkedProgress.IsIdleSince(previousProgress) && now.Sub(backend.activatedAt) >= minStallDelay+s.sizer.getSlowdown(now)
		if backend.quota != nil && !backend.isPinned && (isIdle || now.Sub(backend.activatedAt) >= stallDelay) {
			blockedCount++
		}
	}
	watch.checkCount++
	watch.timer.Reset(max(queueCheckInterval, min(stallDelay/queueCheckDivisor, time.Duration(watch.checkCount)*queueCheckInterval)))
	s.recordLoad(now)
	s.growForQueue(now, blockedCount)
	s.pool.startDials()
	s.pool.startOverflowDial(now)
}

func (s *scaler) growForQueue(now time.Time, blockedCount int) {
	// A dial in progress will serve the queue, and a slow login shows a slow server.
	if s.pool.dialCount == 0 && s.sizer.growForQueue(now, s.pool.countSharedBackends(), blockedCount, s.pool.waiterCount, s.pool.host.getRouterCount()) {
		s.pool.meter.recordDemand()
	}
}

// closeSurplusBackends closes the idle backends above the target size that have run the fewest statements.
func (s *scaler) closeSurplusBackends() {
	surplusCount := len(s.pool.backends) - s.getTargetSize()
	if surplusCount <= 0 {
		return
	}
	idle := slices.DeleteFunc(slices.Concat(s.pool.unleased, s.pool.leased), func(backend *Backend) bool { return backend.isReserved })
	slices.SortFunc(idle, func(first, second *Backend) int { return cmp.Compare(first.useCount, second.useCount) })
	for _, backend := range idle[:min(surplusCount, len(idle))] {
		backend.isSurplus = true
		s.pool.removeIdle(backend)
		s.pool.retireBackend(backend)
	}
}

// SampleDelay measures an empty round trip on an idle backend, if its pool has asked the holder for that.
func (b *Backend) SampleDelay() error {
	if !b.needsDelaySample {
		return nil
	}
	b.needsDelaySample = false
	roundTrip, err := b.measureRoundTrip()
	if err != nil {
		return err
	}
	b.pool.mutex.Lock()
	defer b.pool.mutex.Unlock()
	b.pool.scaler.sizer.delay.recordSample(time.Now(), roundTrip)
	return nil
}

func (c *connection) measureRoundTrip() (time.Duration, error) {
	start := time.Now()
	err := c.syncPipeline()
	return time.Since(start), err
}

// needsReservation reports whether the hand-over of a backend that its client releases would lose state that the client reads, or cost more than another backend.
func (b *Backend) needsReservation() bool {
	return b.lease.client.needsOwnBackend || b.IsProcessChanged || b.locks.isPossible || b.lease.risks&cellcode.RiskStatementOrCursor != 0 && len(b.prepared) > maxScannedStatementCount
}

func (b *Backend) setReserved(isReserved bool) {
	if isReserved && !b.isReserved {
		b.pool.reservedCount++
	} else if !isReserved && b.isReserved {
		b.pool.reservedCount--
	}
	b.isReserved = isReserved
}
