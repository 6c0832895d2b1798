package controller_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// requireWait expects the move to wait for a reason that contains each of parts, with the tenant still served by cell-1.
func requireWait(t *testing.T, c *testcluster.Cluster, tenant domain.TenantKey, parts ...string) {
	t.Helper()
	move := c.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetWaitingFor(), parts[0]) || move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED
	})
	for _, part := range parts {
		require.Contains(t, move.GetWaitingFor(), part)
	}
	require.NoError(t, insertNote(t.Context(), c.GetAppDSN(1), tenant))
}

func TestCutoverWaitsForTheRoutersLogins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), func(options *local.Options) { options.Routers = 2 })
	verifier := pgtest.QueryValue[string](t, c.GetAdminDSN(2), `SELECT rolpassword FROM pg_authid WHERE rolname = 'app'`)
	restorePassword := func() { pgtest.Exec(t, c.GetAdminDSN(2), `ALTER ROLE app PASSWORD `+pg.QuoteLiteral(verifier)) }

	t.Log("the password changes after the router has opened connections to the target")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	require.NoError(t, insertNote(t.Context(), c.GetTenantDSN(2, "1"), "1"))
	pgtest.Exec(t, c.GetAdminDSN(2), `ALTER ROLE app PASSWORD 'another'`)
	_, err := c.API.Operator.CutoverMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: "1"})
	require.NoError(t, err)
	routerAddress, _, _ := strings.Cut(strings.Split(string(c.GetRouterDSN(2)), "@")[1], "/")
	requireWait(t, c, "1", "cannot log in to cell cell-2 as role app", routerAddress, "password authentication failed")

	t.Log("a tenant that has had no client is checked with the configured roles")
	c.MustRun("move", "start", "2", "--to", "cell-2")
	requireWait(t, c, "2", "cannot log in to cell cell-2 as role app")
	restorePassword()
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
	c.WaitForPhase("2", cellshiftv1.Phase_PHASE_MOVED)

	t.Log("a paused router and a dead one do not block a move")
	require.NoError(t, insertNote(t.Context(), c.GetTenantDSN(1, "3"), "3"))
	c.Suspend("router-1")
	c.Kill("router-2")
	c.MustRun("move", "start", "3", "--to", "cell-2", "--wait")
}

func TestCutoverWaitsForEqualDefinitions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	c.ExecOnCells(`CREATE MATERIALIZED VIEW totals AS SELECT organization_id, count(*) FROM notes GROUP BY 1 WITH NO DATA;
		ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON notes USING (true)`)
	pgtest.Exec(t, c.GetAppDSN(1), `REFRESH MATERIALIZED VIEW totals; CREATE VIEW monitor AS SELECT 1`)

	t.Log("a difference fails the start, and the remedy's line allows it")
	requireFailure(t, c, `allowed_differences: ["view public.monitor"]`, "move", "start", "1", "--to", "cell-2", "--wait")
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("allowed.yaml", tenancyFile+`allowed_differences: ["view public.monitor"]`))
	require.Contains(t, c.MustRun("move", "plan", "1", "--to", "cell-2"), "REFRESH MATERIALIZED VIEW public.totals")

	t.Log("a difference that appears after the last comparison aborts the attempt")
	pgtest.Exec(t, c.GetAppDSN(1), `REFRESH MATERIALIZED VIEW totals WITH NO DATA`) // A populated view makes the gates run twice.
	c.ArmFailpoint("mover-1", "gate/after-definitions", "block")
	c.ExtendCutoverTimeouts("mover-1")
	c.MustRun("move", "start", "1", "--to", "cell-2")
	c.WaitForFailpoint("gate/after-definitions")
	const alterPolicySQL = `ALTER POLICY visible ON notes USING (id > 0)`
	pgtest.Exec(t, c.GetAppDSN(1), alterPolicySQL)
	c.DisarmFailpoint("mover-1", "gate/after-definitions")
	requireWait(t, c, "1", "table public.notes: policy visible is", "(id > 0)")
	require.Contains(t, c.GetMove("1").GetAttempts()[0].GetError(), "has changed since the cells were compared")

	pgtest.Exec(t, c.GetAppDSN(1), `REFRESH MATERIALIZED VIEW totals`)
	pgtest.Exec(t, c.GetAppDSN(2), alterPolicySQL)
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
	require.GreaterOrEqual(t, pgtest.QueryValue[int](t, c.GetTenantDSN(1, "1"), `SELECT count FROM totals WHERE organization_id = 1`), noteCount)
}
