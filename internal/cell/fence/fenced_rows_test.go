package fence_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// readsParent reports whether the trigger of an update of note looks its project up.
func (f *fixture) readsParent() bool {
	f.t.Helper()
	defer f.execute(f.app, "ROLLBACK")
	f.execute(f.app, "BEGIN; UPDATE note SET n = 1 WHERE id = 200")
	return f.queryText(f.app, "EXISTS (SELECT FROM pg_locks WHERE relation = 'project'::regclass AND pid = pg_backend_pid())") == "true"
}

func (f *fixture) registerForeign(tenant string) {
	f.t.Helper()
	f.execute(f.admin, "SELECT cellshift.register_tenants('{"+tenant+`}', '{foreign}', '{1}', '{""}')`)
}

func TestWriteNeedsNoLookupWhileNoRowIsFenced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.registerForeign("4")
	require.False(t, f.readsParent())
	f.requireRefused(fence.StateForeign, "INSERT INTO org VALUES (4)")
	f.requireRefusal(f.try(f.connectAdmin(), "SET session_replication_role = replica; INSERT INTO project VALUES (40, 4)"), fence.StateForeign)

	f.beginExport()
	require.NoError(t, fence.ClearPredicates(f.ctx, f.admin))
	require.True(t, f.readsParent())
	require.NoError(t, fence.EndExport(f.ctx, f.admin, lease))
	require.NoError(t, fence.ClearPredicates(f.ctx, f.admin))
	require.False(t, f.readsParent())
}

func TestRowsOfForeignTenantAreFenced(t *testing.T) {
	t.Parallel()
	const signUp = "INSERT INTO org VALUES (3); INSERT INTO project VALUES (30, 3); INSERT INTO note VALUES (300, 30);"
	for name, makeForeign := range map[string]func(f *fixture){
		"registered after its sign-up": func(f *fixture) { f.execute(f.app, signUp); f.registerForeign("3") },
		"registered while the root table is locked": func(f *fixture) {
			f.execute(f.app, signUp+"COMMIT; BEGIN; LOCK org")
			f.registerForeign("3")
			require.NoError(f.t, fence.ClearPredicates(f.ctx, f.admin))
			f.execute(f.app, "COMMIT")
		},
		"committed after its registration": func(f *fixture) {
			f.execute(f.app, "BEGIN;"+signUp+"SET CONSTRAINTS ALL IMMEDIATE")
			f.registerForeign("3")
			f.execute(f.app, "COMMIT")
			f.registerForeign("3")
		},
		"revoked": func(f *fixture) {
			f.execute(f.app, signUp)
			require.NoError(f.t, fence.Register(f.ctx, f.admin, createStatuses(3, 1, fence.StateActive)))
			require.NoError(f.t, fence.RevokeDuplicate(f.ctx, f.admin, "3", 1, "cell-2"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "", "")
			require.False(t, f.readsParent())
			makeForeign(f)
			for range 2 {
				f.requireRefused(fence.StateForeign, "UPDATE note SET n = 1 WHERE id = 300", "INSERT INTO project VALUES (31, 3)")
				require.NoError(t, fence.ClearPredicates(f.ctx, f.admin))
			}
		})
	}
}

func TestDroppedForeignKeyRestoresTheLookup(t *testing.T) {
	t.Parallel()
	for _, migration := range []string{
		"ALTER TABLE project DROP CONSTRAINT project_org_id_fkey",
		"ALTER TABLE project ALTER CONSTRAINT project_org_id_fkey DEFERRABLE INITIALLY DEFERRED",
		"ALTER TABLE org DROP CONSTRAINT org_pkey CASCADE",
	} {
		f := newFixture(t, "", "")
		f.registerForeign("4")
		require.False(t, f.readsParent())
		f.execute(f.app, migration)
		require.True(t, f.readsParent(), migration)
		f.requireRefused(fence.StateForeign, "INSERT INTO project VALUES (40, 4)")
	}
}

func TestImportWaitsForWriterThatSkipsLookups(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE label (org_id bigint REFERENCES org)", "")
	f.execute(f.app, "BEGIN; INSERT INTO label VALUES (NULL)")
	f.beginNewImport()
	ctx, cancel := context.WithCancel(f.ctx)
	require.ErrorIs(t, fence.WaitForLinkWriters(ctx, f.connectAdmin(), lease, f.schema, func(string) { cancel() }), context.Canceled)
	f.execute(f.app, "COMMIT")
	require.NoError(t, fence.WaitForLinkWriters(f.ctx, f.admin, lease, f.schema, nil))
	f.execute(f.connectMover(), "INSERT INTO org VALUES (3)")
	f.requireRefused(fence.StateImporting, "INSERT INTO label VALUES (3)")
}
