//go:build linux

package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/textformat"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	outageBudgetCount = 10
	// walBatchBytes of WAL are written every walBatchInterval, in addition to the clients' WAL.
	walBatchInterval = 100 * time.Millisecond
	walBatchBytes    = 512 << 10
)

func TestSourceStaysWithinTheWALBudgetWhileTheTargetIsDown(t *testing.T) {
	t.Parallel()
	for name, killsMovers := range map[string]bool{"movers-alive": false, "movers-dead": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			budget := selectSize[int64](8<<20, 128<<20)
			e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{testcluster.WithSetting("max_slot_wal_keep_size", fmt.Sprint(2*budget>>20, "MB"))}})
			clients := e.startTraffic(selectSize(100.0, 1000.0))
			epoch := e.prepareMove(&cellshiftv1.Limits{WalBudgetBytes: budget})
			endOutage := e.beginOutage(2)
			e.Kill("cell-2")
			if killsMovers {
				forEach(e.listNames(local.RoleMover), e.Kill)
			}

			outageStart := time.Now()
			maxRetained := e.writeWAL(outageBudgetCount*budget, budget)
			outageEnd := time.Now()
			e.waitForService(clients)
			e.StartAll()
			endOutage()
			e.requestChange(e.API.Operator.CutoverMove)
			move := e.waitForCutover(epoch)
			t.Logf("budget %s, outage %s, at most %s retained; moved %s after the outage, with %d rows copied in all",
				textformat.FormatBytes(budget), outageEnd.Sub(outageStart).Round(time.Second), textformat.FormatBytes(maxRetained),
				time.Since(outageEnd).Round(time.Millisecond), move.GetProgress().GetRowsCopied())
			e.waitForService(clients)
			e.checkModel()
			if checksTimeLimits() {
				require.LessOrEqual(t, maxRetained, budget)
			}
		})
	}
}

// writeWAL writes byteCount of WAL on cell 1, and returns the most that a slot retained.
// While a slot exceeds budget it waits, and fails the test if that lasts.
func (e *environment) writeWAL(byteCount, budget int64) (maxRetained int64) {
	conn := pgtest.Connect(e.t, e.GetAdminDSN(1))
	for written := int64(0); written < byteCount; written += walBatchBytes {
		_, err := conn.Exec(e.t.Context(), "SELECT pg_logical_emit_message(true, 'neighbour', repeat('x', $1))", walBatchBytes)
		require.NoError(e.t, err)
		e.WaitUntil(func(ctx context.Context) error {
			var retained int64
			err := conn.QueryRow(ctx, "SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::bigint FROM pg_replication_slots").Scan(&retained)
			maxRetained = max(maxRetained, retained)
			if retained > budget {
				return fmt.Errorf("a slot retains %d bytes, with a budget of %d", retained, budget)
			}
			return err
		})
		time.Sleep(walBatchInterval)
	}
	return maxRetained
}
