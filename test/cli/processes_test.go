package cli_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func waitForProcesses(cluster *testcluster.Cluster, expected string) {
	cluster.WaitUntil(func(context.Context) error {
		var states []string
		for _, process := range testcluster.RunJSON[struct {
			Processes []struct{ Role, State, Version string }
		}](cluster, "processes").Processes {
			if process.Version != "" {
				states = append(states, process.Role+" "+process.State)
			}
		}
		if actual := strings.Join(states, ", "); actual != expected {
			return fmt.Errorf("the processes are %q, expected %q", actual, expected)
		}
		return nil
	})
}

func TestDashboardAndCommandShowDeadProcessesAndUnknownValues(t *testing.T) {
	t.Parallel()
	executable := findBrowser(t)
	cluster := testcluster.Start(t)
	cluster.ExecOnCells(schemaSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO organizations VALUES ('acme'), ('large');
		INSERT INTO notes (organization_id, body) SELECT 'acme', repeat('x', 500) FROM generate_series(1, 5);
		INSERT INTO notes (organization_id, body) SELECT 'large', repeat('x', 1000) FROM generate_series(1, 20000)`)
	cluster.RegisterCells(tenancyFile)
	waitForProcesses(cluster, "controller up, controller up, controller up, mover up, mover up, router up, router up")
	require.Regexp(t, `acme .* unknown +under \d+ KiB`, cluster.MustRun("tenant", "list"))

	config := cluster.GetClientConfig()
	tab := openBrowser(t, executable, config.Endpoints[0])
	tab.submitToken(config.Token)
	cluster.MustRun("move", "start", "large", "--to", "cell-2", "--max-rate", "100kB")
	neighbour := pgtest.Connect(t, cluster.GetTenantDSN(1, "acme"))
	cluster.WaitUntil(func(ctx context.Context) error {
		_, err := neighbour.Exec(ctx, "SELECT count(*) FROM notes WHERE organization_id = 'acme'")
		if text := tab.readText(".chart svg"); err == nil && !strings.Contains(text, "Neighbours' p99 on the source, now") {
			return fmt.Errorf("the plots are %q, expected one of the source's neighbours", text)
		}
		return err
	})
	tab.waitForText(".chart svg", "Lag, now")
	cluster.MustRun("move", "cutover", "large", "--no-wait")
	tab.waitForText("#detail .notices", "The cutover is requested")
	tab.saveScreenshot("processes")
	tab.clickElement(`[data-method="CancelCutover"]`)
	cluster.WaitForMove("large", func(move *cellshiftv1.Move) bool { return !move.GetCutoverRequested() })

	for _, name := range []string{"mover-1", "mover-2", "router-1", "router-2", "controller-3"} {
		cluster.Kill(name)
	}
	waitForProcesses(cluster, "controller up, controller up, controller down, mover down, mover down, router down, router down")
	require.Regexp(t, `controller-3 .* down`, cluster.MustRun("member", "list"))
	tab.waitForText("#connection", "processes down: 5")
	tab.waitForText("#processes", "No move can continue.")
	tab.waitForText(".chart svg", "Lag, now unknown")
	tab.saveScreenshot("processes-down")

	cluster.StartAll()
	waitForProcesses(cluster, "controller up, controller up, controller up, mover up, mover up, router up, router up")
}
