package controller_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func withOnlyControllers(options *local.Options) {
	options.Movers, options.Routers, options.Cells = 1, 1, 1
}

// The setting max_moves serves as a value that only the authority stores.
func storeValue(c *testcluster.Cluster, value int32) {
	c.WaitUntil(func(ctx context.Context) error {
		_, err := c.API.Operator.UpdateSettings(ctx, &cellshiftv1.UpdateSettingsRequest{MaxMoves: &value})
		return err
	})
}

func requireValue(t *testing.T, c *testcluster.Cluster, expected int32) {
	t.Helper()
	var response *cellshiftv1.SettingsResponse
	c.WaitUntil(func(ctx context.Context) (err error) {
		response, err = c.API.Operator.GetSettings(ctx, &cellshiftv1.GetSettingsRequest{})
		return err
	})
	require.Equal(t, expected, response.GetSettings().GetMaxMoves())
}

func waitForLog(c *testcluster.Cluster, name, text string) {
	c.WaitUntil(func(context.Context) error {
		if !strings.Contains(c.ReadLog(name), text) {
			return fmt.Errorf("%s has not logged %q", name, text)
		}
		return nil
	})
}

// The value is stored on controllers 1 and 3 only, and controller 1 then loses it. If it voted,
// it would form a quorum with controller 2, and the acknowledged value would be gone.
func TestControllerWithLostWritesDoesNotVoteUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, withOnlyControllers)
			directory, oldCopy := c.GetDataDirectory("controller-1"), filepath.Join(t.TempDir(), "copy")
			c.Kill("controller-1")
			require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
			c.Restart("controller-1")
			// A restart stores every watermark that controller 2 has received.
			c.Restart("controller-2")
			c.Kill("controller-2")
			storeValue(c, 77)
			c.Kill("controller-3")
			wipeController(t, c, "controller-1")
			if disk == "old" {
				require.NoError(t, os.CopyFS(directory, os.DirFS(oldCopy)))
			}

			require.NoError(t, c.LaunchNode(c.GetNode("controller-2")))
			require.NoError(t, c.LaunchNode(c.GetNode("controller-1")))
			waitForLog(c, "controller-1", "the disk is empty or old: a new cluster needs every peer")
			require.Error(t, c.GetNode("controller-1").CheckReady(t.Context()))
			require.Error(t, c.GetNode("controller-2").CheckReady(t.Context()))

			c.StartAll()
			requireValue(t, c, 77)
			c.Kill("controller-3")
			requireValue(t, c, 77)
			storeValue(c, 78)
		})
	}
}

func TestAllControllersRestartWithoutRejoining(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, withOnlyControllers)
	storeValue(c, 5)
	for _, node := range c.ListNodes(local.RoleController) {
		c.Kill(node.Name)
	}
	require.NoError(t, c.LaunchNode(c.GetNode("controller-1")))
	c.Restart("controller-2")
	requireValue(t, c, 5)
	c.StartAll()
	for _, node := range c.ListNodes(local.RoleController) {
		require.NotContains(t, c.ReadLog(node.Name), "joining as a learner")
	}
}

func TestMemberIsReplacedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, withOnlyControllers)
	storeValue(c, 9)
	wipeController(t, c, "controller-3")
	ports, err := freeport.Reserve(1)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	peerURL := "http://" + freeport.FormatAddress(ports.First)
	requireFailure(t, c, "remove it first", "member", "add", "controller-3", "--peer-url", peerURL)
	c.MustRun("member", "remove", "controller-3")
	require.Contains(t, c.MustRun("member", "add", "controller-3", "--peer-url", peerURL), "controller-3="+peerURL)

	c.GetNode("controller-3").SecondPort = ports.First
	c.Restart("controller-3")
	c.Kill("controller-1")
	requireValue(t, c, 9)
	members, err := c.API.Operator.ListMembers(t.Context(), &cellshiftv1.ListMembersRequest{})
	require.NoError(t, err)
	require.Len(t, members.GetMembers(), 3)
	require.Equal(t, peerURL, members.GetMembers()[2].GetPeerUrl())
	require.False(t, members.GetMembers()[2].GetLearner())
}

