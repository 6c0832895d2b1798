package fieldfailures

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

// The move does not fail, as it does in the reported tool: it says what it lacks, and a later mover repairs the gap.
//
// Source: https://github.com/pgdogdev/pgdog/issues/914
func TestSlotOfADeadMoverIsDroppedAtTheWALBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithSetting("max_slot_wal_keep_size", "16MB"))
	f.startReadyMove("--wal-budget", "8MiB")
	f.Kill(moverName)
	f.execSQL(source, incrementSQL)
	const writeWALSQL = "DO $$ BEGIN FOR i IN 1..1000 LOOP UPDATE projects SET body = repeat(md5(random()::text), 300) WHERE id IN (3, 900); COMMIT; END LOOP; END $$"
	f.execSQL(source, writeWALSQL)
	f.waitForCondition(source, "SELECT count(*) = 0 FROM pg_replication_slots")
	// The target keeps a slot for the reverse job, under the same budget.
	f.waitForCondition(target, hasUsableSlotSQL)
	f.execSQL(target, writeWALSQL)
	f.waitForCondition(target, "SELECT count(*) = 0 FROM pg_replication_slots WHERE pg_current_wal_lsn() - restart_lsn > pg_size_bytes('8MB')")
	f.waitForReason("mover")

	f.Restart(moverName)
	f.finishMoveWithRepairs()
	f.requireRows(target, firstCounter, "(1)")
	f.waitForNoSlots()
}

// Source: https://github.com/2ndQuadrant/bdr/issues/233
func TestMillionRowTransactionPassesInBoundedMemory(t *testing.T) {
	t.Parallel()
	const rowCount = 1_000_000
	for name, tenantID := range map[string]int{"tenant": 1, "neighbour": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, application{schema: "CREATE TABLE events (id bigint PRIMARY KEY, organization_id bigint NOT NULL)"},
				testcluster.WithSetting("wal_sender_timeout", "5s"), testcluster.WithArguments(local.RoleMover, "--chunk-size", "16MiB"))
			f.startReadyMove()
			f.execSQL(source, fmt.Sprintf("INSERT INTO events SELECT g, %d FROM generate_series(1, %d) g; %s", tenantID, rowCount, incrementSQL))
			f.finishMove()
			f.requireRows(target, firstCounter, "(1)")
			f.requireCopied("SELECT count(*), sum(id) FROM events WHERE organization_id = 1")
			f.requireRows(target, "SELECT id FROM events WHERE organization_id = 2")

			maxBytes := 512 << 20
			if testcluster.IsRaceEnabled() {
				maxBytes *= 4 // The race detector's shadow memory is resident too.
			}
			peakBytes := f.readPeakResidentBytes(moverName)
			t.Logf("peak RSS of the mover: %d MiB", peakBytes>>20)
			require.Less(t, peakBytes, maxBytes)
		})
	}
}

func (f *fixture) readPeakResidentBytes(name string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.GetProcess(name).GetPID()))
	if os.IsNotExist(err) {
		f.t.Skip("peak RSS needs /proc")
	}
	require.NoError(f.t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(f.t, err)
	return kibibytes << 10
}

// Source: https://github.com/citusdata/citus/issues/4955
func TestMoverThatWakesAfterTheMoveChangesNothing(t *testing.T) {
	t.Parallel()
	for _, point := range []failpoint.Name{"copy/before-chunk", "round/before-apply"} {
		t.Run(string(point), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, application{sourceRows: manyProjectsSQL}, func(options *local.Options) { options.Movers = 2 })
			f.MustRun("movers", "drain", "mover-2")
			f.ArmFailpoint(moverName, point, "stop")
			f.startMove()
			if point == "round/before-apply" {
				f.waitForCondition(target, "SELECT true FROM projects WHERE id = 1")
				f.execSQL(source, incrementSQL)
			}
			f.WaitForFailpoint(point)
			f.MustRun("movers", "drain", "mover-2", "--cancel")
			f.execSQL(source, "UPDATE projects SET counter = 8 WHERE id = 1")
			f.finishMove()
			f.requireCopied(tenantProjects)
			f.execThroughRouter(incrementSQL + "; DELETE FROM projects WHERE id > 1")
			expected := f.listRows(target, tenantProjects)

			// Only the woken mover can run the purge, so it has been running when that returns.
			f.Kill("mover-2")
			f.Resume(moverName)
			f.runMoveCommand("purge")
			f.requireRows(target, firstCounter, "(9)")
			f.requireRows(target, tenantProjects, expected...)
			f.waitForNoSlots()
			f.MustRun("cell", "remove", "cell-1", "--delete-routes")
			f.requireRows(source, "SELECT pubname FROM pg_publication")
		})
	}
}

// Source: https://github.com/citusdata/citus/issues/6873
func TestCopyApplyAndPurgeCarryAReplicationOrigin(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{sourceRows: "INSERT INTO notes VALUES (1, 1)"})
	for _, cellNumber := range []int{source, target} {
		pgtest.Exec(t, f.GetAdminDSN(cellNumber), "CREATE PUBLICATION downstream FOR TABLE organizations, projects, notes")
		pgtest.Exec(t, f.GetAdminDSN(cellNumber), "SELECT pg_create_logical_replication_slot('downstream', 'pgoutput')")
	}
	f.startReadyMove()
	f.execSQL(source, incrementSQL)
	f.finishMove()
	f.runMoveCommand("purge")

	// The first byte of a pgoutput message is its type: Origin, Insert, Update or Delete.
	const changeCountSQL = `SELECT has_origin, sum(change_count) FROM (
		SELECT bool_or(type = 'O') AS has_origin, count(*) FILTER (WHERE type IN ('I', 'U', 'D')) AS change_count
		FROM pg_logical_slot_peek_binary_changes('downstream', NULL, NULL, 'proto_version', '1', 'publication_names', 'downstream'), chr(get_byte(data, 0)) type
		GROUP BY xid::text) transactions WHERE change_count > 0 GROUP BY 1`
	f.requireRows(source, changeCountSQL, "(f,1)", "(t,4)")
	f.requireRows(target, "SELECT has_origin FROM ("+changeCountSQL+") counts", "(t)")
}
