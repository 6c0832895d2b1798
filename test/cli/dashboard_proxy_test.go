package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const proxyPathPrefix = "/tools/cellshift"

// reverseProxy serves a controller below proxyPathPrefix, and can withhold the responses of one API method.
type reverseProxy struct {
	handler http.Handler

	mutex sync.Mutex
	// faultyMethod reaches the controller, but its client gets a gateway error.
	faultyMethod string
}

func startReverseProxy(t *testing.T, endpoint string) (proxy *reverseProxy, dashboardURL string) {
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy = &reverseProxy{handler: http.StripPrefix(proxyPathPrefix, httputil.NewSingleHostReverseProxy(target))}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return proxy, server.URL + proxyPathPrefix + "/"
}

func (proxy *reverseProxy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	proxy.mutex.Lock()
	isFaulty := proxy.faultyMethod == path.Base(request.URL.Path)
	proxy.mutex.Unlock()
	if !isFaulty {
		proxy.handler.ServeHTTP(response, request)
		return
	}
	proxy.handler.ServeHTTP(httptest.NewRecorder(), request)
	response.Header().Set("Content-Type", "text/html")
	response.WriteHeader(http.StatusGatewayTimeout)
}

func (proxy *reverseProxy) dropResponses(method string) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	proxy.faultyMethod = method
}

func TestDashboardBehindAProxyThatLosesResponses(t *testing.T) {
	t.Parallel()
	executable := findBrowser(t)
	cluster := startCluster(t)
	longKey := strings.Repeat("k", 200)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO organizations VALUES ('"+longKey+"')")
	config := cluster.GetClientConfig()
	proxy, dashboardURL := startReverseProxy(t, config.Endpoints[0])

	// A shared link on a phone shows its selection, with the buttons and the connection's state in view.
	tab := openBrowser(t, executable, dashboardURL+"#cell=cell-1")
	tab.runSteps(chromedp.EmulateViewport(375, 667))
	tab.submitToken(config.Token)
	tab.waitForText("#detail table", longKey)
	tab.saveScreenshot("phone-tenants")
	require.Zero(t, tab.countOutsideViewport("#connection, #detail h3, #detail tbody tr:first-child td"))
	tab.runSteps(chromedp.EmulateViewport(1440, 900))
	require.Zero(t, tab.countOutsideViewport("#detail button"))

	proxy.dropResponses("StartMove")
	tab.planMove("acme")
	tab.clickElement("#planner-start:enabled")
	tab.waitForText("#plan", "Checking the outcome")
	tab.runSteps(chromedp.KeyEvent(kb.Escape), chromedp.KeyEvent(kb.Escape))
	require.Equal(t, "Cancel", tab.readText("#planner-cancel:disabled"))
	proxy.dropResponses("")
	tab.waitForText("#detail h3", "ready")
	tab.waitForText("#detail .notice code", "cellshift move cutover")
	require.NotContains(t, tab.readText("main"), "`")

	// The list of a cell's tenants follows a move.
	tab.clickElement(`a[href="#cell=cell-2"]`)
	tab.waitForText("#detail", "no tenants")
	cluster.MustRun("move", "cutover", "acme")
	tab.waitForText("#detail table", "acme")
	tab.clickElement(`#moves a[href="#tenant=acme"]`)
	tab.waitForText("#detail .success", "old copy on cell-1 has passed")
	tab.waitForText("#detail .success", "kept current")
	tab.saveScreenshot("audited")
	tables := cluster.GetMove("acme").GetProgress().GetTables()
	require.Len(t, tables, 2)
	for _, table := range tables {
		require.Equal(t, table.GetChunksTotal(), table.GetChunksVerified(), table.GetTable())
	}

	// The revert finishes while its responses are lost, and each repetition could undo it.
	proxy.dropResponses("RevertMove")
	tab.clickElement(`[data-method="RevertMove"]`)
	tab.clickElement("#confirmation-accept")
	tab.waitForText("#detail .heading", "cell-2 → cell-1")
	tab.waitForText("#detail h3", "moved")
	tab.waitForText("#detail .notices", "Checking the outcome")
	require.Empty(t, tab.readText("#detail button"))
	proxy.dropResponses("")
	tab.waitForText("#detail .actions", "Revert")
	require.Empty(t, tab.readText("#detail .error"))
	require.Equal(t, int64(3), cluster.GetRoute("acme").GetEpoch())
	require.Equal(t, "cell-1", cluster.GetMove("acme").GetTarget())

	tab.waitForText("#detail .success", "kept current")
	pgtest.Exec(t, cluster.GetAppDSN(1), "ALTER TABLE notes ADD COLUMN title text")
	tab.waitForText("#detail .notices", "title")
	require.NotContains(t, tab.readText("#detail"), "kept current")
	requireFailure(t, cluster, "title", "move", "start", "initech", "--to", "cell-2", "--wait")
	tab.waitForText("#moves h3:first-child", "Failed")
	pgtest.Exec(t, cluster.GetAppDSN(2), "ALTER TABLE notes ADD COLUMN title text")

	// A failed audit stands out, and the filter finds it.
	cluster.MustRun("move", "start", specialTenant, "--to", "cell-2", "--wait")
	cluster.MustRun("move", "audit", specialTenant)
	pgtest.Exec(t, cluster.GetAdminDSN(1), "SET cellshift.mover = on; SET session_replication_role = replica; UPDATE notes SET body = '' WHERE organization_id LIKE '%Brien%'")
	requireFailure(t, cluster, "copy audit", "move", "audit", specialTenant)
	tab.runSteps(chromedp.SendKeys(chromedp.CSS("#filter"), "failed"))
	tab.waitForText(`#moves a[href*="Brien"] .failed`, "audit failed")
	tab.saveScreenshot("failures")
	tab.runSteps(chromedp.SetValue(chromedp.CSS("#filter"), "e"))

	cluster.MustRun("move", "start", "globex", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", "globex", "--phase", "ready")
	cluster.Kill("mover-1")
	tab.waitForText("#detail .notices", "not current. Reverse replication is waiting for a running mover")
	tab.clickElement(`#moves a[href="#tenant=globex"]`)
	tab.waitForText("#detail .figures", "Lag\nunknown\nRetained WAL\nunknown")
	require.Regexp(t, `lag +unknown`, cluster.MustRun("move", "status", "globex"))

	tab.clickElement(`a[href="#cell=cell-1"]`)
	tab.waitForText("#detail table", "globex")
	cluster.Kill("cell-1")
	tab.waitForText(`a[href="#cell=cell-1"]`, "Retained WAL\nunknown")
	tab.waitForText("#detail table", "unknown")
	tab.saveScreenshot("outage")

	evaluateScript[bool](tab, `Boolean(import("./planner.js").then((planner) => planner.openPlanner([
		{name: "isolated", reachable: true, isolated: true}, {name: "stopped"}, {name: "ordinary", reachable: true, sizeBytes: 1000}], "acme", null)))`)
	tab.waitForText("#planner", "Move a tenant")
	require.Equal(t, "ordinary", evaluateScript[string](tab, `document.querySelector('[name="target"]').value`))
}
