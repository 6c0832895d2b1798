package cli_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func waitForReason(t *testing.T, cluster *testcluster.Cluster, tenant domain.TenantKey, reason string) {
	move := cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetWaitingFor(), reason) || move.GetPhase() > cellshiftv1.Phase_PHASE_READY
	})
	require.Equal(t, cellshiftv1.Phase_PHASE_READY, move.GetPhase())
}

func TestMoveCutsOverOnlyInItsWindow(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	start := []string{"move", "start", "acme", "--to", "cell-2", "--cutover-between"}
	requireFailure(t, cluster, "expected at least 1 s after its start", append(start, "1h", "1h")...)
	requireFailure(t, cluster, "expected a time in the future", append(start, "2001-01-01T00:00Z", "2001-01-02 00:00+01:00")...)
	requireFailure(t, cluster, "a manual move has no cutover window", append(start, "1h", "2h", "--cutover", "manual")...)
	require.Equal(t, 2, cluster.Run(append(start, "2099-01-01 00:00", "2h")...).ExitCode)

	cluster.MustRun("move", "submit", cluster.WriteFile("moves.csv", "tenant,to,Cutover start,Cutover end\nacme,cell-2,2099-01-01 22:00+01:00,2099-01-02T04:00Z\n"))
	waitForReason(t, cluster, "acme", "a cutover window")
	require.Contains(t, cluster.MustRun("move", "status", "acme"), "window        2099-01-0")

	// The window ends while the move is paused.
	cluster.MustRun("move", "pause", "acme")
	cluster.WaitForMove("acme", func(*cellshiftv1.Move) bool {
		return cluster.Run("move", "limits", "acme", "--cutover-between", "0s", "3s").ExitCode == 0
	})
	end := cluster.GetMove("acme").GetOptions().GetCutoverWindow().GetEndTime().AsTime()
	time.Sleep(time.Until(end))
	cluster.MustRun("move", "resume", "acme")
	waitForReason(t, cluster, "acme", "its window has ended")

	// The move's own window replaces the fleet's, which is closed.
	cluster.MustRun("settings", "set", "--cutover-window", time.Now().UTC().Add(48*time.Hour).Format("Mon")+" 00:00-00:01")
	cluster.MustRun("move", "limits", "acme", "--cutover-between", "0s", "1h")
	cluster.WaitForPhase("acme", cellshiftv1.Phase_PHASE_MOVED)
	requireFailure(t, cluster, "cannot be kept from its cutover", "move", "cutover", "acme", "--cancel")
}

func TestHookHoldsTheCutoverOutsideThePause(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var isReady atomic.Bool
	var askedTenants sync.Map
	hook := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var payload moveStatus
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&payload))
		askedTenants.Store(payload.Tenant, payload.Target)
		if !isReady.Load() {
			response.WriteHeader(http.StatusAccepted)
		}
	}))
	defer hook.Close()
	requireFailure(t, cluster, "the cutover hook's URL must start with", "settings", "set", "--cutover-hook-url", "hook.example")
	require.NotContains(t, cluster.MustRun("settings", "set", "--cutover-hook-url", hook.URL+"/secret")+cluster.MustRun("audit"), "secret")

	cluster.MustRun("move", "start", "globex", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "start", "acme", "--to", "cell-2")
	waitForReason(t, cluster, "globex", "`cellshift move cutover`")
	waitForReason(t, cluster, "acme", "the cutover hook: its last response has status 202")
	pgtest.Exec(t, cluster.GetTenantDSN(1, "acme"), "INSERT INTO notes (organization_id, body) VALUES ('acme', 'during the hook')")
	_, isAsked := askedTenants.Load("globex")
	require.False(t, isAsked, "no cutover of globex is due")

	cluster.MustRun("settings", "set", "--cutover-hook-timeout", "1ms")
	waitForReason(t, cluster, "acme", "the cutover hook has timed out")
	cluster.MustRun("settings", "set", "--cutover-hook-timeout", "0")
	require.Contains(t, cluster.MustRun("move", "cutover", "globex", "--no-wait"), "cutover       requested")
	waitForReason(t, cluster, "globex", "status 202")
	require.NotContains(t, cluster.MustRun("move", "cutover", "globex", "--cancel"), "requested")

	isReady.Store(true)
	cluster.MustRun("move", "cutover", "acme")
	require.Equal(t, cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_APPROVED, cluster.GetMove("acme").GetCutoverHook().GetState())
	waitForReason(t, cluster, "globex", "`cellshift move cutover`")
	require.Empty(t, cluster.GetMove("globex").GetAttempts())

	isReady.Store(false)
	cluster.MustRun("move", "cutover", "globex", "--skip-hook")
}
