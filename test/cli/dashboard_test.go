package cli_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestDashboardControlsMoves(t *testing.T) {
	t.Parallel()
	executable := findBrowser(t)
	cluster := startCluster(t)
	cluster.MustRun("settings", "set", "--max-moves", "1")
	config := cluster.GetClientConfig()
	tab := openBrowser(t, executable, config.Endpoints[0])

	tab.submitToken("“wrong”")
	tab.waitForText("#sign-in-error", "did not accept")
	tab.saveScreenshot("sign-in")
	tab.submitToken(config.Token)
	tab.waitForText("#cells", "cell-2")
	tab.clickElement(`a[href="#cell=cell-1"]`)
	tab.waitForText("#detail table", "initech")
	tab.saveScreenshot("tenants")

	pgtest.Exec(t, cluster.GetAppDSN(1), "ALTER TABLE notes ADD COLUMN title text")
	tab.planMove(specialTenant)
	require.Contains(t, tab.readText("#plan .error"), "title")
	require.NotEmpty(t, tab.readText("#planner-start:disabled"))
	tab.saveScreenshot("blocked-plan")
	pgtest.Exec(t, cluster.GetAppDSN(1), "ALTER TABLE notes DROP COLUMN title")
	tab.clickElement("#planner-plan")
	tab.waitForText("#plan", "Space on the target")
	tab.clickElement("#planner-start:enabled")
	tab.waitForText("#detail h3", "ready")
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--cutover", "manual")
	tab.waitForText("#moves h3", "Queue")
	tab.waitForText("#detail .tenant", specialTenant)
	require.Empty(t, tab.readText("b"), "the tenant key was parsed as HTML")
	tab.waitForText("#detail table", "public.notes")
	tab.waitForText(".chart svg", "Retained WAL, now")
	tab.saveScreenshot("ready")

	tab.clickElement(`[data-method="PauseMove"]`)
	tab.waitForText("#detail h3", "paused")
	// The second click of a double-click arrives after Resume has replaced Pause.
	evaluateScript[bool](tab, `document.querySelector('[data-method="ResumeMove"]').dispatchEvent(new MouseEvent("click", {bubbles: true, detail: 2}))`)
	tab.clickElement(`[data-method="AbortMove"]`)
	tab.clickElement("#confirmation-cancel")
	require.True(t, cluster.GetMove(specialTenant).GetPaused())
	tab.clickElement(`[data-method="ResumeMove"]`)
	tab.waitForText("#detail .actions", "Cut over")

	tab.clickElement(`[data-method="AbortMove"]`)
	tab.waitForText("#confirmation", specialTenant)
	tab.saveScreenshot("confirmation")
	tab.clickElement("#confirmation-cancel")
	tab.clickElement(`[data-method="CutoverMove"]`)
	tab.clickElement("#confirmation-accept")
	tab.waitForText("#detail h3", "moved")
	require.Equal(t, "cell-2", cluster.GetRoute(specialTenant).GetCell())
	tab.waitForText(".attempt", "writes paused for")
	tab.saveScreenshot("moved")

	// The focus stays on a row that changes its group, and a selection leads to its actions.
	tab.waitForText(`a[href="#tenant=acme"]`, "ready")
	tab.runSteps(chromedp.Focus(chromedp.CSS(`a[href="#tenant=acme"]`)))
	cluster.MustRun("move", "start", "globex", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "abort", "acme")
	tab.waitForText(`a[href="#tenant=acme"]`, "aborted")
	require.Contains(t, tab.readText(":focus"), "acme")
	tab.clickElement(`a[href="#tenant=globex"]`)
	tab.waitForText("#detail .tenant", "globex")
	tab.runSteps(chromedp.KeyEvent("\t"))
	require.Equal(t, "Pause", tab.readText(":focus"))
	tab.clickElement(`[data-method="AbortMove"]`)
	tab.clickElement("#confirmation-accept")
	tab.waitForText("#detail h3", "aborted")

	tab.clickElement(`a[href*="Brien"]`)
	tab.clickElement(`[data-method="RevertMove"]`)
	tab.clickElement("#confirmation-accept")
	tab.waitForText("#detail .heading", "cell-2 → cell-1")
	tab.waitForText("#detail h3", "moved")
	require.Equal(t, route{specialTenant, "cell-1", 3}, testcluster.RunJSON[route](cluster, "route", "get", specialTenant))

	tab.clickElement(`[data-method="PurgeMove"]`)
	tab.waitForText("#confirmation", "old copy on cell-2")
	tab.clickElement("#confirmation-accept")
	tab.waitForText("#detail h3", "done")
	require.Zero(t, countNotes(t, cluster, 2, specialTenant))

	tab.clickElement("#sign-out")
	tab.waitForText("#sign-in", "API token")
	require.Empty(t, tab.readText("#content"))
}

