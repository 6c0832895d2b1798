package workload_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func seedCells(t *testing.T, options workload.Options) (*workload.Dataset, []domain.DSN) {
	t.Helper()
	options.TableCount = 10
	options.Neighbours = []workload.Neighbours{{TenantCount: 20, RowCount: 2 * options.MovingRowCount}, {TenantCount: 5, RowCount: 500}}
	dataset := workload.NewDataset(options)
	cells := []domain.DSN{pgtest.NewDatabase(t).AppDSN, pgtest.NewDatabase(t).AppDSN}
	require.NoError(t, dataset.Seed(t.Context(), cells))
	return dataset, cells
}

func startTraffic(t *testing.T, dataset *workload.Dataset, cells []domain.DSN) (*workload.Traffic, *workload.Group) {
	t.Helper()
	traffic, err := workload.NewTraffic(dataset, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, traffic.Stop()) })
	group, err := traffic.Start(t.Context(), workload.Clients{
		Tenants: slices.Concat(dataset.MovingTenants, dataset.Neighbours[1], dataset.Neighbours[0]),
		Access:  workload.AccessUnguarded, DSNs: cells, WritesPerSecond: 1000, ReadsPerSecond: 500, WriterCount: 4, LongWriterCount: 2,
	})
	require.NoError(t, err)
	return traffic, group
}

func waitForWrites(t *testing.T, group *workload.Group, count int64) {
	t.Helper()
	count += group.GetSummary().Writes.Count
	require.Eventually(t, func() bool { return group.GetSummary().Writes.Count >= count }, time.Minute, 20*time.Millisecond)
}

func checkTraffic(t *testing.T, traffic *workload.Traffic, cells []domain.DSN) *history.Report {
	t.Helper()
	report, err := traffic.Check(t.Context(), cells)
	require.NoError(t, err)
	return report
}

func TestTrafficWithoutFaultsIsCorrect(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]workload.Options{
		"default":      {MovingRowCount: 1000, MovingTenantCount: 2, ParentChurn: true},
		"shared":       {MovingRowCount: 1000, ParentChurn: true, SharedRows: true},
		"foreign keys": {MovingRowCount: 5000, ForeignKeys: true, UUIDKeys: true, ControlRowCount: 100},
		"native":       {MovingRowCount: 1000, NativeReplication: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dataset, cells := seedCells(t, options)
			traffic, group := startTraffic(t, dataset, cells)
			waitForWrites(t, group, 2000)
			report := checkTraffic(t, traffic, cells)
			require.NoError(t, report.GetError())
			require.Empty(t, group.GetSummary().ErrorCounts)
			require.Positive(t, group.GetSummary().Reads.Count)
			require.Positive(t, group.GetSummary().LongWriteCount)
			require.Greater(t, report.RowCount, int64(3000))
			require.Zero(t, report.ForeignRowCount)
		})
	}
}

func TestTerminatedSessionsViolateNothing(t *testing.T) {
	t.Parallel()
	dataset, cells := seedCells(t, workload.Options{MovingRowCount: 200})
	traffic, group := startTraffic(t, dataset, cells)
	traffic.Log.BeginOutage(0)
	for range 10 {
		waitForWrites(t, group, 100)
		pgtest.Exec(t, cells[0], `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
			WHERE datname = current_database() AND usename = current_user AND pid <> pg_backend_pid()`)
	}
	require.NoError(t, checkTraffic(t, traffic, cells).GetError())
	require.Positive(t, group.GetSummary().UnknownCount)
}

func TestCheckDetectsChangedRows(t *testing.T) {
	t.Parallel()
	const untouchedRow = "(SELECT min(id) FROM builds WHERE version = 0 AND number % 8 = 0)"
	for sql, expected := range map[string]history.ViolationKind{
		"UPDATE builds SET body = upper(body) WHERE id = " + untouchedRow:                 history.CorruptRow,
		"UPDATE notes SET attachment = NULL":                                              history.CorruptRow,
		"DELETE FROM memberships WHERE organization_id = 1":                               history.CorruptRow,
		"UPDATE memberships SET avatar_id = NULL":                                         history.CorruptRow,
		"DELETE FROM builds WHERE id = " + untouchedRow:                                   history.MissingRow,
		"UPDATE notes SET version = 0, checksum = 0, title = md5('0') WHERE number < 1e6": history.LostWrite,
	} {
		// Each seeding opens up to 40 connections, so the cases run one at a time.
		t.Run(string(expected), func(t *testing.T) {
			dataset, cells := seedCells(t, workload.Options{MovingRowCount: 3000, SharedRows: true})
			traffic, group := startTraffic(t, dataset, cells)
			waitForWrites(t, group, 300)
			group.Stop()
			pgtest.Exec(t, cells[0], sql)
			require.Positive(t, checkTraffic(t, traffic, cells).ViolationCounts[expected])
		})
	}
}

