package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/test/testcluster"
)

func TestDashboardControlsMoves(t *testing.T) {
	t.Parallel()
	executable := findBrowser(t)
	cluster := startCluster(t)
	cluster.MustRun("settings", "set", "--max-moves", "1")
	cluster.MustRun("move", "start", specialTenant, "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", specialTenant, "--phase", "ready")
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--cutover", "manual")
	config := cluster.GetClientConfig()
	tab := openBrowser(t, executable, config.Endpoints[0])

	tab.submitToken("wrong")
	tab.waitForText("#sign-in-error", "did not accept")
	tab.saveScreenshot("sign-in")
	tab.submitToken(config.Token)
	tab.waitForText("#cells", "cell-2")
	tab.waitForText("#moves h3", "Queue")
	tab.waitForText("#detail .tenant", specialTenant)
	require.Empty(t, tab.readText("b"), "the tenant key was parsed as HTML")
	tab.waitForText("#detail table", "public.notes")
	tab.waitForText(".chart svg", "Retained WAL, now")
	tab.saveScreenshot("ready")

	tab.clickElement(`[data-method="PauseMove"]`)
	tab.waitForText("#detail h3", "paused")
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

	tab.clickElement(`a[href="#tenant=acme"]`)
	tab.waitForText("#detail .tenant", "acme")
	tab.clickElement(`[data-method="AbortMove"]`)
	tab.clickElement("#confirmation-accept")
	tab.waitForText("#detail h3", "aborted")

	tab.clickElement(`a[href*="Brien"]`)
	tab.clickElement(`[data-method="RevertMove"]`)
	tab.clickElement("#confirmation-accept")
	tab.waitForText("#detail .heading", "cell-2 → cell-1")
	tab.waitForText("#detail h3", "moved")
	require.Equal(t, route{specialTenant, "cell-1", 3}, testcluster.RunJSON[route](cluster, "route", "get", specialTenant))

	cluster.Kill("controller-1")
	tab.waitForText("#connection", "No update since")
	cluster.Restart("controller-1")
	tab.waitForText("#connection", "Live")
	tab.clickElement("#sign-out")
	tab.waitForText("#sign-in", "API token")
	require.Empty(t, tab.readText("#content"))
}
