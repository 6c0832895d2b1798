package move_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// The target has a row of each tenant that the failover loses, and each tenant then takes the key of the other's.
func TestTwoMovesDoNotWaitForEachOtherAfterAnAsynchronousFailover(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL)", testcluster.WithStandby(false))
	tenants := []domain.TenantKey{"1", "2"}
	for _, key := range tenants {
		cluster.MustRun("move", "start", string(key), "--to", "cell-2", "--cutover", "manual")
		cluster.WaitForPhase(key, cellshiftv1.Phase_PHASE_READY)
	}
	senderPID := pgtest.QueryValue[int](t, cluster.GetAdminDSN(1), "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walsender' AND datid IS NULL")
	require.NoError(t, syscall.Kill(senderPID, syscall.SIGSTOP))
	for _, key := range tenants {
		pgtest.Exec(t, cluster.GetTenantDSN(1, key), fmt.Sprintf("INSERT INTO event VALUES (%s, %[1]s)", key))
		cluster.WaitForMove(key, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetChangesApplied() > 0 })
		// The next writes must precede the repair, as they do while a large tenant is verified again.
		cluster.MustRun("move", "pause", string(key))
		cluster.WaitForMove(key, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetIsPaused() })
	}
	cluster.Kill("cell-1")
	cluster.FailOver(1)
	cluster.WaitForMove("1", func(*cellshiftv1.Move) bool {
		return pgtest.QueryValue[bool](t, cluster.GetAdminDSN(1), "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'logical' AND active)")
	})
	for _, key := range tenants {
		pgtest.Exec(t, cluster.GetTenantDSN(1, key), fmt.Sprintf("INSERT INTO event VALUES (3 - %s, %[1]s)", key))
	}
	for _, key := range tenants {
		cluster.MustRun("move", "resume", string(key))
	}
	for _, key := range tenants {
		cluster.MustRun("move", "cutover", string(key))
	}
	require.Equal(t, "(1,2) (2,1)", pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), "SELECT string_agg(e::text, ' ' ORDER BY id) FROM public.event e"))
}

// The same with the old copies on cell-1, whose lost rows must be preserved.
func TestTwoReverseJobsDoNotWaitForEachOtherAfterAnAsynchronousFailover(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL)", testcluster.WithStandby(false))
	tenants := []domain.TenantKey{"1", "2"}
	replicateRows := func(firstID int) {
		for _, key := range tenants {
			cluster.WaitUntil(func(ctx context.Context) error {
				conn, err := pg.Connect(ctx, cluster.GetTenantDSN(1, key))
				if err != nil {
					return err
				}
				defer pg.Close(conn)
				_, err = conn.Exec(ctx, fmt.Sprintf("INSERT INTO public.event VALUES (%d + %s, %[2]s) ON CONFLICT (id) DO UPDATE SET org = excluded.org", firstID, key))
				if err == nil && !pgtest.QueryValue[bool](t, cluster.GetAdminDSN(1), fmt.Sprintf("SELECT EXISTS (SELECT FROM public.event WHERE id = %d + %s)", firstID, key)) {
					err = fmt.Errorf("the old copy of tenant %s lacks the row", key)
				}
				return err
			})
		}
	}
	for _, key := range tenants {
		cluster.MustRun("move", "start", string(key), "--to", "cell-2", "--wait")
	}
	replicateRows(10)
	senderPID := pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walsender' AND datid IS NULL")
	require.NoError(t, syscall.Kill(senderPID, syscall.SIGSTOP))
	replicateRows(0)
	replicateRows(20)
	// The next writes must precede the repair, as they do while a large tenant is audited.
	cluster.ArmFailpoint("mover-1", "audit/hold", "enable")
	cluster.Kill("cell-2")
	cluster.FailOver(2)
	replicateRows(30)
	pgtest.Exec(t, cluster.GetAppDSN(2), "INSERT INTO event VALUES (2, 1), (1, 2)")
	cluster.DisarmFailpoint("mover-1", "audit/hold")
	replicateRows(40)

	for _, key := range tenants {
		require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetAdminDSN(1),
			fmt.Sprintf("SELECT count(*) FROM cellshift.copy_audit_difference WHERE tenant = '%s' AND key = '{%[1]s}'", key)), "the lost row is preserved")
		cluster.MustRun("move", "revert", string(key))
	}
	require.Equal(t, "(1,2) (2,1)", pgtest.QueryValue[string](t, cluster.GetAdminDSN(1), "SELECT string_agg(e::text, ' ' ORDER BY id) FROM public.event e WHERE id < 10"))
}
