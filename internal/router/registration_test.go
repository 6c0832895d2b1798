package router_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
)

func TestExportWaitsForTheRoutersAcknowledgement(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.cacheGuardPlans(conn)
	f.waitUntil(0, "EXISTS (SELECT FROM cellshift.router_registration WHERE acknowledged_generation >= 0)")
	f.cacheGuardPlans(conn)
	start := time.Now()
	f.beginMove()
	t.Log("acknowledged after", time.Since(start))
	require.Equal(t, "0", f.queryText(f.admins[0], "SELECT count(*) FROM cellshift.router_registration WHERE is_revoked"))
}

func TestRouterThatCannotAcknowledgeIsEvicted(t *testing.T) {
	f := newFixture(t)
	reader, neighbour := f.connectClient("app@1"), f.connectClient("app@2")
	f.waitUntil(0, "EXISTS (SELECT FROM cellshift.router_registration WHERE acknowledged_generation >= 0)")
	for range 3 {
		f.cacheGuardPlans(reader)
		f.cacheGuardPlans(neighbour)
	}
	f.executeSQL(neighbour, "BEGIN", "UPDATE item SET n = 1 WHERE org_id = '2'")
	result := f.startSQL(reader, "SELECT pg_sleep(100)")
	f.waitForActivity(0, "wait_event = 'PgSleep'")
	start := time.Now()
	f.beginMove()
	t.Log("evicted after", time.Since(start))
	f.requireCode(pgerrcode.TransactionResolutionUnknown, <-result)
	// The eviction also ends the neighbour's transaction.
	require.Error(t, f.trySQL(neighbour, "COMMIT"))
}
