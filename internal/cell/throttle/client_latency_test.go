package throttle

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/util/latency"
)

// reportDelayWindows is how long a request takes to reach a mover.
const reportDelayWindows = 2

// clientRoundTrip is the part of a client's latency that its router does not see.
const clientRoundTrip = 2 * time.Millisecond

// queueingCell is a queue whose latency grows with its utilization, and which stalls at random.
type queueingCell struct {
	requestsPerSecond float64
	// getUtilization returns the share of the CPU that the cell's own clients take.
	getUtilization func(elapsed time.Duration) float64
	// streamUtilization is what one stream adds.
	streamUtilization float64
	// stallsPerSecond is independent of the bulk work. streamStallsPerSecond is multiplied by the square of the number of streams.
	stallsPerSecond, streamStallsPerSecond float64
	// contendedFraction of the seconds have four times the service time, as on a shared host.
	contendedFraction float64
	// longFraction of the requests take seconds in any case.
	longFraction float64
	// lostFraction of the routers' reports do not arrive.
	lostFraction float64
	// isBypassed means that only the probe measures the cell.
	isBypassed bool
	moverCount int
	duration   time.Duration
}

// sampleWindow returns the requests of one window. The same seed gives the same requests and the same stalls of the host at any streamCount.
func (cell queueingCell) sampleWindow(seed uint64, index int, requestsPerSecond, streamCount float64) (requests latency.Histogram) {
	random := rand.New(rand.NewPCG(seed, uint64(index)))
	utilization := min(0.98, cell.getUtilization(max(0, time.Duration(index)*controlWindow))+cell.streamUtilization*streamCount)
	stallsPerSecond, stall := cell.stallsPerSecond+cell.streamStallsPerSecond*streamCount*streamCount, 0.01+0.04*random.ExpFloat64()
	if random.Float64() > stallsPerSecond*controlWindow.Seconds() {
		stall = 0
	}
	serviceSeconds := 0.0003 / (1 - utilization)
	if rand.New(rand.NewPCG(^seed, uint64(index/2))).Float64() < cell.contendedFraction {
		serviceSeconds *= 4
	}
	for range int(requestsPerSecond*controlWindow.Seconds() + random.Float64()) {
		seconds := 0.002*math.Exp(0.3*random.NormFloat64()) + serviceSeconds*random.ExpFloat64()
		seconds += max(0, stall-random.Float64()*controlWindow.Seconds())
		if longSeconds := random.ExpFloat64(); random.Float64() < cell.longFraction {
			seconds += longSeconds
		}
		requests.Record(time.Duration(seconds * float64(time.Second)))
	}
	return requests
}

// idleRun has the requests without bulk work: those of the routers' baseline, and those of the simulated time.
type idleRun struct {
	baseline latency.Requests
	requests latency.Histogram
}

func (cell queueingCell) runIdle(seed uint64) *idleRun {
	var idle idleRun
	for index := -int(30 * time.Second / controlWindow); index < int(cell.duration/controlWindow); index++ {
		if requests := cell.sampleWindow(seed, index, cell.requestsPerSecond, 0); index >= 0 {
			idle.requests.Add(&requests, 1)
		} else if !cell.isBypassed {
			idle.baseline[latency.ClassCommit].Add(&requests, 1)
		}
	}
	return &idle
}

type simulationResult struct {
	// meanStreams is the sum over all movers.
	meanStreams float64
	// p99Ratio and p90Ratio compare with the same requests without bulk work.
	p99Ratio, p90Ratio float64
}

// runSimulation lets chooseStreams set the bulk work of each window from the previous one.
func (cell queueingCell) runSimulation(seed uint64, idle *idleRun, chooseStreams func(*window) float64) simulationResult {
	random := rand.New(rand.NewPCG(seed, math.MaxUint32))
	baseline, unloaded := idle.baseline, idle.requests
	var loaded latency.Histogram
	var result simulationResult
	inTransit, streamCount := make([]latency.Histogram, reportDelayWindows), 0.0
	windowCount := int(cell.duration / controlWindow)
	for index := range windowCount {
		requests := cell.sampleWindow(seed, index, cell.requestsPerSecond, streamCount)
		loaded.Add(&requests, 1)
		result.meanStreams += streamCount / float64(windowCount)
		observed := &window{duration: controlWindow, routerBaseline: baseline, hasClients: true, hasWrites: true, maxWALRate: DefaultWALRate}
		if cell.isBypassed {
			observed.requests[classProbe] = cell.sampleWindow(seed, index, 1/probeInterval.Seconds(), streamCount)
		} else if random.Float64() >= cell.lostFraction {
			observed.requests[latency.ClassCommit] = inTransit[0]
		}
		inTransit, streamCount = append(inTransit[1:], requests), chooseStreams(observed)
	}
	result.p99Ratio = float64(clientRoundTrip+loaded.GetQuantile(0.99)) / float64(clientRoundTrip+unloaded.GetQuantile(0.99))
	result.p90Ratio = float64(clientRoundTrip+loaded.GetQuantile(0.9)) / float64(clientRoundTrip+unloaded.GetQuantile(0.9))
	return result
}

