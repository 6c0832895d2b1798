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

// Source: https://github.com/dimitri/pgcopydb/issues/263
func TestWritesBetweenEveryStartStepArriveOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	points := []failpoint.Name{"start/before-export", "start/after-export", "start/after-import", "copy/before-chunk", "copy/after-chunk", "verify/before-chunk"}
	for _, point := range points {
		f.ArmFailpoint(moverName, point, "sleep=500ms")
	}
	f.startMove()
	var expected []string
	for index, point := range points {
		f.WaitForFailpoint(point)
		f.execSQL(source, fmt.Sprintf("INSERT INTO notes VALUES (%d, 1); %s", index, incrementSQL))
		expected = append(expected, fmt.Sprintf("(%d,1)", index))
	}
	f.finishMove()
	f.requireRows(target, allNotes, expected...)
	f.requireCopied(tenantProjects)
}

// Source: https://github.com/PeerDB-io/peerdb/issues/1750
func TestCopyResumesUnderANewSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{sourceRows: manyProjectsSQL})
	f.startMove("--max-streams", "1", "--max-rate", "64KiB")
	f.waitForCondition(target, "SELECT count(*) > 0 FROM projects WHERE organization_id = 1")
	f.Kill(moverName)
	t.Logf("projects on the target at the crash: %s", f.listRows(target, "SELECT count(*) FROM projects"))

	// Keys move in both directions between the copied and the remaining chunks.
	f.execSQL(source, `UPDATE projects SET counter = 5 WHERE id = 1; UPDATE projects SET id = 0 WHERE id = 2;
		UPDATE projects SET id = 9000 WHERE id = 1001; UPDATE projects SET id = 4 WHERE id = 7000`)
	f.runMoveCommand("limits", "--max-rate", "0")
	f.Restart(moverName)
	f.finishMove()
	f.requireRows(target, "SELECT id, counter FROM projects WHERE id < 10", "(0,0)", "(1,5)", "(4,0)")
	f.requireCopied(tenantProjects)
}

// runInCopyAndReadyPhases calls test once while the first chunk waits to be copied, and once in phase ready.
func runInCopyAndReadyPhases(t *testing.T, test func(*fixture), options ...testcluster.Option) {
	t.Run("copying", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t, application{}, options...)
		f.ArmFailpoint(moverName, "copy/before-chunk", "sleep=2s")
		f.startMove("--max-streams", "1")
		f.WaitForFailpoint("copy/before-chunk")
		test(f)
	})
	t.Run("ready", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t, application{}, options...)
		f.startReadyMove()
		test(f)
	})
}

// Source: https://github.com/block/spirit/pull/1080
func TestCommitThatIsLoggedBeforeItIsVisibleArrives(t *testing.T) {
	t.Parallel()
	runInCopyAndReadyPhases(t, func(f *fixture) {
		// Only this commit waits for the standby's replay, so the mover's own commits proceed.
		standby := f.Cells[0].ListStandbys()[0].GetAdminDSN("app")
		pgtest.Exec(f.t, standby, "SELECT pg_wal_replay_pause()")
		waitForCommit := f.execInBackground(f.openSession(source, "SET synchronous_commit = remote_apply"), "UPDATE projects SET counter = 7 WHERE id = 2")
		f.waitForCondition(source, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'app'")
		f.waitForRound()
		f.waitForCondition(target, "SELECT counter = 0 FROM projects WHERE id = 2")
		f.waitForRound()

		pgtest.Exec(f.t, standby, "SELECT pg_wal_replay_resume()")
		waitForCommit()
		f.finishMove()
		f.requireRows(target, "SELECT counter FROM projects WHERE id = 2", "(7)")
	}, testcluster.WithStandby(true))
}

// Source: https://github.com/estuary/connectors/issues/53
func TestTransactionThatSpansSnapshotsArrives(t *testing.T) {
	t.Parallel()
	runInCopyAndReadyPhases(t, func(f *fixture) {
		writer := f.openSession(source, "BEGIN; SAVEPOINT first; UPDATE projects SET counter = 8 WHERE id = 1; SAVEPOINT second; DELETE FROM projects WHERE id = 2; ROLLBACK TO second")
		f.waitForRound()
		f.waitForCondition(target, "SELECT counter = 0 FROM projects WHERE id = 1")
		f.execInSession(writer, "COMMIT")
		f.finishMove()
		f.requireRows(target, "SELECT id, counter FROM projects WHERE organization_id = 1", "(1,8)", "(2,0)")
	})
}

// The publication is empty, so the corresponding race is between a writer and the start of the export.
//
// Source: https://github.com/postgres/postgres/commit/4909b38af03
func TestWritersThatPredateTheExportAreCaptured(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	// The neighbour's move creates the slot, whose creation would otherwise wait for the writer.
	neighbour := &fixture{Cluster: f.Cluster, t: t, tenant: "2"}
	neighbour.startReadyMove()
	writer := f.openSession(source, "BEGIN; INSERT INTO notes VALUES (23, 1)")
	// This session has cached plans and a snapshot from before the export, but writes only after the copy.
	reader := f.openSession(source, "DO $$ BEGIN FOR i IN 1..10 LOOP "+incrementSQL+"; COMMIT; END LOOP; END $$")
	f.execInSession(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM projects")

	f.startMove()
	f.waitForReason("a transaction on cell-1 that began before the move")
	f.execInSession(writer, "INSERT INTO notes VALUES (24, 1); COMMIT; INSERT INTO notes VALUES (25, 1)")
	f.waitForPhase(cellshiftv1.Phase_PHASE_READY)
	f.execInSession(reader, incrementSQL+"; COMMIT")
	f.finishMove()
	f.requireRows(target, allNotes, "(23,1)", "(24,1)", "(25,1)")
	f.requireRows(target, firstCounter, "(11)")
}

// Source: https://github.com/debezium/debezium/pull/7531
func TestRowsOfOneWALRecordSurviveAMoverCrash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	conn := pgtest.Connect(t, f.GetAppDSN(source))
	for index, point := range []failpoint.Name{"round/before-apply", "round/after-apply"} {
		f.ArmFailpoint(moverName, point, "kill")
		_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(fmt.Sprintf("%d1\t1\n%[1]d2\t1\n%[1]d3\t1\n", index+1)), "COPY notes FROM STDIN")
		require.NoError(t, err)
		f.WaitForExit(moverName)
		f.Restart(moverName)
		f.waitForRound()
	}
	f.finishMove()
	f.requireRows(target, "SELECT id FROM notes", "(11)", "(12)", "(13)", "(21)", "(22)", "(23)")
}