func TestCheckDetectsChangedReferences(t *testing.T) {
	t.Parallel()
	dataset, cells := seedCells(t, workload.Options{MovingRowCount: 5000, ForeignKeys: true, UUIDKeys: true})
	traffic, group := startTraffic(t, dataset, cells)
	waitForWrites(t, group, 500)
	group.Stop()
	require.Positive(t, pgtest.QueryValue[int64](t, cells[0], "SELECT count(issue_id) FROM notes WHERE number >= 1 << 30"), "inserted rows have references")
	require.Equal(t, "uuid", pgtest.QueryValue[string](t, cells[0], "SELECT pg_typeof(id)::text FROM builds LIMIT 1"))
	require.NoError(t, checkTraffic(t, traffic, cells).GetError())
	pgtest.Exec(t, cells[0], `
		UPDATE notes SET issue_id = NULL WHERE organization_id = 1 AND number = 0;
		UPDATE notes SET issue_id = (SELECT max(issue_id) FROM notes WHERE organization_id = 1) WHERE organization_id = 1 AND number IN (1, 2);
		UPDATE notes SET issue_id = (SELECT issue_id FROM notes WHERE organization_id = 2 AND number = 4) WHERE organization_id = 1 AND number = 4`)
	require.EqualValues(t, 4, checkTraffic(t, traffic, cells).ViolationCounts[history.CorruptRow])
}

func TestScheduleDelayGrowsWhileClientsAreBlocked(t *testing.T) {
	t.Parallel()
	dataset, cells := seedCells(t, workload.Options{MovingRowCount: 200})
	_, group := startTraffic(t, dataset, cells)
	group.Pause()
	require.Eventually(t, func() bool {
		writes, reads := group.GetScheduleDelays()
		return min(writes, reads) > 200*time.Millisecond
	}, time.Minute, 20*time.Millisecond)
	group.Stop()
	writes, reads := group.GetScheduleDelays()
	require.Zero(t, writes+reads)
}

func TestSeedHasTheDocumentedShape(t *testing.T) {
	t.Parallel()
	dataset, cells := seedCells(t, workload.Options{MovingRowCount: 20_000})
	rowCount := pgtest.QueryValue[int64](t, cells[0], "SELECT count(*) FROM notes")
	require.InDelta(t, 0.3*60_000, rowCount, 500)
	require.InEpsilon(t, workload.BytesPerRow, pgtest.QueryValue[int64](t, cells[0], "SELECT pg_total_relation_size('notes')")/rowCount, 0.05)
	require.Positive(t, pgtest.QueryValue[int64](t, cells[0], "SELECT pg_relation_size(reltoastrelid) FROM pg_class WHERE relname = 'notes'"))
	require.InDelta(t, 1000/3, pgtest.QueryValue[int64](t, cells[0], "SELECT count(*) FROM notes WHERE id BETWEEN 5001 AND 6000 AND organization_id = 1"),
		20, "the moving tenant's rows are interleaved with its neighbours'")
	for _, name := range dataset.GetTableNames()[1:] {
		require.True(t, pgtest.QueryValue[bool](t, cells[1], fmt.Sprintf("SELECT min(id) > 1e9 AND max(id) + 1 = nextval('%s_id_seq') FROM %[1]s", name)), name)
	}

	_, cells = seedCells(t, workload.Options{MovingRowCount: 10, CollidingIDs: true})
	require.EqualValues(t, 1, pgtest.QueryValue[int64](t, cells[1], "SELECT min(id) FROM notes"))
}
