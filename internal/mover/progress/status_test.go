package progress

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryReasonOutlastsTheNextTry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var status Status
		cause := errors.New("no partition")
		requireAfterProgress := func(delay time.Duration, expected string) {
			t.Helper()
			time.Sleep(delay)
			status.RecordProgress()
			require.Equal(t, expected, status.GetProgress().GetWaitingFor())
		}
		status.RecordRetry(cause, time.Minute)
		status.SetWaitingFor("the slot")
		requireAfterProgress(0, "the slot, in a retry: no partition")
		status.SetWaitingFor("")
		time.Sleep(time.Hour)
		require.Equal(t, "a retry: no partition", status.GetProgress().GetWaitingFor(), "without progress")
		requireAfterProgress(0, "")

		status.RecordRetry(cause, time.Minute)
		requireAfterProgress(59*time.Second, "a retry: no partition")
		requireAfterProgress(2*time.Second, "")

		status.RecordRetry(errors.New("connection reset"), time.Hour)
		requireAfterProgress(2*firstRetryDisplayTime, "")
	})
}
