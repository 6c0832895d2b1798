package authority_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestPurgeIsDueOnlyAfterPassedAuditsAndTheReverseDuration(t *testing.T) {
	t.Parallel()
	tenant := newReadyTenant(t)
	cutOver(t, tenant)
	expireTime := tenant.Move.GetReverse().GetExpireTime().AsTime()
	later := expireTime.Add(time.Second)
	tenant.Job = nil
	for number := range cellshiftv1.CopyAuditState_name {
		state := cellshiftv1.CopyAuditState(number)
		tenant.CopyAudits = []*cellshiftv1.CopyAudit{{Cell: "a", State: state}}
		require.Equal(t, state == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_PASSED, tenant.IsPurgeDue(later), "%s", state)
		require.False(t, tenant.IsPurgeDue(expireTime), "%s", state)
	}
	tenant.CopyAudits[0].State = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_PASSED

	failed, unaudited, restored, reverted := tenant.Clone(), tenant.Clone(), tenant.Clone(), tenant.Clone()
	failed.Move.Error = "purge on cell a: a resident references the copy"
	require.False(t, failed.IsPurgeDue(later))
	unaudited.RetainedCells = append(unaudited.RetainedCells, "c")
	require.False(t, unaudited.IsPurgeDue(later))
	restored.Cell = "c"
	require.False(t, restored.IsPurgeDue(later))
	require.NoError(t, reverted.RevertMove("revert"))
	require.False(t, reverted.IsPurgeDue(later))
}
