package throttle

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/latency"
)

// reportDelayWindows is how long a request takes to reach a mover.
const reportDelayWindows = 2

// clientRoundTrip is the part of a client's latency that its router does not see.
const clientRoundTrip = 2 * time.Millisecond

// simulatedCell is a queue whose latency grows with its utilization, and which stalls at random.
type simulatedCell struct {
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
	// maxStreams is the most that each mover's jobs can use.
	maxStreams float64
	duration   time.Duration
}

// sampleWindow returns the requests of one window. The same seed gives the same requests and the same stalls of the host at any streamCount.
func (cell simulatedCell) sampleWindow(seed uint64, index int, requestsPerSecond, streamCount float64) (requests latency.Histogram) {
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

func (cell simulatedCell) runIdle(seed uint64) *idleRun {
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
func (cell simulatedCell) runSimulation(seed uint64, idle *idleRun, chooseStreams func(*window) float64) simulationResult {
	random := rand.New(rand.NewPCG(seed, math.MaxUint32))
	baseline, unloaded := idle.baseline, idle.requests
	var loaded latency.Histogram
	var result simulationResult
	inTransit, streamCount := make([]latency.Histogram, reportDelayWindows), 0.0
	start, windowCount := time.Unix(random.Int64N(1000), 0), int(cell.duration/controlWindow)
	for index := range windowCount {
		requests := cell.sampleWindow(seed, index, cell.requestsPerSecond, streamCount)
		loaded.Add(&requests, 1)
		result.meanStreams += streamCount / float64(windowCount)
		observed := &window{end: start.Add(time.Duration(index) * controlWindow), duration: controlWindow, routerBaseline: baseline, load: load{hasClients: true}}
		if cell.isBypassed {
			observed.requests[signalProbe] = cell.sampleWindow(seed, index, 1/probeInterval.Seconds(), streamCount)
		} else if random.Float64() >= cell.lostFraction {
			observed.requests[latency.ClassCommit] = inTransit[0]
		}
		inTransit, streamCount = append(inTransit[1:], requests), chooseStreams(observed)
	}
	result.p99Ratio = float64(clientRoundTrip+loaded.GetQuantile(0.99)) / float64(clientRoundTrip+unloaded.GetQuantile(0.99))
	result.p90Ratio = float64(clientRoundTrip+loaded.GetQuantile(0.9)) / float64(clientRoundTrip+unloaded.GetQuantile(0.9))
	return result
}

// runControllers simulates a budgetController for each mover.
func (cell simulatedCell) runControllers(seed uint64) simulationResult {
	var controllers []*budgetController
	for range cell.moverCount {
		controllers = append(controllers, newBudgetController(24, initialBudget))
	}
	return cell.runSimulation(seed, cell.runIdle(seed), func(observed *window) (streamCount float64) {
		for _, controller := range controllers {
			observed.usedBudget = min(controller.budget, cell.maxStreams)
			controller.addWindow(observed)
			streamCount += min(controller.budget, cell.maxStreams)
		}
		return streamCount
	})
}

// findBestStreams returns the greatest constant number of streams that keeps the p99 within 20% and the p90 within 50%.
func (cell simulatedCell) findBestStreams(seed uint64) float64 {
	idle := cell.runIdle(seed)
	lower, upper := 0.0, cell.maxStreams*float64(cell.moverCount)
	for range 6 {
		middle := (lower + upper) / 2
		if result := cell.runSimulation(seed, idle, func(*window) float64 { return middle }); result.p99Ratio <= 1.2 && result.p90Ratio <= 1.5 {
			lower = middle
		} else {
			upper = middle
		}
	}
	return lower
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
