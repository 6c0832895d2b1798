package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestTargetNeedsNoSlotUntilALargeCopyIsNearlyDone(t *testing.T) {
	t.Parallel()
	const copying = cellshiftv1.Phase_PHASE_COPYING
	for name, test := range map[string]struct {
		phase                       cellshiftv1.Phase
		estimatedBytes, copiedBytes int64
		isFar                       bool
	}{
		"a small tenant":         {copying, 400 << 20, 0, false},
		"a large tenant":         {copying, 10 << 30, 9 << 30, true},
		"its last 512 MiB":       {copying, 10 << 30, 9800 << 20, false},
		"a huge tenant at 97%":   {copying, 1000 << 30, 970 << 30, true},
		"a huge tenant at 99%":   {copying, 1000 << 30, 990 << 30, false},
		"an outdated heartbeat":  {cellshiftv1.Phase_PHASE_READY, 10 << 30, 0, false},
		"before the first count": {copying, 0, 0, false},
	} {
		require.Equal(t, test.isFar, isFarFromCutover(test.phase, &cellshiftv1.Progress{BytesEstimated: test.estimatedBytes, BytesCopied: test.copiedBytes}), name)
	}
}
