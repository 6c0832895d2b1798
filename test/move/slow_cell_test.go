package move_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// Each round outlasts the age at which changes are spooled, so some are spooled during every round.
func TestVerificationFinishesWhileRoundsAreSlow(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
	const point, action = "round/before-apply", "sleep=4s"
	cluster.ArmFailpoint("mover-1", point, action)
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual", "--max-rate", "100KB")
	cluster.WaitForFailpoint(point)
	cluster.MustRun("move", "limits", "1", "--max-rate", "1GB")
	cluster.WaitUntil(func(context.Context) error {
		cluster.ArmFailpoint("mover-1", point, action)
		if move := cluster.GetMove("1"); move.GetPhase() != cellshiftv1.Phase_PHASE_READY {
			return fmt.Errorf("the move is in %v and waits for %q", move.GetPhase(), move.GetWaitingFor())
		}
		return nil
	})
	cluster.DisarmFailpoint("mover-1", point)
	cluster.MustRun("move", "cutover", "1")
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
	cluster.traffic.Log.RecordMove(tenantID, 1)
	cluster.checkHistory()
}

// The background writer is suspended, so only the mover can give the slot a restart point.
func TestSlotAdvancesWithoutTheServersRestartPoints(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
	source := cluster.GetAdminDSN(1)
	if pgtest.QueryValue[int](t, source, `SELECT current_setting('server_version_num')::int`) < 160000 {
		t.Skip("pg_log_standby_snapshot needs PostgreSQL 16")
	}
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	writer := pgtest.QueryValue[int](t, source, `SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'`)
	require.NoError(t, syscall.Kill(writer, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(writer, syscall.SIGCONT)) }()

	pgtest.Exec(t, source, `SELECT pg_logical_emit_message(false, 'padding', repeat('x', 1 << 20)) FROM generate_series(1, 48)`)
	cluster.WaitUntil(func(context.Context) error {
		if retained := pgtest.QueryValue[int64](t, source, `SELECT (pg_current_wal_insert_lsn() - restart_lsn)::bigint FROM pg_replication_slots`); retained > 40<<20 {
			return fmt.Errorf("the slot retains %d bytes", retained)
		}
		return nil
	})
}
