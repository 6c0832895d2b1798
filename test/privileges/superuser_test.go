package privileges_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

const cellRole = "cellshift_cell_app"

// reportSQL creates a function that logs, for the expression that calls it, the role to which the session can return.
const reportSQL = `CREATE FUNCTION report_role(path text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
	BEGIN PERFORM set_config('role', 'none', true); EXCEPTION WHEN insufficient_privilege THEN END;
	BEGIN PERFORM set_config('session_authorization', 'postgres', true); EXCEPTION WHEN insufficient_privilege THEN END;
	RAISE LOG '% runs as %.', path, current_user;
	RETURN 0; END $$;`

const expressionSchemaSQL = reportSQL + `
	CREATE TABLE org (id int PRIMARY KEY);
	CREATE TABLE project (id int PRIMARY KEY, org_id int REFERENCES org);
	CREATE INDEX ON project ((id + report_role('index')));
	CREATE STATISTICS project_statistics ON (id + report_role('statistics')) FROM project;
	CREATE TABLE note (id int PRIMARY KEY, project_id int REFERENCES project);
	CREATE TABLE event (id int NOT NULL, org_id int) PARTITION BY LIST ((id + report_role('partition key')));
	CREATE TABLE event_default PARTITION OF event DEFAULT;
	CREATE TYPE color AS ENUM ('red');
	CREATE FUNCTION parse_color(text) RETURNS color LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN PERFORM public.report_role('cast' || left($1, 0)); RETURN 'red'; END $$;
	CREATE CAST (text AS color) WITH FUNCTION parse_color;
	CREATE DOMAIN part AS int CHECK (VALUE > public.report_role('domain' || left(VALUE::text, 0)));
	CREATE TABLE label (org_id int, color color, parts part[], PRIMARY KEY (org_id, color, parts));`

const expressionTenancy = "root: {table: public.org, key: id}\ndefault_columns: [org_id]\ntables: {note: {parent: {column: project_id, table: project}}}"

