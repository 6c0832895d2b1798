package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulation runs a sizer on a virtual clock. Each step, every backend of a transaction advances by its part of the server's cores.
type simulation struct {
	sizer
	now    time.Time
	random *rand.Rand
	// A transaction needs cpuTime of one of coreCount cores, and then waits for networkTime.
	coreCount            int
	cpuTime, networkTime time.Duration
	routerCount          int

	// running has the remaining time of each transaction.
	running     []time.Duration
	waiterCount int
	doneCount   int
}

const (
	simulationStep    = 50 * time.Microsecond
	simulatedBaseline = 100 * time.Microsecond
)

func newSimulation(routerCount, coreCount int, cpuTime, networkTime time.Duration) *simulation {
	s := &simulation{now: time.Unix(1, 0), random: rand.New(rand.NewPCG(1, 2)), routerCount: routerCount, coreCount: coreCount, cpuTime: cpuTime, networkTime: networkTime}
	s.intervalSource = rand.New(rand.NewPCG(1, 2))
	s.delay.recordBaseline(s.now, simulatedBaseline)
	return s
}

func (s *simulation) getOpenCount() int { return max(s.size, 1) }

// runLoad adds requestsPerSecond random arrivals, of which at most 100 wait. foreignCount backends of other routers compete for the cores.
func (s *simulation) runLoad(duration time.Duration, requestsPerSecond float64, foreignCount int) {
	s.doneCount = 0
	for step := range duration / simulationStep {
		s.now = s.now.Add(simulationStep)
		runnableCount := foreignCount
		for _, remaining := range s.running {
			if remaining > s.networkTime {
				runnableCount++
			}
		}
		slowdown := max(float64(runnableCount)/float64(s.coreCount), 1)
		s.advanceTransactions(slowdown)
		if s.random.Float64() < requestsPerSecond*simulationStep.Seconds() && s.waiterCount < 100 {
			s.waiterCount++
		}
		for ; s.waiterCount > 0 && len(s.running) < s.getOpenCount(); s.waiterCount-- {
			s.running = append(s.running, s.networkTime+time.Duration(s.random.ExpFloat64()*float64(s.cpuTime)))
			if s.needsDelaySample(s.now) {
				s.delay.recordSample(s.now, simulatedBaseline+time.Duration((slowdown-1)*float64(s.cpuTime)))
			}
		}
		s.recordLoad(s.now, len(s.running), s.waiterCount > 0)
		if s.waiterCount > 0 {
			s.growForQueue(s.now, s.getOpenCount(), 0, s.waiterCount, s.routerCount)
		}
		if step%(maintenanceInterval/simulationStep) == 0 {
			s.shrink(s.now)
		}
	}
}

func (s *simulation) advanceTransactions(slowdown float64) {
	stillRunning := s.running[:0]
	for _, remaining := range s.running {
		if remaining > s.networkTime {
			remaining -= time.Duration(float64(simulationStep) / slowdown)
		} else {
			remaining -= simulationStep
		}
		if remaining > 0 {
			stillRunning = append(stillRunning, remaining)
		} else {
			s.doneCount++
		}
	}
	s.running = stillRunning
}

func TestLightlyLoadedPoolKeepsOneBackend(t *testing.T) {
	s := newSimulation(200, 16, time.Millisecond, time.Millisecond)
	for range 30 {
		s.runLoad(time.Second, 100, 0)
		require.Equal(t, 1, s.getOpenCount())
	}
}

func TestShortStallOfTheServerOpensNoBackendAmongManyRouters(t *testing.T) {
	s := newSimulation(200, 16, time.Millisecond, time.Millisecond)
	for range 10 {
		s.runLoad(5*time.Second, 100, 0)
		// The next transactions wait for a lock, which the scheduling delay does not show.
		s.networkTime = 100 * time.Millisecond
		s.runLoad(50*time.Millisecond, 100, 0)
		s.networkTime = time.Millisecond
	}
	require.Zero(t, s.size)
}

func TestPoolGrowsForASlowLinkAndShrinksAfterwards(t *testing.T) {
	// By Little's law, the load needs 42 backends.
	s := newSimulation(1, 16, 500*time.Microsecond, 10*time.Millisecond)
	s.runLoad(2*time.Second, 4000, 0)
	s.runLoad(10*time.Second, 4000, 0)
	require.InDelta(t, 40_000, s.doneCount, 1000)
	require.Less(t, s.getOpenCount(), 64)
	s.runLoad(3*sizeWindow+maintenanceInterval, 100, 0)
	require.LessOrEqual(t, s.getOpenCount(), 4)
}

func TestPoolStopsGrowingWhenItSaturatesTheServer(t *testing.T) {
	s := newSimulation(4, 4, time.Millisecond, 0)
	s.runLoad(2*time.Second, 10_000, 0)
	s.runLoad(2*time.Second, 10_000, 0)
	require.InDelta(t, 8000, s.doneCount, 500, "the cores are in use")
	require.LessOrEqual(t, s.getOpenCount(), 12)
}

func TestPoolDoesNotGrowWhileOthersSaturateTheServer(t *testing.T) {
	s := newSimulation(200, 16, time.Millisecond, time.Millisecond)
	s.runLoad(30*time.Second, 200, 200)
	require.Greater(t, s.waiterCount, 50)
	require.Equal(t, 1, s.getOpenCount())
	s.runLoad(3*time.Minute, 200, 200)
	require.Greater(t, s.getOpenCount(), 1, "a delay that lasts can be the network's")
}

func TestStallDelayRisesWithSaturationAndAfterABacklog(t *testing.T) {
	var s sizer
	now := time.Unix(100, 0)
	require.Equal(t, minStallDelay, s.getStallDelay(now, 0))
	s.delay.recordBaseline(now, simulatedBaseline)
	s.delay.recordSample(now, simulatedBaseline+time.Millisecond)
	s.backlogTime = now
	require.Equal(t, minStallDelay+200*time.Millisecond+backlogStallDelay, s.getStallDelay(now, 0))
	s.delay.recordSample(now, time.Minute)
	require.Equal(t, maxStallDelay, s.getStallDelay(now, 0))
	require.Equal(t, minStallDelay, s.getStallDelay(now.Add(2*sampleLifetime), 0))
}

func TestBlockedBackendsAtMostDoubleThePool(t *testing.T) {
	var s sizer
	now := time.Unix(1, 0)
	require.False(t, s.growForQueue(now, 8, 3, 20, 1), "five backends still serve the queue")
	require.True(t, s.growForQueue(now, 8, 8, 20, 1))
	require.Equal(t, 16, s.size)
	require.True(t, s.growForQueue(now, 16, 16, 1, 1))
	require.Equal(t, 17, s.size)
}
