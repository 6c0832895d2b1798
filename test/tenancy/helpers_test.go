// Package tenancy_test follows an operator from a draft of the tenancy file to a move, and applies the remedies that Cellshift prints.
package tenancy_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// startCluster returns two cells that are not registered.
func startCluster(t *testing.T, ddl, sourceSQL, targetSQL string) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.WithSingleNodes())
	c.ExecOnCells(ddl)
	pgtest.Exec(t, c.GetAppDSN(1), sourceSQL)
	pgtest.Exec(t, c.GetAppDSN(2), targetSQL)
	return c
}

func inferDraft(c *testcluster.Cluster) string {
	return c.MustRun("tenancy", "infer", "--dsn", string(c.GetAdminDSN(1)), "--root", "org")
}

func applyTenancy(c *testcluster.Cluster, file string) testcluster.Result {
	return c.Run("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", file))
}

// requireRefusal returns the output of a command that exits with status 1.
func requireRefusal(t *testing.T, c *testcluster.Cluster, arguments ...string) string {
	t.Helper()
	result := c.Run(arguments...)
	require.Equal(t, 1, result.ExitCode, result.Stdout+result.Stderr)
	return result.Stdout + result.Stderr
}

// findSubmatch returns the first group of pattern in output.
func findSubmatch(t *testing.T, pattern, output string) string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(output)
	require.NotNil(t, match, "expected %s in:\n%s", pattern, output)
	return match[1]
}
