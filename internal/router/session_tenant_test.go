package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/pg"
)

func TestSessionLevelTenantNeedsTheStartupOption(t *testing.T) {
	f := newFixture(t)
	for _, sql := range []string{"SET cellshift.tenant = '2'", "SELECT set_config('cellshift.tenant', '2', false)", "SET cellshift.tenant = '2'; SELECT 1", "SET cellshift.tenant = ''"} {
		conn := f.connectClient("app@1", "cellshift.session_tenant", "off")
		f.executeSQL(conn, "SET cellshift.session_tenant = on")
		err := f.trySQL(conn, sql)
		require.True(t, pg.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState), "%s: %v", sql, err)
		require.ErrorContains(t, err, "cellshift.session_tenant=on")
		// A client that ignores the error must not continue as another tenant than it has named.
		require.ErrorContains(t, f.trySQL(conn, counterSQL), "tenant")
		for _, allowed := range []string{"RESET cellshift.tenant", "SET cellshift.tenant = '1'", counterSQL, "BEGIN; SET LOCAL cellshift.tenant = '3'; TABLE item; COMMIT"} {
			f.executeSQL(conn, allowed)
		}
		require.NoError(t, f.trySQL(f.connectClient("app@1"), sql))
	}
}
