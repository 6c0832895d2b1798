package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestDeadlineStatus(t *testing.T) {
	t.Parallel()
	const (
		unknown    = cellshiftv1.DeadlineState_DEADLINE_STATE_UNSPECIFIED
		onSchedule = cellshiftv1.DeadlineState_DEADLINE_STATE_ON_SCHEDULE
		behind     = cellshiftv1.DeadlineState_DEADLINE_STATE_BEHIND_SCHEDULE
		missed     = cellshiftv1.DeadlineState_DEADLINE_STATE_MISSED
	)
	now := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	setCopy := func(timeLeft time.Duration, bottleneck cellshiftv1.Bottleneck) func(*cellshiftv1.Move) {
		return func(move *cellshiftv1.Move) {
			move.Progress = &cellshiftv1.Progress{EtaSeconds: timeLeft.Seconds(), Bottleneck: bottleneck, BottleneckCell: "cell-2", Streams: 2}
		}
	}
	setFinished := func(elapsed time.Duration) func(*cellshiftv1.Move) {
		return func(move *cellshiftv1.Move) {
			move.Phase, move.FinishTime = cellshiftv1.Phase_PHASE_MOVED, timestamppb.New(now.Add(elapsed))
		}
	}
	for name, test := range map[string]struct {
		configure      func(*cellshiftv1.Move)
		window         string
		expectedState  cellshiftv1.DeadlineState
		expectedFinish time.Duration
		expectedRemedy string
	}{
		"no estimate":    {setCopy(0, 0), "", unknown, 0, ""},
		"fast enough":    {setCopy(30*time.Minute, 0), "", onSchedule, 30 * time.Minute, ""},
		"rate limit":     {setCopy(2*time.Hour, cellshiftv1.Bottleneck_BOTTLENECK_MAX_RATE), "", behind, 2 * time.Hour, "2.0 times as fast: raise --max-rate to 22 MiB"},
		"stream limit":   {setCopy(2*time.Hour, cellshiftv1.Bottleneck_BOTTLENECK_MAX_STREAMS), "", behind, 2 * time.Hour, "--max-streams above 2"},
		"neighbours":     {setCopy(2*time.Hour, cellshiftv1.Bottleneck_BOTTLENECK_NEIGHBOUR_LATENCY), "", behind, 2 * time.Hour, "other moves on cell-2"},
		"standby":        {setCopy(2*time.Hour, cellshiftv1.Bottleneck_BOTTLENECK_STANDBY_LAG), "", behind, 2 * time.Hour, "standby of cell-2"},
		"window in time": {setCopy(time.Minute, 0), "12:45-13:00", onSchedule, 45 * time.Minute, ""},
		"late window":    {setCopy(time.Minute, 0), "22:00-04:00", behind, 10 * time.Hour, "no cutover window opens in time"},
		"paused":         {func(move *cellshiftv1.Move) { move.Paused = true }, "", unknown, 0, "move resume"},
		"manual cutover": {func(move *cellshiftv1.Move) {
			move.Phase, move.Options.Cutover = cellshiftv1.Phase_PHASE_READY, cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL
		}, "", onSchedule, 0, "move cutover"},
		"delayed cutover": {func(move *cellshiftv1.Move) {
			move.Phase, move.Progress = cellshiftv1.Phase_PHASE_READY, &cellshiftv1.Progress{WaitingFor: "a long transaction"}
		}, "", unknown, 0, "waits for a long transaction"},
		"passed": {func(move *cellshiftv1.Move) {
			setCopy(time.Hour, cellshiftv1.Bottleneck_BOTTLENECK_MAX_RATE)(move)
			move.Options.Limits.Deadline = timestamppb.New(now.Add(-time.Second))
		}, "", missed, time.Hour, "--max-rate 0"},
		"finished in time": {setFinished(time.Minute), "", cellshiftv1.DeadlineState_DEADLINE_STATE_MET, 0, ""},
		"finished late":    {setFinished(2 * time.Hour), "", missed, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			limits := &cellshiftv1.Limits{Deadline: timestamppb.New(now.Add(time.Hour)), MaxBytesPerSecond: 10 << 20}
			move := &cellshiftv1.Move{Phase: cellshiftv1.Phase_PHASE_COPYING, Options: &cellshiftv1.MoveOptions{Limits: limits}}
			test.configure(move)
			isWindowOpenAt := func(time.Time) bool { return true }
			if test.window != "" {
				window, err := ParseWindow(test.window)
				require.NoError(t, err)
				isWindowOpenAt = window.Contains
			}
			status := getDeadlineStatus(move, now, isWindowOpenAt)
			require.Equal(t, test.expectedState, status.GetState())
			require.Contains(t, status.GetRemedy(), test.expectedRemedy)
			require.Equal(t, test.expectedRemedy == "", status.GetRemedy() == "")
			if test.expectedFinish > 0 {
				require.Equal(t, now.Add(test.expectedFinish), status.GetExpectedFinishTime().AsTime())
			}
			move.Phase = cellshiftv1.Phase_PHASE_ABORTED
			require.Nil(t, getDeadlineStatus(move, now, isWindowOpenAt))
		})
	}
}
