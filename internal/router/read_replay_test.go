package router_test

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func (f *fixture) publishCacheWarming() {
	f.authority.publishRoute(&cellshiftv1.Route{
		Tenant: "1", Cell: "cell-1", Epoch: 1, NextCell: "cell-2", CacheWarming: &cellshiftv1.CacheWarming{Id: "1", DurationMs: time.Hour.Milliseconds()},
	})
}

func TestReadsAreRepeatedOnTheTargetWithoutEffects(t *testing.T) {
	f := newFixture(t)
	for _, admin := range f.admins {
		f.executeSQL(admin, `SET LOCAL search_path = public; CREATE TABLE simple_read (id int); CREATE TABLE bound_read (id int); CREATE TABLE volatile_read (id int); CREATE TABLE early_read (id int);
			CREATE TABLE written (id int); GRANT ALL ON simple_read, bound_read, volatile_read, early_read, written TO PUBLIC;
			CREATE FUNCTION get_one() RETURNS int LANGUAGE sql STABLE RETURN 1; CREATE FUNCTION call_outside() RETURNS int LANGUAGE sql VOLATILE RETURN 1;
			CREATE FUNCTION write_row() RETURNS int LANGUAGE sql AS 'INSERT INTO written VALUES (1) RETURNING id'; CREATE VIEW hidden_write AS SELECT write_row();
			GRANT SELECT ON hidden_write TO PUBLIC`)
	}
	f.beginMove()
	client := f.connectClient("app@1")
	f.executeSQL(client, "SELECT FROM early_read", "SELECT FROM early_read")
	f.publishCacheWarming()
	const scannedSQL = "SELECT coalesce(string_agg(relname, ',' ORDER BY relname), '') FROM pg_stat_user_tables WHERE relname LIKE '%_read' AND seq_scan > 0"
	for deadline := time.Now().Add(time.Minute); f.queryText(f.admins[1], scannedSQL) != "bound_read,simple_read"; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the target has scanned: %s", f.queryText(f.admins[1], scannedSQL))
		f.executeSQL(client, "SELECT call_outside() FROM volatile_read", "SELECT * FROM hidden_write", "SELECT get_one() FROM volatile_read", "SELECT now() FROM simple_read")
		_, err := client.Exec(t.Context(), "SELECT FROM bound_read WHERE id = $1", 7)
		require.NoError(t, err)
	}
	f.moveTenant()
	f.requireCell(1, client)
	f.executeSQL(client, incrementSQL)
	require.Equal(t, "0", f.queryText(f.admins[1], "SELECT count(*) FROM public.written"))
}

func TestRepeatedReadRunsNoVolatileFunctionAndHasTheClientsSettings(t *testing.T) {
	f := newFixture(t)
	role := f.cells[0].Name + "_restricted"
	f.executeSQL(f.admins[0], "CREATE ROLE "+role+"; GRANT "+role+" TO app")
	for _, cell := range f.cells {
		pgtest.Exec(t, cell.AppDSN, `CREATE TABLE view_read (id int); CREATE TABLE policy_read (id int); CREATE TABLE role_read (id int); CREATE TABLE tenant_read (id int);
			GRANT SELECT ON role_read TO PUBLIC;
			CREATE FUNCTION "Call outside"() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
			CREATE VIEW calling AS SELECT "Call outside"() FROM view_read;
			ALTER TABLE policy_read ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
			CREATE POLICY calling ON policy_read USING (pg_try_advisory_lock(id))`)
	}
	f.beginMove()
	f.publishCacheWarming()
	client := f.connectClient("app@1", "shop.region", "north")
	const scannedSQL = "SELECT coalesce(string_agg(relname, ',' ORDER BY relname), '') FROM pg_stat_user_tables WHERE relname LIKE '%_read' AND seq_scan > 0"
	for f.queryText(f.admins[1], scannedSQL) == "" {
		f.executeSQL(client, "TABLE calling", "TABLE policy_read", "BEGIN", "SET LOCAL ROLE "+role, "TABLE role_read", "COMMIT")
		var rowCount, parameter int
		require.NoError(t, client.QueryRow(f.ctx, `SELECT count(*), $1::int FROM tenant_read
			WHERE current_setting('cellshift.tenant', true) = '1' AND current_setting('shop.region') = 'north'`, 7).Scan(&rowCount, &parameter))
		time.Sleep(20 * time.Millisecond)
	}
	require.Equal(t, "tenant_read", f.queryText(f.admins[1], scannedSQL))
}

func TestRepeatedReadsUseNoConnectionOfANeighbour(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	for index, body := range []string{"SELECT", "SELECT pg_sleep(1)"} {
		pgtest.Exec(t, f.cells[index].AppDSN, "CREATE FUNCTION read_slowly() RETURNS int LANGUAGE sql IMMUTABLE AS '"+body+"; SELECT 1'")
	}
	f.beginMove()
	f.publishCacheWarming()
	client, neighbour := f.connectClient("app@1"), f.connectClient("app@3")
	const replayingSQL = "SELECT coalesce(max(pid), 0) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'"
	replayingPID := "0"
	for ; replayingPID == "0"; replayingPID = f.queryText(f.admins[1], replayingSQL) {
		f.executeSQL(client, "SELECT read_slowly()")
	}
	require.NotEqual(t, replayingPID, f.queryText(neighbour, "SELECT pg_backend_pid()"))
}

func TestFailureOfARepeatedReadIsCounted(t *testing.T) {
	f := newFixture(t)
	countFailures := func() (count float64) {
		families, err := prometheus.DefaultGatherer.Gather()
		require.NoError(t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "cellshift_router_repeated_reads_total" && metric.GetLabel()[0].GetValue() == "failed" {
					count = metric.GetCounter().GetValue()
				}
			}
		}
		return count
	}
	f.beginMove()
	f.publishCacheWarming()
	client := f.connectClient("app@1")
	// The target has no row yet, so the read fails there after its plan has been made.
	for initialCount := countFailures(); countFailures() < initialCount+20; time.Sleep(5 * time.Millisecond) {
		f.executeSQL(client, "SELECT 1 / count(*) FROM item WHERE org_id = '1'")
	}
}
