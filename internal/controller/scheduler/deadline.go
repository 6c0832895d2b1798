package scheduler

import (
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	// windowPeriod is the period of the cutover windows.
	windowPeriod = 7 * 24 * time.Hour
	// maxEstimateSeconds keeps the estimate of a nearly stopped copy within the range of time.Duration.
	maxEstimateSeconds = 100 * 365 * 24 * 3600
	// speedMargin is added to the rate that a remedy asks for.
	speedMargin = 1.1
)

// getDeadlineStatus compares move, whose progress and waiting_for are current, with its deadline. It returns nil if there is nothing to report.
func getDeadlineStatus(move *cellshiftv1.Move, now time.Time, isWindowOpenAt func(time.Time) bool) *cellshiftv1.DeadlineStatus {
	if move.GetOptions().GetLimits().GetDeadline().GetSeconds() == 0 {
		return nil
	}
	deadline := move.GetOptions().GetLimits().GetDeadline().AsTime()
	switch phase := move.GetPhase(); {
	case authority.IsBeforeFlip(move):
		status := forecastMove(move, now, deadline, isWindowOpenAt)
		if now.After(deadline) {
			status.State = cellshiftv1.DeadlineState_DEADLINE_STATE_MISSED
		}
		return status
	case phase > cellshiftv1.Phase_PHASE_DONE:
		return nil
	case move.GetFinishTime().AsTime().After(deadline):
		return &cellshiftv1.DeadlineStatus{State: cellshiftv1.DeadlineState_DEADLINE_STATE_MISSED}
	default:
		return &cellshiftv1.DeadlineStatus{State: cellshiftv1.DeadlineState_DEADLINE_STATE_MET}
	}
}

func forecastMove(move *cellshiftv1.Move, now, deadline time.Time, isWindowOpenAt func(time.Time) bool) *cellshiftv1.DeadlineStatus {
	isVerified, secondsLeft := move.GetPhase() >= cellshiftv1.Phase_PHASE_READY, min(move.GetProgress().GetEtaSeconds(), maxEstimateSeconds)
	isManual := move.GetOptions().GetCutover() == cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL && !move.GetCutoverRequested()
	switch {
	case move.GetPaused():
		return &cellshiftv1.DeadlineStatus{Remedy: "run `cellshift move resume`"}
	case move.GetPhase() == cellshiftv1.Phase_PHASE_QUEUED:
		return &cellshiftv1.DeadlineStatus{Remedy: "if other moves delay its start, raise the limits on concurrent moves with `cellshift settings`"}
	case isVerified && isManual:
		return &cellshiftv1.DeadlineStatus{State: cellshiftv1.DeadlineState_DEADLINE_STATE_ON_SCHEDULE, Remedy: "run `cellshift move cutover` before the deadline"}
	case isVerified && move.GetProgress().GetWaitingFor() != "":
		return &cellshiftv1.DeadlineStatus{Remedy: "the copy is verified, and the cutover waits for " + move.GetProgress().GetWaitingFor()}
	case isVerified:
		secondsLeft = 0
	case secondsLeft <= 0:
		return &cellshiftv1.DeadlineStatus{}
	}
	readyTime := now.Add(time.Duration(secondsLeft * float64(time.Second)))
	finishTime := readyTime
	if window := move.GetOptions().GetCutoverWindow(); window != nil && !move.GetCutoverRequested() {
		isWindowOpenAt = func(timestamp time.Time) bool { return authority.ContainsTime(window, timestamp) }
		finishTime = slices.MaxFunc([]time.Time{readyTime, window.GetStartTime().AsTime()}, time.Time.Compare)
	}
	for !isManual && !move.GetCutoverRequested() && !isWindowOpenAt(finishTime) && finishTime.Sub(readyTime) < windowPeriod {
		finishTime = finishTime.Truncate(time.Minute).Add(time.Minute)
	}
	status := &cellshiftv1.DeadlineStatus{State: cellshiftv1.DeadlineState_DEADLINE_STATE_BEHIND_SCHEDULE, ExpectedFinishTime: timestamppb.New(finishTime)}
	switch {
	case !isVerified && readyTime.After(deadline):
		status.Remedy = describeSpeedRemedy(move, secondsLeft/deadline.Sub(now).Seconds())
	case finishTime.After(deadline) && finishTime.After(readyTime):
		status.Remedy = "no cutover window opens in time: run `cellshift move cutover`, which ignores the windows"
	default:
		status.State = cellshiftv1.DeadlineState_DEADLINE_STATE_ON_SCHEDULE
	}
	return status
}

// describeSpeedRemedy names the change that makes the copy speedFactor times as fast. speedFactor is not positive and finite after the deadline.
func describeSpeedRemedy(move *cellshiftv1.Move, speedFactor float64) string {
	progress, isAchievable := move.GetProgress(), speedFactor > 0 && !math.IsInf(speedFactor, 0)
	var remedy string
	switch progress.GetBottleneck() {
	case cellshiftv1.Bottleneck_BOTTLENECK_MAX_RATE:
		remedy = "remove the rate limit with `cellshift move limits --max-rate 0`"
		if rate := speedMargin * speedFactor * float64(move.GetOptions().GetLimits().GetMaxBytesPerSecond()); isAchievable && rate < math.MaxInt64 {
			remedy = "raise --max-rate to " + textformat.FormatBytes(int64(rate)) + " with `cellshift move limits`"
		}
	case cellshiftv1.Bottleneck_BOTTLENECK_MAX_STREAMS:
		remedy = fmt.Sprintf("if both cells have idle cores, raise --max-streams above %d with `cellshift move limits`", progress.GetStreams())
	case cellshiftv1.Bottleneck_BOTTLENECK_NEIGHBOUR_LATENCY:
		remedy = fmt.Sprintf("run `cellshift cell prepare`, reduce the load or pause other moves on %s, or accept slower neighbours with `cellshift move limits --unthrottled`", progress.GetBottleneckCell())
	case cellshiftv1.Bottleneck_BOTTLENECK_STANDBY_LAG:
		remedy = fmt.Sprintf("let the standby of %s catch up, or accept its lag with `cellshift move limits --unthrottled`", progress.GetBottleneckCell())
	case cellshiftv1.Bottleneck_BOTTLENECK_UNSPECIFIED:
		remedy = "no limit of Cellshift slows it, so pause other moves or give the cells and the mover more capacity"
	}
	if !isAchievable {
		return remedy
	}
	return fmt.Sprintf("the copy must be %.1f times as fast: %s", math.Ceil(10*speedFactor)/10, remedy)
}
