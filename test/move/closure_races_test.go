package move_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

func TestReplicationKeepsRowsThatResidentsReference(t *testing.T) {
	t.Parallel()
	cluster := startReferenceCluster(t)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	requireRowIsKept := func(ownerNumber, copyNumber int) {
		owner, replica := cluster.GetAppDSN(ownerNumber), cluster.GetAppDSN(copyNumber)
		waitUntil := func(condition string) {
			cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool { return pgtest.QueryValue[bool](t, replica, "SELECT "+condition) })
		}
		pgtest.Exec(t, owner, `INSERT INTO letters VALUES (7, 1, 1), (8, 1, 1); INSERT INTO lines VALUES (8, 1, 8)`)
		waitUntil("EXISTS (SELECT FROM letters WHERE id = 7)")
		pgtest.Exec(t, cluster.GetAdminDSN(copyNumber), bypassFenceSQL+`INSERT INTO lines VALUES (7, 9, 7)`)
		// Neither an update of the referenced row nor the deletion of another row breaks the reference.
		pgtest.Exec(t, owner, `UPDATE letters SET role_id = NULL WHERE id = 7; DELETE FROM lines WHERE id = 8; DELETE FROM letters WHERE id = 8`)
		waitUntil("EXISTS (SELECT FROM letters WHERE id = 7 AND role_id IS NULL) AND NOT EXISTS (SELECT FROM letters WHERE id = 8)")

		pgtest.Exec(t, owner, `DELETE FROM letters WHERE id = 7`)
		cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
			require.Zero(t, pgtest.QueryValue[int](t, replica, "SELECT count(*) FROM lines WHERE id = 7 AND letter_id NOT IN (SELECT id FROM letters)"))
			return strings.Contains(move.GetProgress().GetWaitingFor()+move.GetReverse().String(), "(id, letter_id)=(7, 7)")
		})
		pgtest.Exec(t, replica, `DELETE FROM lines WHERE id = 7`)
		waitUntil("NOT EXISTS (SELECT FROM letters WHERE id = 7)")
	}
	requireRowIsKept(1, 2)
	cluster.MustRun("move", "cutover", tenant)
	requireRowIsKept(2, 1)
	cluster.MustRun("move", "purge", tenant)
}

func TestCutoverNoticesReferenceRowsThatChangeAfterTheScan(t *testing.T) {
	t.Parallel()
	const beforeFreeze = failpoint.Name("cutover/before-freeze")
	cluster := startReferenceCluster(t)
	source, target := cluster.GetAppDSN(1), cluster.GetAppDSN(2)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	cluster.ExtendCutoverTimeouts("mover-1")
	repair := func() { requestWithoutWaiting(t, cluster, "cutover") }
	// The second role makes the tables differ, so that the last two attempts compare keys instead of whole tables.
	for index, late := range []struct {
		dsn          domain.DSN
		change, undo string
	}{
		{target, `UPDATE roles SET name = 'admin'`, `UPDATE roles SET name = 'viewer'; INSERT INTO roles VALUES (2, 'unused')`},
		{source, `UPDATE roles SET name = 'admin'`, `UPDATE roles SET name = 'viewer'`},
		{target, `UPDATE roles SET name = 'admin'`, `UPDATE roles SET name = 'viewer'`},
	} {
		conn := pgtest.Connect(t, late.dsn)
		cluster.ArmFailpoint("mover-1", beforeFreeze, "block")
		repair()
		cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool { return cluster.CountFailpointTriggers("mover-1", beforeFreeze) > index })
		_, err := conn.Exec(t.Context(), late.change)
		require.NoError(t, err)
		cluster.DisarmFailpoint("mover-1", beforeFreeze)
		waitForRefusal(t, cluster, "with another name on cell cell-2")
		cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool {
			return strings.Count(cluster.ReadLog("mover-1"), "cutover attempt did not complete") > index
		})
		repair = func() { pgtest.Exec(t, late.dsn, late.undo) }
	}
	repair()
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
}

func TestFinalRoundNoticesADepartureFromATableWithOnlyOwnedParents(t *testing.T) {
	t.Parallel()
	const beforeFreeze = failpoint.Name("cutover/before-freeze")
	cluster := startReferenceCluster(t)
	cluster.ExecOnCells(`ALTER TABLE lines ADD previous_id int REFERENCES lines`)
	source := cluster.GetAppDSN(1)
	pgtest.Exec(t, source, `INSERT INTO lines VALUES (5, 1, NULL, NULL), (6, 1, NULL, 5)`)
	conn := pgtest.Connect(t, source)
	cluster.ExtendCutoverTimeouts("mover-1")
	cluster.ArmFailpoint("mover-1", beforeFreeze, "block")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2")
	cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool { return cluster.CountFailpointTriggers("mover-1", beforeFreeze) > 0 })
	_, err := conn.Exec(t.Context(), `UPDATE lines SET firm_id = 2 WHERE id = 5`)
	require.NoError(t, err)
	cluster.DisarmFailpoint("mover-1", beforeFreeze)
	waitForRefusal(t, cluster, "(id)=(5) of tenant 2")
	require.Contains(t, cluster.ReadLog("mover-1"), "drain: the target is not complete: waiting for the operator")
}
