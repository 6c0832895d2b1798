package pool

import (
	"math/rand/v2"
	"time"
)

// journal/pool-size.md has the reasons for these values.
const (
	// fleetBaseSize is the number of backends that the pools of one role in all routers together open on a server without a queue.
	fleetBaseSize = 16

	// The queue time rises while a request waits, and falls queueDecayDivisor times more slowly otherwise.
	// So it reaches its threshold only if requests wait for more than a quarter of the time. That threshold
	// rises with the routers, because the same short stall of the cell gives each of them a queue.
	queueDecayDivisor       = 3
	minQueueThreshold       = 50 * time.Millisecond
	queueThresholdPerRouter = 2500 * time.Microsecond
	samplingQueueTime       = 10 * time.Millisecond
	// growthDivisor selects the part of its size by which a pool grows for a queue that moves.
	growthDivisor = 4

	// A pool keeps the backends that were in use together for 1/keepDivisor of the last or the previous sizeWindow.
	sizeWindow  = 5 * time.Second
	keepDivisor = 20

	// minStallDelay is how long a request can wait for the server before its backend counts as blocked.
	// Each router adds a random part of stallDelayPerRouter, so that a short stall of the cell makes only a few of them open a backend.
	minStallDelay       = 20 * time.Millisecond
	stallDelayPerRouter = 2 * time.Millisecond
	maxStallDelay       = time.Second
	// stallDelayFactor multiplies the server's scheduling delay, which lengthens each statement of every transaction.
	stallDelayFactor = 200
	// backlogStallDelay is added for backlogDuration after a request that has waited for a cutover or a restart. All routers have such a backlog at once.
	backlogStallDelay = 300 * time.Millisecond
	backlogDuration   = time.Second
)

// saturatedGrowthRate applies while a server lacks CPU time. It is not zero, because an unsteady network looks the same.
var saturatedGrowthRate = fleetRate{perSecond: 2, minInterval: time.Second, maxInterval: 2 * time.Minute}

// sizer decides how many backends a pool needs for its transactions. It reads no clock.
type sizer struct {
	// size omits pinned and reserved backends.
	size  int
	delay schedulingDelay

	// busyCount and hasQueue have held since changeTime.
	busyCount  int
	hasQueue   bool
	changeTime time.Time
	queueTime  time.Duration
	// routerCount is that of the last call of growForQueue.
	routerCount int
	// busyTimes has, for each value of busyCount, its time since windowStart.
	busyTimes   []time.Duration
	windowStart time.Time
	// neededCount is the result of the last window. retainedSize is the least size at the end of the current one.
	neededCount, retainedSize int
	// saturatedGrowthTime is when a saturated server can get its next backend, or zero if the server was not saturated at the last decision.
	saturatedGrowthTime time.Time
	backlogTime         time.Time
	// intervalSource is nil unless a simulation needs repeatable intervals.
	intervalSource *rand.Rand
}

// recordLoad follows each change of its arguments.
func (s *sizer) recordLoad(now time.Time, busyCount int, hasQueue bool) {
	if s.changeTime.IsZero() {
		s.changeTime, s.windowStart, s.busyTimes = now, now, make([]time.Duration, 1)
	}
	if elapsed := now.Sub(s.changeTime); elapsed > 0 {
		s.changeTime = now
		s.busyTimes[s.busyCount] += elapsed
		if s.hasQueue {
			s.queueTime = min(s.queueTime+elapsed, 2*s.getQueueThreshold())
		} else {
			s.queueTime = max(s.queueTime-elapsed/queueDecayDivisor, 0)
		}
	}
	for len(s.busyTimes) <= busyCount {
		s.busyTimes = append(s.busyTimes, 0)
	}
	s.busyCount, s.hasQueue = busyCount, hasQueue
}

// growTo keeps at least size backends for a whole window.
func (s *sizer) growTo(size int) {
	s.size, s.retainedSize = max(s.size, size), max(s.retainedSize, size)
}

// growForQueue is called while waiterCount requests wait for openCount backends, of which blockedCount serve a long transaction or wait for a lock.
// It returns true if the pool should have more than openCount.
func (s *sizer) growForQueue(now time.Time, openCount, blockedCount, waiterCount, routerCount int) bool {
	s.routerCount = routerCount
	var addedCount int
	switch {
	case blockedCount > 0 && 2*blockedCount >= openCount:
		addedCount = blockedCount
	case s.queueTime < s.getQueueThreshold() || !s.delay.isKnown(now):
		return false
	case !s.delay.isSaturated():
		addedCount, s.saturatedGrowthTime = max(openCount/growthDivisor, 1), time.Time{}
	case s.saturatedGrowthTime.IsZero():
		s.saturatedGrowthTime = now.Add(saturatedGrowthRate.drawInterval(routerCount, s.intervalSource))
		return false
	case now.Before(s.saturatedGrowthTime):
		return false
	default:
		addedCount, s.saturatedGrowthTime = 1, time.Time{}
	}
	s.queueTime = min(s.queueTime, samplingQueueTime)
	s.growTo(openCount + min(addedCount, waiterCount))
	return true
}

func (s *sizer) getQueueThreshold() time.Duration {
	return minQueueThreshold + time.Duration(s.routerCount)*queueThresholdPerRouter
}

// needsDelaySample reports whether the caller should measure a round trip, because a decision of growForQueue is near.
func (s *sizer) needsDelaySample(now time.Time) bool {
	return s.queueTime >= samplingQueueTime && s.delay.startSample(now)
}

// getStallDelay returns the time with one client after which a backend that is running a statement counts as blocked. randomDelay is a result of newRandomStallDelay.
func (s *sizer) getStallDelay(now time.Time, randomDelay time.Duration) time.Duration {
	delay := minStallDelay + randomDelay + s.getSlowdown(now)
	if now.Sub(s.backlogTime) < backlogDuration {
		delay += backlogStallDelay
	}
	return min(delay, maxStallDelay)
}

// getSlowdown returns how much longer a short transaction can last because the server or the router lacks CPU time.
func (s *sizer) getSlowdown(now time.Time) time.Duration {
	return min(stallDelayFactor*s.delay.getRecentValue(now), maxStallDelay)
}

func newRandomStallDelay(routerCount int) time.Duration {
	return rand.N(1 + time.Duration(routerCount)*stallDelayPerRouter)
}

// shrink lowers size if a window has ended.
func (s *sizer) shrink(now time.Time) {
	s.recordLoad(now, s.busyCount, s.hasQueue)
	duration := now.Sub(s.windowStart)
	if duration < sizeWindow {
		return
	}
	s.neededCount = len(s.busyTimes) - 1
	for busyTime := s.busyTimes[s.neededCount]; s.neededCount > 0 && busyTime < duration/keepDivisor; busyTime += s.busyTimes[s.neededCount] {
		s.neededCount--
	}
	s.size, s.retainedSize, s.windowStart = min(s.size, max(s.neededCount, s.retainedSize)), s.neededCount, now
	clear(s.busyTimes)
	if s.queueTime == 0 {
		s.saturatedGrowthTime = time.Time{}
	}
}