func TestApplicationCodeNeverRunsAsSuperuser(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(expressionSchemaSQL + "REVOKE TEMPORARY ON DATABASE app FROM PUBLIC, app")
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO org VALUES (1), (2); INSERT INTO project VALUES (1, 1), (2, 2); INSERT INTO note VALUES (1, 1);
		INSERT INTO event VALUES (1, 1); INSERT INTO label VALUES (1, 'red', '{1}'); ANALYZE project`)
	cluster.RegisterCells(expressionTenancy)

	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	cluster.ExecOnCells("ALTER TABLE note ADD CHECK (id > report_role('migration' || left(id::text, 0)))")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO note VALUES (2, 1); INSERT INTO label VALUES (1, 'red', '{2}'); INSERT INTO event VALUES (2, 1)")
	cluster.MustRun("move", "cutover", "1")
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
	cluster.MustRun("move", "purge", "1")
	require.Equal(t, 2, pgtest.QueryValue[int](t, cluster.GetAppDSN(2), "SELECT count(*) FROM note"))

	logs := cluster.ReadLog("cell-1") + cluster.ReadLog("cell-2")
	for _, path := range []string{"index", "statistics", "partition key", "cast", "domain", "migration"} {
		assert.Zero(t, strings.Count(logs, path+" runs as postgres."), path)
		assert.NotZero(t, strings.Count(logs, path+" runs as "+cellRole+"."), path)
	}
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		requireUnprivilegedRole(t, cluster.GetAdminDSN(cellNumber))
	}
}

// requireUnprivilegedRole checks the cell's role, and that it owns the whole schema cellshift.
func requireUnprivilegedRole(t *testing.T, dsn domain.DSN) {
	t.Helper()
	require.Empty(t, pgtest.QueryValue[[]string](t, dsn, `SELECT ARRAY(
		SELECT rolname FROM pg_roles WHERE pg_has_role($1, oid, 'MEMBER') AND (rolsuper OR rolcreaterole OR rolname ~ '^pg_.*_server_')
		UNION ALL SELECT proname FROM pg_proc WHERE pronamespace = 'cellshift'::regnamespace AND pg_get_userbyid(proowner) <> $1
		UNION ALL SELECT relname FROM pg_class WHERE relnamespace = 'cellshift'::regnamespace AND pg_get_userbyid(relowner) <> $1
		UNION ALL SELECT evtname FROM pg_event_trigger WHERE evtfoid NOT IN ('cellshift_admin.handle_ddl'::regproc, 'cellshift_admin.handle_login'::regproc))`, cellRole))
}

func TestTablesOfPrivilegedOwnersMove(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	execAsSuperuser := func(sql string) {
		for cellNumber := 1; cellNumber <= 2; cellNumber++ {
			pgtest.Exec(t, cluster.GetAdminDSN(cellNumber), sql)
		}
	}
	execAsSuperuser(`CREATE SCHEMA private; CREATE TABLE org (id int PRIMARY KEY);
		CREATE FUNCTION private.is_positive(int) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 > 0; REVOKE ALL ON FUNCTION private.is_positive FROM PUBLIC;
		CREATE TABLE private.item (id int GENERATED ALWAYS AS IDENTITY (CACHE 10) PRIMARY KEY, org_id int REFERENCES org);
		ALTER TABLE private.item ENABLE ROW LEVEL SECURITY;
		CREATE TABLE checked (org_id int PRIMARY KEY CHECK (private.is_positive(org_id)));
		CREATE MATERIALIZED VIEW item_count AS SELECT count(*) FROM private.item;
		CREATE ROLE deployer CREATEROLE; CREATE ROLE reporting;
		CREATE TABLE deployment (id serial PRIMARY KEY, org_id int); ALTER TABLE deployment OWNER TO deployer`)
	pgtest.Exec(t, cluster.GetAdminDSN(1), "INSERT INTO org VALUES (1); INSERT INTO checked VALUES (1)")
	cluster.RegisterCells("root: {table: public.org, key: id}\ndefault_columns: [org_id]")
	execAsSuperuser(`CREATE TABLE later (id serial, org_id int) PARTITION BY LIST (org_id); CREATE TABLE later_default PARTITION OF later DEFAULT;
		CREATE TABLE report (id serial PRIMARY KEY, org_id int); ALTER TABLE report OWNER TO reporting;
		CREATE TABLE release (id serial PRIMARY KEY, org_id int); ALTER TABLE release OWNER TO deployer`)
	tables := []string{"private.item", "deployment", "later", "report", "release"}
	for _, table := range tables {
		pgtest.Exec(t, cluster.GetAdminDSN(1), "INSERT INTO "+table+" (org_id) VALUES (1)")
	}

	// The controllers restore a password that the role's own statement has changed.
	pgtest.Exec(t, cluster.GetAdminDSN(2), "ALTER ROLE "+cellRole+" PASSWORD NULL")
	pgtest.Exec(t, cluster.GetAdminDSN(2), "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '"+cellRole+"'")
	waitForSQL(t, cluster, 2, "SELECT rolpassword IS NOT NULL FROM pg_authid WHERE rolname = '"+cellRole+"'")
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	for _, table := range tables {
		require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM "+table), table)
		_, err := pgtest.Connect(t, cluster.GetAdminDSN(1)).Exec(t.Context(), "SET session_replication_role = replica; DELETE FROM "+table)
		require.ErrorContains(t, err, "does not own tenant 1", table)
	}
	require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "TABLE item_count"))
	requireUnprivilegedRole(t, cluster.GetAdminDSN(1))

	cluster.MustRun("move", "purge", "1")
	cluster.MustRun("cell", "remove", "cell-1")
	require.Empty(t, pgtest.QueryValue[[]string](t, cluster.GetAdminDSN(1), `SELECT ARRAY(SELECT name FROM (SELECT rolname FROM pg_roles UNION ALL SELECT nspname FROM pg_namespace
		UNION ALL SELECT tgname FROM pg_trigger UNION ALL SELECT evtname FROM pg_event_trigger) AS objects(name) WHERE starts_with(name, 'cellshift'))`))
}

func waitForSQL(t *testing.T, cluster *testcluster.Cluster, cellNumber int, condition string) {
	t.Helper()
	cluster.WaitUntil(func(context.Context) error {
		if !pgtest.QueryValue[bool](t, cluster.GetAdminDSN(cellNumber), condition) {
			return fmt.Errorf("condition %q is false", condition)
		}
		return nil
	})
}

func TestEveryServerMustAdmitTheRole(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithCells(1), testcluster.WithStandby(false))
	cluster.ExecOnCells("CREATE TABLE org (id int PRIMARY KEY); INSERT INTO org VALUES (1)")
	cluster.MustRun("tenancy", "apply", cluster.WriteTenancyFile("tenancy.yaml", "root: {table: public.org, key: id}"))
	standby, adminDSN := cluster.Cells[0].ListStandbys()[0], cluster.GetAdminDSN(1)
	const (
		otherRolesLine = "host all postgres,app,installer 127.0.0.0/8 scram-sha-256\n"
		cellRoleLine   = "host all " + cellRole + " 127.0.0.1/32 scram-sha-256"
	)
	writeRules := func(rules string) {
		require.NoError(t, standby.Stop(t.Context()))
		require.NoError(t, os.WriteFile(filepath.Join(standby.GetDataDirectory(), "pg_hba.conf"), []byte(rules), 0o600))
		require.NoError(t, standby.Start(t.Context()))
	}
	waitForCellError := func(isExpected bool) {
		cluster.WaitUntil(func(context.Context) error {
			if output := cluster.MustRun("cell", "list"); strings.Contains(output, cellRoleLine) != isExpected {
				return fmt.Errorf("cell list prints %s", output)
			}
			return nil
		})
	}

	writeRules(otherRolesLine)
	result := cluster.Run("cell", "add", "cell-1", "--dsn", string(adminDSN))
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, cellRoleLine)
	require.NotContains(t, cluster.MustRun("cell", "list"), "cell-1")
	require.Empty(t, pgtest.QueryValue[[]string](t, adminDSN, `SELECT ARRAY(SELECT rolname FROM pg_roles WHERE rolname ~ '^cellshift'
		UNION ALL SELECT nspname FROM pg_namespace WHERE nspname ~ '^cellshift')`))

	// Like a cell of the previous release, this one has a superuser's DSN and no role.
	pgtest.Exec(t, adminDSN, `CREATE ROLE installer LOGIN REPLICATION PASSWORD 'installer' IN ROLE app, pg_read_all_stats;
		GRANT SET ON PARAMETER session_replication_role TO installer`)
	cluster.MustRun("cell", "add", "cell-1", "--dsn", string(pg.ReplaceLogin(adminDSN, "installer", "installer", "app")))
	pgtest.Exec(t, adminDSN, "ALTER ROLE installer SUPERUSER")
	pgtest.Exec(t, adminDSN, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'installer'")
	waitForCellError(true)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO org VALUES (2)")
	cluster.WaitUntil(func(ctx context.Context) error {
		_, err := cluster.API.Routes.GetRoute(ctx, &cellshiftv1.GetRouteRequest{Tenant: "2"})
		return err
	})
	pgtest.Exec(t, cluster.GetTenantDSN(1, "2"), "UPDATE org SET id = id")

	writeRules(cellRoleLine + "\n" + otherRolesLine)
	waitForCellError(false)
	waitForSQL(t, cluster, 1, "SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'installer'")
	requireUnprivilegedRole(t, adminDSN)
}

func TestWritesContinueAfterReassignOwned(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(`CREATE SCHEMA tracker; CREATE TABLE tracker.org (id int PRIMARY KEY); CREATE TABLE tracker.project (id int PRIMARY KEY, org_id int REFERENCES tracker.org);
		CREATE TABLE tracker.note (id int PRIMARY KEY, project_id int REFERENCES tracker.project ON DELETE CASCADE)`)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO tracker.org VALUES (1), (2); INSERT INTO tracker.project VALUES (1, 1), (2, 2), (3, 2)")
	cluster.RegisterCells("root: {table: tracker.org, key: id}\ndefault_columns: [org_id]\ntables: {tracker.note: {parent: {column: project_id, table: tracker.project}}}")
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	cluster.Kill("controller-1")
	pgtest.Exec(t, cluster.GetAdminDSN(1), "CREATE ROLE new_owner; REASSIGN OWNED BY app TO new_owner")
	conn := pgtest.Connect(t, cluster.GetAdminDSN(1))
	_, err := conn.Exec(t.Context(), "SET ROLE new_owner; INSERT INTO tracker.note VALUES (1, 2); UPDATE tracker.note SET project_id = 3; DELETE FROM tracker.project WHERE id = 3")
	require.NoError(t, err)
	_, err = conn.Exec(t.Context(), "INSERT INTO tracker.note VALUES (2, 1)")
	require.ErrorContains(t, err, "does not own tenant 1")
}

func TestUpgradeLeavesSuperuser(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithRelease(t, testcluster.Format2Release))
	cluster.ExecOnCells("CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE item (id serial PRIMARY KEY, org_id int)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO org VALUES (1); INSERT INTO item (org_id) VALUES (1)")
	cluster.RegisterCells("root: {table: public.org, key: id}\ndefault_columns: [org_id]")
	cluster.Executable = testcluster.GetBinary(t)
	for _, node := range cluster.Nodes {
		cluster.Restart(node.Name)
	}
	cluster.ApplyDefaultDeclarations()
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		requireUnprivilegedRole(t, cluster.GetAdminDSN(cellNumber))
		waitForSQL(t, cluster, cellNumber, "SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'postgres' AND application_name = 'cellshift'")
	}
	require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetTenantDSN(1, "1"), "SELECT count(*) FROM item"))
}
