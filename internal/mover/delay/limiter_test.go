package delay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

func newLimiter(specification *cellshiftv1.Replication, copiedBytes int64) *Limiter {
	return &Limiter{
		GetSpecification: func() *cellshiftv1.Replication { return specification },
		GetProgress:      func() *cellshiftv1.Progress { return &cellshiftv1.Progress{BytesCopied: copiedBytes} },
	}
}

// measureTimeout records a wait of kind every second from start. It returns zero if there is no timeout within a day.
func measureTimeout(t *testing.T, limiter *Limiter, kind Kind, start time.Time) time.Duration {
	for elapsed := time.Duration(0); elapsed < 24*time.Hour; elapsed += time.Second {
		if err := limiter.RecordWait(kind, "the cause", start.Add(elapsed)); err != nil {
			require.ErrorIs(t, err, transfer.ErrUnmovable)
			require.ErrorContains(t, err, "waiting for the cause")
			return elapsed
		}
	}
	return 0
}

func TestWaitFailsTheMoveAtItsTimeout(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		specification *cellshiftv1.Replication
		copiedBytes   int64
		kind          Kind
		expected      time.Duration
	}{
		"long writers":   {kind: KindLongWriter, expected: 2 * time.Minute},
		"another cause":  {kind: KindOther, expected: time.Hour},
		"a large copy":   {copiedBytes: 72e9, kind: KindLongWriter, expected: 2 * time.Hour},
		"a cancellation": {specification: &cellshiftv1.Replication{CancelWritersAfterMs: 600_000}, kind: KindLongWriter, expected: 12 * time.Minute},
		"a reverse job":  {specification: &cellshiftv1.Replication{IsReverse: true}, kind: KindOther},
	} {
		require.Equal(t, test.expected, measureTimeout(t, newLimiter(test.specification, test.copiedBytes), test.kind, time.Now()), name)
	}
}

func TestOutageAndEarlierWaitsDoNotCount(t *testing.T) {
	t.Parallel()
	limiter, start := newLimiter(nil, 0), time.Now()
	require.NoError(t, limiter.RecordWait(KindLongWriter, "the cause", start))
	require.Equal(t, 2*time.Minute-maxRecordInterval, measureTimeout(t, limiter, KindLongWriter, start.Add(time.Hour)))
	limiter.ResetTotals()
	require.Equal(t, 2*time.Minute, measureTimeout(t, limiter, KindLongWriter, start.Add(2*time.Hour)))
}
