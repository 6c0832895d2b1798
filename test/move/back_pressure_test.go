package move_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// startBatchWriters inserts up to 250 rows a second on each DSN. stopWriters returns the number of acknowledged rows.
func startBatchWriters(t *testing.T, dsns ...domain.DSN) (stopWriters func() int64) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var rowCount atomic.Int64
	for _, dsn := range dsns {
		config := pgtest.Connect(t, dsn).Config()
		config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { assert.Fail(t, "a client got a notice", notice.Message) }
		conn, err := pgx.ConnectConfig(ctx, config)
		require.NoError(t, err)
		writers.Go(func() {
			defer pg.Close(conn)
			for ticker := time.NewTicker(100 * time.Millisecond); ctx.Err() == nil; <-ticker.C {
				tag, err := conn.Exec(context.WithoutCancel(ctx), "INSERT INTO event (org) SELECT 1 FROM generate_series(1, 25)")
				if err == nil {
					rowCount.Add(tag.RowsAffected())
				} else {
					assert.True(t, pg.HasCode(err, pgerrcode.SerializationFailure), "%v", err)
				}
			}
		})
	}
	stopWriters = func() int64 { cancel(); writers.Wait(); return rowCount.Load() }
	t.Cleanup(func() { stopWriters() })
	return stopWriters
}

// waitForOverload requires that no attempt precedes reason.
func waitForOverload(t *testing.T, cluster *testcluster.Cluster, reason string) *cellshiftv1.Move {
	t.Helper()
	return cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		require.Empty(t, move.GetAttempts())
		return strings.Contains(move.GetWaitingFor(), reason)
	})
}

// The target's eight connections apply at most 320 rows a second, and a routed and a direct client each write 250.
func TestBackPressureLetsATenantCutOverThatOutrunsTheTarget(t *testing.T) {
	t.Parallel()
	cluster := startSlowTableCluster(t, 0.025)
	cluster.MustRun("move", "limits", tenant, "--no-back-pressure")
	stopWriters := startBatchWriters(t, cluster.GetTenantDSN(1, tenant), cluster.GetAppDSN(1))
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return move.GetProgress().GetLagMs() > 6000 && move.GetProgress().GetChangesApplied() > 0
	})
	cluster.MustRun("move", "cutover", tenant, "--no-wait")
	move := waitForOverload(t, cluster, "`cellshift move limits 1 --no-back-pressure=false`")
	require.Contains(t, move.GetWaitingFor(), "the writes to public.event")
	require.Zero(t, move.GetProgress().GetBackPressure().GetTotalMs())

	cluster.MustRun("move", "limits", tenant, "--no-back-pressure=false", "--max-back-pressure", "1s")
	require.Positive(t, waitForOverload(t, cluster, "`cellshift move limits 1 --max-back-pressure 2s`").GetProgress().GetBackPressure().GetTotalMs())

	cluster.MustRun("move", "limits", tenant, "--max-back-pressure", "10m")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return len(move.GetProgress().GetBackPressure().GetTables()) > 0 })
	require.Regexp(t, "back-pressure .* ms per row of public.event", cluster.MustRun("move", "status", tenant))
	require.NoError(t, findMetric(cluster.GetNode("mover-1").GetTelemetryURL(), "cellshift_mover_back_pressure_jobs 1"))
	move = cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	t.Log(move.GetProgress().GetBackPressure(), move.GetAttempts())
	require.Greater(t, move.GetProgress().GetBackPressure().GetTotalMs(), int64(1000))
	require.Equal(t, stopWriters(), pgtest.QueryValue[int64](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM event"))
}

// The first round of the new mover would take eight minutes, so only the measured cost of its first keys can start the back-pressure.
func TestNewMoverAppliesBackPressureDuringItsFirstRound(t *testing.T) {
	t.Parallel()
	cluster := startSlowTableCluster(t, 0.05)
	cluster.Kill("mover-1")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event (org) SELECT 1 FROM generate_series(1, 80000)")
	cluster.MustRun("move", "cutover", tenant, "--no-wait")
	startBatchWriters(t, slices.Repeat([]domain.DSN{cluster.GetTenantDSN(1, tenant)}, 4)...)
	cluster.Restart("mover-1")
	move := waitForOverload(t, cluster, "the writes to public.event")
	require.Zero(t, move.GetProgress().GetChangesApplied())
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetBackPressure().GetRowDelayMs() > 0 })
}

// The test stands in for the mover, so that every write gets the longest delay. A transaction that the machine has slowed proves nothing, and is repeated.
func TestRouterDelaysAWriteAfterItsCommit(t *testing.T) {
	t.Parallel()
	cluster := startSlowTableCluster(t, 0)
	pgtest.Exec(t, cluster.GetAdminDSN(1), `INSERT INTO cellshift.write_delay VALUES ('1', ARRAY['event'::regclass], '1 s', now(), '0');
		CREATE OR REPLACE VIEW cellshift.current_write_delay AS TABLE cellshift.write_delay; SELECT cellshift.refresh_delayed_tenants()`)
	conn := pgtest.Connect(t, cluster.GetTenantDSN(1, tenant))
	cluster.WaitUntil(func(ctx context.Context) error {
		start := time.Now()
		var serverDuration time.Duration
		require.NoError(t, pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
			if _, err := transaction.Exec(ctx, "INSERT INTO event (org) VALUES (1)"); err != nil {
				return err
			}
			return transaction.QueryRow(ctx, "SELECT clock_timestamp() - now()").Scan(&serverDuration)
		}))
		require.Greater(t, time.Since(start), fence.MaxWriteDelay*9/10)
		if serverDuration > fence.MaxWriteDelay/2 {
			return fmt.Errorf("the transaction has held its connection for %s", serverDuration)
		}
		return nil
	})
}
