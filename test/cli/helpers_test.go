package cli_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	// specialTenant has characters that mean something in HTML, URLs, SQL and the shell.
	specialTenant = `<b>O'Brien</b> & #1`
	rowsPerTenant = 500

	schemaSQL = `
		CREATE TABLE organizations (id text PRIMARY KEY);
		CREATE TABLE notes (id bigserial PRIMARY KEY, organization_id text NOT NULL REFERENCES organizations, body text NOT NULL);
		CREATE INDEX ON notes (organization_id);`
	tenancyFile = "root: {table: public.organizations, key: id}\ndefault_columns: [organization_id]\n"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// startCluster returns two registered cells. cell-1 owns acme, globex, initech and specialTenant.
func startCluster(t *testing.T) *testcluster.Cluster {
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(schemaSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), fmt.Sprintf(`
		INSERT INTO organizations VALUES ('acme'), ('globex'), ('initech'), ($key$%s$key$);
		INSERT INTO notes (organization_id, body) SELECT id, md5(number::text) FROM organizations, generate_series(2, %d) AS number;
		ANALYZE organizations, notes`, specialTenant, rowsPerTenant))
	cluster.RegisterCells(tenancyFile)
	return cluster
}

// moveStatus has the documented fields of `move status --json`. A missing field stays nil.
type moveStatus struct {
	Tenant           string  `json:"tenant"`
	Phase            string  `json:"phase"`
	Source           string  `json:"source"`
	Target           string  `json:"target"`
	Paused           bool    `json:"paused"`
	RowsCopied       *int64  `json:"rows_copied"`
	LagMs            *int64  `json:"lag_ms"`
	RetainedWALBytes *int64  `json:"retained_wal_bytes"`
	PauseMs          *int64  `json:"pause_ms"`
	WaitingFor       *string `json:"waiting_for"`
	Error            *string `json:"error"`
}

type route struct {
	Tenant string `json:"tenant"`
	Cell   string `json:"cell"`
	Epoch  int64  `json:"epoch"`
}

func parseJSON[Output any](t *testing.T, text string) (output Output) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &output), text)
	return output
}

// requireFailure runs a command that must exit with status 1 and print expectedError.
func requireFailure(t *testing.T, cluster *testcluster.Cluster, expectedError string, arguments ...string) testcluster.Result {
	t.Helper()
	result := cluster.Run(arguments...)
	require.Equal(t, 1, result.ExitCode, "%+v", result)
	require.Contains(t, result.Stderr, expectedError)
	return result
}

func countNotes(t *testing.T, cluster *testcluster.Cluster, cellNumber int, tenant string) int {
	t.Helper()
	return pgtest.QueryValue[int](t, cluster.GetAppDSN(cellNumber), "SELECT count(*) FROM notes WHERE organization_id = $1", tenant)
}
