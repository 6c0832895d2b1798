package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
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
