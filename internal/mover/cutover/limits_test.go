package cutover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cellshift/cellshift/internal/domain"
)

func TestPauseOfAnAttemptStaysWithinMaxPause(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		limits := Limits{
			RoundTrip:       time.Duration(rapid.Int64Range(0, int64(time.Second)).Draw(t, "round trip")),
			MaxPause:        time.Duration(rapid.Int64Range(int64(domain.MinMaxPause), int64(domain.MaxWriteWait)).Draw(t, "max pause")),
			MinDrainTimeout: time.Duration(rapid.Int64Range(0, int64(time.Minute)).Draw(t, "min drain timeout")),
		}
		// No round of at least one round trip is shorter than this, so no attempt starts.
		if limits.GetMaxRoundDuration() < max(limits.RoundTrip, 2*time.Millisecond) {
			return
		}
		require.LessOrEqual(t, limits.getPauseTimeout(limits.GetMaxLockTimeout()), limits.MaxPause)
		require.Less(t, limits.GetMaxRoundDuration(), limits.GetDrainTimeout())
	})
}
