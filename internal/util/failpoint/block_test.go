//go:build failpoints

package failpoint

import (
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// The test is not parallel, because TestActionRunsOnce lists all entries.
func TestBlockLastsUntilTheNextRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "block/step"
		defer delete(entries, name)
		block, err := parseAction("block")
		require.NoError(t, err)
		setAction(httptest.NewRecorder(), name, "block", block)
		var returnCount atomic.Int32
		go func() {
			for range 2 {
				Reach(name)
				returnCount.Add(1)
			}
		}()
		synctest.Wait()
		Reach(name) // Only the first caller blocks.
		require.Zero(t, returnCount.Load())
		setAction(httptest.NewRecorder(), name, "block", block)
		synctest.Wait()
		require.EqualValues(t, 1, returnCount.Load())
		setAction(httptest.NewRecorder(), name, "", nil)
		synctest.Wait()
		require.EqualValues(t, 2, returnCount.Load())
	})
}
