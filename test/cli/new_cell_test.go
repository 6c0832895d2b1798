package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	templateAdminSQL = `
		CREATE EXTENSION hstore;
		CREATE ROLE readers; CREATE ROLE "ReportUser" LOGIN PASSWORD 'report' IN ROLE readers, pg_monitor; CREATE ROLE unrelated LOGIN;
		ALTER ROLE "ReportUser" SET search_path = public, other; ALTER DATABASE app SET work_mem = '5MB';
		CREATE TABLE currencies (code text PRIMARY KEY); INSERT INTO currencies VALUES ('EUR')`
	templateSQL = `
		CREATE TABLE plans (id serial PRIMARY KEY, limits hstore); INSERT INTO plans (limits) VALUES ('seats => 5'), (NULL);
		CREATE TABLE schema_migrations (version text PRIMARY KEY); INSERT INTO schema_migrations VALUES ('1'), ('2');
		CREATE TABLE jobs (id serial PRIMARY KEY); INSERT INTO jobs DEFAULT VALUES;
		GRANT SELECT ON plans TO readers;
		INSERT INTO organizations VALUES ('acme'), ('globex'); INSERT INTO notes (organization_id, body) VALUES ('acme', 'a'), ('globex', 'g')`
	templateRules = tenancyFile + `guarded_roles: [app]
unguarded_roles: [ReportUser]
tables:
  public.plans: reference
  public.currencies: reference
  public.schema_migrations: local
  public.jobs: %s
`
)

func TestCellAddProvisionsAnEmptyDatabase(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	pgtest.Exec(t, cluster.GetAdminDSN(1), templateAdminSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), schemaSQL+templateSQL)
	applyTenancy := func(jobsRule string) {
		cluster.MustRun("tenancy", "apply", cluster.WriteTenancyFile("tenancy.yaml", fmt.Sprintf(templateRules, jobsRule)))
	}
	applyTenancy("local")
	cluster.MustRun("cell", "add", "cell-1", "--dsn", string(cluster.GetAdminDSN(1)))
	// Another name than the template's gives the cell another role.
	server, dsn := cluster.GetAdminDSN(2), pg.ReplaceDatabase(cluster.GetAdminDSN(2), "shop")
	pgtest.Exec(t, server, "CREATE DATABASE shop")
	const stateSQL = "SELECT concat(ARRAY(SELECT datname FROM pg_database ORDER BY 1), ARRAY(SELECT rolname FROM pg_roles WHERE oid >= 16384 ORDER BY 1))"
	stateBefore := pgtest.QueryValue[string](t, server, stateSQL)
	add := []string{"cell", "add", "cell-2", "--dsn", string(dsn), "--from", "cell-1"}

	requireFailure(t, cluster, "cell-9", "cell", "add", "cell-2", "--dsn", string(dsn), "--from", "cell-9")
	requireFailure(t, cluster, "local tables have rows: public.jobs", add...)
	applyTenancy("{kind: local, on_isolate: omit}")
	pgtest.Exec(t, dsn, "CREATE TABLE kept ()")
	requireFailure(t, cluster, "has table public.kept, expected an empty one", add...)
	require.Equal(t, stateBefore, pgtest.QueryValue[string](t, server, stateSQL))
	pgtest.Exec(t, dsn, "DROP TABLE kept")

	require.Contains(t, cluster.Run(add...).Stderr, "role ReportUser was created")
	cluster.MustRun(add...)
	require.Equal(t, "2 2 1 0 0", pgtest.QueryValue[string](t, dsn, `SELECT concat_ws(' ', (SELECT count(*) FROM plans), (SELECT count(*) FROM schema_migrations),
		(SELECT count(*) FROM currencies), (SELECT count(*) FROM jobs), (SELECT count(*) FROM notes))`))
	state := pgtest.QueryValue[string](t, server, stateSQL)
	for _, leftover := range []string{"unrelated", "cellshift_cell_app", "staging", "replaced"} {
		require.NotContains(t, state, leftover)
	}
	require.Equal(t, "t 2", pgtest.QueryValue[string](t, pg.ReplaceLogin(dsn, "ReportUser", "report", "shop"),
		"SELECT concat_ws(' ', pg_has_role('pg_monitor', 'USAGE'), (SELECT count(*) FROM public.plans))"))
	require.Equal(t, `{"search_path=public, other",work_mem=5MB}`, pgtest.QueryValue[string](t, dsn,
		"SELECT array_agg(setting ORDER BY setting)::text FROM pg_db_role_setting, unnest(setconfig) setting WHERE setting ~ '^(work_mem|search_path)'"))
	require.NotContains(t, cluster.MustRun("audit"), "postgres://")

	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--wait")
	pgtest.Exec(t, cluster.GetTenantDSN(1, "acme"), "INSERT INTO notes (organization_id, body) VALUES ('acme', 'b')")
	require.Equal(t, 2, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM notes"))
}

