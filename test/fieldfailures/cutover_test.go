package fieldfailures

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

const longWriterReason = "long write transaction"

// suspendBeforeAttempt returns with the mover suspended after its last check for long writers.
func (f *fixture) suspendBeforeAttempt() {
	f.t.Helper()
	f.ArmFailpoint(moverName, "cutover/before-prepare", "stop")
	f.requestCutover()
	f.WaitForFailpoint("cutover/before-prepare")
	f.WaitForSuspension(moverName)
}

// Source: https://github.com/vitessio/vitess/issues/9400
func TestTransactionThatIsOpenAtTheFreezeIsNotLost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	f.suspendBeforeAttempt()
	writer := f.openSession(source, "BEGIN;"+incrementSQL)
	f.Resume(moverName)

	f.waitForReason(longWriterReason)
	f.execThroughRouter("INSERT INTO notes VALUES (1, 2)")
	f.execInSession(writer, "COMMIT")
	f.waitForCutover()
	f.requireRows(target, firstCounter, "(1)")
	f.requireRows(target, allNotes, "(1,2)")
}

// Source: https://github.com/vitessio/vitess/issues/16563
func TestCommitDuringTheFreezeRequestIsDrained(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	f.suspendBeforeAttempt()
	// The writer commits as soon as the freeze waits for it. The deadline covers a mover that has lost its lease.
	waitForCommit := f.execInBackground(f.openSession(source, "BEGIN; INSERT INTO notes VALUES (1, 1)"), `DO $$ BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) AND clock_timestamp() < statement_timestamp() + '5 s' LOOP PERFORM pg_sleep(0.001); END LOOP;
		END $$; COMMIT`)
	f.Resume(moverName)
	waitForCommit()
	f.waitForCutover()
	f.requireRows(target, allNotes, "(1,1)")
}

// Source: https://github.com/vitessio/vitess/issues/17326
func TestOneCellServesAfterTheMoverDiesInMidSwitch(t *testing.T) {
	t.Parallel()
	for point, owner := range map[failpoint.Name]int{"cutover/after-seal": source, "cutover/after-commit": target, "cutover/after-activate": target} {
		t.Run(string(point), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, application{})
			f.startReadyMove()
			f.ArmFailpoint(moverName, point, "kill")
			f.requestCutover()
			f.WaitForExit(moverName)

			f.execThroughRouter(incrementSQL)
			if point == "cutover/after-commit" && f.GetRoute(f.tenant).GetCell() == "cell-1" {
				// The failpoint also follows a decision to abort, which a slow machine can cause.
				owner = source
			}
			require.EqualValues(t, f.GetCellName(owner), f.GetRoute(f.tenant).GetCell())
			f.requireRows(owner, firstCounter, "(1)")
			f.requireRefusedSQL(source+target-owner, incrementSQL)
		})
	}
}

