package progress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const reportInterval = 250 * time.Millisecond

func TestEstimateIsWithinAFactorOfTwoFromATenthOfTheWay(t *testing.T) {
	t.Parallel()
	// Each function returns the percent per second.
	for name, getRate := range map[string]func(seconds float64) float64{
		"steady":        func(float64) float64 { return 2.5 },
		"rising budget": func(seconds float64) float64 { return min(1+0.2*seconds, 2) },
		"late start":    func(seconds float64) float64 { return 2 * min(1, float64(int(seconds)/30)) },
		"checkpoints":   func(seconds float64) float64 { return 0.2 * min(1, float64(int(seconds)%120/4)) },
		"whole chunks":  func(seconds float64) float64 { return 0.3 * float64(int(seconds)%5/4) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			percents := []float64{0}
			for percents[len(percents)-1] < 100 {
				percents = append(percents, min(100, percents[len(percents)-1]+getRate(float64(len(percents))*reportInterval.Seconds())*reportInterval.Seconds()))
			}
			var meter rateMeter
			start := time.Now()
			for index, percent := range percents {
				progress := &cellshiftv1.Progress{PercentComplete: percent}
				meter.addRates(progress, start.Add(time.Duration(index)*reportInterval))
				if secondsLeft := float64(len(percents)-1-index) * reportInterval.Seconds(); percent >= 10 && percent <= 95 {
					require.InDelta(t, 1.25, progress.GetEtaSeconds()/secondsLeft, 0.75, "at %.1f%%", percent)
				}
			}
			require.Len(t, meter.samples, 1)
		})
	}
}

func TestRatesFollowTheLastSecondsAndMemoryIsBounded(t *testing.T) {
	t.Parallel()
	var meter rateMeter
	start, progress := time.Now(), &cellshiftv1.Progress{ChunksTotal: 1}
	for second := range 10_000 {
		rowsPerSecond := int64(100 * (1 + second/9_980))
		progress.RowsCopied, progress.BytesCopied, progress.PercentComplete = progress.GetRowsCopied()+rowsPerSecond, progress.GetBytesCopied()+10*rowsPerSecond, float64(second)/1000
		meter.addRates(progress, start.Add(time.Duration(second)*time.Second))
	}
	require.InDelta(t, 200, progress.GetRowsPerSecond(), 1e-9)
	require.InDelta(t, 2000, progress.GetBytesPerSecond(), 1e-9)
	require.LessOrEqual(t, len(meter.samples), int(maxEstimateWindow/sampleInterval)+1)
}
