package controller_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestRunningControllerFollowsARestoreOfItsExternalEtcd(t *testing.T) {
	t.Parallel()
	config, backupDirectory := newExternalEtcdConfig(t), t.TempDir()
	var etcd *embed.Etcd
	startEtcd := func() {
		var err error
		etcd, err = embed.StartEtcd(config)
		require.NoError(t, err)
		<-etcd.Server.ReadyNotify()
	}
	startEtcd()
	t.Cleanup(func() { etcd.Close() })
	c := startCluster(t, testcluster.WithSingleNodes(),
		testcluster.WithArguments(local.RoleController, "--data-dir=", "--etcd-endpoints", config.ListenClientUrls[0].String()))
	etcd.Close()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(config.Dir)))

	config.UnsafeNoFsync = true
	startEtcd()
	// The restored etcd would need hours to return to this revision.
	for client, index := v3client.New(etcd.Server), 0; index < 20_000; index++ {
		_, err := client.Put(t.Context(), "/other", "value")
		require.NoError(t, err)
	}
	c.MustRun("settings", "set", "--max-moves", "7")
	etcd.Close()

	config.Dir = backupDirectory
	startEtcd()
	c.WaitUntil(func(context.Context) error {
		if !strings.Contains(c.ReadLog("controller-1"), "etcd has returned to an earlier revision") {
			return fmt.Errorf("the controller has not noticed revision %d", etcd.Server.KV().Rev())
		}
		return nil
	})
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	requireOnlyOwner(t, c, "1", 2)
}

func TestRestartedCellWithSlowLoginsIsConfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	pgtest.Exec(t, c.GetAdminDSN(1), "ALTER SYSTEM SET post_auth_delay = 2")
	c.Kill("cell-1")
	c.StartAll()
	c.WaitUntil(func(ctx context.Context) error { return insertNote(ctx, c.GetAppDSN(1), "2") })
}

func TestCellListShowsEveryFailedMaintenanceStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	waitForFailedSteps := func(areExpected bool) {
		c.WaitUntil(func(ctx context.Context) error {
			response, err := c.API.Operator.ListCells(ctx, &cellshiftv1.ListCellsRequest{})
			if err != nil {
				return err
			}
			for _, step := range []string{"lock waits: ", "slot: "} {
				if message := response.GetCells()[0].GetError(); strings.Contains(message, step) != areExpected {
					return fmt.Errorf("the cell's error is %q, expected step %q in it: %t", message, step, areExpected)
				}
			}
			return nil
		})
	}
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	// A prepared statement would keep the function, so the monitor must reconnect.
	pgtest.Exec(t, c.GetAdminDSN(1), "ALTER FUNCTION pg_blocking_pids RENAME TO hidden_1; ALTER FUNCTION pg_stat_get_replication_slot RENAME TO hidden_2")
	pgtest.Exec(t, c.GetAdminDSN(1), "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'cellshift' AND pid <> pg_backend_pid()")
	waitForFailedSteps(true)
	pgtest.Exec(t, c.GetAdminDSN(1), "ALTER FUNCTION hidden_1 RENAME TO pg_blocking_pids; ALTER FUNCTION hidden_2 RENAME TO pg_stat_get_replication_slot")
	waitForFailedSteps(false)
}

func TestHungTargetDoesNotKeepATenantFromMovingElsewhere(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithCells(3))
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	c.Suspend("cell-2")
	_, err := c.API.Operator.AbortMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: "1"})
	require.NoError(t, err)
	waitForReason(c, "1", "cell cell-2 to be reachable")
	c.MustRun("move", "start", "1", "--to", "cell-3", "--no-reverse", "--wait")

	c.Resume("cell-2")
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool { return len(move.GetRetainedCells()) == 2 })
	c.MustRun("move", "purge", "1")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_DONE)
	requireOnlyOwner(t, c, "1", 3)
	waitForValue(t, c, 2, "SELECT count(*) FROM public.notes", "0")
	waitForValue(t, c, 3, "SELECT count(*) FROM public.notes WHERE id <= "+fmt.Sprint(noteCount), fmt.Sprint(noteCount))
}
