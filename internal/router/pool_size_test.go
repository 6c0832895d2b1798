package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// restartAmongManyRouters gives the router a base size of one backend, and a share that does not limit it.
func (f *fixture) restartAmongManyRouters() {
	f.authority.routerCount.Store(200)
	// Without a version, the router would use a backend each second to read the catalog.
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	f.restartWithQuotas(newFixedQuota(7))
}

func (f *fixture) connectClients(database string, count int) (conns []*pgx.Conn) {
	for range count {
		conns = append(conns, f.connectClient(database))
	}
	return conns
}

func TestPoolGrowsForOpenTransactionsAndLockWaitsAndThenShrinks(t *testing.T) {
	f := newFixture(t)
	f.restartAmongManyRouters()
	conns, neighbour := f.connectClients("app@1", 5), f.connectClient("app@2")
	f.executeSQL(conns[0], "BEGIN", incrementSQL)
	var results []<-chan error
	for _, conn := range conns[1:] {
		results = append(results, f.startSQL(conn, incrementSQL))
	}
	f.waitUntil(0, "(SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock') = 4")
	require.Equal(t, "0", f.queryText(neighbour, counterSQL))
	f.executeSQL(conns[0], "COMMIT")
	for _, result := range results {
		require.NoError(t, <-result)
	}

	// Every client stays in use, so no idle timeout closes its backend.
	waitForCondition(t, func() bool {
		for _, conn := range conns {
			require.Equal(t, "5", f.queryText(conn, counterSQL))
		}
		return f.queryText(f.admins[0], "SELECT "+routerBackendsSQL) == "1"
	})
}

func TestClientThatReadsSequenceStateKeepsItsBackendAmongManyRouters(t *testing.T) {
	f := newFixture(t)
	f.restartAmongManyRouters()
	reader, other := f.connectClient("app@1", "application_name", "reader"), f.connectClient("app@2")
	f.executeSQL(reader, "CREATE SEQUENCE ids", "SELECT nextval('ids'), lastval()")
	for index := range 3 {
		f.executeSQL(reader, "SELECT nextval('ids')")
		f.executeSQL(other, "SELECT nextval('ids')")
		require.Equal(t, fmt.Sprint(2+2*index), f.queryText(reader, "SELECT lastval()"))
	}
}

func TestTargetIsPreparedOnItsOnlyBackend(t *testing.T) {
	f := newFixture(t)
	f.restartAmongManyRouters()
	resident, conns := f.connectClient("app@3"), f.connectClients("app@1", 4)
	f.beginMove()
	const preparedCountSQL = "SELECT count(*) FROM pg_prepared_statements WHERE statement LIKE 'SELECT n FROM item%'"
	waitForCondition(t, func() bool {
		for _, conn := range conns {
			_, err := conn.Exec(f.ctx, counterSQL+" AND id = $1", 1)
			require.NoError(t, err)
		}
		return f.queryText(resident, preparedCountSQL) == "1" && f.queryText(f.admins[1], "SELECT "+routerBackendsSQL) == "1"
	})
}
