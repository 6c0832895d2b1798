package fence_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func newUnprivilegedDatabase(t *testing.T) pgtest.Database {
	t.Helper()
	return useUnprivilegedRole(t, pgtest.NewDatabase(t))
}

// useUnprivilegedRole returns database with the role of docs/privileges.md in AdminDSN.
func useUnprivilegedRole(t *testing.T, database pgtest.Database) pgtest.Database {
	t.Helper()
	role := database.Name + "_installer"
	// The lock serializes the tests' updates of pg_parameter_acl, which belongs to the server.
	pgtest.Exec(t, database.AdminDSN, fmt.Sprintf(`LOCK pg_parameter_acl IN SHARE ROW EXCLUSIVE MODE;
		CREATE ROLE %[1]s LOGIN REPLICATION BYPASSRLS PASSWORD 'installer';
		GRANT app, pg_read_all_stats TO %[1]s;
		GRANT CREATE ON DATABASE %[2]s TO %[1]s;
		GRANT SET ON PARAMETER session_replication_role, deadlock_timeout TO %[1]s`, role, database.Name))
	address, err := url.Parse(string(database.AdminDSN))
	require.NoError(t, err)
	address.User = url.UserPassword(role, "installer")
	database.AdminDSN = domain.DSN(address.String())
	return database
}

const catalogVersionSQL = `SELECT string_agg(version, ' ' ORDER BY version) FROM (
	SELECT concat(oid, ':', xmin) FROM pg_trigger UNION ALL SELECT concat(oid, ':', xmin) FROM pg_proc WHERE oid > 16383
	UNION ALL SELECT concat(oid, ':', xmin) FROM pg_event_trigger UNION ALL SELECT xmin::text FROM cellshift.fenced_table
	UNION ALL SELECT xmin::text FROM cellshift.installation) AS versions(version)`

func TestInstallChangesNothingTheSecondTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE event (org_id int) PARTITION BY HASH (org_id); CREATE TABLE event_1 PARTITION OF event FOR VALUES WITH (MODULUS 1, REMAINDER 0)", "")
	before := f.queryText(f.admin, catalogVersionSQL)
	// Neither call may wait for a table's lock.
	f.execute(f.app, "BEGIN; LOCK project, event")
	require.NoError(t, fence.Install(f.ctx, f.admin, f.schema, "cell-1"))
	require.NoError(t, fence.CheckInstalled(f.ctx, f.admin, f.schema))
	f.execute(f.app, "ALTER TABLE project ADD extra int; COMMIT")
	f.install()
	require.Equal(t, before, f.queryText(f.admin, catalogVersionSQL))
}

