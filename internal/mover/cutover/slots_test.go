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
		expired := slots.Request(t.Context())
		<-expired.Granted
		abandoned := slots.Request(t.Context())
		synctest.Wait()
		released := slots.Request(t.Context())
		abandoned.Release()
		<-released.Granted
		require.Equal(t, maxSlotDuration, time.Since(start))

		released.Release()
		<-slots.Request(t.Context()).Granted
		require.Equal(t, maxSlotDuration, time.Since(start))
		expired.Release()
		<-slots.Request(t.Context()).Granted
		require.Equal(t, 2*maxSlotDuration, time.Since(start), "the release of an expired slot has freed no other")
	})
}
