package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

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
	f.authority.publishRoute(&cellshiftv1.Route{
		Tenant: "1", Cell: "cell-1", Epoch: 1, NextCell: "cell-2", CacheWarming: &cellshiftv1.CacheWarming{Id: "1", DurationMs: time.Hour.Milliseconds()},
	})
	const scannedSQL = "SELECT coalesce(string_agg(relname, ',' ORDER BY relname), '') FROM pg_stat_user_tables WHERE relname LIKE '%_read' AND seq_scan > 0"
	for deadline := time.Now().Add(time.Minute); f.queryText(f.admins[1], scannedSQL) != "bound_read,simple_read"; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the target has scanned: %s", f.queryText(f.admins[1], scannedSQL))
		f.executeSQL(client, "SELECT call_outside() FROM volatile_read", "SELECT * FROM hidden_write", "SELECT get_one() FROM simple_read")
		_, err := client.Exec(t.Context(), "SELECT FROM bound_read WHERE id = $1", 7)
		require.NoError(t, err)
	}
	f.moveTenant()
	f.requireCell(1, client)
	f.executeSQL(client, incrementSQL)
	require.Equal(t, "0", f.queryText(f.admins[1], "SELECT count(*) FROM public.written"))
}
