package measure

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/history"
)

func TestTimelineRelatesTheLongestWriteToEventsAndUsage(t *testing.T) {
	t.Parallel()
	timeline := &Timeline{
		events:  []event{{300 * time.Millisecond, "freeze"}},
		periods: []explainedPeriod{{Period: Period{0, time.Second}, kind: "between_cutovers"}},
	}
	for index, activities := range []map[string]int{nil, {"idle": 9}, {"idle": 2, "Lock:tuple": 7}} {
		timeline.samples[SourceCell] = append(timeline.samples[SourceCell], usageSample{
			time: time.Duration(index) * sampleInterval, cpuSeconds: float64(index * index), backendCounts: activities, connectionCount: 9,
		})
	}
	timeline.addOperation(history.Operation{Kind: history.KindUpdate, Intended: 260 * time.Millisecond, End: 460 * time.Millisecond})
	timeline.addOperation(history.Operation{Kind: history.KindUpdate, Intended: 270 * time.Millisecond, End: 280 * time.Millisecond})
	timeline.addOperation(history.Operation{Kind: history.KindUpdate, Class: history.ClassLongWrite, End: time.Second})
	figures := Figures{}
	timeline.ExplainStalls(figures)
	require.InDelta(t, 200, figures["between_cutovers_write_stall_max_ms"], 0)
	require.Equal(t, "0.25,200,105,0,0,+50 freeze,12,0,9,0,Lock:tuple 7,,,,,", strings.Split(string(timeline.FormatCSV()), "\n")[2])
}