func TestInstallRepairsDefects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE event (org_id int) PARTITION BY LIST (org_id); CREATE TABLE event_1 PARTITION OF event DEFAULT;
		INSERT INTO event VALUES (1)`, "")
	f.moveAway()
	oid := f.queryText(f.admin, "'project'::regclass::oid")
	const skipEventTrigger = "SET LOCAL cellshift.is_installing = on; " // It would enable the triggers again.
	for _, damage := range []string{
		skipEventTrigger + "ALTER TABLE project DISABLE TRIGGER USER",
		skipEventTrigger + "ALTER TABLE project ENABLE TRIGGER USER",
		skipEventTrigger + "ALTER TABLE event_1 DISABLE TRIGGER USER",
		"DROP TRIGGER cellshift_fence_" + oid + " ON project",
		"DROP TRIGGER cellshift_truncate ON event_1",
		"DROP FUNCTION cellshift.fence_" + oid + " CASCADE",
		"CREATE OR REPLACE FUNCTION cellshift.fence_" + oid + "() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN NULL; END'",
		"DO 'BEGIN EXECUTE (SELECT ''DROP FUNCTION '' || min(name) FROM cellshift.generated_function); END'",
		"DROP PUBLICATION cellshift",
		"DROP EVENT TRIGGER cellshift_sql_drop",
		"UPDATE cellshift.installation SET runtime_digest = 'earlier release'",
	} {
		f.execute(f.admin, damage)
		require.ErrorIs(t, fence.CheckInstalled(f.ctx, f.admin, f.schema), fence.ErrNotInstalled, damage)
		f.install()
		f.requireRefused(fence.StateSealed, tenantWrite, "DELETE FROM event", "TRUNCATE event")
		f.requireRefusal(f.try(f.admin, "SET LOCAL session_replication_role = replica; DELETE FROM event"), fence.StateSealed)
	}
	f.execute(f.admin, "UPDATE cellshift.installation SET format_version = 99")
	require.ErrorContains(t, fence.Install(f.ctx, f.admin, f.schema, "cell-1"), "format version 99")
}

func TestInstallFollowsTenancyFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE audit (org_id int, actor_org int); INSERT INTO audit VALUES (1, 2)", "")
	f.moveAway()
	const write = "UPDATE audit SET org_id = org_id"
	f.requireRefused(fence.StateSealed, write)
	f.applyTenancy(defaultTenancy + "  public.audit: {column: actor_org}")
	f.execute(f.app, write)
	f.applyTenancy(defaultTenancy + "  public.audit: local")
	f.execute(f.app, "ALTER TABLE audit ADD extra int; UPDATE audit SET actor_org = 1")
	require.Equal(t, "0", f.queryText(f.admin, "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'audit'::regclass"))
	f.applyTenancy(defaultTenancy)
	f.requireRefused(fence.StateSealed, write)
}

func TestConcurrentInstallsRetryWithoutBlockingWriters(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	require.NoError(t, fence.Uninstall(f.ctx, f.admin))
	f.execute(f.app, "BEGIN; "+tenantWrite)
	var installs errgroup.Group
	for range 3 {
		conn := f.connectAdmin()
		installs.Go(func() error { return fence.Install(f.ctx, conn, f.schema, "cell-1") })
	}
	f.waitUntil("EXISTS (SELECT FROM pg_locks WHERE relation = 'project'::regclass AND NOT granted)")
	f.connectApp(neighbourWrite)
	f.execute(f.app, "COMMIT")
	require.NoError(t, installs.Wait())
	require.NoError(t, fence.CheckInstalled(f.ctx, f.admin, f.schema))
}

func TestUninstallRemovesEverything(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE event (org_id int) PARTITION BY LIST (org_id); CREATE TABLE event_1 PARTITION OF event DEFAULT", "")
	name := "cellshift_" + f.queryText(f.admin, "SELECT oid FROM pg_database WHERE datname = current_database()")
	f.execute(f.admin, fmt.Sprintf("SELECT pg_create_logical_replication_slot('%[1]s', 'pgoutput'); SELECT pg_replication_origin_create('%[1]s_1')", name))
	f.execute(f.connectMover(), "SELECT pg_replication_origin_session_setup('"+name+"_1')")
	f.moveAway()
	for range 2 {
		require.NoError(t, fence.Uninstall(f.ctx, f.admin))
	}
	require.ErrorIs(t, fence.CheckInstalled(f.ctx, f.admin, f.schema), fence.ErrNotInstalled)
	require.Equal(t, "NULL", f.queryText(f.admin, `SELECT string_agg(name, ' ') FROM (
		SELECT tgname::text FROM pg_trigger UNION SELECT nspname FROM pg_namespace UNION SELECT pubname FROM pg_publication
		UNION SELECT evtname FROM pg_event_trigger UNION SELECT slot_name FROM pg_replication_slots WHERE database = current_database()
		UNION SELECT roname FROM pg_replication_origin WHERE roname = '`+name+`_1') AS objects(name) WHERE name LIKE 'cellshift%'`))
	f.execute(f.app, tenantWrite+"; CREATE TABLE later (org_id int)")
}

func TestUnprivilegedRoleRunsWholeMove(t *testing.T) {
	t.Parallel()
	f := newFixtureIn(t, newUnprivilegedDatabase(t), "ALTER TABLE project ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON project USING (org_id = 2)", "")
	require.Equal(t, "off", f.queryText(f.admin, "current_setting('is_superuser')"))
	const write = "UPDATE note SET n = 1 WHERE id = 100"
	f.startLog()
	f.beginExport()
	require.NoError(t, fence.WaitForWriters(f.ctx, f.admin, lease, f.schema, nil))
	require.NoError(t, fence.WaitForSnapshots(f.ctx, f.admin, nil))
	f.requireLogged(write, "r 1 note 100")

	f.freeze(1)
	waitingWrite := f.startBlockedSQL(f.app, write)
	require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", 1, 1))
	require.NoError(t, <-waitingWrite)
	require.NoError(t, f.freeze(2).Seal(f.ctx, "cell-2"))
	require.NoError(t, fence.WaitForStandbys(f.ctx, f.admin))
	f.requireRefused(fence.StateSealed, write)

	// Without an event trigger, a new table blocks the cutover until the next installation.
	f.execute(f.app, "CREATE TABLE later (org_id int)")
	require.ErrorContains(t, fence.CheckInstalled(f.ctx, f.admin, f.loadSchema()), "later")
	f.install()
	f.requireRefused(fence.StateSealed, "INSERT INTO later VALUES (1)")

	returnLease := fence.Lease{Tenant: "1", Epoch: 2, Generation: 2}
	f.beginImport(returnLease)
	f.execute(f.connectMover(), fence.GetLeaseCheckSQL(returnLease)+"; "+write)
	require.NoError(t, fence.MarkDrained(f.ctx, f.admin, returnLease, 3, 0))
	require.NoError(t, fence.Activate(f.ctx, f.admin, "1", 2, 3, false))
	f.execute(f.app, write)
	require.NoError(t, fence.Uninstall(f.ctx, f.admin))
}
