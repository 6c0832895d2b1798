package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestThatNamesItsTenantFollowsTheRefusalsOwner(t *testing.T) {
	for name, sql := range map[string]string{
		"SET": "SET cellshift.tenant = '1'; ", "comment": "/* cellshift.tenant='1' */ ", "set_config": "SELECT set_config('cellshift.tenant', '1', true); ",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireCell(0, f.connectClient("app@1"))
			conn := f.connectClient("app@2")
			f.moveTenantUnannounced()
			require.Equal(t, f.cells[1].Name, f.queryText(conn, sql+"SELECT current_database()"))
			f.executeSQL(conn, "SET cellshift.tenant = '2'")
			f.requireCell(0, conn)
		})
	}
}
