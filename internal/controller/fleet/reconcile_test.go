package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

func TestAbandonedImportGetsItsCleanupAfterTheTenantsOtherJob(t *testing.T) {
	tenant := authority.Tenant{Key: "1", Tenant: &authorityv1.Tenant{Cell: "cell-1", Epoch: 1}}
	row := fence.Status{Tenant: "1", State: fence.StateImporting, Epoch: 1}
	requireCorrection := func(expected correction) {
		t.Helper()
		require.Equal(t, expected, getCorrection("cell-3", row, tenant))
		recordCorrection(expected, "cell-3", row, tenant)
	}
	finishJob := func() {
		tenant.AssignJob(tenant.Job, &authorityv1.MoverId{Name: "mover-1"}, nil)
		require.NoError(t, tenant.FinishJob(&cellshiftv1.JobLease{JobId: tenant.Job.GetId(), Generation: tenant.Job.GetGeneration()}, "", nil))
	}
	tenant.ReleaseCopy("cell-2")
	requireCorrection(correctionEndImport)
	row.State = fence.StateSealed
	requireCorrection(correctionNone)

	finishJob()
	requireCorrection(correctionReleaseCopy)
	require.Equal(t, authorityv1.JobKind_JOB_KIND_RELEASE, tenant.Job.GetKind())
	require.Equal(t, "cell-3", tenant.Job.GetTarget())
	finishJob()
	requireCorrection(correctionNone)
}
