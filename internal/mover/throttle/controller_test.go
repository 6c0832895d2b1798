package throttle

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/latency"
)

const (
	simulationSeedCount = 5
	// smallStreamUtilization describes a cell that has room for all streams.
	smallStreamUtilization = 0.002
)

// newSimulatedCell returns a cell at 70% utilization, on which the p99 allows about two streams.
func newSimulatedCell(configure func(*simulatedCell)) simulatedCell {
	cell := simulatedCell{
		requestsPerSecond: 400, getUtilization: func(time.Duration) float64 { return 0.7 }, streamUtilization: 0.03,
		moverCount: 1, maxStreams: DefaultStreams, duration: 3 * time.Minute,
	}
	configure(&cell)
	return cell
}

func TestControllerFindsTheBudgetOfSimulatedCells(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		configure func(*simulatedCell)
		// maxP99Ratio bounds the median over the seeds.
		maxP99Ratio float64
	}{
		"crowded":    {func(*simulatedCell) {}, 1.2},
		"short move": {func(cell *simulatedCell) { cell.duration = 30 * time.Second }, 1.2},
		// The initial budget saturates this cell for the first seconds.
		"room for half a stream": {func(cell *simulatedCell) { cell.streamUtilization = 0.15 }, 1.4},
		"room for all streams":   {func(cell *simulatedCell) { cell.streamUtilization = smallStreamUtilization }, 1.2},
		"stalls of the host":     {func(cell *simulatedCell) { cell.streamUtilization, cell.stallsPerSecond = smallStreamUtilization, 1 }, 1.2},
		"stalls from the copy": {func(cell *simulatedCell) {
			cell.streamUtilization, cell.streamStallsPerSecond = smallStreamUtilization, 0.005
		}, 1.2},
		"contended host": {func(cell *simulatedCell) {
			cell.streamUtilization, cell.contendedFraction = smallStreamUtilization, 0.1
		}, 1.2},
		"few requests":      {func(cell *simulatedCell) { cell.requestsPerSecond = 30 }, 1.3},
		"long transactions": {func(cell *simulatedCell) { cell.longFraction = 0.03 }, 1.2},
		"three movers":      {func(cell *simulatedCell) { cell.moverCount = 3 }, 1.2},
		"lost reports":      {func(cell *simulatedCell) { cell.lostFraction = 0.5 }, 1.2},
		"bypassed routers":  {func(cell *simulatedCell) { cell.isBypassed = true }, 1.3},
		"step of the cell's own load": {func(cell *simulatedCell) {
			cell.streamUtilization = smallStreamUtilization
			cell.getUtilization = func(elapsed time.Duration) float64 { return 0.5 + 0.35*min(1, float64(elapsed/time.Minute)) }
		}, 1.2},
		"drift of the cell's own load": {func(cell *simulatedCell) {
			cell.streamUtilization = 0.005
			cell.getUtilization = func(elapsed time.Duration) float64 { return 0.7 + 0.15*math.Sin(elapsed.Seconds()/20) }
		}, 1.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cell := newSimulatedCell(test.configure)
			var streamCounts, p99Ratios, p90Ratios []float64
			for seed := range uint64(simulationSeedCount) {
				result := cell.runControllers(seed)
				streamCounts, p99Ratios, p90Ratios = append(streamCounts, result.meanStreams), append(p99Ratios, result.p99Ratio), append(p90Ratios, result.p90Ratio)
			}
			bestStreams := cell.findBestStreams(0)
			t.Logf("streams %.2f of at best %.2f, p99 ratio %.2f, p90 ratio %.2f", getMedian(streamCounts), bestStreams, getMedian(p99Ratios), getMedian(p90Ratios))
			require.Greater(t, getMedian(streamCounts), 0.6*bestStreams)
			require.Less(t, getMedian(p99Ratios), test.maxP99Ratio)
			require.Less(t, getMedian(p90Ratios), 1.55)
		})
	}
}

// windowFeeder gives a controller windows in which the whole budget is used.
type windowFeeder struct {
	*budgetController
	now time.Time
}

func newWindowFeeder() *windowFeeder {
	return &windowFeeder{newBudgetController(24, initialBudget), time.Unix(1, 0)}
}

func (feeder *windowFeeder) addWindows(duration time.Duration, observed window) {
	for range duration / controlWindow {
		feeder.now = feeder.now.Add(controlWindow)
		observed.end, observed.duration, observed.usedBudget = feeder.now, controlWindow, feeder.budget
		feeder.addWindow(&observed)
	}
}

func newConstantLatencies(count int, duration time.Duration) (histogram latency.Histogram) {
	for range count {
		histogram.Record(duration)
	}
	return histogram
}

func TestBudgetFollowsTheStandbysLag(t *testing.T) {
	t.Parallel()
	feeder := newWindowFeeder()
	feeder.addWindows(controlWindow, window{})
	require.InDelta(t, 24, feeder.budget, 0, "without clients")
	feeder.addWindows(10*time.Second, window{load: load{standbyLag: time.Second}})
	require.InDelta(t, minimumBudget, feeder.budget, 0)
	feeder.addWindows(30*time.Second, window{})
	require.InDelta(t, 24, feeder.budget, 0)
}

func TestProbeReplacesTheRoutersWhenTheirReportsEnd(t *testing.T) {
	t.Parallel()
	feeder := newWindowFeeder()
	routed, probed := window{load: load{hasClients: true}}, window{load: load{hasClients: true}}
	routed.routerBaseline[latency.ClassCommit] = newConstantLatencies(5000, time.Millisecond)
	routed.requests[latency.ClassCommit] = newConstantLatencies(100, time.Millisecond)
	feeder.addWindows(20*time.Second, routed)
	require.Greater(t, feeder.budget, 8.0)
	require.Zero(t, feeder.lastCalibration, "the routers' baseline makes a calibration unnecessary")

	feeder.addWindows(silenceTimeout, window{load: load{hasClients: true}})
	require.LessOrEqual(t, feeder.budget, float64(initialBudget), "the latency is unknown")
	probed.requests[signalProbe] = newConstantLatencies(70, time.Millisecond)
	feeder.addWindows(40*time.Second, probed)
	require.Greater(t, feeder.budget, float64(initialBudget))
	probed.requests[signalProbe] = newConstantLatencies(70, 10*time.Millisecond)
	before := feeder.budget
	feeder.addWindows(2*time.Second, probed)
	require.Less(t, feeder.budget, 0.8*before)
}

func TestOneCalibrationDuringACheckpointDoesNotRaiseTheThreshold(t *testing.T) {
	t.Parallel()
	feeder, observed := newWindowFeeder(), window{load: load{hasClients: true}}
	signal := &feeder.signals[latency.ClassCommit]
	observed.routerBaseline[latency.ClassCommit] = newConstantLatencies(50_000, 10*time.Millisecond)
	observed.requests[latency.ClassCommit] = newConstantLatencies(500, 10*time.Millisecond)
	feeder.addWindows(20*time.Second, observed)
	expected := signal.getUnloadedLatency(0)

	observed.requests[latency.ClassCommit] = newConstantLatencies(500, 200*time.Millisecond)
	feeder.addWindows(12*time.Second, observed)
	require.NotZero(t, feeder.lastCalibration)
	require.Equal(t, expected, signal.getUnloadedLatency(0))
	require.InDelta(t, minimumBudget, feeder.budget, 0)

	feeder.addWindows(20*time.Second, observed)
	require.Greater(t, feeder.budget, float64(initialBudget), "the cell stays slow without bulk work")
}
