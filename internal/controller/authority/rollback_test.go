package authority_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

// startMove returns when the forward job to target has a mover.
func startMove(t *testing.T, tenant authority.Tenant, target string) {
	require.NoError(t, tenant.StartMove("", target, nil))
	assignJob(tenant)
	if tenant.Job.GetKind() == authorityv1.JobKind_JOB_KIND_RELEASE {
		require.NoError(t, tenant.FinishJob(getLease(tenant), "", nil))
		assignJob(tenant)
	}
}

// A field that a later version lets the commit change fails this test until the rollback restores it.
func TestRollbackRestoresTheWholeRecord(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"a", "b", "d"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			tenant := newMovedTenant(t)
			finishAudit(t, tenant, 0)
			startMove(t, tenant, "c")
			cutOver(t, tenant)
			finishAudit(t, tenant, 0)
			startMove(t, tenant, target)
			attempt := prepare(t, tenant)
			expected := tenant.Clone()
			require.NoError(t, tenant.DecideCutover(getLease(tenant), attempt, true))
			tenant.RollBackCutover(attempt)

			expected.Epoch, expected.Cutover = expected.Epoch+2, tenant.Cutover
			expected.CommittedAttempt, expected.AbortedAttempt, expected.RolledBackAttempt = 0, attempt, attempt
			for _, audit := range expected.CopyAudits {
				audit.HasLogGap = audit.GetCell() == target
			}
			require.True(t, proto.Equal(expected.Tenant, tenant.Tenant), "expected %v, got %v", expected.Tenant, tenant.Tenant)

			tenant.CompleteCutover(attempt, authority.Completion{})
			require.NoError(t, tenant.AbortMove())
			assignJob(tenant)
			require.NoError(t, tenant.FinishJob(getLease(tenant), "", nil))
			require.NoError(t, tenant.RestartCopyAudit())
			require.True(t, tenant.IsAuditingCopy())
			require.Equal(t, "b", tenant.Job.GetTarget())
		})
	}
}

func TestRollbackOfAnEarlierReleasesCommitProtectsTheOldCopy(t *testing.T) {
	t.Parallel()
	tenant := newMovedTenant(t)
	startMove(t, tenant, "a")
	attempt := prepare(t, tenant)
	require.NoError(t, tenant.DecideCutover(getLease(tenant), attempt, true))
	tenant.Cutover.CopyRecords = nil
	tenant.RollBackCutover(attempt)
	require.Equal(t, []string{"a"}, tenant.RetainedCells)
	require.True(t, authority.IsBlockingPurge(tenant.GetJobCopyAudit()))
}