// runControllers simulates a controller for each mover.
func (cell queueingCell) runControllers(seed uint64) simulationResult {
	states := slices.Repeat([]controller{newController(simulatedMaxBudget)}, cell.moverCount)
	decisions := slices.Repeat([]decision{{budget: initialBudget}}, cell.moverCount)
	return cell.runSimulation(seed, cell.runIdle(seed), func(observed *window) (streamCount float64) {
		for index := range states {
			observed.chargedBudget = decisions[index].budget
			states[index], decisions[index] = states[index].computeStep(observed)
			streamCount += decisions[index].budget
		}
		return streamCount
	})
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

const (
	simulationSeedCount = 5
	// smallStreamUtilization describes a cell that has room for all streams.
	smallStreamUtilization = 0.002
)

// newQueueingCell returns a cell at 70% utilization, on which the p99 allows about two streams.
func newQueueingCell(configure func(*queueingCell)) queueingCell {
	cell := queueingCell{
		requestsPerSecond: 400, getUtilization: func(time.Duration) float64 { return 0.7 }, streamUtilization: 0.03,
		moverCount: 1, duration: 3 * time.Minute,
	}
	configure(&cell)
	return cell
}

func TestBudgetBoundsTheLatencyOfSimulatedClients(t *testing.T) {
	t.Parallel()
	// These cases are in docs/known-issues.md.
	expectedFailures := []string{"room for half a stream", "three movers"}
	for name, test := range map[string]struct {
		configure func(*queueingCell)
		// maxP99Ratio bounds the median over the seeds.
		maxP99Ratio float64
	}{
		"crowded":    {func(*queueingCell) {}, 1.2},
		"short move": {func(cell *queueingCell) { cell.duration = 30 * time.Second }, 1.2},
		// The initial budget saturates this cell for the first seconds.
		"room for half a stream": {func(cell *queueingCell) { cell.streamUtilization = 0.15 }, 1.4},
		"room for all streams":   {func(cell *queueingCell) { cell.streamUtilization = smallStreamUtilization }, 1.2},
		"stalls of the host":     {func(cell *queueingCell) { cell.streamUtilization, cell.stallsPerSecond = smallStreamUtilization, 1 }, 1.2},
		"stalls from the copy": {func(cell *queueingCell) {
			cell.streamUtilization, cell.streamStallsPerSecond = smallStreamUtilization, 0.005
		}, 1.2},
		"contended host": {func(cell *queueingCell) {
			cell.streamUtilization, cell.contendedFraction = smallStreamUtilization, 0.1
		}, 1.2},
		"few requests":      {func(cell *queueingCell) { cell.requestsPerSecond = 30 }, 1.3},
		"long transactions": {func(cell *queueingCell) { cell.longFraction = 0.03 }, 1.2},
		"three movers":      {func(cell *queueingCell) { cell.moverCount = 3 }, 1.2},
		"lost reports":      {func(cell *queueingCell) { cell.lostFraction = 0.5 }, 1.2},
		"bypassed routers":  {func(cell *queueingCell) { cell.isBypassed = true }, 1.3},
		"step of the cell's own load": {func(cell *queueingCell) {
			cell.streamUtilization = smallStreamUtilization
			cell.getUtilization = func(elapsed time.Duration) float64 { return 0.5 + 0.35*min(1, float64(elapsed/time.Minute)) }
		}, 1.2},
		"drift of the cell's own load": {func(cell *queueingCell) {
			cell.streamUtilization = 0.005
			cell.getUtilization = func(elapsed time.Duration) float64 { return 0.7 + 0.15*math.Sin(elapsed.Seconds()/20) }
		}, 1.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cell := newQueueingCell(test.configure)
			var streamCounts, p99Ratios, p90Ratios []float64
			for seed := range uint64(simulationSeedCount) {
				result := cell.runControllers(seed)
				streamCounts, p99Ratios, p90Ratios = append(streamCounts, result.meanStreams), append(p99Ratios, result.p99Ratio), append(p90Ratios, result.p90Ratio)
			}
			t.Logf("streams %.2f, p99 ratio %.2f, p90 ratio %.2f", getMedian(streamCounts), getMedian(p99Ratios), getMedian(p90Ratios))
			if slices.Contains(expectedFailures, name) {
				require.GreaterOrEqual(t, getMedian(p99Ratios), test.maxP99Ratio, "the bound holds: remove the case from expectedFailures")
				return
			}
			require.Greater(t, getMedian(streamCounts), 0.6*defaultBudget)
			require.Less(t, getMedian(p99Ratios), test.maxP99Ratio)
			require.Less(t, getMedian(p90Ratios), 1.55)
		})
	}
}
