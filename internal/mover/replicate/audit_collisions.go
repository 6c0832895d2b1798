package replicate

import (
	"context"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
)

// settleReferences is Applier.SettleReferences, except that a colliding row only counts as missing while a reverse job's copy audit needs the rounds.
func (rounds *roundApplier) settleReferences(ctx context.Context) (missing string, err error) {
	missing, err = rounds.applier.SettleReferences(ctx)
	if specification := rounds.GetSpecification(); transfer.IsCollision(err) && specification.GetIsReverse() && specification.GetCopyAudit() != nil {
		return "the end of the copy audit, after which reverse replication fails: " + err.Error(), nil
	}
	return missing, err
}

// finishAuditWithoutRounds follows an error that ends reverse replication, which cause describes. After a gap in the log every
// difference counts as explained, so a comparison without rounds preserves all that the audit would.
func (auditor *auditor) finishAuditWithoutRounds(ctx context.Context, cause string) error {
	audit := auditor.specification.GetCopyAudit()
	if auditor.applier == nil || !auditor.GetSpecification().GetIsReverse() || !audit.GetHasLogGap() || audit.GetRestoration() != nil ||
		audit.GetState() != cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING {
		return nil
	}
	if err := auditor.preserveDifferingRows(ctx); err != nil {
		return err
	}
	// A step of the start can fail before run.copyAudit exists.
	result, err := (&copyaudit.Audit{Applier: auditor.applier, Request: audit.GetRequest()}).ReadResult(ctx)
	if err != nil {
		return err
	}
	// The comparison has read only the old copy's rows, and that copy lacks at least the change that has failed.
	result.ExplainedCount = max(result.GetExplainedCount(), 1)
	result.Differences = append(result.Differences, cause+"; the keys that exist only on the owner were not listed")
	return auditor.reportAuditResult(ctx, result)
}
