package cellrole

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestAdminEventTriggersRefuseDDLOfForeignTenant(t *testing.T) {
	cell := newCheckedCell(t)
	cell.applyTenancy(checkedTenancyFile)
	require.NoError(t, fence.Register(t.Context(), cell.role, []fence.Status{
		{Tenant: "1", State: fence.StateForeign, Epoch: 1, Owner: "cell-2"}, {Tenant: "2", State: fence.StateActive, Epoch: 1},
	}))
	for _, sql := range []string{"CREATE VIEW report AS SELECT 1", "ALTER TYPE color ADD VALUE 'blue'", "DROP VIEW item_view"} {
		require.ErrorContains(t, cell.execute(cell.app, "SET cellshift.checked_tenant = '1';"+sql), "does not own tenant 1 (state foreign) (SQLSTATE 40001)", sql)
		require.NoError(t, cell.execute(cell.app, "SET cellshift.checked_tenant = '2';"+sql), sql)
	}
}
