package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestUnassignedSettingIsNullAfterAHandOver(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	pgtest.Exec(t, f.cells[0].AppDSN, `CREATE VIEW actor AS SELECT current_setting('shop.actor', true) AS name;
		CREATE FUNCTION assign(text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('shop.' || $1, 'value', true) $$`)
	reader, writer := f.connectClient("app@1", "work_mem", "9MB"), f.connectClient("app@2")
	for name, sql := range map[string]string{"actor": "SELECT name IS NULL FROM actor", "locale": "SELECT current_setting('shop.locale', true) IS NULL"} {
		f.executeSQL(writer, "SELECT assign('"+name+"')")
		require.Equal(t, "t", f.queryText(reader, sql), name)
		require.Equal(t, "9MB", f.queryText(reader, "SHOW work_mem"))
	}
}

func TestFirstReadOfAnUnassignedSettingOnAnInheritedBackend(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	reader, writer := f.connectClient("app@1"), f.connectClient("app@2")
	for name, firstSQL := range map[string]string{"shop.actor": "SELECT 1", "shop.locale": "BEGIN; SELECT 1"} {
		f.executeSQL(writer, "BEGIN", "SET LOCAL "+name+" = 'value'", "COMMIT")
		f.executeSQL(reader, firstSQL)
		readSQL := "SELECT 1 / (current_setting('" + name + "', true) IS NULL)::int"
		// The read succeeds if the router has replaced its first backend meanwhile.
		if err := f.trySQL(reader, readSQL); err != nil {
			require.Contains(t, firstSQL, "BEGIN", err)
			f.requireCode(pgerrcode.SerializationFailure, err)
			f.executeSQL(reader, "ROLLBACK", firstSQL, readSQL)
		}
		f.executeSQL(reader, "COMMIT")
	}
}

func TestClientsThatAssignASettingShareABackend(t *testing.T) {
	const backendSQL = "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND state = 'active' AND query = current_query()"
	f := newFixture(t, withPoolSize(1, 1))
	first, second := f.connectClient("app@1"), f.connectClient("app@2")
	const assignmentSQL = "SELECT set_config('shop.actor', 'value', true), current_setting('shop.actor', true)"
	// The first hand-overs replace the backend, as can the router's first reads of the catalog. The fixture's timeout bounds the loop.
	for isShared := false; !isShared; {
		f.executeSQL(first, assignmentSQL)
		processID := f.queryText(first, backendSQL)
		f.executeSQL(second, assignmentSQL)
		isShared = f.queryText(second, backendSQL) == processID
	}
}
