//go:build linux

package faults

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMoveThatFillsTheTargetFailsAndFreesItsSpace(t *testing.T) {
	t.Parallel()
	if !canMount() {
		require.Empty(t, os.Getenv("CI"), "CI must provide a mount namespace")
		t.Skip("the test needs a mount namespace")
	}
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	var owner syscall.Stat_t
	require.NoError(t, syscall.Stat(cluster.GetDataDirectory("cell-2"), &owner))
	volume, err := os.MkdirTemp("", "cellshift-volume-") // The server's user cannot enter t.TempDir.
	require.NoError(t, err)
	require.NoError(t, syscall.Mount("tmpfs", volume, "tmpfs", 0, fmt.Sprintf("size=24m,mode=700,uid=%d,gid=%d", owner.Uid, owner.Gid)))
	t.Cleanup(func() {
		assert.NoError(t, syscall.Unmount(volume, syscall.MNT_DETACH))
		assert.NoError(t, os.Remove(volume))
	})
	pgtest.Exec(t, cluster.GetAdminDSN(2), "CREATE TABLESPACE volume OWNER app LOCATION '"+volume+"'")
	const schema = `CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text) WITH (autovacuum_enabled = off);
		CREATE TABLE log (LIKE event INCLUDING ALL);`
	pgtest.Exec(t, cluster.GetAppDSN(1), schema+"INSERT INTO orgs VALUES (1); INSERT INTO event SELECT i, 1, repeat('x', 1000) FROM generate_series(1, 40000) i; ANALYZE event")
	pgtest.Exec(t, cluster.GetAppDSN(2), "SET default_tablespace = volume;"+schema+"INSERT INTO orgs VALUES (3)")
	cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]")

	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--unthrottled")
	require.Contains(t, cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_FAILED).GetError(), "a volume lacks the space")

	// The cell cannot measure its free space, as on a managed service, and then gets too large a capacity.
	const dropFunctionSQL = "DROP FUNCTION cellshift_admin.check_free_space"
	pgtest.Exec(t, cluster.GetAdminDSN(2), dropFunctionSQL)
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--unthrottled")
	require.Contains(t, cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_FAILED).GetError(), "the free space of cell cell-2 is unknown")
	cluster.MustRun("cell", "add", "cell-2", "--dsn", string(cluster.GetAdminDSN(2)), "--capacity", "1TB")
	pgtest.Exec(t, cluster.GetAdminDSN(2), dropFunctionSQL)
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--unthrottled")
	require.Contains(t, cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_FAILED).GetError(), "No space left on device")
	pgtest.Exec(t, cluster.GetAppDSN(2), "INSERT INTO log SELECT i, 3, repeat('x', 1000) FROM generate_series(1, 15000) i")
}