// Source: https://github.com/supabase/etl/pull/935
func TestRecreatedSlotIsDetected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	f.Kill(moverName)
	f.waitForCondition(source, "SELECT NOT active FROM pg_replication_slots")
	slotName := pgtest.QueryValue[string](t, f.GetAdminDSN(source), "SELECT slot_name::text FROM pg_replication_slots")
	pgtest.Exec(t, f.GetAdminDSN(source), fmt.Sprintf("SELECT pg_drop_replication_slot('%s')", slotName))
	f.execSQL(source, "INSERT INTO notes VALUES (16, 1); DELETE FROM projects WHERE id = 2")
	pgtest.Exec(t, f.GetAdminDSN(source), fmt.Sprintf("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')", slotName))
	f.Restart(moverName)
	f.finishMoveWithRepairs()
	f.requireRows(target, allNotes, "(16,1)")
	f.requireCopied(tenantProjects)
}

// Source: https://github.com/ConduitIO/conduit-connector-postgres/issues/313
func TestChangeThatTheTargetNeverCommittedIsSentAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	blocker := f.openSession(target, "BEGIN; LOCK notes IN SHARE MODE")
	f.execSQL(source, "INSERT INTO notes VALUES (17, 1)")
	f.waitForCondition(target, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
	// Note 18 is in no round yet. The slot advances past both notes while the target is blocked.
	f.execSQL(source, "INSERT INTO notes VALUES (18, 1)")
	f.waitForSlotAdvance()
	f.Kill(moverName)
	f.execInSession(blocker, "ROLLBACK")
	f.Restart(moverName)
	f.finishMove()
	f.requireRows(target, allNotes, "(17,1)", "(18,1)")
}

func (f *fixture) waitForSlotAdvance() {
	f.t.Helper()
	f.waitForCondition(source, fmt.Sprintf("SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE slot_type = 'logical'", f.getWALPosition()))
}

// Source: https://github.com/firezone/firezone/pull/14213
func TestAsynchronousCommitOnAPromotedPrimaryIsDrained(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithStandby(false), testcluster.WithSetting("wal_writer_delay", "10s"))
	f.waitForCondition(source, fmt.Sprintf("SELECT bool_and(replay_lsn >= '%s') FROM pg_stat_replication", f.getWALPosition()))
	f.FailOver(source)
	f.startReadyMove()
	f.execSQL(source, "UPDATE projects SET counter = 1 WHERE id = 3")
	f.waitForSlotAdvance()

	f.suspendBeforeAttempt()
	f.execSQL(source, "SET synchronous_commit = off; INSERT INTO notes VALUES (18, 1)")
	f.Resume(moverName)
	f.waitForCutover()
	f.requireRows(target, allNotes, "(18,1)")
}
