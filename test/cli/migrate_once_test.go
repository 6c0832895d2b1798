package cli_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

// transmitBeginMigration sends one transmission of the call runID, and returns the body of its response.
func transmitBeginMigration(t *testing.T, cluster *testcluster.Cluster, runID string) string {
	config := cluster.GetClientConfig()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, config.Endpoints[0]+cellshiftv1connect.OperatorServiceBeginMigrationProcedure, strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + config.Token}, "Content-Type": {"application/json"}, apiclient.RequestIDHeader: {runID}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func TestDelayedTransmissionsChangeNoRun(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const runID = "run-1"
	waitForResponse := func(expected string) {
		cluster.WaitUntil(func(context.Context) error {
			if body := transmitBeginMigration(t, cluster, runID); !strings.Contains(body, expected) {
				return errors.New(body)
			}
			return nil
		})
	}
	endRun := func(id string) error {
		_, err := cluster.API.Operator.EndMigration(t.Context(), &cellshiftv1.EndMigrationRequest{Id: id})
		return err
	}
	waitForResponse(runID)
	const versionsSQL = "SELECT string_agg(id || xmin, ' ' ORDER BY id) FROM cellshift.open_migration"
	versions := pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), versionsSQL)
	waitForResponse(runID)
	require.Equal(t, versions, pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), versionsSQL), "a migrator that waits for a replaced row is refused")
	require.NoError(t, endRun(runID))
	waitForResponse("replaced or ended this one")
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--wait")
}

func TestAbortedIsolationRegistersNoCellThatMissedAMigration(t *testing.T) {
	t.Parallel()
	for _, point := range []failpoint.Name{"controller/after-isolated-build", "controller/after-cell-record"} {
		t.Run(strings.TrimPrefix(string(point), "controller/"), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.WithSingleNodes())
			cluster.ExecOnCells("CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY, org int NOT NULL REFERENCES orgs)")
			pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO orgs VALUES (1); INSERT INTO items VALUES (1, 1)")
			pgtest.Exec(t, cluster.GetAppDSN(2), "INSERT INTO orgs VALUES (2); INSERT INTO items VALUES (1, 2)")
			cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]\n")
			cluster.ArmFailpoint("controller-1", point, "block")
			cluster.MustRun("move", "start", "1", "--to", "cell-2", "--on-collision", "isolate")
			cluster.WaitForFailpoint(point)
			cluster.MustRun("move", "abort", "1")
			output, exitCode := runMigration(t, cluster, `run_sql "ALTER TABLE items ADD version int"`)
			require.Zero(t, exitCode, output)
			cluster.DisarmFailpoint("controller-1", point)
			cluster.WaitUntil(func(context.Context) error {
				if !strings.Contains(cluster.ReadLog("controller-1"), "has missed a migration") {
					return errors.New("the controller has not discarded the isolated cell")
				}
				return nil
			})
			output, exitCode = runMigration(t, cluster, "true")
			require.Zero(t, exitCode, output)
			require.NotContains(t, output, "cell-2-tenant-1")
		})
	}
}
