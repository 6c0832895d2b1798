package cli_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestDashboardShowsTheCurrentMove(t *testing.T) {
	t.Parallel()
	executable := findBrowser(t)
	cluster := startCluster(t)
	config := cluster.GetClientConfig()
	tab := openBrowser(t, executable, config.Endpoints[0]+"#cell=cell-1")
	tab.submitToken(config.Token)
	tab.waitForText("#detail table", "acme")

	t.Log("a plan is not started from another source, and a moving tenant has none")
	tab.planMove("acme")
	tab.waitForText("#plan", "cell-1 → cell-2")
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--wait")
	tab.clickElement("#planner-start:enabled")
	tab.waitForText("#plan .error", "expected cell-1")
	cluster.MustRun("move", "start", "acme", "--to", "cell-1", "--cutover", "manual")
	tab.clickElement("#planner-plan")
	tab.waitForText("#plan .error", "already has a move")
	tab.clickElement("#planner-cancel")

	t.Log("the list of tenants and the filter show a paused move")
	cluster.MustRun("move", "start", "globex", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "pause", "globex")
	tab.waitForText("#detail table", "paused")
	tab.runSteps(chromedp.SendKeys(chromedp.CSS("#filter"), "paused"))
	tab.waitForText("#moves .count", "1")
	tab.waitForText("#moves", "globex")

	t.Log("only a command loses its backticks")
	evaluateScript[bool](tab, "Boolean(import('./components.js').then(({ createNotice }) => "+
		"document.body.append(createNotice('probe', 'tenant \"a`b`c\": run `cellshift move purge`'))))")
	tab.waitForText(".probe code", "cellshift move purge")
	require.Equal(t, "tenant \"a`b`c\": run cellshift move purge", tab.readText(".probe"))
}
