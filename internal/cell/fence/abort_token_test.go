package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestApplicationRoleUnsealsOnlyAfterACommittedVoid(t *testing.T) {
	t.Parallel()
	source, target := newFixture(t, "", ""), newFixture(t, "", "")
	target.moveAway()
	importLease := fence.Lease{Tenant: "1", Epoch: 2, Generation: 2}
	target.beginImport(importLease)
	token := fence.NewAbortToken("1", 2)
	_, err := fence.BeginAttempt(target.ctx, target.admin, importLease, 2, token.FormatTargetSQL("cell-1")+"; SELECT 1")
	require.NoError(t, err)
	require.NoError(t, fence.MarkDrained(target.ctx, target.admin, importLease, 2, 0))
	source.beginExport()
	require.NoError(t, source.freeze(2).Seal(source.ctx, "cell-2", token.FormatSourceSQL()))
	const digestSQL, tokenSQL = "SELECT coalesce(min(digest), '') FROM cellshift.find_overdue_seal('1')", "SELECT coalesce(min(token), '') FROM cellshift.get_void_token('1') token"

	source.execute(source.admin, "UPDATE cellshift.lease SET seal_time = now() + interval '1h'")
	require.Empty(t, source.queryText(source.app, digestSQL), "the seal is not overdue")
	source.execute(source.admin, "UPDATE cellshift.lease SET seal_time = now() - interval '3s'")
	abortRecordSQL := "SELECT cellshift.void_overdue_attempt('1', '" + source.queryText(source.app, digestSQL) + "')"

	target.execute(target.app, "SELECT cellshift.void_overdue_attempt('1', 'another digest')")
	require.Empty(t, target.queryText(target.app, tokenSQL))
	target.execute(target.app, "BEGIN; SAVEPOINT void; "+abortRecordSQL)
	require.Empty(t, target.queryText(target.app, tokenSQL), "the void has not committed")
	target.execute(target.app, "ROLLBACK")
	source.execute(source.app, "SELECT cellshift.unseal_voided_attempt('1', 'another token')")
	require.Equal(t, fence.StateSealed, source.getStatus().State)

	target.execute(target.app, abortRecordSQL)
	require.ErrorIs(t, fence.Activate(target.ctx, target.admin, "1", 2, 2, false), fence.ErrAttemptAborted)
	source.execute(source.app, "SELECT cellshift.unseal_voided_attempt('1', '"+target.queryText(target.app, tokenSQL)+"')")
	require.Equal(t, fence.StateExporting, source.getStatus().State)
}
