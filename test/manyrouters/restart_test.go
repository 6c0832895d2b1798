package manyrouters

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// The application's pool lists both routers, replaces its connections within the drain timeout, and repeats nothing.
func TestRollingRestartFailsNoTransaction(t *testing.T) {
	t.Parallel()
	const clientCount, commitsPerStep = 8, 200
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), func(options *local.Options) { options.Routers = 2 },
		testcluster.WithArguments(local.RoleRouter, "--drain-timeout", testcluster.Timeout.String()))
	cluster.ExecOnCells("CREATE TABLE org (id bigint PRIMARY KEY); CREATE TABLE event (id bigserial PRIMARY KEY, org_id bigint NOT NULL REFERENCES org)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO org VALUES (1)")
	cluster.RegisterCells("root: {table: public.org, key: id}\ndefault_columns: [org_id]\n")
	routers := cluster.ListNodes(local.RoleRouter)
	config, err := pgxpool.ParseConfig(strings.Replace(string(cluster.GetTenantDSN(1, "1")), routers[0].GetAddress(), routers[0].GetAddress()+","+routers[1].GetAddress(), 1))
	require.NoError(t, err)
	config.MaxConns, config.MaxConnLifetime, config.HealthCheckPeriod = clientCount, time.Second, 100*time.Millisecond
	config.ConnConfig.ConnectTimeout = testcluster.Timeout
	pool, err := pgxpool.NewWithConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(pool.Close)

	const insertSQL = "INSERT INTO event (org_id) VALUES (1)"
	var commitCount atomic.Int64
	var isStopped atomic.Bool
	clients, clientContext := errgroup.WithContext(t.Context())
	for range clientCount {
		clients.Go(func() error {
			for !isStopped.Load() {
				if err := pgx.BeginFunc(t.Context(), pool, func(transaction pgx.Tx) error {
					_, err := transaction.Exec(t.Context(), insertSQL)
					return err
				}); err != nil {
					isStopped.Store(true)
					return err
				}
				commitCount.Add(1)
			}
			return nil
		})
	}
	waitForCommits := func() {
		expectedCount := commitCount.Load() + commitsPerStep
		cluster.WaitUntil(func(context.Context) error {
			if count := commitCount.Load(); count < expectedCount && clientContext.Err() == nil {
				return fmt.Errorf("the clients have committed %d transactions, expected %d", count, expectedCount)
			}
			return nil
		})
		require.NoError(t, context.Cause(clientContext))
	}

	for index, router := range routers {
		waitForCommits()
		open := pgtest.Connect(t, cluster.GetTenantDSN(index+1, "1"))
		_, err := open.Exec(t.Context(), "BEGIN; "+insertSQL)
		require.NoError(t, err)
		require.NoError(t, cluster.GetProcess(router.Name).Signal(syscall.SIGTERM))
		cluster.WaitUntil(func(ctx context.Context) error {
			if router.CheckReady(ctx) == nil {
				return fmt.Errorf("%s is still ready", router.Name)
			}
			return nil
		})
		waitForCommits()
		_, err = open.Exec(t.Context(), "COMMIT")
		require.NoError(t, err)
		commitCount.Add(1)
		require.NoError(t, open.Close(t.Context()))
		cluster.WaitForExit(router.Name)
		cluster.Restart(router.Name)
	}
	waitForCommits()
	isStopped.Store(true)
	require.NoError(t, clients.Wait())
	require.Equal(t, commitCount.Load(), pgtest.QueryValue[int64](t, cluster.GetAdminDSN(1), "SELECT count(*) FROM public.event"))
}
