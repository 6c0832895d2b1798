package roles_test

import (
	"context"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMoveIsRefusedUntilEverySessionIsGuarded(t *testing.T) {
	cluster := startCluster(t)
	execOnCellsAsAdmin(t, cluster, `CREATE ROLE backup LOGIN IN ROLE pg_read_all_data; CREATE ROLE unrelated LOGIN; CREATE ROLE "Web" LOGIN NOINHERIT IN ROLE app`)
	cluster.RegisterCells(undeclaredFile)
	plan := planMove(t, cluster)
	require.Regexp(t, `(?s)guarded_roles:\n.*  - Web\n  - app\n`, plan)
	require.NotRegexp(t, "role (backup|unrelated|postgres|cellshift)", plan)
	require.NotZero(t, cluster.Run("move", "start", "1", "--to", "cell-2", "--wait").ExitCode)
	execOnCellsAsAdmin(t, cluster, `DROP ROLE "Web"`)

	worker := pgtest.Connect(t, addOptions(cluster.GetAppDSN(1), "-c application_name=worker"))
	routed := pgtest.Connect(t, getCellDSN(cluster))
	execSQL(t, routed, countSQL)
	preview := applyTenancy(cluster, guardedFile, "--dry-run")
	require.Regexp(t, `cell-1, these sessions bypass the routers.*: 1 of role app \(application "worker"[^;]*\n`, preview)
	pgtest.Exec(t, cluster.GetAppDSN(1), countSQL)

	applyTenancy(cluster, guardedFile)
	requireRefused(t, pgtest.Connect(t, cluster.GetAppDSN(1)), countSQL)
	plan = planMove(t, cluster)
	require.Regexp(t, `sessions from before their role was guarded.*: 1 of role app \(application "worker"[^;]*\n`, plan)
	requireRefused(t, routed, countSQL)
	execSQL(t, worker, countSQL)
	pgtest.Exec(t, cluster.GetAdminDSN(1), regexp.MustCompile("SELECT pg_terminate_backend[^`]*").FindString(plan))

	execOnCellsAsAdmin(t, cluster, "GRANT SELECT ON item_view TO PUBLIC")
	require.Contains(t, planMove(t, cluster), "REVOKE ALL ON public.item_view FROM PUBLIC")
	execOnCellsAsAdmin(t, cluster, "REVOKE ALL ON public.item_view FROM PUBLIC; ALTER ROLE backup SET role = pg_read_all_data")
	applyTenancy(cluster, "guarded_roles: [app, backup]\n"+undeclaredFile[:len(undeclaredFile)-len("unguarded_roles: [backup]\n")])
	require.Contains(t, planMove(t, cluster), "role backup on cell cell-1 cannot be guarded: it has the default role pg_read_all_data")

	applyTenancy(cluster, guardedFile)
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	require.Equal(t, 2, pgtest.QueryValue[int](t, cluster.GetTenantDSN(1, "1"), countSQL))
}

func TestCutoverWaitsForARoleThatGainsAccessDuringTheMove(t *testing.T) {
	cluster := startGuardedCluster(t)
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", "1", "--phase", "ready")
	execOnCellsAsAdmin(t, cluster, "CREATE ROLE analyst LOGIN IN ROLE pg_read_all_data")
	cluster.MustRun("move", "cutover", "1", "--no-wait")
	cluster.WaitUntil(func(context.Context) error {
		if status := cluster.Run("move", "status", "1").Stdout; !strings.Contains(status, "role analyst on cell cell-1 can use tenants' tables") {
			return fmt.Errorf("expected a wait for role analyst, got %s", status)
		}
		return nil
	})
	applyTenancy(cluster, guardedFile+"---\nunguarded_roles: [analyst]\n")
	cluster.MustRun("move", "wait", "1", "--phase", "moved")

	applyTenancy(cluster, guardedFile)
	cluster.WaitUntil(func(context.Context) error {
		if cells := cluster.Run("cell", "list").Stdout; !strings.Contains(cells, "role analyst can read a tenant's old") {
			return fmt.Errorf("expected a report of role analyst, got %s", cells)
		}
		return nil
	})
	cluster.MustRun("move", "revert", "1")
	require.Equal(t, 2, pgtest.QueryValue[int](t, addOptions(cluster.GetAppDSN(1), "-c role=none"), "SELECT count(*) FROM item WHERE org_id = 1 AND cellshift.is_owned('1')"))
}

func TestMoveIsRefusedWhileAStandbyHasAnEarlierSession(t *testing.T) {
	cluster := startCluster(t, testcluster.WithStandby(false))
	cluster.RegisterCells(undeclaredFile)
	standbyDSN := domain.DSN(strings.Replace(string(cluster.GetAppDSN(1)), "target_session_attrs=primary", "target_session_attrs=standby", 1))
	waitForAccess(cluster, standbyDSN, "SELECT FROM item, pg_class WHERE relname = 'guarded_role' HAVING 1 / count(*) >= 0", true)
	report := pgtest.Connect(t, addOptions(standbyDSN, "-c application_name=report"))
	applyTenancy(cluster, guardedFile)
	waitForAccess(cluster, standbyDSN, countSQL, false)
	requireRefused(t, pgtest.Connect(t, standbyDSN), countSQL)
	require.Regexp(t, `from before their role was guarded.*: 1 of role app \(application "report"[^;]* on standby [^;]*\n`, planMove(t, cluster))
	require.NoError(t, report.Close(t.Context()))
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
}

func TestCellAddGuardsOnlyACellWithoutTenants(t *testing.T) {
	cluster := startCluster(t)
	cluster.RegisterCells(guardedFile)
	requireRefused(t, pgtest.Connect(t, cluster.GetAppDSN(2)), countSQL)
	require.Contains(t, planMove(t, cluster), "role app on cell cell-1 is in guarded_roles, but its sessions are not guarded yet")
	pgtest.Exec(t, cluster.GetAppDSN(1), countSQL)

	applyTenancy(cluster, guardedFile)
	requireRefused(t, pgtest.Connect(t, cluster.GetAppDSN(1)), countSQL)

	// A dump of one database has neither the roles nor their settings.
	pgtest.Exec(t, cluster.GetAdminDSN(1), "ALTER ROLE app IN DATABASE app RESET role; DROP OWNED BY cellshift_restricted_app; DROP ROLE cellshift_restricted_app")
	cluster.MustRun("cell", "add", "cell-1", "--dsn", string(cluster.GetAdminDSN(1)))
	requireRefused(t, pgtest.Connect(t, cluster.GetAppDSN(1)), countSQL)

	cluster.MustRun("cell", "remove", "cell-2")
	pgtest.Exec(t, cluster.GetAppDSN(2), countSQL)
	require.Nil(t, pgtest.QueryValue[*string](t, cluster.GetAdminDSN(2), "SELECT to_regrole('cellshift_restricted_app')::text"))

	waitForAccess(cluster, getCellDSN(cluster), countSQL, false)
	applyTenancy(cluster, undeclaredFile)
	pgtest.Exec(t, cluster.GetAppDSN(1), countSQL)
	waitForAccess(cluster, getCellDSN(cluster), countSQL, true)
}

func TestCellWithAnOldCopyIsGuardedAgainAfterLosingItsRecord(t *testing.T) {
	cluster := startCluster(t)
	cluster.RegisterCells(guardedFile)
	applyTenancy(cluster, guardedFile)
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	// A restore to a time before the enforcement has the same effect.
	pgtest.Exec(t, cluster.GetAdminDSN(1), "ALTER ROLE app IN DATABASE app RESET role; DELETE FROM cellshift.guarded_role")
	waitForAccess(cluster, cluster.GetAppDSN(1), countSQL, false)
}

func TestEveryRelationWithTenantsRowsIsRefused(t *testing.T) {
	cluster := startCluster(t)
	cluster.ExecOnCells(`CREATE TABLE event (id int, org_id int, PRIMARY KEY (org_id, id)) PARTITION BY LIST (org_id); CREATE TABLE event_rest PARTITION OF event DEFAULT;
		CREATE TABLE log (id int) PARTITION BY LIST (id); CREATE TABLE log_rest PARTITION OF log DEFAULT;
		CREATE TABLE avatar (id int PRIMARY KEY); CREATE MATERIALIZED VIEW summary AS TABLE item_view; CREATE SEQUENCE ticket_1; CREATE SEQUENCE batch`)
	const rules = "---\ntables: {log: local, avatar: shared}\nsequences: {\"ticket_{tenant}\": tenant, batch: local}\n"
	cluster.RegisterCells(undeclaredFile + rules)
	applyTenancy(cluster, guardedFile+rules)
	conn := pgtest.Connect(t, cluster.GetAppDSN(1))
	for _, sql := range []string{"TABLE event", "TABLE event_rest", "TABLE avatar", "TABLE summary", "SELECT nextval('ticket_1')", "TABLE ticket_1"} {
		requireRefused(t, conn, sql)
		execSQL(t, conn, "SELECT cellshift.check_owner('1'); "+sql)
	}
	execSQL(t, conn, "TABLE log", "TABLE log_rest", "SELECT nextval('batch')")
}

func TestRouterLogsInWithoutPrivilegesOnTheCatalogs(t *testing.T) {
	cluster := startGuardedCluster(t)
	execOnCellsAsAdmin(t, cluster, "REVOKE SELECT ON pg_database, pg_db_role_setting FROM PUBLIC")
	require.Equal(t, 2, pgtest.QueryValue[int](t, cluster.GetTenantDSN(1, "1"), countSQL))
	requireRefused(t, pgtest.Connect(t, getCellDSN(cluster)), countSQL)
}

func replaceLogin(t *testing.T, dsn domain.DSN, role string) domain.DSN {
	t.Helper()
	address, err := url.Parse(string(dsn))
	require.NoError(t, err)
	address.User = url.UserPassword(role, "secret")
	return domain.DSN(address.String())
}

func TestRestrictedRoleHasNoMoreThanItsLogin(t *testing.T) {
	cluster := startCluster(t)
	execOnCellsAsAdmin(t, cluster, `CREATE ROLE reader; CREATE ROLE "Web" LOGIN PASSWORD 'secret' IN ROLE reader;
		GRANT SELECT ON item, queue TO reader; GRANT SELECT (id) ON account TO "Web"`)
	cluster.RegisterCells(undeclaredFile)
	applyTenancy(cluster, undeclaredFile+"guarded_roles: [app, Web]")
	dsn := replaceLogin(t, cluster.GetAppDSN(1), "Web")
	conn := pgtest.Connect(t, dsn)
	execSQL(t, conn, "TABLE queue", "SELECT id FROM account", "SELECT cellshift.check_owner('1'); "+countSQL)
	for _, sql := range []string{countSQL, "SELECT name FROM account", "DELETE FROM queue", "TABLE account_view"} {
		requireRefused(t, conn, sql)
	}
	pgtest.Exec(t, cluster.GetAdminDSN(1), "REVOKE SELECT ON queue FROM reader; ALTER TABLE account ENABLE ROW LEVEL SECURITY")
	waitForAccess(cluster, addOptions(dsn, "-c role=none"), "TABLE queue", false)
	waitForAccess(cluster, dsn, "SELECT id FROM account", false)
}

func TestIsolatedDatabaseIsGuarded(t *testing.T) {
	cluster := startCluster(t)
	pgtest.Exec(t, cluster.GetAppDSN(2), "INSERT INTO org VALUES (3); INSERT INTO item (org_id) VALUES (3)")
	cluster.RegisterCells(undeclaredFile)
	applyTenancy(cluster, guardedFile)
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--on-collision", "isolate", "--wait")
	require.Equal(t, "cell-2-tenant-1", cluster.GetRoute("1").GetCell())
	require.Equal(t, 2, pgtest.QueryValue[int](t, cluster.GetTenantDSN(1, "1"), countSQL))
	requireRefused(t, pgtest.Connect(t, cluster.GetTenantDSN(1, "cell:cell-2-tenant-1")), countSQL)

	cluster.MustRun("cell", "remove", "cell-2-tenant-1", "--force", "--delete-routes")
	conn := pgtest.Connect(t, cluster.GetAppDSN(2))
	execSQL(t, conn, "TABLE queue")
	requireRefused(t, conn, countSQL)
}

func TestCellRoleWithoutSuperuserPrintsTheStatements(t *testing.T) {
	cluster := startCluster(t)
	execOnCellsAsAdmin(t, cluster, `CREATE ROLE cellshift LOGIN REPLICATION BYPASSRLS PASSWORD 'secret' IN ROLE app, pg_read_all_stats;
		GRANT CREATE ON DATABASE app TO cellshift; GRANT SET ON PARAMETER session_replication_role, deadlock_timeout TO cellshift;
		GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid, pg_replication_origin_session_setup,
			pg_replication_origin_session_reset, pg_replication_origin_session_is_setup TO cellshift`)
	applyTenancy(cluster, undeclaredFile)
	for number := 1; number <= 2; number++ {
		cluster.MustRun("cell", "add", string(cluster.GetCellName(number)), "--dsn", string(replaceLogin(t, cluster.GetAdminDSN(number), "cellshift")))
		pgtest.Exec(t, cluster.GetAdminDSN(number), "SELECT cellshift.create_event_triggers()")
	}
	statements := regexp.MustCompile("run as an administrator: `([^`]*)`").FindStringSubmatch(applyTenancy(cluster, guardedFile))
	require.NotNil(t, statements)
	require.Contains(t, planMove(t, cluster), "ALTER ROLE app IN DATABASE app SET role")
	execOnCellsAsAdmin(t, cluster, statements[1])
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	requireRefused(t, pgtest.Connect(t, cluster.GetAppDSN(1)), countSQL)

	// The cell's role copies later privileges by itself.
	for number := 1; number <= 2; number++ {
		pgtest.Exec(t, cluster.GetUnguardedDSN(number), "CREATE VIEW queue_view AS TABLE queue")
	}
	waitForAccess(cluster, cluster.GetAppDSN(1), "TABLE queue_view", true)

	cluster.MustRun("move", "revert", "1")
	cluster.MustRun("move", "purge", "1")
	require.Contains(t, cluster.Run("cell", "remove", "cell-2").Stderr, "RESET role")
	pgtest.Exec(t, cluster.GetAdminDSN(2), "ALTER ROLE app IN DATABASE app RESET role")
	cluster.MustRun("cell", "remove", "cell-2")
	pgtest.Exec(t, cluster.GetAppDSN(2), countSQL)
}
