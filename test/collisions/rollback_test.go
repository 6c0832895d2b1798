package collisions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// cutOverWithRollback voids the first attempt of the move as soon as it is drained, so that its commit is rolled back.
// It returns when a later attempt has committed.
func cutOverWithRollback(t *testing.T, c *testcluster.Cluster, targetNumber int) {
	epoch := c.GetRoute(movingTenant).GetEpoch()
	pgtest.Exec(t, c.GetAdminDSN(targetNumber), fmt.Sprintf(`
		CREATE FUNCTION cellshift.void_drained_attempt() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
			UPDATE cellshift.lease SET voided_attempt = drained_attempt FROM cellshift.ownership
			WHERE lease.tenant = '1' AND ownership.tenant = '1' AND epoch = %d AND drained_attempt > coalesce(voided_attempt, 0);
			RETURN NULL;
		END $$;
		CREATE CONSTRAINT TRIGGER void_drained_attempt AFTER UPDATE OF drained_attempt ON cellshift.lease
			INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION cellshift.void_drained_attempt();
		ALTER TABLE cellshift.lease ENABLE ALWAYS TRIGGER void_drained_attempt`, epoch))
	c.MustRun("move", "cutover", "1")
	require.Equal(t, epoch+3, c.GetRoute(movingTenant).GetEpoch())
}

func TestJobKeepsItsKeyMappingAfterARolledBackCommit(t *testing.T) {
	t.Parallel()
	// The target has no upload, so the mapping leaves that table unshifted. After the copy, the two cells' IDs overlap in it.
	c := startCluster(t, remapDDL, getSeedSQL(1, 2, "a"), getSeedSQL(9, 3, "z")+"DELETE FROM upload", remapTenancy)
	originalRows := readRows(t, c.GetAdminDSN(1), allTableQueries...)
	const mappingSQL = "SELECT table_name, first_id, last_id, id_offset FROM cellshift.key_mapping"

	c.MustRun("move", "start", "1", "--to", "cell-2", "--on-collision", "remap", "--cutover", "manual")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
	mapping := readRows(t, c.GetAdminDSN(2), mappingSQL)
	cutOverWithRollback(t, c, 2)
	require.Equal(t, mapping, readRows(t, c.GetAdminDSN(2), mappingSQL))
	require.Equal(t, readRows(t, c.GetAdminDSN(1), listGraphQueries(1)...), readRows(t, c.GetAdminDSN(2), listGraphQueries(1)...))

	t.Log("a move that takes over the reverse job restores the IDs")
	c.MustRun("move", "start", "1", "--to", "cell-1", "--cutover", "manual")
	cutOverWithRollback(t, c, 1)
	require.Equal(t, originalRows, readRows(t, c.GetAdminDSN(1), allTableQueries...))
}

func TestMoveTakesOverAReverseJobThatHasNotStarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, remapDDL, getSeedSQL(1, 2, "a"), getSeedSQL(9, 3, "z"), remapTenancy)
	originalRows := readRows(t, c.GetAdminDSN(1), allTableQueries...)
	c.ArmFailpoint("mover-1", "cutover/after-commit", "kill")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--on-collision", "remap", "--wait")
	c.WaitForExit("mover-1")

	c.MustRun("move", "start", "1", "--to", "cell-1")
	require.True(t, c.GetRoute(movingTenant).GetChangesIds())
	c.StartAll()
	move := c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool { return move.GetFinishTime() != nil })
	require.Equal(t, cellshiftv1.Phase_PHASE_MOVED, move.GetPhase(), move.GetError())
	require.Equal(t, originalRows, readRows(t, c.GetAdminDSN(1), allTableQueries...))
}