func TestDashboardFindsMovesAndReportsFailures(t *testing.T) {
	t.Parallel()
	executable := findBrowser(t)
	cluster := testcluster.Start(t, func(options *local.Options) {
		options.Movers, options.Routers = 1, 1
		options.Environment = map[local.Role][]string{local.RoleController: {"CELLSHIFT_READ_TOKEN=read"}}
	})
	cluster.ExecOnCells(schemaSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO organizations VALUES ('c'), ('acme'), ('globex')")
	longName := strings.Repeat("c", 127)
	cluster.MustRun("tenancy", "apply", cluster.WriteTenancyFile("tenancy.yaml", tenancyFile))
	for index, name := range []string{"source", longName} {
		cluster.MustRun("cell", "add", name, "--dsn", string(cluster.GetAdminDSN(index+1)))
	}
	for _, tenant := range []domain.TenantKey{"c", "globex", "acme"} {
		cluster.MustRun("move", "start", string(tenant), "--to", longName, "--cutover", "manual")
	}
	found, err := cluster.API.Operator.ListMoves(t.Context(), &cellshiftv1.ListMovesRequest{Search: "GLOB", Limit: 1})
	require.NoError(t, err)
	require.Len(t, found.GetMoves(), 1)
	require.Equal(t, "globex", found.GetMoves()[0].GetTenant())

	config := cluster.GetClientConfig()
	tab := openBrowser(t, executable, config.Endpoints[0])
	tab.submitToken("read")
	tab.waitForText("#connection", "read-only")
	tab.waitForText("#detail .heading", longName)
	require.Empty(t, tab.readText("main button"))
	tab.runSteps(chromedp.SendKeys(chromedp.CSS("#filter"), "c"))
	tab.waitForText("#moves h3", "Exact match")
	require.Equal(t, "c\nglobex\nacme", tab.readText("#moves .tenant"))

	tab.clickElement("#sign-out")
	tab.submitToken(config.Token)
	tab.runSteps(chromedp.EmulateViewport(375, 667))
	tab.clickElement(`a[href="#tenant=acme"]`)
	tab.waitForText("#detail .tenant", "acme")
	require.Less(t, evaluateScript[float64](tab, `document.querySelector("#detail").getBoundingClientRect().top`), 100.0)
	tab.clickElement(`[data-method="AbortMove"]`)
	tab.waitForText("#confirmation", longName)
	tab.saveScreenshot("phone")
	require.Zero(t, evaluateScript[int](tab, `[...document.querySelectorAll("html, #cells, #confirmation")].filter((node) => node.scrollWidth > node.clientWidth).length`))
	cluster.Kill("controller-1")
	tab.clickElement("#confirmation-accept")
	tab.waitForText("#detail .error", "Abort of tenant acme failed: the controller is unreachable")
	cluster.Restart("controller-1")
	tab.waitForText("#connection", "Live")

	cluster.Suspend("controller-1")
	tab.waitForText("#connection", "has not answered")
	tab.clickElement(`a[href="#tenant=globex"]`)
	tab.waitForText("#detail", "Loading")
	require.Empty(t, tab.readText("#detail button"))
	cluster.Resume("controller-1")
	tab.waitForText("#detail .tenant", "globex")

	cluster.Kill("controller-2")
	cluster.Kill("controller-3")
	tab.waitForText("#connection", "the authority has no quorum")
}
