package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// readsState reports whether a write of tenant 1 in a session with cached plans queries cellshift.ownership.
func (f *fixture) readsState() bool {
	f.t.Helper()
	f.execute(f.app, tenantWrite)
	f.execute(f.app, "BEGIN; "+tenantWrite)
	defer f.execute(f.app, "ROLLBACK")
	return f.queryText(f.app, "EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'cellshift.ownership'::regclass)") == "true"
}

func TestExportedWriteReadsStateOnlyUntilRefresh(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	require.False(t, f.readsState())
	f.execute(f.admin, "SELECT cellshift.warm_cutover_plans()")
	require.False(t, f.readsState())

	oldSnapshot := f.openSnapshot("REPEATABLE READ")
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", 1, 1))
	require.True(t, f.readsState())
	require.NoError(t, fence.ClearPredicates(f.ctx, f.admin))
	require.False(t, f.readsState())
	f.requireRefusal(f.try(oldSnapshot, "UPDATE project SET n = n + 1 WHERE id = 11"), fence.StateStale)

	f.startLog()
	f.requireLogged(tenantWrite, "r 1 project 10")
}

func TestReverseExportOmitsStateQuery(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	f.execute(f.admin, `SELECT cellshift.begin_import('1', 2, 2); SELECT cellshift.mark_drained('1', 2, 2, 2);
		SELECT cellshift.activate('1', 2, 2, true, false)`)
	require.True(t, f.readsState())
	require.NoError(t, fence.BeginExport(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 3, Generation: 3}))
	require.False(t, f.readsState())
}

// A transaction that has its locks processes no invalidation, so it keeps the plan in which the tenant is exporting.
func TestOutdatedPlanAdmitsNoWriteAfterExport(t *testing.T) {
	t.Parallel()
	for _, transition := range []struct {
		name, sql string
		expected  fence.State
	}{
		{"seal", "SELECT cellshift.freeze('1', 1, 1, 1, 60000); SELECT cellshift.seal('1', 1, 1, 1, 'cell-2')", fence.StateSealed},
		{"forced seal", "SELECT cellshift.force_seal('1', 2, 'cell-2')", fence.StateSealed},
		{"duplicate", "SELECT cellshift.revoke_duplicate('1', 1, 'cell-2')", fence.StateForeign},
		{"replica role", "SET session_replication_role = replica; SELECT cellshift.force_seal('1', 2, 'cell-2')", fence.StateSealed},
	} {
		t.Run(transition.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "", "")
			f.beginExport()
			require.False(t, f.readsState())
			f.execute(f.app, "BEGIN; "+neighbourWrite+"; SAVEPOINT before_write; "+tenantWrite+"; ROLLBACK TO before_write")
			f.execute(f.admin, transition.sql)
			f.requireRefusal(f.try(f.app, tenantWrite), transition.expected)
		})
	}
}

func TestRefreshOmitsTenantWithUncommittedSeal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	sealer := f.connectAdmin()
	f.execute(sealer, "BEGIN; SELECT cellshift.write_seal('1', 1, 'cell-2', 1)")
	require.NoError(t, fence.ClearPredicates(f.ctx, f.admin))
	f.execute(sealer, "COMMIT")
	f.requireRefused(fence.StateSealed, tenantWrite)
}
