package router_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
)

func TestBusyTenantsLeaveCapacityForAnother(t *testing.T) {
	f := newFixture(t, withPoolSize(8, 6))
	var open []*pgx.Conn
	var results []<-chan error
	for _, database := range []string{"app@1", "app@2"} {
		for range 4 {
			conn := f.connectClient(database)
			if database == "app@1" {
				f.executeSQL(conn, "BEGIN", "SELECT 1")
				open = append(open, conn)
			} else {
				results = append(results, f.startSQL(conn, "BEGIN; SELECT 1"))
			}
		}
	}
	f.waitUntil(0, "(SELECT count(*) >= 7 FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction')")
	f.requireCell(0, f.connectClient("app@"+unusualKey))
	for _, conn := range open {
		f.executeSQL(conn, "COMMIT")
	}
	for _, result := range results {
		require.NoError(t, <-result)
	}
}

func TestRequestOfVanishedClientIsCancelled(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	running, queued, conn := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@1")
	for _, vanishing := range []*pgx.Conn{running, queued} {
		_, err := vanishing.PgConn().Conn().Write([]byte(encodeQuery(incrementSQL+"; SELECT pg_sleep(1000)") + encodeQuery(incrementSQL)))
		require.NoError(t, err)
		f.waitForActivity(0, "wait_event = 'PgSleep'")
	}
	require.NoError(t, running.PgConn().Conn().Close())
	require.NoError(t, queued.PgConn().Conn().Close())
	require.Equal(t, "0", f.queryText(conn, counterSQL))
}

func TestLargeRequestsShareTheMemoryLimit(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.MaxBufferedSize = 1 << 20 })
	first, second, small := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@1")
	padding := strings.Repeat(" ", 200<<10)
	f.executeSQL(f.admins[0], "SELECT pg_advisory_lock(1)")
	blocked := f.startSQL(first, "SELECT pg_advisory_xact_lock(1)"+padding)
	f.waitForActivity(0, "wait_event = 'advisory'")
	waiting := f.startSQL(second, "SELECT 1"+padding)
	f.requireWaiting(waiting)
	// Large rows and COPY data need no reservation.
	require.Len(t, f.queryText(small, "SELECT repeat('x', 5000000)"), 5000000)
	responses := recordResponses(t, small, []messages{newQuery("COPY item (org_id, id) FROM STDIN"), newCopyData("1\t2" + strings.Repeat(" ", 5<<20) + "\n")})
	require.Contains(t, responses, "COPY 1")
	f.executeSQL(f.admins[0], "SELECT pg_advisory_unlock(1)")
	require.NoError(t, <-blocked)
	require.NoError(t, <-waiting)
}

// The test is not parallel, because it measures the heap of the process.
func TestIdleClientsKeepNoBuffers(t *testing.T) {
	const clientCount, maxSizePerClient = 200, 12 << 10
	f := newFixtureIn(t, [2]pgtest.Database{pgtest.NewDatabase(t), pgtest.NewDatabase(t)})
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	initialSize := measureHeap()
	for range clientCount {
		conn, err := f.tryConnectUnmanaged("app@1")
		require.NoError(t, err)
		f.executeSQL(conn, "SELECT repeat('x', 1000) FROM generate_series(1, 60)"+strings.Repeat(" ", 30000))
		hijacked, err := conn.PgConn().Hijack()
		require.NoError(t, err)
		socket := hijacked.Conn
		t.Cleanup(func() { _ = socket.Close() })
	}
	sizePerClient := (measureHeap() - initialSize) / clientCount
	t.Logf("%d bytes per client", sizePerClient)
	require.Less(t, sizePerClient, maxSizePerClient)
}

func TestLargeRequestsOfOneTenantLeaveMemoryForAnother(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.MaxBufferedSize = 4 << 20 })
	const lockSQL = "SELECT pg_advisory_xact_lock(1)"
	f.executeSQL(f.admins[0], "SELECT pg_advisory_lock(1)")
	blocked := f.startSQL(f.connectClient("app@1"), lockSQL+strings.Repeat(" ", 1<<20))
	f.waitForActivity(0, "wait_event = 'advisory'")
	waiting := f.startSQL(f.connectClient("app@1"), lockSQL+strings.Repeat(" ", 1<<20))
	f.requireWaiting(waiting)
	f.executeSQL(f.connectClient("app@2"), "SELECT 1"+strings.Repeat(" ", 100<<10))
	f.executeSQL(f.admins[0], "SELECT pg_advisory_unlock(1)")
	require.NoError(t, <-blocked)
	require.NoError(t, <-waiting)
}

func TestStatementsOfAQueryStringCountTowardsTheMemoryLimit(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.MaxBufferedSize = 4 << 20 })
	conn := f.connectClient("app@1")
	f.requireCode(pgerrcode.ProgramLimitExceeded, f.trySQL(conn, strings.Repeat("SELECT;", 50000)))
	f.executeSQL(conn, strings.Repeat("SELECT;", 2000), "SELECT '"+strings.Repeat(";", 350000)+"'")
}

func TestPreparedStatementsShareTheMemoryLimit(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.MaxBufferedSize = 4 << 20 })
	prepareUntilFailure := func(conn *pgx.Conn) (count int) {
		for ; count < 1000; count++ {
			if _, err := conn.PgConn().Prepare(f.ctx, fmt.Sprint("s", count), fmt.Sprintf("SELECT %-50000d", count), nil); err != nil {
				f.requireCode(pgerrcode.OutOfMemory, err)
				break
			}
		}
		return count
	}
	leaking, other := f.connectClient("app@1"), f.connectClient("app@2")
	require.InDelta(t, 104, prepareUntilFailure(leaking), 2, "1 MiB of its own and the shared 4 MiB")
	require.InDelta(t, 21, prepareUntilFailure(other), 2, "1 MiB of its own")
	f.executeSQL(leaking, "DEALLOCATE ALL")
	f.executeSQL(other, "DEALLOCATE ALL")
	require.InDelta(t, 104, prepareUntilFailure(other), 2)
}

func TestBackendDropsLargeStatementsOfPastClients(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn := f.connectClient("app@1")
	for index := range 40 {
		_, err := conn.PgConn().Prepare(f.ctx, "large", fmt.Sprint("SELECT ", index, strings.Repeat(" ", 1<<20)), nil)
		require.NoError(t, err)
		require.NoError(t, conn.PgConn().Deallocate(f.ctx, "large"))
	}
	require.Equal(t, "t", f.queryText(conn, "SELECT sum(length(statement)) < 20e6 FROM pg_prepared_statements"))
}
