package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const globalTable, globalRule = "CREATE TABLE plan (id int PRIMARY KEY)", "  plan: global\nglobal_home: cell-1"

func TestWaitForAGlobalRowSharesTheLimitOfARouter(t *testing.T) {
	t.Parallel()
	f := newFixture(t, globalTable, globalRule)
	for _, maxWait := range []string{"-4000", "1000"} {
		err := f.try(f.admin, "SET LOCAL cellshift.checks_routes = on; SET LOCAL cellshift.max_wait_ms = "+maxWait+"; SELECT cellshift.poll_global_cycle(100, clock_timestamp() - interval '1 s')")
		require.ErrorContains(t, err, "have not caught up", maxWait)
	}
}

func TestWaitForAGlobalRowSharesTheLimitOfAFreeze(t *testing.T) {
	t.Parallel()
	f := newFixture(t, globalTable, globalRule)
	f.execute(f.admin, "GRANT EXECUTE ON FUNCTION cellshift.get_wait_deadline TO PUBLIC")
	f.beginExport()
	frozen := f.freeze(1)
	write := f.startBlockedSQL(f.app, tenantWrite+
		"; SELECT set_config('app.is_shared', (cellshift.get_wait_deadline(clock_timestamp() + '1 s') <= statement_timestamp() + '5 s')::text, false)")
	require.NoError(t, frozen.Release(f.ctx))
	require.NoError(t, <-write)
	require.Equal(t, "true", f.queryText(f.app, "SELECT current_setting('app.is_shared')"))
}

func TestFreezeLimitOfADirectClientLeavesTheWaitForAGlobalRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, globalTable, globalRule)
	f.execute(f.admin, "SET cellshift.max_wait_ms = 100")
	require.Equal(t, "00:00:04.9", f.queryText(f.admin, "SELECT (cellshift.get_wait_deadline(now()) - now())::text"))
}
