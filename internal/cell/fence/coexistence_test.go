package fence_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestUninstallDropsNoObjectOfTheApplication(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	for _, object := range []struct{ description, create, drop string }{
		{"view", "CREATE VIEW public.owned AS SELECT cellshift.is_owned('1')", "DROP VIEW owned"},
		{"view", "CREATE MATERIALIZED VIEW public.states AS SELECT state FROM cellshift.ownership", "DROP MATERIALIZED VIEW states"},
		{"policy", "CREATE POLICY owned ON project USING (cellshift.is_owned(org_id::text))", "DROP POLICY owned ON project"},
		{"constraint", "ALTER TABLE project ADD CONSTRAINT owned CHECK (cellshift.is_owned('2'))", "ALTER TABLE project DROP CONSTRAINT owned"},
		{"default value", "ALTER TABLE project ALTER n SET DEFAULT cellshift.is_owned('2')::int", "ALTER TABLE project ALTER n DROP DEFAULT"},
		{"column", "ALTER TABLE project ADD mapping cellshift.key_mapping[]", "ALTER TABLE project DROP mapping"},
		{"function", "CREATE FUNCTION public.is_local() RETURNS boolean RETURN cellshift.is_owned('1')", "DROP FUNCTION is_local"},
	} {
		f.execute(f.admin, object.create)
		require.ErrorContains(t, fence.Uninstall(f.ctx, f.admin), object.description+" ", object.create)
		f.requireRefused(fence.StateSealed, tenantWrite)
		f.execute(f.admin, object.drop)
	}
	require.NoError(t, fence.Uninstall(f.ctx, f.admin))
}

func TestInstallFollowsTheOwnerOfTheSchema(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE event (org_id int) PARTITION BY LIST (org_id); CREATE TABLE event_1 PARTITION OF event DEFAULT`, "")
	f.moveAway()
	firstRole, renamedRole := f.Name+"_first", pg.QuoteIdentifier(f.Name+"_é's")
	for _, change := range []string{
		fmt.Sprintf("CREATE ROLE %[1]s; ALTER SCHEMA cellshift OWNER TO %[1]s", firstRole),
		fmt.Sprintf("ALTER ROLE %s RENAME TO %s", firstRole, renamedRole),
		fmt.Sprintf("REASSIGN OWNED BY %[1]s TO CURRENT_USER; DROP ROLE %[1]s", renamedRole),
	} {
		f.execute(f.admin, change)
		require.ErrorIs(t, fence.CheckInstalled(f.ctx, f.admin, f.schema), fence.ErrNotInstalled, change)
		f.install()
		f.execute(f.connectMover(), tenantWrite+"; INSERT INTO event VALUES (1)")
		f.requireRefusal(f.try(f.admin, "SET LOCAL session_replication_role = replica; DELETE FROM event"), fence.StateSealed)
	}
}
