package router_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router"
	"github.com/cellshift/cellshift/internal/router/auth"
)

// routerBackendsSQL counts the backends of the application's roles in the current database.
const routerBackendsSQL = "(SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'cellshift-router')"

func (a *fakeAuthority) RenewShares(ctx context.Context, request *cellshiftv1.RenewSharesRequest) (*cellshiftv1.RenewSharesResponse, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.getQuota == nil {
		return a.UnimplementedRouteServiceHandler.RenewShares(ctx, request)
	}
	response := &cellshiftv1.RenewSharesResponse{Shares: map[string]int32{}, CodeVersions: map[string]*cellshiftv1.CodeVersion{}, RouterCount: a.routerCount.Load()}
	for _, cell := range a.cells {
		response.Shares[cell.GetName()] = a.getQuota(request.GetCells()[cell.GetName()])
		if hash := a.codeVersion.Load(); hash != 0 {
			response.CodeVersions[cell.GetName()] = &cellshiftv1.CodeVersion{Hash: hash}
		}
	}
	return response, nil
}

func (a *fakeAuthority) setShareFunction(getQuota func(*cellshiftv1.ConnectionReport) int32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.getQuota = getQuota
}

// restartWithQuotas replaces the router with one that has the default pool size, and the shares of getQuota.
func (f *fixture) restartWithQuotas(getQuota func(*cellshiftv1.ConnectionReport) int32, options ...func(*router.Config)) {
	f.stopRouter()
	f.authority.setShareFunction(getQuota)
	f.startRouter(append(options, withPoolSize(64, 48))...)
}

func newFixedQuota(quota int32) func(*cellshiftv1.ConnectionReport) int32 {
	return func(*cellshiftv1.ConnectionReport) int32 { return quota }
}

func TestRolesTakeTurnsOnOneConnectionAndKeepTheirSessions(t *testing.T) {
	f := newFixture(t)
	roles, users := []string{postgres.AppRole, "role_" + rand.Text()}, auth.NewStore()
	f.executeSQL(f.admins[0], fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD %s IN ROLE %s", pg.QuoteIdentifier(roles[1]), pg.QuoteLiteral(f.password), postgres.AppRole))
	require.NoError(t, users.Load([]byte(roles[0]+":"+f.password+"\n"+roles[1]+":"+f.password)))
	f.restartWithQuotas(newFixedQuota(1), func(config *router.Config) { config.Users = users })
	var clients errgroup.Group
	for index := range 6 {
		role, name := roles[index%2], strconv.Itoa(index)
		conn := f.connectClient("app@1", "user", role)
		f.executeSQL(conn, "SET app.client = "+name)
		clients.Go(func() error {
			for range 30 {
				// The lock shows a second connection that runs at the same time.
				var identity string
				var isAlone bool
				if err := conn.QueryRow(f.ctx, "SELECT session_user || current_setting('app.client'), pg_try_advisory_xact_lock(1) AND pg_sleep(0.002) IS NOT NULL").Scan(&identity, &isAlone); err != nil {
					return err
				}
				if identity != role+name || !isAlone {
					return fmt.Errorf("client %s of %s has run as %s, with isAlone = %t", name, role, identity, isAlone)
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	f.waitUntil(0, routerBackendsSQL+" = 1")
}

func TestPinnedSessionsAndOpenTransactionsRaiseTheMinimumDemand(t *testing.T) {
	f := newFixture(t)
	f.restartWithQuotas(func(report *cellshiftv1.ConnectionReport) int32 { return report.GetMinimumDemand() })
	f.executeSQL(f.connectClient("app@1"), "LISTEN events")
	for range 4 {
		f.executeSQL(f.connectClient("app@1"), "BEGIN", counterSQL)
	}
	f.executeSQL(f.connectClient("app@1"), incrementSQL)
	f.requireCell(0, f.connectClient("app@2"))
}

func TestLowerShareClosesBackendsAndIsKeptWithoutControllers(t *testing.T) {
	f := newFixture(t)
	f.executeSQL(f.admins[0], "CREATE FUNCTION remember(value text) RETURNS text LANGUAGE sql RETURN set_config('app.value', value, false)")
	f.restartWithQuotas(newFixedQuota(20))
	var conns []*pgx.Conn
	for index := range 5 {
		conns = append(conns, f.connectClient("app@1"))
		f.executeSQL(conns[index], "BEGIN", fmt.Sprintf("SELECT remember('%d')", index))
	}
	f.authority.setShareFunction(newFixedQuota(2))
	for _, conn := range conns {
		f.executeSQL(conn, "COMMIT")
	}
	f.waitUntil(0, routerBackendsSQL+" = 2")
	f.authority.stopServer()
	for index, conn := range conns {
		require.Equal(t, strconv.Itoa(index), f.queryText(conn, "SELECT current_setting('app.value')"))
	}
	f.executeSQL(conns[0], "BEGIN", counterSQL)
	f.executeSQL(conns[1], "BEGIN", counterSQL)
	result := f.startSQL(conns[2], incrementSQL)
	f.requireWaiting(result)
	f.executeSQL(conns[0], "COMMIT")
	require.NoError(t, <-result)
}

func TestTargetIsPreparedWithinItsShare(t *testing.T) {
	f := newFixture(t)
	f.restartWithQuotas(newFixedQuota(2))
	f.beginMove()
	var conns []*pgx.Conn
	for range 10 {
		conns = append(conns, f.connectClient("app@1"))
	}
	isPrepared := runInBackground(func() error { f.waitUntil(1, routerBackendsSQL+" = 2"); return nil })
	for len(isPrepared) == 0 {
		for _, conn := range conns {
			f.executeSQL(conn, incrementSQL)
		}
	}
	f.publishBuffering()
	f.finishCutover(f.freezeTenant())
	for _, conn := range conns {
		f.requireCell(1, conn)
	}
	f.waitUntil(1, routerBackendsSQL+" <= 2")
}

func TestCatalogIsReadWhenTheCodeVersionChanges(t *testing.T) {
	f := newFixture(t)
	admin := pgtest.Connect(t, f.cells[0].AdminDSN)
	publishVersion := func() {
		version := f.analyzeCode(admin)
		require.NotEqual(t, f.authority.codeVersion.Swap(version), version)
	}
	publishVersion()
	f.restartWithQuotas(newFixedQuota(2))
	conn := f.connectClient("app@1")
	for _, value := range []string{"5MB", "6MB"} {
		f.executeSQL(admin, fmt.Sprintf("ALTER ROLE app IN DATABASE %s SET work_mem = '%s'", pg.QuoteIdentifier(f.cells[0].Name), value))
		publishVersion()
		for start := time.Now(); f.queryText(conn, "SELECT current_setting('work_mem')") != value; time.Sleep(10 * time.Millisecond) {
			require.Less(t, time.Since(start), 20*time.Second)
		}
	}
	f.executeSQL(admin, "CREATE FUNCTION added() RETURNS int LANGUAGE sql RETURN 1")
	publishVersion()
}