func TestRestoreNeverMovesARouteBackwards(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithCells(3),
		testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10m"))
	seedCells(t, c)
	c.RegisterCells(tenancyFile)
	c.MustRun("cell", "remove", "cell-3")
	c.MustRun("move", "start", "6", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("6", cellshiftv1.Phase_PHASE_READY)
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.MustRun("backup", backupFile)
	requireFailure(t, c, "expected none", "restore", backupFile)

	// Each tenant is in another state that the backup does not know.
	c.MustRun("move", "cutover", "6")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	c.MustRun("cell", "add", "cell-3", "--dsn", string(c.GetAdminDSN(3)))
	c.MustRun("move", "start", "2", "--to", "cell-3", "--wait")
	c.MustRun("move", "start", "3", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("3", cellshiftv1.Phase_PHASE_READY)
	c.MustRun("tenant", "create", "50", "--cell", "cell-2")
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO organizations VALUES (50)`)
	c.Suspend("router-1") // It would end the attempt if the restore took over a second.
	c.ArmFailpoint("mover-1", "cutover/after-commit", "kill")
	c.MustRun("move", "start", "4", "--to", "cell-2")
	c.WaitForExit("mover-1")

	wipeController(t, c, "controller-1")
	c.Restart("controller-1")
	c.Restart("mover-1")
	c.MustRun("restore", backupFile)
	c.Resume("router-1")
	pgtest.Exec(t, c.GetTenantDSN(1, "1"), `INSERT INTO notes (organization_id) VALUES (1)`)
	for tenant, owner := range map[domain.TenantKey]int{"1": 2, "3": 1, "4": 2, "5": 1, "50": 2} {
		requireOnlyOwner(t, c, tenant, owner)
	}
	require.EqualValues(t, 2, c.GetRoute("1").GetEpoch())
	require.Regexp(t, `owner +cell-2`, c.MustRun("move", "status", "6"))
	requireFailure(t, c, "not registered", "route", "get", "2")
	requireFailure(t, c, "add that cell again", "tenant", "create", "2", "--cell", "cell-1")
	c.MustRun("cell", "add", "cell-3", "--dsn", string(c.GetAdminDSN(3)))
	requireOnlyOwner(t, c, "2", 3)

	// The cells accept the generations and attempts of the restored authority.
	waitForFenceState(t, c, 1, "3", "active")
	for tenant, target := range map[string]string{"1": "cell-1", "2": "cell-1", "3": "cell-2", "4": "cell-1"} {
		c.MustRun("move", "start", tenant, "--to", target, "--wait")
		c.MustRun("move", "purge", tenant)
	}
	require.Equal(t, 4*noteCount+1, pgtest.QueryValue[int](t, c.GetAppDSN(1), `SELECT count(*) FROM notes WHERE organization_id = 4`))
}

func TestEmptyAuthorityAdoptsTheRoutesOfItsCells(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	wipeController(t, c, "controller-1")
	c.StartAll()
	pgtest.Exec(t, c.GetTenantDSN(1, "1"), `INSERT INTO notes (organization_id) VALUES (1)`)
	c.RegisterCells(tenancyFile)
	requireOnlyOwner(t, c, "1", 2)
	requireOnlyOwner(t, c, "2", 1)
	require.EqualValues(t, 2, c.GetRoute("1").GetEpoch())
	c.WaitUntil(func(context.Context) error {
		if result := c.Run("move", "purge", "1"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	require.Zero(t, pgtest.QueryValue[int](t, c.GetAppDSN(1), `SELECT count(*) FROM notes WHERE organization_id = 1`))
	c.MustRun("move", "start", "1", "--to", "cell-1", "--wait")
}
