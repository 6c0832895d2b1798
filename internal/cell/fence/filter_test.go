package fence_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func (f *fixture) requireCompleteFilter() {
	f.t.Helper()
	require.Equal(f.t, "0", f.queryText(f.admin, "SELECT count(*) FROM cellshift.ownership WHERE state <> 'active' AND cellshift.is_unfiltered(tenant)"))
}

func createStatuses(first, count int, state fence.State) []fence.Status {
	statuses := make([]fence.Status, count)
	for index := range statuses {
		statuses[index] = fence.Status{Tenant: domain.TenantKey(strconv.Itoa(first + index)), State: state, Epoch: 1}
	}
	return statuses
}

func TestFilterHasEveryTenantThatIsNotActive(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.execute(f.app, tenantWrite)
	require.NoError(t, fence.Register(f.ctx, f.admin, createStatuses(10, 2000, fence.StateActive)))
	require.NoError(t, fence.Register(f.ctx, f.admin, createStatuses(10000, 100000, fence.StateForeign)))
	f.requireCompleteFilter()
	f.requireRefused(fence.StateForeign, "INSERT INTO org VALUES (10000)", "INSERT INTO org VALUES (109999)")

	// Some active tenants share a bit with a foreign one. They are accepted, and take no lock.
	require.Equal(t, "true", f.queryText(f.admin,
		"SELECT count(*) BETWEEN 1 AND 500 FROM cellshift.ownership WHERE state = 'active' AND NOT cellshift.is_unfiltered(tenant)"))
	f.execute(f.app, "BEGIN; INSERT INTO org SELECT generate_series(10, 2009); INSERT INTO project SELECT id + 100, id FROM org")
	require.Equal(t, "0", f.queryText(f.app, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"))
	f.execute(f.app, "COMMIT")

	require.NoError(t, fence.ForceSeal(f.ctx, f.admin, "1", 2, "cell-2"))
	f.requireRefused(fence.StateSealed, tenantWrite)
}

func TestFilterKeepsBitsUnderConcurrentChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	var group errgroup.Group
	for index := range 4 {
		conn := f.connectAdmin()
		statuses := createStatuses(100*(index+1), 10, fence.StateActive)
		require.NoError(t, fence.Register(f.ctx, conn, statuses))
		group.Go(func() error {
			for _, status := range statuses {
				exportLease := fence.Lease{Tenant: status.Tenant, Epoch: 1, Generation: 1}
				for _, change := range []func() error{
					func() error { return fence.BeginExport(f.ctx, conn, exportLease) },
					func() error { return fence.EndExport(f.ctx, conn, exportLease) },
					func() error { return fence.BeginExport(f.ctx, conn, exportLease) },
					func() error { return fence.Install(f.ctx, conn, f.schema, "cell-1") },
				} {
					if err := change(); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	f.requireCompleteFilter()

	f.beginExport()
	require.NoError(t, fence.EndExport(f.ctx, f.admin, lease))
	f.install()
	require.Equal(t, "true", f.queryText(f.admin, "cellshift.is_unfiltered('1')"))
}

// newDatabaseWithStablePlans starts a server, because the DDL of other tests can overflow the invalidation queue of a shared one, which discards every plan.
func newDatabaseWithStablePlans(t *testing.T) pgtest.Database {
	return pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"autovacuum": "off"}}).NewDatabase(t)
}

// Some of the fence's functions set search_path, and others do not. A function
// that both kinds call would be planned again at each change of caller.
func TestAlternatingRulesReuseCachedPlans(t *testing.T) {
	t.Parallel()
	f := newFixtureIn(t, newDatabaseWithStablePlans(t), "", "")
	f.beginExport()
	config, err := pgx.ParseConfig(string(f.AppDSN))
	require.NoError(t, err)
	planCount := 0
	config.RuntimeParams["client_min_messages"] = "log"
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		// Only a plan that is built inside a function has a context.
		if notice.Message == "plan:" && strings.Contains(notice.Where, "PL/pgSQL") {
			planCount++
		}
	}
	conn, err := pgx.ConnectConfig(f.ctx, config)
	require.NoError(t, err)
	defer pg.Close(conn)

	const writes = neighbourWrite + "; UPDATE note SET n = n + 1 WHERE id = 200;" + tenantWrite + "; UPDATE note SET n = n + 1 WHERE id = 100;"
	// The first five executions of a query have custom plans.
	f.execute(conn, strings.Repeat(writes, 10)+"SET debug_print_plan = on")
	f.execute(conn, writes+"DO 'BEGIN PERFORM 1; END'")
	require.Equal(t, 1, planCount, "expected only the plan of the DO block")
}
