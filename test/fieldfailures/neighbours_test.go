package fieldfailures

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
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

// Tenant 3 is copied at a rate that keeps one chunk's transaction open on both cells for the whole test.
func TestNeighboursDelayNeitherACutoverNorARevert(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		sourceRows: `INSERT INTO organizations VALUES (3); INSERT INTO projects VALUES (4, 2, 'd'); INSERT INTO notes VALUES (1, 1), (3, 3);
			INSERT INTO projects SELECT g, 3, 'path-' || g, 0, repeat('x', 100000) FROM generate_series(11, 40) g`,
		targetRows: "INSERT INTO projects VALUES (901, 9, 'other resident'); INSERT INTO notes VALUES (901, 901)",
	})
	f.MustRun("move", "start", "3", "--to", "cell-2", "--max-rate", "1kB")
	f.WaitForPhase("3", cellshiftv1.Phase_PHASE_COPYING)
	f.runMoveCommand("start", "--to", "cell-2", "--cutover", "manual")
	f.waitForPhase(cellshiftv1.Phase_PHASE_READY)
	f.waitForCondition(target, hasUsableSlotSQL)
	var neighbours []*pgx.Conn
	for cellNumber, statements := range map[int][]string{
		source: {"DELETE FROM projects WHERE id = 3", "INSERT INTO projects VALUES (5, 2, 'e'); INSERT INTO notes VALUES (4, 4)"},
		target: {"DELETE FROM projects WHERE id = 901", "INSERT INTO projects VALUES (902, 9, 'new'); INSERT INTO notes VALUES (900, 900)"},
	} {
		for _, sql := range append(statements, "SELECT FROM projects", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT FROM notes") {
			neighbours = append(neighbours, f.openSession(cellNumber, "BEGIN; "+sql))
		}
	}
	// A new run of the job must not wait for them either.
	f.Restart(moverName)
	f.finishMove()
	f.execThroughRouter("INSERT INTO projects VALUES (6, 1, 'f'); INSERT INTO notes VALUES (6, 6)")
	f.runMoveCommand("revert")
	for _, neighbour := range neighbours {
		f.execInSession(neighbour, "COMMIT")
	}
	require.Equal(t, cellshiftv1.Phase_PHASE_COPYING, f.GetMove("3").GetPhase())
	f.requireRows(source, allNotes, "(1,1)", "(4,4)", "(6,6)")
	f.requireRows(target, allNotes, "(1,1)", "(6,6)", "(900,900)")
}

func TestStatusNamesTheTransactionThatDelaysASlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	onSource, onTarget := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (3, 3)"), f.openSession(target, "BEGIN; INSERT INTO notes VALUES (900, 900)")
	f.runMoveCommand("start", "--to", "cell-2")
	for index, blocker := range []*pgx.Conn{onSource, onTarget} {
		move := f.waitForReason(fmt.Sprintf("slot on cell-%d, whose creation waits for transaction of pid %d ", index+1, blocker.PgConn().PID()))
		require.Contains(t, move.GetWaitingFor(), "pg_terminate_backend")
		f.execInSession(blocker, "COMMIT")
	}
	f.waitForCutover()
}

func TestStatusNamesTheTransactionWhoseLockBlocksTheMover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	blocker := f.openSession(target, "BEGIN; LOCK TABLE projects IN SHARE MODE")
	f.execSQL(source, incrementSQL)
	require.Contains(t, f.waitForReason("a lock on cell cell-2").GetWaitingFor(), fmt.Sprintf("transaction of pid %d ", blocker.PgConn().PID()))
	f.execInSession(blocker, "ROLLBACK")
	f.waitForReason("cellshift move cutover")
}
