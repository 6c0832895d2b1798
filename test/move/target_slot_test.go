package move_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// Without the slot, the import's reverse job would verify the whole old copy again.
func TestLastExportOfACellLeavesTheSlotOfAnImport(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL)")
	cluster.MustRun("move", "start", "2", "--to", "cell-2", "--wait")
	cluster.MustRun("move", "purge", "2")
	cluster.MustRun("move", "start", "2", "--to", "cell-1", "--cutover", "manual")
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase("2", cellshiftv1.Phase_PHASE_READY)
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	// Each creation of the slot has a new incarnation.
	getIncarnation := func() string {
		return pgtest.QueryValue[string](t, cluster.GetAdminDSN(1),
			"SELECT coalesce(max(incarnation), 'no slot') FROM cellshift.log_position, pg_replication_slots WHERE slot_type = 'logical'")
	}
	expectedIncarnation := getIncarnation()
	require.NotEqual(t, "no slot", expectedIncarnation)

	cluster.MustRun("move", "abort", "1")
	require.Equal(t, expectedIncarnation, getIncarnation())

	cluster.MustRun("move", "abort", "2")
	requireNoLeftovers(t, cluster)
}
