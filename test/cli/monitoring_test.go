package cli_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	metricNamePattern     = regexp.MustCompile(`(cellshift_\w+?)(?:_bucket)?\b`)
	exportedMetricPattern = regexp.MustCompile(`(?m)^# TYPE (cellshift_\w+)`)
)

func findMetricNames(pattern *regexp.Regexp, content []byte) []string {
	var names []string
	for _, match := range pattern.FindAllSubmatch(content, -1) {
		names = append(names, string(match[1]))
	}
	return names
}

func TestDocumentationAndAlertsMatchExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	// A metric with labels appears only with its first value. test/move checks the throttle's.
	exported := []string{"cellshift_router_retries_total", "cellshift_mover_throttle_budget"}
	for _, name := range []string{"controller-1", "mover-1", "router-1"} {
		response, err := http.Get(cluster.GetNode(name).GetTelemetryURL() + "/metrics")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		exported = append(exported, findMetricNames(exportedMetricPattern, body)...)
	}
	readMetricNames := func(path string) []string {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return findMetricNames(metricNamePattern, content)
	}
	documented := readMetricNames("../../docs/monitoring.md")
	require.Subset(t, documented, exported, "docs/monitoring.md lacks a metric")
	require.Subset(t, exported, documented, "docs/monitoring.md names a metric that no role exports")
	require.Subset(t, exported, readMetricNames("../../deploy/alerts.yaml"))
}
