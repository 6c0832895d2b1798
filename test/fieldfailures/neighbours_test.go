package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const hasUsableSlotSQL = "SELECT count(confirmed_flush_lsn) = 1 FROM pg_replication_slots"

func TestNeighboursOpenWritesDoNotDelayTheCutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{sourceRows: "INSERT INTO notes VALUES (1, 1), (3, 3)"})
	f.startReadyMove()
	f.waitForCondition(target, hasUsableSlotSQL)
	onSource := f.openSession(source, "BEGIN; DELETE FROM projects WHERE id = 3")
	onTarget := f.openSession(target, "BEGIN; INSERT INTO notes VALUES (900, 900)")
	f.finishMove()
	f.execInSession(onSource, "COMMIT")
	f.execInSession(onTarget, "COMMIT")
	f.requireRows(source, allNotes, "(1,1)")
	f.requireRows(target, allNotes, "(1,1)", "(900,900)")
}

func TestRevertWaitsForTheTenantsReadersButNotForNeighbours(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.runMoveCommand("start", "--to", "cell-2", "--cutover", "manual")
	f.waitForPhase(cellshiftv1.Phase_PHASE_READY)
	neighbour := f.openSession(source, "BEGIN; SELECT cellshift.check_owner('2'); SELECT FROM projects")
	reader := f.openSession(source, "BEGIN; SELECT cellshift.check_owner('1')")
	f.finishMove()
	f.execThroughRouter(incrementSQL)
	_, err := f.API.Operator.RevertMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: string(f.tenant)})
	require.NoError(t, err)
	f.waitForReason("may still read the tenant's rows")
	f.requireRows(source, firstCounter, "(0)")

	f.execInSession(reader, "COMMIT")
	f.waitForCutover()
	f.requireRows(source, firstCounter, "(1)")
	f.execInSession(neighbour, "COMMIT")
}
