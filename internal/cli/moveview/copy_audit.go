package moveview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// CheckAudited is the Condition of a copy audit. It concerns the latest old copy.
func CheckAudited(move *cellshiftv1.Move) (bool, error) {
	switch latest := GetLatestAudit(move); latest.GetState() {
	case cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING:
		return false, nil
	case cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_FAILED, cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_INTERRUPTED:
		return false, fmt.Errorf("the copy audit of tenant %q %s", move.GetTenant(), textformat.EscapeText(formatAudit(move, latest)))
	default:
		return true, nil
	}
}

// GetLatestAudit returns the audit of the latest old copy, or nil.
func GetLatestAudit(move *cellshiftv1.Move) *cellshiftv1.CopyAudit {
	audits := listRetainedAudits(move)
	if len(audits) == 0 {
		return nil
	}
	return audits[len(audits)-1]
}

// listRetainedAudits leaves out the audits of purged copies.
func listRetainedAudits(move *cellshiftv1.Move) []*cellshiftv1.CopyAudit {
	return slices.DeleteFunc(slices.Clone(move.GetCopyAudits()), func(audit *cellshiftv1.CopyAudit) bool {
		return !slices.Contains(move.GetRetainedCells(), audit.GetCell())
	})
}

// HasFailedAudit reports whether an old copy has differences that the operator has not resolved.
func HasFailedAudit(move *cellshiftv1.Move) bool {
	return slices.ContainsFunc(listRetainedAudits(move), func(audit *cellshiftv1.CopyAudit) bool {
		return audit.GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_FAILED
	})
}

func listAuditFields(move *cellshiftv1.Move) (fields []field) {
	for _, audit := range move.GetCopyAudits() {
		fields = append(fields, field{label: "copy audit", value: formatAudit(move, audit)})
		if audit.GetPreservedCount() > 0 {
			fields = append(fields, field{label: "preserved", value: fmt.Sprintf("the old rows of %s keys that the owner has changed, deleted or lost stay in cellshift.copy_audit_difference on %s until you delete them",
				textformat.FormatCount(audit.GetPreservedCount()), audit.GetCell())})
		}
	}
	counts := move.GetProgress().GetPreservedCounts()
	for _, cell := range slices.Sorted(maps.Keys(counts)) {
		fields = append(fields, field{label: "preserved", value: fmt.Sprintf("%s keys of the deleted copy differed from the owner's; their rows stay in cellshift.copy_audit_difference on %s until you delete them",
			textformat.FormatCount(counts[cell]), cell)})
	}
	return fields
}

func formatAudit(move *cellshiftv1.Move, audit *cellshiftv1.CopyAudit) string {
	summary := fmt.Sprintf("%s on %s", apijson.FormatEnum(audit.GetState()), audit.GetCell())
	progress := move.GetReverse().GetProgress()
	switch {
	case !slices.Contains(move.GetRetainedCells(), audit.GetCell()):
		return summary + ", before the copy there was deleted"
	case audit.GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING && progress.GetWaitingFor() != "":
		return summary + ": waiting for " + progress.GetWaitingFor()
	case audit.GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING && progress.GetChunksTotal() > 0:
		return fmt.Sprintf("%s: %s of %s chunks", summary, textformat.FormatCount(progress.GetChunksAudited()), textformat.FormatCount(progress.GetChunksTotal()))
	case audit.GetUnexplainedCount() > 0:
		summary += fmt.Sprintf(": %s keys differ without an explanation", textformat.FormatCount(audit.GetUnexplainedCount()))
	case audit.GetExplainedCount() > 0:
		summary += fmt.Sprintf(": %s keys differ, after DDL, a failover or a gap in the log", textformat.FormatCount(audit.GetExplainedCount()))
	case audit.GetError() != "":
		return summary + ": " + audit.GetError()
	default:
		return summary
	}
	return summary + "; `" + FormatCommand("restore", move.GetTenant()) + "` shows and restores the old rows\n" + strings.Join(audit.GetDifferences(), "\n")
}
