package cutover

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotIsFreeAfterItsReleaseOrItsTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		slots, start := NewSlots(), time.Now()
		acquireAll := func() (releases []func()) {
			for range slotCount {
				release, err := slots.Acquire(t.Context())
				require.NoError(t, err)
				releases = append(releases, release)
			}
			return releases
		}
		expired := acquireAll()
		held := acquireAll()
		require.Equal(t, maxSlotDuration, time.Since(start))
		for _, release := range append(expired, held...) {
			release()
		}
		acquireAll()
		require.Equal(t, maxSlotDuration, time.Since(start))
		acquireAll()
		require.Equal(t, 2*maxSlotDuration, time.Since(start), "the release of an expired slot has freed no other")
	})
}
