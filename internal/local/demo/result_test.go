package demo

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/history"
)

func TestSlowWriteFailsTheDemoDespiteAShortPause(t *testing.T) {
	for longestWrite, expectedVerdict := range map[time.Duration]string{4 * time.Second: "PASS", 25 * time.Second: "FAIL"} {
		result := newResult(observations{
			move:                 &cellshiftv1.Move{PauseMs: 20, Progress: &cellshiftv1.Progress{ChunksTotal: 1, ChunksVerified: 1}},
			report:               &history.Report{},
			summary:              history.Summary{Writes: history.Latency{Max: longestWrite}},
			isWritableAfterAbort: true,
		})
		var text strings.Builder
		result.WriteText(&text)
		require.Contains(t, text.String(), expectedVerdict+"  At most one cell accepted writes")
		require.Equal(t, expectedVerdict == "PASS", result.Passed)
	}
}
