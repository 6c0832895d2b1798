package cli_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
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
	exported := []string{"cellshift_router_retries_total", "cellshift_mover_throttle_budget",
		"cellshift_controller_cell_global_lag_seconds", "cellshift_controller_cell_global_log_entries"}
	// Each role has its named metric once the coordinator has reached a cell.
	for name, metric := range map[string]string{"controller-1": "cellshift_controller_cell_connections", "mover-1": "", "router-1": "cellshift_router_connection_share"} {
		cluster.WaitUntil(func(context.Context) error {
			response, err := http.Get(cluster.GetNode(name).GetTelemetryURL() + "/metrics")
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			exported = append(exported, findMetricNames(exportedMetricPattern, body)...)
			if metric != "" && !slices.Contains(exported, metric) {
				return fmt.Errorf("%s does not export %s", name, metric)
			}
			return nil
		})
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
	require.Subset(t, exported, readMetricNames("../../deploy/grafana.json"))
}
