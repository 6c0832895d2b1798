package move_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestPausedMoveDiscardsItsSpoolAtTheBudget(t *testing.T) {
	t.Parallel()
	cluster := startGrowingTenant(t)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	cluster.MustRun("move", "pause", tenant)
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetIsPaused() })
	waitForSpool := func(condition string) {
		cluster.WaitUntil(func(context.Context) error {
			if !pgtest.QueryValue[bool](t, cluster.GetAdminDSN(1), "SELECT "+condition+" FROM cellshift.spooled_change") {
				return errors.New("the spool does not satisfy " + condition)
			}
			return nil
		})
	}
	pgtest.Exec(t, cluster.GetAppDSN(1), `UPDATE event SET body = 'changed' WHERE id = 1; DELETE FROM event WHERE id = 2;
		INSERT INTO event SELECT i, 1 FROM generate_series(101, 200) i`)
	waitForSpool("count(*) > 0")
	cluster.ArmFailpoint("mover-1", "spool/reduce-budget", "enable")
	waitForSpool("count(*) = 0")

	cluster.MustRun("move", "resume", tenant)
	cluster.MustRun("move", "cutover", tenant)
	const checksumSQL = "SELECT md5(string_agg(event::text, ',' ORDER BY id)) FROM public.event"
	require.Equal(t, 199, countEvents(t, cluster, 2))
	require.Equal(t, pgtest.QueryValue[string](t, cluster.GetAdminDSN(1), checksumSQL), pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), checksumSQL))
}

func TestNeighbourThatHoldsTheSlotIsNamedAndCancelled(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, growingTableSQL, testcluster.WithSetting("max_slot_wal_keep_size", "512MB"))
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual", "--wal-budget", "256MiB", "--cancel-writers-after", "1s")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	// Only the slot waits for a transaction that has written no table of tenants.
	neighbour := pgtest.Connect(t, cluster.GetAppDSN(1))
	_, err := neighbour.Exec(t.Context(), "BEGIN; SELECT pg_logical_emit_message(true, 'neighbour', '')")
	require.NoError(t, err)
	writeWAL := func() {
		pgtest.Exec(t, cluster.GetAdminDSN(1), "SELECT pg_switch_wal() FROM pg_logical_emit_message(false, 'neighbour', '')")
	}
	getRetainedMegabytes := func() int {
		return pgtest.QueryValue[int](t, cluster.GetAdminDSN(1), "SELECT (pg_current_wal_lsn() - restart_lsn)::bigint >> 20 FROM pg_replication_slots")
	}
	// This stays below 45% of the budget, so no prediction of the slot's growth reaches it.
	for getRetainedMegabytes() < 65 {
		writeWAL()
	}
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetProgress().GetWaitingFor(), fmt.Sprintf("is verified again. That is the transaction of pid %d ", neighbour.PgConn().PID()))
	})
	require.NoError(t, neighbour.Ping(t.Context()))

	cluster.ArmFailpoint("mover-1", "slot/cancel-holder-early", "enable")
	cluster.WaitUntil(func(context.Context) error {
		if neighbour.Ping(t.Context()) == nil {
			return errors.New("the neighbour's transaction is still open")
		}
		return nil
	})
	require.NotContains(t, cluster.ReadLog("controller-1"), "dropping a replication slot")
}
