package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPredictedRetentionIncludesOnlyRecentGrowth(t *testing.T) {
	t.Parallel()
	var growth retentionGrowth
	start := time.Now()
	for _, step := range []struct {
		elapsed                      time.Duration
		retainedBytes, expectedBytes int64
	}{
		{0, 100, 100},
		{growthPeriod / 2, 150, 200},
		{growthPeriod, 200, 300},
		{2 * growthPeriod, 200, 200},
		{5 * growthPeriod, 300, 400}, // A late check.
		{6 * growthPeriod, 50, 50},   // The slot has advanced.
	} {
		require.Equal(t, step.expectedBytes, growth.predictRetention(retentionSample{start.Add(step.elapsed), step.retainedBytes}), "after %s", step.elapsed)
	}
}
