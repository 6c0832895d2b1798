package moveview

import (
	"fmt"
	"strings"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	progressBarWidth = 24
	unknownValue     = "unknown"
)

// field is one labelled figure of a move.
type field struct {
	label string
	value string
	// bar is an optional progress bar, which only the multi-line form shows.
	bar string
}

// FormatStatus describes move in several lines, ending with a newline.
func FormatStatus(move *cellshiftv1.Move) string {
	fields := listFields(move)
	for _, warning := range move.GetWarnings() {
		fields = append(fields, field{label: "warning", value: warning})
	}
	if move.GetError() != "" {
		fields = append(fields, field{label: "error", value: move.GetError()})
	}
	return formatBlock(move, append(fields, listNextFields(move)...))
}

func formatBlock(move *cellshiftv1.Move, fields []field) string {
	var block strings.Builder
	fmt.Fprintln(&block, formatTitle(move))
	fmt.Fprintf(&block, "  %-13s %s\n", "phase", FormatPhase(move))
	for _, field := range fields {
		value := strings.ReplaceAll(textformat.EscapeText(field.value), "\n", "\n"+strings.Repeat(" ", 16))
		fmt.Fprintf(&block, "  %-13s %s%s\n", field.label, field.bar, value)
	}
	return block.String()
}

func formatTitle(move *cellshiftv1.Move) string {
	return textformat.EscapeLine(fmt.Sprintf("Tenant %s: %s -> %s", move.GetTenant(), move.GetSource(), move.GetTarget()))
}

// formatLine describes move in one line, without its tenant.
func formatLine(move *cellshiftv1.Move) string {
	line := fmt.Sprintf("%-9s", FormatPhase(move))
	for _, field := range listFields(move) {
		line += "  " + field.label + ": " + textformat.EscapeLine(field.value)
	}
	return strings.TrimRight(line, " ")
}

// FormatPhase returns the phase's name, and says if the move is paused.
func FormatPhase(move *cellshiftv1.Move) string {
	if move.GetPaused() && isReplicating(move.GetPhase()) {
		return apijson.FormatEnum(move.GetPhase()) + " (paused)"
	}
	return apijson.FormatEnum(move.GetPhase())
}

// isReplicating reports whether phase is before the commit or abort of the move.
func isReplicating(phase cellshiftv1.Phase) bool {
	return isOnSuccessPath(phase) && !isCommitted(phase)
}

// listFields returns the figures that matter in the move's phase.
func listFields(move *cellshiftv1.Move) []field {
	var fields []field
	switch phase := move.GetPhase(); {
	case phase >= cellshiftv1.Phase_PHASE_COPYING && isReplicating(phase):
		fields = listReplicationFields(move)
	case phase == cellshiftv1.Phase_PHASE_PURGING, phase == cellshiftv1.Phase_PHASE_ABORTING:
		fields = []field{{label: "rows deleted", value: textformat.FormatCount(move.GetProgress().GetRowsDeleted())}}
	case isCommitted(phase):
		fields = listResultFields(move)
	}
	// After a restore, the tenant can have moved since the recorded phase.
	if owner := move.GetOwner(); owner != "" && (isUnsuccessful(move.GetPhase()) || isCommitted(move.GetPhase()) && owner != move.GetTarget()) {
		fields = append(fields, field{label: "owner", value: owner})
	}
	if move.GetTotalPauseMs() > move.GetPauseMs() {
		fields = append(fields, field{label: "total pause", value: textformat.FormatMilliseconds(move.GetTotalPauseMs()) + " in all attempts"})
	}
	if description := describeBackPressure(move.GetProgress().GetBackPressure()); description != "" {
		fields = append(fields, field{label: "back-pressure", value: description})
	}
	fields = append(fields, listPermissionFields(move)...)
	fields = append(fields, listDeadlineFields(move)...)
	fields = append(fields, listAuditFields(move)...)
	if move.GetWaitingFor() != "" {
		fields = append(fields, field{label: "waiting for", value: move.GetWaitingFor()})
	}
	return fields
}

func describeBackPressure(backPressure *cellshiftv1.BackPressure) string {
	total := textformat.FormatMilliseconds(float64(backPressure.GetTotalMs()))
	switch {
	case len(backPressure.GetTables()) > 0:
		return fmt.Sprintf("%.4g ms per row of %s; %s so far", backPressure.GetRowDelayMs(), strings.Join(backPressure.GetTables(), ", "), total)
	case backPressure.GetTotalMs() > 0:
		return "for " + total + " in total"
	default:
		return ""
	}
}

