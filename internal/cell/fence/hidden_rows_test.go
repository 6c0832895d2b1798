package fence_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const hiddenProjectRule = "  public.project: {hide_unowned: true}\n"

func TestHiddenRowsRefuseGuardedAndInsertingWriters(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE job (org_id bigint, n int) PARTITION BY LIST (org_id);
		CREATE TABLE job_default (n int, org_id bigint); ALTER TABLE job ATTACH PARTITION job_default DEFAULT; INSERT INTO job VALUES (1), (2)`,
		hiddenProjectRule+"  public.job: {hide_unowned: true}\n")
	guarded := f.connectApp("BEGIN;" + tenantCheck)
	f.moveAway()
	require.Equal(t, "2", f.queryText(guarded, "SELECT count(*) FROM project WHERE org_id = 1"))
	f.requireRefusal(f.try(guarded, tenantWrite), fence.StateSealed)

	require.Equal(t, "{2,2}", f.queryText(f.app, "SELECT ARRAY(SELECT org_id FROM job UNION ALL SELECT org_id FROM project)"))
	f.requireRefused(fence.StateSealed, "INSERT INTO project VALUES (21, 2), (12, 1) RETURNING id", "INSERT INTO job VALUES (2), (1) RETURNING n",
		"UPDATE note SET n = 1 WHERE id = 100")
}

func TestFencedTenantsAreListedOnlyForAPolicy(t *testing.T) {
	t.Parallel()
	const listSQL = "SELECT cellshift.list_hidden_tenants()"
	f := newFixture(t, "", "")
	f.moveAway()
	require.ErrorContains(t, f.try(f.app, listSQL), "permission denied")
	f.applyTenancy(defaultTenancy + hiddenProjectRule)
	f.execute(f.admin, "UPDATE cellshift.installation SET runtime_digest = ''")
	f.install()
	require.Equal(t, "1", f.queryText(f.app, "SELECT count(*) FROM project"))
	f.applyTenancy(defaultTenancy)
	require.ErrorContains(t, f.try(f.app, listSQL), "permission denied")
}

func TestHiddenRowsRefuseTheWritesThatNameThem(t *testing.T) {
	t.Parallel()
	const (
		finishSQL  = "UPDATE job SET n = 1 WHERE id = 1"
		selectSQL  = "SELECT id FROM job WHERE n = 0 ORDER BY id LIMIT 1 FOR UPDATE"
		dequeueSQL = "UPDATE job SET n = 1 WHERE id = (" + selectSQL + " SKIP LOCKED) RETURNING id"
	)
	f := newFixture(t, `CREATE TABLE job (id int PRIMARY KEY, org_id bigint, n int DEFAULT 0); INSERT INTO job VALUES (1, 1), (2, 2), (3, 2), (4, 2);
		CREATE FUNCTION finish_in_sql() RETURNS void LANGUAGE sql AS '`+finishSQL+`';
		CREATE FUNCTION finish_in_plpgsql() RETURNS void LANGUAGE plpgsql AS 'BEGIN `+finishSQL+`; END';
		CREATE FUNCTION dequeue(OUT job_id int) LANGUAGE plpgsql AS 'BEGIN `+dequeueSQL+` INTO job_id; END'`, "  public.job: {hide_unowned: true}\n")
	worker := f.connectApp("BEGIN")
	require.Equal(t, "1", f.queryText(worker, selectSQL+" SKIP LOCKED"))
	f.moveAway()
	f.requireRefusal(f.try(worker, finishSQL), fence.StateSealed)

	f.execute(f.app, "PREPARE finish AS "+finishSQL)
	f.requireRefused(fence.StateSealed, finishSQL, "DELETE FROM job WHERE id = 1", "SELECT finish_in_sql()", "SELECT finish_in_plpgsql()", "EXECUTE finish",
		"DO $$ BEGIN "+finishSQL+"; END $$", "MERGE INTO job USING (SELECT 1 AS id) AS done ON job.id = done.id WHEN MATCHED THEN DELETE",
		"INSERT INTO job VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 1", "INSERT INTO project SELECT 12, org_id FROM job WHERE id = 1",
		finishSQL+"; "+selectSQL+" SKIP LOCKED", "WITH finished AS ("+finishSQL+") "+dequeueSQL, "WITH finished AS ("+finishSQL+") "+selectSQL+" SKIP LOCKED")

	f.requireRefused(fence.StateSealed, "/* ' */ "+finishSQL+" /* ' */", "/* /* */ ' */ "+finishSQL+" -- '", "/* /*/ */ ' */ "+finishSQL+" -- '",
		"SELECT $$'$$; "+finishSQL+" -- '", `SELECT E'\''; `+finishSQL+" -- '", `SELECT 1 AS "'"; `+finishSQL+" -- '", finishSQL+" AND 'SKIP LOCKED' <> ''")
	require.Equal(t, "0", f.queryText(f.app, `SELECT count(*) AS "delete" FROM job /* action='update' */ WHERE id = 1 AND 'it''s an insert' <> ''`))

	require.Equal(t, "2", f.queryText(f.app, selectSQL))
	require.Equal(t, "2", f.queryText(f.app, "SELECT dequeue()"))
	var id int
	require.NoError(t, f.app.QueryRow(f.ctx, dequeueSQL).Scan(&id))
	require.Equal(t, 3, id)
}

func TestHidingRequiresThatTheTriggersBypassRowSecurity(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	var err error
	f.config, err = tenancy.Parse([]byte(defaultTenancy + hiddenProjectRule))
	require.NoError(t, err)
	require.NoError(t, fence.CheckHidingPrivileges(f.ctx, f.admin, f.loadSchema()))
	f.execute(f.admin, "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA cellshift TO app")
	require.ErrorContains(t, fence.CheckHidingPrivileges(f.ctx, f.app, f.schema), "role app has BYPASSRLS")
	require.ErrorContains(t, f.try(f.app, "SELECT cellshift.set_hiding_policy('project', 'cellshift_hide_test', 'org_id::text')"), "role app has BYPASSRLS")
}

func TestPolicyThatHidesParentsDoesNotAdmitFencedChildren(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	f := newFixtureIn(t, useUnprivilegedRole(t, database), `CREATE TABLE label (id int PRIMARY KEY, project_id bigint, org_id bigint, n int);
		INSERT INTO label VALUES (1, 10, 2), (2, 20, 2)`,
		"  public.label: {any_of: [{parent: {column: project_id, table: public.project}}, {column: org_id}]}\n")
	f.moveAway()
	superuser := pgtest.Connect(t, database.AdminDSN)
	role := f.queryText(f.admin, "current_user")
	f.execute(superuser, "ALTER ROLE "+role+" NOBYPASSRLS")
	assert.ErrorIs(t, fence.CheckInstalled(f.ctx, f.admin, f.schema), fence.ErrNotInstalled)
	f.install()

	f.execute(f.app, "ALTER TABLE project ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON project USING (org_id = 2)")
	for _, sql := range []string{
		"UPDATE note SET n = 1 WHERE id = 100", "UPDATE attachment SET n = 1 WHERE id = 1000", "DELETE FROM attachment WHERE id = 1000",
		"UPDATE attachment SET note_id = 100 WHERE id = 2000", "UPDATE label SET n = 1 WHERE id = 1", "INSERT INTO label VALUES (3, 10, 2)", "TRUNCATE attachment",
		"SET LOCAL row_security = off; UPDATE note SET n = 1 WHERE id = 100",
	} {
		assert.ErrorContains(t, f.try(f.app, sql), "security", sql)
	}
	f.execute(f.app, "UPDATE note SET n = 1 WHERE id = 200; INSERT INTO attachment VALUES (2001, 200); DELETE FROM label WHERE id = 2")

	f.execute(superuser, "ALTER ROLE "+role+" BYPASSRLS")
	f.requireRefused(fence.StateSealed, "UPDATE note SET n = 1 WHERE id = 100")
}

func TestPolicyThatHidesParentsRefusesNothingBeforeAMove(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	unprivileged := useUnprivilegedRole(t, database)
	pgtest.Exec(t, database.AdminDSN, "ALTER ROLE "+database.Name+"_installer NOBYPASSRLS")
	f := newFixtureIn(t, unprivileged, `ALTER TABLE org ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON org USING (id = 2);
		ALTER TABLE project ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON project USING (org_id = 2)`, "")
	f.execute(f.app, "UPDATE note SET n = 1; DELETE FROM project WHERE id = 20; TRUNCATE attachment")
}

func TestUpgradeAdoptsForcedRowSecurity(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	f := newFixtureIn(t, useUnprivilegedRole(t, database), "CREATE TABLE job (org_id int)", "")
	superuser := pgtest.Connect(t, database.AdminDSN)
	f.execute(superuser, "SELECT cellshift.create_event_triggers()")
	f.applyTenancy(defaultTenancy + hiddenProjectRule + "  public.job: {hide_unowned: true}\n")
	const outdateRuntimeSQL = "UPDATE cellshift.installation SET runtime_digest = ''"
	f.execute(superuser, `DROP EVENT TRIGGER cellshift_ddl_command_end; DROP TABLE cellshift.forced_table;
		CREATE EVENT TRIGGER cellshift_ddl_command_end ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION cellshift.handle_ddl();
		ALTER EVENT TRIGGER cellshift_ddl_command_end ENABLE ALWAYS;`+outdateRuntimeSQL)
	f.install()
	require.ErrorContains(t, fence.SetMigration(f.ctx, f.admin, "run"), "create_event_triggers")
	f.execute(superuser, "SELECT cellshift.create_event_triggers()")

	f.execute(f.app, "ALTER TABLE job FORCE ROW LEVEL SECURITY")
	f.execute(f.admin, outdateRuntimeSQL)
	f.install()
	f.execute(f.app, "CREATE POLICY own ON project USING (false); CREATE POLICY own ON job USING (false)")
	require.Equal(t, "{job}", f.queryText(f.app, "SELECT array_agg(relname) FROM pg_class WHERE relforcerowsecurity"))
	require.NoError(t, fence.SetMigration(f.ctx, f.admin, "run"))
}
