package cli_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/test/testcluster"
)

// runMigration runs script with `cellshift migrate`. Its function run_sql reaches the cell through DATABASE_URL.
func runMigration(t *testing.T, cluster *testcluster.Cluster, script string) (output string, exitCode int) {
	t.Helper()
	installation, err := pginstall.FindInstallation("")
	require.NoError(t, err)
	psql := filepath.Join(installation.BinDirectory, "psql")
	command := cluster.NewCommand(t.Context(), "migrate", "--", "sh", "-ec",
		fmt.Sprintf(`run_sql() { %s -X -q -v ON_ERROR_STOP=1 "$DATABASE_URL" -c "$1"; }; %s`, psql, script))
	command.Env = append(command.Env, "DATABASE_URL="+string(cluster.GetAppDSN(1)))
	content, _ := command.CombinedOutput() // The exit code has the error.
	return string(content), command.ProcessState.ExitCode()
}

func TestMigrateReachesEveryCopyOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--wait")
	cluster.MustRun("move", "start", "initech", "--to", "cell-2", "--no-reverse", "--wait")
	cluster.MustRun("move", "start", "globex", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", "globex", "--phase", "ready")
	requireNotes := func(tenant string, condition string, expected int) {
		t.Helper()
		dsn := cluster.GetAppDSN(map[string]int{"cell-1": 1, "cell-2": 2}[cluster.GetRoute(domain.TenantKey(tenant)).GetCell()])
		require.Equal(t, expected, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM notes WHERE organization_id = $1 AND "+condition, tenant), tenant)
	}

	// The random values differ between a copy and its owner, so a copy that is not repaired is visible.
	output, exitCode := runMigration(t, cluster, `run_sql "ALTER TABLE notes ADD COLUMN version int, ADD COLUMN token uuid;
		UPDATE notes SET version = 1, token = gen_random_uuid(); ALTER TABLE notes ALTER version SET NOT NULL;
		INSERT INTO notes (organization_id, body, version) SELECT id, 'welcome', 1 FROM organizations"`)
	require.Zero(t, exitCode, output)
	require.Contains(t, output, "All cells have the same schema")
	_, err := pgtest.Connect(t, cluster.GetAppDSN(1)).Exec(t.Context(), "SET cellshift.migration = ''; UPDATE notes SET version = 2")
	require.ErrorContains(t, err, "does not own")

	// A data migration that stops between two cells holds every cutover until it is complete.
	const increment = `run_sql "UPDATE notes SET version = version + 1, token = gen_random_uuid()"`
	idFile := filepath.Join(t.TempDir(), "options")
	output, exitCode = runMigration(t, cluster, `test $CELLSHIFT_CELL = cell-1; echo "$PGOPTIONS" >`+idFile+"; "+increment)
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, "failed on cell cell-2")
	_, err = cluster.API.Operator.CutoverMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: "globex"})
	require.NoError(t, err)
	move := cluster.GetMove("globex")
	require.Contains(t, move.GetWaitingFor(), "cellshift migrate")
	require.True(t, move.GetProgress().GetIsPaused())
	const digestSQL = "SELECT md5(string_agg(notes::text, ',' ORDER BY id)) FROM notes WHERE organization_id = $1"
	globexDigest := pgtest.QueryValue[string](t, cluster.GetAppDSN(1), digestSQL, "globex")
	output, exitCode = runMigration(t, cluster, "test $CELLSHIFT_CELL = cell-1 || "+increment)
	require.Zero(t, exitCode, output)
	cluster.WaitForPhase("globex", cellshiftv1.Phase_PHASE_MOVED)
	require.Equal(t, globexDigest, pgtest.QueryValue[string](t, cluster.GetAppDSN(2), digestSQL, "globex"))

	options, err := os.ReadFile(idFile)
	require.NoError(t, err)
	_, err = pgtest.Connect(t, cluster.GetAppDSN(1)).Exec(t.Context(),
		"SELECT set_config('cellshift.migration', trim(split_part('"+string(options)+"', '=', 2), E'\\n'), false); UPDATE notes SET version = 3")
	require.ErrorContains(t, err, "does not own", "the ID of an ended migration")

	for _, tenant := range []string{"acme", "initech"} {
		expected := pgtest.QueryValue[string](t, cluster.GetAppDSN(2), digestSQL, tenant)
		cluster.MustRun("move", "revert", tenant)
		require.Equal(t, expected, pgtest.QueryValue[string](t, cluster.GetAppDSN(1), digestSQL, tenant), tenant)
	}
	for _, tenant := range []string{"acme", "globex", "initech", specialTenant} {
		requireNotes(tenant, "version = 2", rowsPerTenant)
		requireNotes(tenant, "body = 'welcome'", 1)
	}

	output, exitCode = runMigration(t, cluster, `test $CELLSHIFT_CELL = cell-1 || run_sql "ALTER TABLE notes ADD CONSTRAINT positive CHECK (version > 0)"`)
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, "positive")
	_, exitCode = runMigration(t, cluster, "false")
	require.Equal(t, 1, exitCode)
	pgtest.Exec(t, cluster.GetAppDSN(2), "ALTER TABLE notes DROP CONSTRAINT positive")
	cluster.MustRun("migrate", "--end")
	cluster.MustRun("move", "revert", "globex")

	// A run that a complete other run has overlapped must not succeed. A repeated end does.
	first, err := cluster.API.Operator.BeginMigration(t.Context(), &cellshiftv1.BeginMigrationRequest{})
	require.NoError(t, err)
	second, err := cluster.API.Operator.BeginMigration(t.Context(), &cellshiftv1.BeginMigrationRequest{})
	require.NoError(t, err)
	for range 2 {
		_, err = cluster.API.Operator.EndMigration(t.Context(), &cellshiftv1.EndMigrationRequest{Id: second.GetId()})
		require.NoError(t, err)
	}
	_, err = cluster.API.Operator.EndMigration(t.Context(), &cellshiftv1.EndMigrationRequest{Id: first.GetId()})
	require.ErrorContains(t, err, "replaced or ended this one")
}

