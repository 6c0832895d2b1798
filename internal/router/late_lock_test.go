package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestLockThatIsGrantedAfterTheCutoverIsNotReported(t *testing.T) {
	for name, test := range map[string]struct {
		statements []string
		// code is empty if the router repeats the statement on the new cell.
		code string
	}{
		"autocommit":   {[]string{"SELECT pg_advisory_lock(7)"}, ""},
		"query string": {[]string{"SELECT 1; SELECT pg_advisory_lock(7)"}, pgerrcode.ObjectNotInPrerequisiteState},
		"transaction":  {[]string{"BEGIN", "SELECT pg_advisory_lock(7)"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			holder, conn, last := pgtest.Connect(t, f.cells[0].AppDSN), f.connectClient("app@1"), len(test.statements)-1
			f.executeSQL(holder, "SELECT pg_advisory_lock(7)")
			// A transaction that reads a tenant before its move holds the admission lock, for which the seal would wait.
			f.beginMove()
			f.executeSQL(conn, test.statements[:last]...)
			result := f.startSQL(conn, test.statements[last])
			f.waitForActivity(0, "wait_event = 'advisory'")
			f.finishCutover(f.freezeTenant())
			f.executeSQL(holder, "SELECT pg_advisory_unlock(7)")
			if test.code != "" {
				f.requireCode(test.code, <-result)
				return
			}
			require.NoError(t, <-result)
			require.Equal(t, "f", f.queryText(f.admins[1], "SELECT pg_try_advisory_lock(7)"))
		})
	}
}

func TestStandbyServesNoReadOfThePrimaryState(t *testing.T) {
	f, _ := newServerFixture(t, pgtest.Options{Standbys: 1})
	f.executeSQL(f.connectClient("app@1"), `CREATE VIEW held_lock AS SELECT objid FROM pg_locks WHERE locktype = 'advisory'; CREATE VIEW outer_view AS TABLE held_lock;
		CREATE FUNCTION count_locks() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM outer_view WHERE objid = 7); END'`)
	f.executeSQL(pgtest.Connect(t, f.cells[0].AppDSN), "SELECT pg_advisory_lock(7)")
	conn := f.connectForStandbyReads()
	for _, sql := range []string{"SELECT count(*) FROM pg_locks WHERE objid = 7", "SELECT count(*) FROM outer_view WHERE objid = 7", "SELECT count_locks()"} {
		require.Equal(t, "1", f.queryText(conn, sql), sql)
	}
}
