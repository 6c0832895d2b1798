package latency

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

var observedCells = []string{"cell-1"}

func recordCommits(recorder *Recorder, count int, duration time.Duration) {
	for range count {
		recorder.GetCounter("cell-1").Record(ClassCommit, duration)
	}
}

func TestQuantilesMatchTheSamples(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var histogram Histogram
	samples := make([]time.Duration, 100_000)
	for index := range samples {
		samples[index] = time.Duration(float64(time.Millisecond) * math.Exp(random.NormFloat64()))
		histogram.Record(samples[index])
	}
	slices.Sort(samples)
	for _, quantile := range []float64{0.5, 0.9, 0.99} {
		expected := samples[int(quantile*float64(len(samples)))]
		require.InEpsilon(t, expected.Seconds(), histogram.GetQuantile(quantile).Seconds(), 0.02)
		require.InEpsilon(t, (1-quantile)*float64(len(samples)), histogram.CountAbove(expected), 0.03)
	}
	histogram.Record(-time.Second)
	histogram.Record(time.Hour)
	require.InDelta(t, len(samples)+2, histogram.GetCount(), 0)
	require.Equal(t, histogram, decodeCounts(histogram.encodeCounts()))
}

func TestInvalidCountsAreIgnored(t *testing.T) {
	t.Parallel()
	for _, message := range []*cellshiftv1.LatencyHistogram{
		{FirstBucket: -2, Counts: []float64{1, 1}}, {FirstBucket: math.MaxInt32, Counts: []float64{1, 1}}, {Counts: []float64{-1, math.NaN(), math.Inf(1)}},
	} {
		require.Zero(t, decodeCounts(message))
	}
}

func TestBaselineIsTheTimeBeforeTheObservation(t *testing.T) {
	t.Parallel()
	var recorder Recorder
	now := time.Now()
	runSeconds := func(secondCount int, duration time.Duration, cells []string) (report []*cellshiftv1.CellLatency) {
		for range secondCount {
			recordCommits(&recorder, 10, duration)
			now = now.Add(time.Second)
			report = recorder.TakeReport(cells, now)
		}
		return report
	}
	require.Empty(t, runSeconds(20, time.Second, nil))
	runSeconds(30, time.Millisecond, nil)
	runSeconds(1, time.Second, nil) // The move has started, and the router has not been told yet.
	report := runSeconds(100, time.Second, observedCells)
	baseline := decodeRequests(report[0].GetBaseline())[ClassCommit]
	require.InDelta(t, 300, baseline.GetCount(), 0)
	require.Zero(t, baseline.CountAbove(2*time.Millisecond))
	require.InDelta(t, 10, decodeRequests(report[0].GetObserved()).GetCount(), 0)
}

func TestRequestsCountOnceDespiteLostRepeatedAndStaleVersions(t *testing.T) {
	t.Parallel()
	var recorder Recorder
	var aggregators [2]Aggregator
	var receiver Receiver
	now := time.Now()
	publishRequests := func(count int) (allSeries []*cellshiftv1.CellLatency) {
		for index := range aggregators {
			recordCommits(&recorder, count, time.Millisecond)
			aggregators[index].AddReport(&cellshiftv1.ReportLatencyRequest{Router: "router", Cells: recorder.TakeReport(observedCells, now)}, now)
			allSeries = append(allSeries, aggregators[index].ListSeries(observedCells, now)...)
		}
		return allSeries
	}
	receiveVersions := func(versions ...[]*cellshiftv1.CellLatency) int {
		for _, version := range versions {
			receiver.AddSeries(version, now)
		}
		window, _ := receiver.TakeWindow(now)
		return int(window.GetCount())
	}
	require.Zero(t, receiveVersions(publishRequests(1000)), "requests of unknown age")
	stale, latest := publishRequests(1), publishRequests(10)
	require.Equal(t, 22, receiveVersions(latest, stale, latest))
	require.Equal(t, 200, receiveVersions(publishRequests(100)))

	now = now.Add(2 * ReportTimeout)
	require.Zero(t, receiveVersions(publishRequests(1000)), "requests from an outage of the controllers")
	require.Empty(t, aggregators[0].ListSeries(nil, now))
	require.Equal(t, 5, receiveVersions(publishRequests(5)), "the first controller's series has restarted")
	require.Empty(t, aggregators[1].ListSeries(observedCells, now.Add(2*ReportTimeout)))
}

func BenchmarkRecord(b *testing.B) {
	counter, origin := new(Recorder).GetCounter("cell-1"), time.Now()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			start := time.Since(origin)
			counter.Record(ClassStatement, time.Since(origin)-start)
		}
	})
}
