package move_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestSlowMoveIsPlannedMeasuredAndReportedAgainstItsDeadline(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, testcluster.WithArguments(local.RoleMover, "--log-level", "debug"))
	getTargetSize := func() int64 {
		return pgtest.QueryValue[int64](t, cluster.GetAdminDSN(2), `SELECT sum(pg_total_relation_size(oid))::int8 FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace`)
	}
	require.Contains(t, cluster.MustRun("move", "plan", tenant, "--to", "cell-2"), "Its free space is unknown")
	cluster.MustRun("cell", "add", "cell-2", "--dsn", string(cluster.GetAdminDSN(2)), "--capacity", "5MB")
	response, err := cluster.API.Operator.PlanMove(t.Context(), &cellshiftv1.PlanMoveRequest{Tenant: tenant, Target: "cell-2"})
	require.NoError(t, err)
	plan, sizeBefore := response.GetPlan(), getTargetSize()
	require.Greater(t, plan.GetMaxEstimatedSeconds(), plan.GetEstimatedSeconds())
	require.Greater(t, plan.GetTargetBytes(), plan.GetBytes())
	require.Positive(t, plan.GetTargetPeakWalBytes())
	require.Contains(t, fmt.Sprint(plan.GetProblems()), "of its capacity of 4.8 MiB")
	cluster.MustRun("cell", "add", "cell-2", "--dsn", string(cluster.GetAdminDSN(2)), "--capacity", "100GB")

	require.Contains(t, cluster.Run("move", "start", tenant, "--to", "cell-2", "--deadline", "-1h").Stderr, "expected a time in the future")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "8kB", "--deadline", "240h")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		progress := move.GetProgress()
		return move.GetDeadline().GetState() == cellshiftv1.DeadlineState_DEADLINE_STATE_ON_SCHEDULE && progress.GetBytesPerSecond() > 0 &&
			progress.GetPercentComplete() > 0 && progress.GetBytesEstimated() > progress.GetBytesCopied()
	})
	// The routers and the mover choose their controllers at random.
	for _, cell := range []string{"cell-1", "cell-2"} {
		pattern := regexp.MustCompile(`throttle window.*cell=` + cell + `.*statement=.*commit=`)
		cluster.WaitUntil(func(context.Context) error {
			mover := cluster.GetMove(tenant).GetMover()
			if mover == "" || !pattern.MatchString(cluster.ReadLog(mover)) {
				return fmt.Errorf("the mover has logged no latency from the routers of %s", cell)
			}
			return findMetric(cluster.GetNode(mover).GetTelemetryURL(), `cellshift_mover_throttle_budget{cell="`+cell+`"}`)
		})
	}

	cluster.MustRun("move", "limits", tenant, "--deadline", "1s")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return move.GetDeadline().GetState() == cellshiftv1.DeadlineState_DEADLINE_STATE_MISSED && move.GetDeadline().GetRemedy() != ""
	})
	require.Regexp(t, `deadline .*: missed`, cluster.MustRun("move", "status", tenant))
	require.NotContains(t, cluster.MustRun("move", "limits", tenant, "--deadline", "none"), "deadline")
	cluster.MustRun("move", "limits", tenant, "--deadline", "240h")
	cluster.MustRun("move", "limits", tenant, "--max-rate", "0")
	moved := cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	cluster.traffic.Log.RecordMove(tenantID, 1)
	require.Equal(t, cellshiftv1.DeadlineState_DEADLINE_STATE_MET, moved.GetDeadline().GetState())
	require.InDelta(t, 100, moved.GetProgress().GetPercentComplete(), 0)
	require.Greater(t, 2*(getTargetSize()-sizeBefore), plan.GetTargetBytes())
	cluster.checkHistory()
}

func findMetric(telemetryURL, series string) error {
	response, err := http.Get(telemetryURL + "/metrics")
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && !strings.Contains(string(body), series) {
		err = fmt.Errorf("%s does not export %s", telemetryURL, series)
	}
	return err
}
