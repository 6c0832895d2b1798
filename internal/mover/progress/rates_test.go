package progress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestRateIsSteadyWhenChunksAreSlow(t *testing.T) {
	t.Parallel()
	const chunkSeconds, chunkRows, chunkCount = 30, 3000, 100
	var meter rateMeter
	start := time.Now()
	for second := range int64(chunkSeconds*chunkCount + 1) {
		copied := second / chunkSeconds
		progress := &cellshiftv1.Progress{ChunksTotal: chunkCount, ChunksCopied: copied, RowsCopied: copied * chunkRows, RowsEstimated: chunkCount * chunkRows}
		meter.addRates(progress, start.Add(time.Duration(second)*time.Second))
		switch {
		case copied == chunkCount:
			require.Zero(t, progress.GetRowsPerSecond())
		case copied >= minRateSamples:
			require.InEpsilon(t, chunkRows/chunkSeconds, progress.GetRowsPerSecond(), 0.15, "second %d", second)
			require.InEpsilon(t, (chunkCount-copied)*chunkSeconds, progress.GetEtaSeconds(), 0.15, "second %d", second)
		}
	}
	require.LessOrEqual(t, len(meter.samples), minRateSamples+1)
}