func TestDeleteTenant(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	requireFailure(t, cluster, "still has a row in public.organizations", "tenant", "delete", "acme")
	requireFailure(t, cluster, "not registered", "tenant", "delete", "unknown")
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--wait")
	pgtest.Exec(t, cluster.GetAppDSN(2), "DELETE FROM notes; DELETE FROM organizations")
	requireFailure(t, cluster, "move purge", "tenant", "delete", "acme")
	cluster.MustRun("move", "purge", "acme")
	for range 2 {
		require.Contains(t, cluster.MustRun("tenant", "delete", "acme"), "reserved for cell cell-2")
	}
	requireFailure(t, cluster, "is deleted", "route", "get", "acme")
	requireFailure(t, cluster, "is deleted", "move", "start", "acme", "--to", "cell-1")
	require.NotContains(t, cluster.MustRun("tenant", "list"), "acme")

	requireFailure(t, cluster, "reserved for cell cell-2", "tenant", "create", "acme", "--cell", "cell-1")
	cluster.MustRun("tenant", "create", "acme", "--cell", "cell-2")
	require.Equal(t, "cell-2", cluster.GetRoute("acme").GetCell())
	cluster.MustRun("tenant", "delete", "acme")
	pgtest.Exec(t, cluster.GetAppDSN(2), "INSERT INTO organizations VALUES ('acme')")
	cluster.WaitUntil(func(ctx context.Context) error {
		_, err := cluster.API.Routes.GetRoute(ctx, &cellshiftv1.GetRouteRequest{Tenant: "acme"})
		return err
	})
	pgtest.Exec(t, cluster.GetAppDSN(2), "DELETE FROM organizations")
	cluster.MustRun("tenant", "delete", "acme")
	cluster.MustRun("cell", "remove", "cell-2")

	requireFailure(t, cluster, "larger than the limit", "move", "submit", "/dev/zero")
}

func TestMigrateExcludesAMoverWhoseLeaseHasLapsed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", "acme", "--phase", "ready")
	leaseCheck := pgtest.QueryValue[string](t, cluster.GetAdminDSN(2),
		"SELECT format('SELECT cellshift.check_lease(%L, %s, %s)', tenant, epoch, generation) FROM cellshift.status WHERE tenant = 'acme'")
	pgtest.Exec(t, cluster.GetAdminDSN(2), leaseCheck)
	cluster.Suspend("mover-1")
	migration, err := cluster.API.Operator.BeginMigration(t.Context(), &cellshiftv1.BeginMigrationRequest{})
	require.NoError(t, err)
	_, err = pgtest.Connect(t, cluster.GetAdminDSN(2)).Exec(t.Context(), leaseCheck)
	require.ErrorContains(t, err, "CS001", "the mover can still write to the copy")

	cluster.Resume("mover-1")
	_, err = cluster.API.Operator.EndMigration(t.Context(), &cellshiftv1.EndMigrationRequest{Id: migration.GetId()})
	require.NoError(t, err)
	cluster.MustRun("move", "cutover", "acme")
}

// A client repeats a call on another controller after a slow probe, and cancels the transmission that loses.
func TestFailedRetransmissionOfBeginMigrationKeepsTheRun(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const runID = "run-1"
	transmit := func() (body string) {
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
	cluster.WaitUntil(func(context.Context) error {
		if body := transmit(); !strings.Contains(body, runID) {
			return fmt.Errorf("begin the migration: %s", body)
		}
		return nil
	})
	blocker := pgtest.Connect(t, cluster.GetAdminDSN(2))
	_, err := blocker.Exec(t.Context(), "BEGIN; LOCK cellshift.open_migration IN SHARE MODE")
	require.NoError(t, err)
	require.Contains(t, transmit(), `"code"`)
	_, err = blocker.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)

	_, err = cluster.API.Operator.EndMigration(t.Context(), &cellshiftv1.EndMigrationRequest{Id: runID})
	require.NoError(t, err, "the moves must have stayed paused")
}