// applyCheckScript runs the statements that `cell check` prints for dsn, and returns its exit status.
func applyCheckScript(t *testing.T, cluster *testcluster.Cluster, dsn, superuserDSN domain.DSN) (exitCode int) {
	result := cluster.Run("cell", "check", "--dsn", string(dsn))
	for line := range strings.Lines(result.Stdout) {
		pgtest.Exec(t, superuserDSN, line)
	}
	return result.ExitCode
}

func TestScriptOfCellCheckPreparesARoleWithoutSuperuser(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	pgtest.Exec(t, cluster.GetAppDSN(1), schemaSQL+`ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
		INSERT INTO organizations VALUES ('acme'); INSERT INTO notes (organization_id, body) SELECT 'acme', repeat('x', 1000) FROM generate_series(1, 20000); ANALYZE notes`)
	cluster.MustRun("tenancy", "apply", cluster.WriteTenancyFile("tenancy.yaml", tenancyFile))
	for index, name := range []string{"cell-1", "cell-2"} {
		superuserDSN := cluster.GetAdminDSN(index + 1)
		pgtest.Exec(t, superuserDSN, `CREATE ROLE "CellAdmin" LOGIN PASSWORD 'admin'`)
		dsn := pg.ReplaceLogin(superuserDSN, "CellAdmin", "admin", "app")
		add := []string{"cell", "add", name, "--dsn", string(dsn)}
		require.Equal(t, 1, applyCheckScript(t, cluster, dsn, superuserDSN))
		require.Zero(t, cluster.Run("cell", "check", "--dsn", string(dsn)).ExitCode)
		if index == 0 {
			pgtest.Exec(t, superuserDSN, `REVOKE app FROM "CellAdmin"`)
			requireFailure(t, cluster, `GRANT app TO "CellAdmin"`, add...)
			require.Equal(t, 1, applyCheckScript(t, cluster, dsn, superuserDSN))
		} else {
			add = append(add, "--from", "cell-1")
			requireFailure(t, cluster, "needs CREATEDB, CREATEROLE and the ownership of database app", add...)
			pgtest.Exec(t, superuserDSN, `ALTER ROLE "CellAdmin" CREATEDB CREATEROLE; GRANT app TO "CellAdmin"`)
		}
		cluster.MustRun(add...)
		require.Equal(t, 1, applyCheckScript(t, cluster, dsn, superuserDSN), "the event triggers are missing")
		require.Contains(t, cluster.MustRun("cell", "check", "--dsn", string(dsn), "--json"), `"problems"`)
	}

	plan := cluster.Run("move", "plan", "acme", "--to", "cell-2")
	require.Equal(t, 1, plan.ExitCode)
	require.Contains(t, plan.Stdout, "the free space of cell cell-2 is unknown")
	cluster.MustRun("cell", "add", "cell-2", "--capacity", "1TB", "--dsn", string(pg.ReplaceLogin(cluster.GetAdminDSN(2), "CellAdmin", "admin", "app")))
	cluster.MustRun("move", "plan", "acme", "--to", "cell-2")
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--unthrottled", "--wait")
}
