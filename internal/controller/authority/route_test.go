package authority

import (
	"testing"

	"github.com/stretchr/testify/require"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestRouteOfARevertSaysWhetherIDsChange(t *testing.T) {
	for policy, expected := range map[cellshiftv1.CollisionPolicy]bool{
		cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP: true, cellshiftv1.CollisionPolicy_COLLISION_POLICY_REFUSE: false,
	} {
		tenant := Tenant{Key: "1", Tenant: &authorityv1.Tenant{
			Cell: "cell-2", Epoch: 2, RetainedCells: []string{"cell-1"},
			Move: &cellshiftv1.Move{Source: "cell-1", Target: "cell-2", Phase: cellshiftv1.Phase_PHASE_MOVED, Options: &cellshiftv1.MoveOptions{OnCollision: policy}},
		}}
		require.NoError(t, tenant.RevertMove("request"))
		tenant.createJob(authorityv1.JobKind_JOB_KIND_FORWARD, "cell-1")
		require.Equal(t, expected, tenant.GetRoute().GetChangesIds(), policy)
	}
}

func TestMinimumEpochOfARouteIsOneThatItsOwnerHas(t *testing.T) {
	for expected, record := range map[int64]*authorityv1.Tenant{
		5: {Cell: "cell-1", Epoch: 5, CommittedAttempt: 7},
		3: {Cell: "cell-1", Epoch: 5, RolledBackAttempt: 7},
		0: {Cell: "cell-1", Epoch: 5},
	} {
		require.Equal(t, expected, Tenant{Key: "1", Tenant: record}.GetRoute().GetMinimumEpoch())
	}
}
