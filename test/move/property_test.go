package move_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

var seedCount = flag.Int("seeds", 6, "number of random schemas to move")

// TestRandomSchemaMatchesOracle moves a tenant of a random schema under random
// transactions. Every third seed aborts instead, and every second restarts the mover.
func TestRandomSchemaMatchesOracle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			schema := generateSchema(rand.New(rand.NewPCG(seed, 0)))
			t.Log(schema.getDDL(), schema.getTenancyFile())
			cluster := testcluster.Start(t, testcluster.WithSingleNodes(), withSmallChunks)
			cluster.ExecOnCells(schema.getDDL())
			pgtest.Exec(t, cluster.GetAppDSN(1), schema.getSeedSQL(0, 1, 2))
			pgtest.Exec(t, cluster.GetAppDSN(2), schema.getSeedSQL(1_000_000_000, 3, 4))
			cluster.RegisterCells(schema.getTenancyFile())
			residents := schema.readRows(t, cluster.GetAdminDSN(2))

			writers := startWriters(t, cluster.GetAppDSN(1), schema, seed)
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual", "--max-rate", "500KB", "--max-streams", "4")
			writers.waitForCommits(cluster, 150)
			if seed%2 == 1 {
				cluster.Restart("mover-1")
			}
			expected := residents
			if seed%3 == 2 {
				writers.waitForCommits(cluster, 150)
				cluster.MustRun("move", "abort", tenant)
				writers.stop()
			} else {
				cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
					require.Empty(t, move.GetError())
					return move.GetPhase() == cellshiftv1.Phase_PHASE_READY || move.GetPhase() == cellshiftv1.Phase_PHASE_VERIFYING
				})
				writers.waitForCommits(cluster, 300)
				writers.stop()
				expected = append(expected, schema.selectOwned(schema.readRows(t, cluster.GetAdminDSN(1)), tenant)...)
				cluster.MustRun("move", "cutover", tenant)
				require.Empty(t, cluster.GetMove(tenant).GetProgress().GetVerification().GetMismatches(), "apply needed no repair")
			}
			require.Empty(t, diffRows(expected, schema.readRows(t, cluster.GetAdminDSN(2))))
			if seed%3 != 2 {
				requireAuditsPassUnderWrites(t, cluster, schema, seed)
			}
		})
	}
}

// requireAuditsPassUnderWrites reverts the move, because the random transactions use the keys of cell-1.
func requireAuditsPassUnderWrites(t *testing.T, cluster *testcluster.Cluster, schema *randomSchema, seed uint64) {
	requirePassedAudit := func() {
		require.Contains(t, cluster.MustRun("move", "audit", tenant), "copy audit: passed")
	}
	requirePassedAudit()
	cluster.MustRun("move", "revert", tenant)
	writers := startWriters(t, cluster.GetAppDSN(1), schema, seed+1000)
	for range 4 {
		writers.waitForCommits(cluster, 20)
		requirePassedAudit()
	}
}

// diffRows compares two multisets.
func diffRows(expected, actual []storedRow) (differences []string) {
	counts := map[string]int{}
	for _, row := range expected {
		counts[row.table.name+row.text]--
	}
	for _, row := range actual {
		counts[row.table.name+row.text]++
	}
	for row, surplus := range counts {
		if surplus != 0 && len(differences) < 10 {
			differences = append(differences, fmt.Sprintf("%+d of %.200s", surplus, row))
		}
	}
	return differences
}

type writers struct {
	commitCount atomic.Int64
	stop        func()
}

// startWriters runs random transactions. Many violate a constraint or deadlock, and roll back.
func startWriters(t *testing.T, dsn domain.DSN, schema *randomSchema, seed uint64) *writers {
	t.Helper()
	var isStopped atomic.Bool
	var running sync.WaitGroup
	started := &writers{stop: func() {
		isStopped.Store(true)
		running.Wait()
	}}
	for writerIndex := range uint64(3) {
		conn, random := pgtest.Connect(t, dsn), rand.New(rand.NewPCG(seed, writerIndex+1))
		running.Go(func() {
			for !isStopped.Load() {
				err := pgx.BeginFunc(context.Background(), conn, func(transaction pgx.Tx) error {
					script := "SET LOCAL lock_timeout = '50ms';"
					for range 1 + random.IntN(3) {
						script += schema.generateStatement(random) + ";"
					}
					_, err := transaction.Exec(context.Background(), script+fmt.Sprintf("SELECT pg_sleep(%g)", random.Float64()/50))
					return err
				})
				if err == nil {
					started.commitCount.Add(1)
				}
			}
		})
	}
	t.Cleanup(started.stop)
	return started
}

func (writers *writers) waitForCommits(cluster *testcluster.Cluster, count int64) {
	expected := writers.commitCount.Load() + count
	cluster.WaitUntil(func(context.Context) error {
		if actual := writers.commitCount.Load(); actual < expected {
			return fmt.Errorf("%d transactions have committed, expected %d", actual, expected)
		}
		return nil
	})
}