// Source: https://github.com/dimitri/pgcopydb/issues/1049
func TestCutoverWaitsUntilTheBacklogIsApplied(t *testing.T) {
	t.Parallel()
	const burstSQL = "DO $$ BEGIN FOR i IN 1..1000 LOOP " + incrementSQL + "; COMMIT; END LOOP; END $$"
	f := newFixture(t, application{}, testcluster.WithSetting("wal_sender_timeout", "2s"))
	f.startReadyMove()
	blocker := f.openSession(target, "BEGIN; LOCK projects IN SHARE MODE")
	f.execSQL(source, burstSQL)
	// Only the neighbour writes, for long enough that the server sends keepalive messages.
	f.execSQL(source, "DO $$ BEGIN FOR i IN 1..30 LOOP UPDATE projects SET counter = i WHERE id = 3; COMMIT; PERFORM pg_sleep(0.1); END LOOP; END $$")
	f.execSQL(source, burstSQL)
	f.requestCutover()
	f.waitForCondition(target, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
	require.Equal(t, "cell-1", f.GetRoute(f.tenant).GetCell())

	f.execInSession(blocker, "ROLLBACK")
	f.waitForCutover()
	f.requireRows(target, firstCounter, "(2000)")
}

// Source: https://github.com/Shopify/ghostferry/pull/51
func TestMoveFollowsThePromotedSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithStandby(false))
	f.startReadyMove()
	f.execSQL(source, "SET synchronous_commit = local; INSERT INTO notes VALUES (1, 1)")
	f.waitForCondition(source, fmt.Sprintf("SELECT bool_and(replay_lsn >= '%s') FROM pg_stat_replication WHERE application_name <> 'cellshift'", f.getWALPosition()))

	// Note 99 reaches the target but not the standby, so the promotion removes it from the source's history.
	primary, standby := f.Cells[0].GetPrimary(), f.Cells[0].ListStandbys()[0]
	require.NoError(t, standby.Stop(t.Context()))
	f.execSQL(source, "INSERT INTO notes VALUES (99, 1)")
	f.waitForCondition(target, "SELECT true FROM notes WHERE id = 99")
	require.NoError(t, primary.Crash(t.Context()))
	require.NoError(t, standby.Start(t.Context()))
	f.FailOver(source)

	f.execThroughRouter("INSERT INTO notes VALUES (2, 1)")
	f.finishMoveWithRepairs()
	f.requireRows(target, allNotes, "(1,1)", "(2,1)")
}

func (f *fixture) getWALPosition() string {
	return pgtest.QueryValue[string](f.t, f.GetAdminDSN(source), "SELECT pg_current_wal_lsn()::text")
}

func TestLongWriterDelaysTheCutoverWithoutFreezes(t *testing.T) {
	t.Parallel()
	for name, transaction := range map[string]struct{ beginSQL, commitSQL, description string }{
		"open":     {"BEGIN;" + incrementSQL, "COMMIT", "nightly_report"},
		"prepared": {"BEGIN;" + incrementSQL + "; PREPARE TRANSACTION 'payment_42'", "COMMIT PREPARED 'payment_42'", "payment_42"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, application{})
			f.startReadyMove()
			writer := f.openSession(source, "SET application_name = nightly_report")
			f.execInSession(writer, transaction.beginSQL)
			// The transaction is older than the longest lock timeout of a freeze.
			f.execSQL(source, "SELECT pg_sleep(0.5)")
			// A neighbour's transaction stays open to the end, and must not matter.
			f.openSession(source, "BEGIN; UPDATE projects SET counter = 1 WHERE id = 3")
			f.requestCutover()
			require.Contains(t, f.waitForReason(longWriterReason).GetWaitingFor(), transaction.description)

			// With max_wait_ms = 0, a write that meets a freeze fails.
			f.execSQL(source, `DO $$ BEGIN FOR i IN 1..300 LOOP
				PERFORM cellshift.check_owner('1', 0); INSERT INTO notes VALUES (i, 2); COMMIT; PERFORM pg_sleep(0.01); END LOOP; END $$`)
			require.Empty(t, f.waitForReason(longWriterReason).GetAttempts())

			f.execInSession(writer, transaction.commitSQL)
			f.waitForCutover()
			f.requireRows(target, firstCounter, "(1)")
			f.requireRows(target, "SELECT count(*) FROM notes", "(300)")
		})
	}
}

func TestPreparedTransactionSurvivesASourceRestartAndIsMoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	f.execSQL(source, "BEGIN;"+incrementSQL+"; PREPARE TRANSACTION 'payment_42'")
	require.NoError(t, f.Cells[0].Crash(t.Context()))
	f.StartAll()
	f.requestCutover()
	f.waitForMove(func(move *cellshiftv1.Move) bool {
		require.NotEqual(t, cellshiftv1.Phase_PHASE_MOVED, move.GetPhase())
		return strings.Contains(move.GetWaitingFor(), "payment_42") || strings.Contains(move.GetWaitingFor(), "open write transactions")
	})
	f.execSQL(source, "COMMIT PREPARED 'payment_42'")
	f.waitForPhase(cellshiftv1.Phase_PHASE_MOVED)
	f.requireRows(target, firstCounter, "(1)")
}
