package controller_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/test/testcluster"
)

// raiseWatermarks makes a stopped controller's disk that of an authority which has run for days.
func raiseWatermarks(t *testing.T, directory string) {
	path := filepath.Join(directory, "member.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var state map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(content, &state))
	state["watermarks"] = json.RawMessage(`{"controller-1": 1000000, "controller-2": 1000000, "controller-3": 1000000}`)
	content, err = json.Marshal(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// requireValueAt is requireValue for one controller.
func requireValueAt(t *testing.T, c *testcluster.Cluster, name string, expected int32) {
	t.Helper()
	client, err := apiclient.New(apiclient.Config{Endpoints: []string{"http://" + c.GetNode(name).GetAddress()}, Token: c.Token})
	require.NoError(t, err)
	defer client.Close()
	var response *cellshiftv1.SettingsResponse
	c.WaitUntil(func(ctx context.Context) (err error) {
		if response, err = client.Operator.GetSettings(ctx, &cellshiftv1.GetSettingsRequest{}); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	})
	require.Equal(t, expected, response.GetSettings().GetMaxMoves(), name)
}

// checkDiskOfEarlierAuthority founds a second authority, and then restarts every controller, the third with its disk of the first one.
func checkDiskOfEarlierAuthority(t *testing.T, c *testcluster.Cluster) {
	directory, oldDisk := c.GetDataDirectory("controller-3"), filepath.Join(t.TempDir(), "copy")
	controllers := c.ListNodes(local.RoleController)
	for _, node := range controllers {
		c.Kill(node.Name)
	}
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(directory)))
	raiseWatermarks(t, oldDisk)
	for _, node := range controllers {
		wipeController(t, c, node.Name)
	}
	c.StartAll()
	storeValue(c, 22)
	for _, node := range controllers {
		c.Kill(node.Name)
	}
	wipeController(t, c, "controller-3")
	require.NoError(t, os.CopyFS(directory, os.DirFS(oldDisk)))
	c.StartAll()
	for _, node := range controllers {
		requireValueAt(t, c, node.Name, 22)
	}
}

func TestDiskOfAnEarlierAuthorityIsReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, withOnlyControllers)
	storeValue(c, 11)
	checkDiskOfEarlierAuthority(t, c)
}

func TestAuthorityWithoutAnIDIsUpgraded(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, withOnlyControllers, testcluster.WithRelease(t, testcluster.Format5Release))
	storeValue(c, 11)
	c.Executable = testcluster.GetBinary(t)
	for _, node := range c.ListNodes(local.RoleController) {
		c.Restart(node.Name)
		requireValueAt(t, c, node.Name, 11)
		require.NotContains(t, c.ReadLog(node.Name), "joining as a learner")
	}
	checkDiskOfEarlierAuthority(t, c)
}

func TestFounderThatHasHeardNoPeerJoinsThemLater(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, withOnlyControllers)
	storeValue(c, 11)
	wipeController(t, c, "controller-1")
	c.Suspend("controller-2")
	c.Suspend("controller-3")
	founder := c.GetNode("controller-1")
	founder.Arguments = append(founder.Arguments, "--peers", "controller-1=http://"+freeport.FormatAddress(founder.SecondPort))
	c.Restart("controller-1")
	c.Resume("controller-2")
	c.Resume("controller-3")
	c.WaitForExit("controller-1")
	c.Restart("controller-1")
	requireValueAt(t, c, "controller-1", 11)
}

func TestDowngradedControllerConfirmsADisk(t *testing.T) {
	t.Parallel()
	var release local.Options
	testcluster.WithRelease(t, testcluster.Format5Release)(&release)
	c := testcluster.Start(t, withOnlyControllers)
	storeValue(c, 11)
	c.Executable = release.Executable
	c.Restart("controller-1")
	c.Executable = testcluster.GetBinary(t)
	c.Kill("controller-3")
	c.Restart("controller-2")
	requireValueAt(t, c, "controller-2", 11)
}