func listReplicationFields(move *cellshiftv1.Move) []field {
	progress := move.GetProgress()
	copied := fmt.Sprintf("%s rows (%s)", textformat.FormatCount(progress.GetRowsCopied()), textformat.FormatBytes(progress.GetBytesCopied()))
	fields := []field{
		{label: "progress", value: fmt.Sprintf("%d%%", int(progress.GetPercentComplete())), bar: formatBar(progress.GetPercentComplete())},
		{label: "copied", value: copied},
	}
	if move.GetPhase() == cellshiftv1.Phase_PHASE_COPYING {
		if progress.GetRowsEstimated() > progress.GetRowsCopied() {
			fields[1].value += fmt.Sprintf(" of about %s (%s)", textformat.FormatCount(progress.GetRowsEstimated()), textformat.FormatBytes(progress.GetBytesEstimated()))
		}
		fields = append(fields, field{label: "rate", value: fmt.Sprintf("%s rows/s, %s/s",
			textformat.FormatCount(int64(progress.GetRowsPerSecond())), textformat.FormatBytes(int64(progress.GetBytesPerSecond())))})
	}
	lag, retainedWAL := unknownValue, unknownValue
	if progress.GetLagMs() > 0 {
		lag = textformat.FormatMilliseconds(progress.GetLagMs())
	}
	if progress.GetLagMs() > 0 || progress.GetRetainedWalBytes() > 0 {
		retainedWAL = textformat.FormatBytes(progress.GetRetainedWalBytes())
	}
	fields = append(fields, getVerifiedField(progress), field{label: "lag", value: lag}, field{label: "retained WAL", value: retainedWAL})
	if progress.GetEtaSeconds() > 0 {
		fields = append(fields, field{label: "time left", value: "about " + textformat.FormatSeconds(progress.GetEtaSeconds())})
	}
	if progress.GetGate() != "" {
		fields = append(fields, field{label: "cutover gate", value: progress.GetGate()})
	}
	if attempts := move.GetAttempts(); len(attempts) > 0 && !attempts[len(attempts)-1].GetCommitted() {
		last := attempts[len(attempts)-1]
		fields = append(fields, field{label: "last cutover", value: fmt.Sprintf("attempt %d aborted: %s", last.GetAttempt(), last.GetError())})
	}
	return fields
}

func getVerifiedField(progress *cellshiftv1.Progress) field {
	return field{label: "verified", value: fmt.Sprintf("%s of %s chunks", textformat.FormatCount(progress.GetChunksVerified()), textformat.FormatCount(progress.GetChunksTotal()))}
}

func listResultFields(move *cellshiftv1.Move) []field {
	fields := []field{
		{label: "copied", value: fmt.Sprintf("%s rows in %s",
			textformat.FormatCount(move.GetProgress().GetRowsCopied()), FormatElapsedTime(move))},
		getVerifiedField(move.GetProgress()),
		{label: "write pause", value: textformat.FormatMilliseconds(move.GetPauseMs())},
	}
	if len(move.GetAttempts()) == 0 && move.GetProgress().GetRowsCopied() == 0 {
		fields = nil // A purge or a promotion has created the move, without a copy or a cutover.
	}
	if reverse := move.GetReverse(); reverse.GetRunning() {
		fields = append(fields, field{label: "reverse", value: fmt.Sprintf("replicating to %s until %s",
			move.GetSource(), formatTime(reverse.GetExpireTime()))})
		if reverse.GetWaitingFor() != "" {
			fields = append(fields, field{label: "reverse", value: "waiting for " + reverse.GetWaitingFor()})
		}
	} else if reverse.GetError() != "" {
		fields = append(fields, field{label: "reverse", value: "stopped: " + reverse.GetError()})
	}
	if cells := move.GetRetainedCells(); len(cells) > 0 {
		fields = append(fields, field{label: "old copy on", value: strings.Join(cells, ", ")})
	}
	return fields
}

// FormatElapsedTime returns the time from the move's creation to its end, or to now.
func FormatElapsedTime(move *cellshiftv1.Move) string {
	end := time.Now()
	if move.GetFinishTime() != nil {
		end = move.GetFinishTime().AsTime()
	}
	return textformat.FormatSeconds(max(end.Sub(move.GetCreateTime().AsTime()).Seconds(), 0))
}

func formatBar(percent float64) string {
	filled := int(min(max(percent, 0), 100) * progressBarWidth / 100)
	return strings.Repeat("█", filled) + strings.Repeat("░", progressBarWidth-filled) + " "
}

func listNextFields(move *cellshiftv1.Move) []field {
	if commands := listNextCommands(move); len(commands) > 0 {
		return []field{{label: "next", value: strings.Join(commands, "\n")}}
	}
	return nil
}

// listNextCommands returns the commands that continue a move which will not continue by itself.
func listNextCommands(move *cellshiftv1.Move) []string {
	tenant := move.GetTenant()
	switch phase := move.GetPhase(); {
	case move.GetPaused() && isReplicating(phase):
		return []string{FormatCommand("resume", tenant)}
	case phase == cellshiftv1.Phase_PHASE_READY && !move.GetCutoverRequested() &&
		move.GetOptions().GetCutover() == cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL:
		return []string{FormatCommand("cutover", tenant)}
	case HasFailedAudit(move) && !isReplicating(phase):
		return []string{FormatCommand("audit", tenant), FormatCommand("audit", tenant, "--waive")}
	case phase == cellshiftv1.Phase_PHASE_MOVED:
		return []string{FormatCommand("purge", tenant), FormatCommand("revert", tenant)}
	case phase == cellshiftv1.Phase_PHASE_FAILED:
		return []string{FormatCommand("plan", tenant, "--to", move.GetTarget())}
	default:
		return nil
	}
}

// FormatCommand returns the shell command `cellshift move verb tenant flags...`.
func FormatCommand(verb, tenant string, flags ...string) string {
	return textformat.FormatCommand("move "+verb, tenant, flags...)
}
