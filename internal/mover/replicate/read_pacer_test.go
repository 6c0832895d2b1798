package replicate

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadPacerLimitsOnlyABusyTenantsSlowStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const readDuration, streamCount = 100 * time.Millisecond, 8
		pacer := newReadPacer()
		runReads := func() time.Duration {
			start := time.Now()
			var streams sync.WaitGroup
			for range streamCount {
				streams.Go(func() {
					defer pacer.beginRead(t.Context())()
					time.Sleep(readDuration)
				})
			}
			streams.Wait()
			return time.Since(start)
		}
		pacer.beginSlowStart()
		require.Equal(t, readDuration, runReads())
		pacer.isEnabled.Store(true)
		require.Equal(t, (2*streamCount-1)*readDuration, runReads())
		time.Sleep(slowStartDuration)
		require.Equal(t, readDuration, runReads())
	})
}
