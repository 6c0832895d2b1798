//go:build linux

package faults

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestCutoverWaitsForALaggingStandbyButNotForADelayedOne(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{testcluster.WithSingleNodes(), testcluster.WithStandby(false)}})
	clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, 100)
	epoch := e.prepareMove(nil)
	sourceStandby := e.Cells[0].ListStandbys()[0].GetAdminDSN(local.Database)
	pgtest.Exec(t, sourceStandby, "SELECT pg_wal_replay_pause()")
	e.requestChange(e.API.Operator.CutoverMove)
	move := e.WaitForMove(e.tenant, func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetWaitingFor(), "of cell-1 to replay its WAL")
	})
	require.Empty(t, move.GetAttempts(), "the tenant was frozen for an attempt that could not succeed")

	for _, cell := range []int{1, 0} {
		standby := e.Cells[cell].ListStandbys()[0].GetAdminDSN(local.Database)
		pgtest.Exec(t, standby, "ALTER SYSTEM SET recovery_min_apply_delay = '1h'")
		pgtest.Exec(t, standby, "SELECT pg_reload_conf()")
	}
	pgtest.Exec(t, sourceStandby, "SELECT pg_wal_replay_resume()")
	e.waitForCutover(epoch)
	e.waitForService(clients)

	// The new standby copies this file. The setting stays in effect until a reload.
	pgtest.Exec(t, sourceStandby, "ALTER SYSTEM RESET recovery_min_apply_delay")
	e.FailOver(1)
	require.Contains(t, []string{"sealed", "importing"}, pgtest.QueryValue[string](t, e.GetAdminDSN(1),
		"SELECT state FROM cellshift.status WHERE tenant = $1", string(e.tenant)))
	e.requireWritesRefused(1)
	e.checkModel()
}
