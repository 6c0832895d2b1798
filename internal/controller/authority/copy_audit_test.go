package authority_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

func finishAudit(t *testing.T, tenant authority.Tenant, unexplainedCount int64) {
	assignJob(tenant)
	require.NoError(t, tenant.FinishCopyAudit(getLease(tenant), &cellshiftv1.CopyAudit{Request: tenant.GetJobCopyAudit().GetRequest(), UnexplainedCount: unexplainedCount}))
}

func newMovedTenant(t *testing.T) authority.Tenant {
	tenant := newReadyTenant(t)
	cutOver(t, tenant)
	return tenant
}

func checkAuditInvariants(t *rapid.T, tenant authority.Tenant) {
	for _, cell := range tenant.RetainedCells {
		index := slices.IndexFunc(tenant.CopyAudits, func(audit *cellshiftv1.CopyAudit) bool { return audit.GetCell() == cell })
		require.NotEqual(t, -1, index, "each old copy has an audit")
		audit, job := tenant.CopyAudits[index], tenant.Job
		require.False(t, authority.IsBlockingPurge(audit) && tenant.IsDeletingRows() && job.GetTarget() == cell, "a purge follows the audit")
		switch audit.GetState() {
		case cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING:
			require.NotNil(t, job, "a running audit has a job")
			require.True(t, tenant.Cutover != nil || !authority.IsReplication(job) || job.GetTarget() == cell, "no other replication displaces an audit")
		case cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_FAILED:
			require.False(t, authority.IsBeforeFlip(tenant.Move) && tenant.Move.GetTarget() == cell, "no move overwrites a copy whose audit has failed")
		default:
		}
	}
	if tenant.Move.GetPhase() == cellshiftv1.Phase_PHASE_PURGING && tenant.Job.GetKind() != authorityv1.JobKind_JOB_KIND_PURGE {
		require.True(t, slices.ContainsFunc(tenant.CopyAudits, func(audit *cellshiftv1.CopyAudit) bool {
			return audit.GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING
		}), "a purge waits only for a running audit")
	}
}

func TestPurgeWaitsForTheCopyAudit(t *testing.T) {
	t.Parallel()
	tenant := newMovedTenant(t)
	require.NoError(t, tenant.PurgeCopies())
	require.Equal(t, authorityv1.JobKind_JOB_KIND_REVERSE, tenant.Job.GetKind())
	require.False(t, tenant.IsReverseJobDue(time.Now().Add(2*time.Hour)))
	finishAudit(t, tenant, 0)
	require.True(t, tenant.IsDeletingRows())
}

func TestFailedCopyAuditOutlastsAMoveToAThirdCell(t *testing.T) {
	t.Parallel()
	tenant := newMovedTenant(t)
	require.NoError(t, tenant.StartMove("third", "c", nil))
	require.True(t, tenant.IsAuditingCopy())
	finishAudit(t, tenant, 1)
	require.True(t, tenant.IsReverseJobDue(time.Now()))
	tenant.EndReverseJob(tenant.Job.GetId(), "")
	assignJob(tenant)
	require.NoError(t, tenant.FinishJob(getLease(tenant), "", nil))
	assignJob(tenant)
	cutOver(t, tenant)
	finishAudit(t, tenant, 0)
	require.ErrorContains(t, tenant.Clone().PurgeCopies(), "on cell a")
	require.ErrorContains(t, tenant.Clone().StartMove("back", "a", nil), "on cell a")
	require.NoError(t, tenant.WaiveCopyAudits())
	require.NoError(t, tenant.PurgeCopies())
	require.True(t, tenant.IsDeletingRows())
}

func TestMoveWithoutStoredAuditIsAuditedBeforeItsPurge(t *testing.T) {
	t.Parallel()
	for _, hasReverseJob := range []bool{true, false} {
		tenant := newMovedTenant(t)
		tenant.CopyAudits = nil
		if !hasReverseJob {
			tenant.Job = nil
		}
		require.NoError(t, tenant.PurgeCopies())
		require.True(t, tenant.IsAuditingCopy())
		require.Equal(t, !hasReverseJob, tenant.GetJobCopyAudit().GetHasLogGap())
		finishAudit(t, tenant, 0)
		require.True(t, tenant.IsDeletingRows())
	}
}

func TestPurgeAuditsEachAdoptedCopy(t *testing.T) {
	t.Parallel()
	tenant := newMovedTenant(t)
	finishAudit(t, tenant, 0)
	tenant.Adopt("c", tenant.Epoch+3, 9)
	tenant.RetainedCells = []string{"a", "b"}
	require.NoError(t, tenant.PurgeCopies())
	for _, cell := range []string{"b", "a"} {
		require.True(t, tenant.IsAuditingCopy())
		require.Equal(t, cell, tenant.Job.GetTarget())
		finishAudit(t, tenant, 0)
		require.True(t, tenant.IsDeletingRows())
		require.Equal(t, cell, tenant.Job.GetTarget())
		assignJob(tenant)
		require.NoError(t, tenant.FinishJob(getLease(tenant), "", nil))
	}
	require.Equal(t, cellshiftv1.Phase_PHASE_DONE, tenant.Move.GetPhase())
}

func TestRolledBackRevertStillProtectsTheOldCopy(t *testing.T) {
	t.Parallel()
	tenant := newMovedTenant(t)
	require.NoError(t, tenant.RevertMove(""))
	assignJob(tenant)
	attempt := prepare(t, tenant)
	require.NoError(t, tenant.DecideCutover(getLease(tenant), attempt, true))
	tenant.RollBackCutover(attempt)
	tenant.CompleteCutover(attempt, authority.Completion{})
	require.Equal(t, "a", tenant.GetJobCopyAudit().GetCell())
	require.True(t, authority.IsBlockingPurge(tenant.GetJobCopyAudit()))
}
