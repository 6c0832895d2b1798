package move_test

import (
	"context"
	"fmt"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// The routers' clients outnumber max_connections. A router is paused, one is killed, and the coordinator changes.
func TestRoutersShareTheConnectionsOfACell(t *testing.T) {
	t.Parallel()
	const routerCount, clientsPerRouter, bufferTimeout = 6, 16, 5 * time.Second
	cluster := testcluster.Start(t, testcluster.WithSetting("max_connections", "60"), func(options *local.Options) { options.Movers, options.Routers = 1, routerCount })
	cluster.ExecOnCells(`CREATE TABLE organizations (id int PRIMARY KEY); CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), org int NOT NULL, router_index int)`)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO organizations VALUES (1), (2)`)
	cluster.RegisterCells("root: {table: organizations, key: id}\ndefault_columns: [org]\n")

	var clients [routerCount]errgroup.Group
	var isStopped, isResumed atomic.Bool
	var writeCounts [routerCount]atomic.Int64
	defer isStopped.Store(true)
	for index := range routerCount * clientsPerRouter {
		routerIndex, tenant := index/clientsPerRouter, 1+index%2
		conn := pgtest.Connect(t, cluster.GetTenantDSN(routerIndex+1, domain.TenantKey(fmt.Sprint(tenant))))
		clients[routerIndex].Go(func() error {
			for !isStopped.Load() {
				start, canSpanSuspension := time.Now(), routerIndex == routerCount-2 && !isResumed.Load()
				_, err := conn.Exec(context.WithoutCancel(t.Context()), "INSERT INTO events (org, router_index) SELECT $1, $2 FROM pg_sleep(0.02)", tenant, routerIndex)
				if canSpanSuspension && isResumed.Load() && time.Since(start) >= bufferTimeout*99/100 && pg.HasCode(err, pgerrcode.SerializationFailure) {
					continue // A router without controllers refuses a write that has waited this long.
				}
				if err != nil {
					return fmt.Errorf("router-%d: %w", routerIndex+1, err)
				}
				writeCounts[routerIndex].Add(1)
			}
			return nil
		})
	}
	waitForWrites := func(count int) {
		for index := range count {
			expected := writeCounts[index].Load() + 100
			cluster.WaitUntil(func(context.Context) error {
				if actual := writeCounts[index].Load(); actual < expected {
					return fmt.Errorf("router-%d has served %d writes, expected %d", index+1, actual, expected)
				}
				return nil
			})
		}
	}
	waitForWrites(routerCount)
	cluster.WaitUntil(func(context.Context) error {
		// The routers' budget is 35 of the 57 ordinary connections.
		if output := cluster.MustRun("cell", "list"); !regexp.MustCompile(`cell-1 .* \d+/57 \(routers 3[0-5], cellshift [1-9]\d*, other 0\)`).MatchString(output) {
			return fmt.Errorf("cell list does not show the routers' connections: %s", output)
		}
		return nil
	})
	cluster.Kill(fmt.Sprintf("router-%d", routerCount))
	cluster.Suspend(fmt.Sprintf("router-%d", routerCount-1))
	for _, node := range cluster.ListNodes(local.RoleController) {
		cluster.Restart(node.Name)
	}
	waitForWrites(routerCount - 2)
	isResumed.Store(true)
	cluster.Resume(fmt.Sprintf("router-%d", routerCount-1))
	cluster.MustRun("move", "start", "1", "--to", "cell-2")
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
	for _, node := range cluster.ListNodes(local.RoleController) {
		cluster.Kill(node.Name)
	}
	waitForWrites(routerCount - 1)
	isStopped.Store(true)
	for index := range routerCount - 1 {
		require.NoError(t, clients[index].Wait())
	}
	require.Error(t, clients[routerCount-1].Wait())
	var rowCount int64
	for tenant, owner := range map[int]int{1: 2, 2: 1} {
		rowCount += pgtest.QueryValue[int64](t, cluster.GetAppDSN(owner), fmt.Sprintf("SELECT count(*) FROM events WHERE org = %d AND router_index = %d", tenant, routerCount-2))
	}
	require.Equal(t, writeCounts[routerCount-2].Load(), rowCount, "rows of the suspended router")
	for _, cellName := range []string{"cell-1", "cell-2"} {
		require.NotRegexp(t, "too many clients|remaining connection slots", cluster.ReadLog(cellName))
	}
}
