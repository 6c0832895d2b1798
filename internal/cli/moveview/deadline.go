package moveview

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

var deadlineStateTexts = map[cellshiftv1.DeadlineState]string{
	cellshiftv1.DeadlineState_DEADLINE_STATE_UNSPECIFIED:     "no estimate",
	cellshiftv1.DeadlineState_DEADLINE_STATE_ON_SCHEDULE:     "on schedule",
	cellshiftv1.DeadlineState_DEADLINE_STATE_BEHIND_SCHEDULE: "behind schedule",
	cellshiftv1.DeadlineState_DEADLINE_STATE_MET:             "met",
	cellshiftv1.DeadlineState_DEADLINE_STATE_MISSED:          "missed",
}

func listDeadlineFields(move *cellshiftv1.Move) []field {
	status := move.GetDeadline()
	if status == nil {
		return nil
	}
	fields := []field{{label: "deadline", value: formatTime(move.GetOptions().GetLimits().GetDeadline()) + ": " + deadlineStateTexts[status.GetState()]}}
	if status.GetExpectedFinishTime() != nil {
		fields[0].value += ", expected at " + formatTime(status.GetExpectedFinishTime())
	}
	if status.GetRemedy() != "" {
		fields = append(fields, field{label: "remedy", value: status.GetRemedy()})
	}
	return fields
}

func formatTime(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().Local().Format("2006-01-02 15:04 MST")
}

// listPermissionFields returns what allows the cutover of a move that has not committed.
func listPermissionFields(move *cellshiftv1.Move) (fields []field) {
	if !isReplicating(move.GetPhase()) {
		return nil
	}
	if window := move.GetOptions().GetCutoverWindow(); window != nil {
		fields = append(fields, field{label: "window", value: FormatWindow(window)})
	}
	switch expireTime := move.GetCutoverRequestExpireTime(); {
	case expireTime != nil:
		fields = append(fields, field{label: "cutover", value: "requested until " + formatTime(expireTime)})
	case move.GetCutoverRequested():
		fields = append(fields, field{label: "cutover", value: "requested"})
	}
	return fields
}

// FormatWindow returns both times of window in the local zone.
func FormatWindow(window *cellshiftv1.CutoverWindow) string {
	return formatTime(window.GetStartTime()) + " to " + formatTime(window.GetEndTime())
}
