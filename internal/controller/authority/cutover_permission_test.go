package authority

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestAttemptLosesItsPermissionWithItsRequestOrWindow(t *testing.T) {
	newWindow := func(start, end time.Duration) *cellshiftv1.CutoverWindow {
		return &cellshiftv1.CutoverWindow{StartTime: timestamppb.New(time.Now().Add(start)), EndTime: timestamppb.New(time.Now().Add(end))}
	}
	for name, withdraw := range map[string]func(Tenant) error{
		"cancelled":       Tenant.CancelCutover,
		"window is later": func(tenant Tenant) error { return tenant.SetCutoverWindow(newWindow(time.Hour, 2*time.Hour)) },
		"window has ended": func(tenant Tenant) error {
			tenant.Move.Options.CutoverWindow = newWindow(-time.Hour, -time.Second)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			tenant := Tenant{Key: "1", Tenant: &authorityv1.Tenant{
				Move: &cellshiftv1.Move{Phase: cellshiftv1.Phase_PHASE_CUTOVER, Options: &cellshiftv1.MoveOptions{}},
				Job:  &authorityv1.Job{Kind: authorityv1.JobKind_JOB_KIND_FORWARD}, Cutover: &authorityv1.Cutover{Attempt: 1},
			}}
			require.False(t, tenant.HasLostCutoverPermission(true))
			require.NoError(t, withdraw(tenant))
			require.True(t, tenant.HasLostCutoverPermission(true))
			require.False(t, tenant.IsCutoverAllowed(true))

			require.NoError(t, tenant.RequestCutover(0))
			require.False(t, tenant.HasLostCutoverPermission(true))
			tenant.Cutover.Decision = authorityv1.Decision_DECISION_COMMIT
			require.ErrorIs(t, tenant.CancelCutover(), ErrInvalidState)
		})
	}
}
