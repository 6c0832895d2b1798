package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// countMoverHits returns how often the running mover has reached point.
func (f *fixture) countMoverHits(point failpoint.Name) int64 {
	for _, status := range f.ListFailpoints(moverName) {
		if status.Name == point {
			return status.Hits
		}
	}
	return 0
}

func TestRestartedJobResumesTheCopyOfAnImmutableTable(t *testing.T) {
	t.Parallel()
	const afterRange, beforeRefresh = "immutable/after-range", "shared/before-refresh"
	f := newFixture(t, application{
		schema: "CREATE TABLE blobs (id int PRIMARY KEY, digest text UNIQUE)", rules: "  blobs: {kind: shared, immutable: true}\n",
		sourceRows: "INSERT INTO blobs SELECT id, md5(id::text) FROM generate_series(1, 6000) id; ANALYZE blobs",
	})
	f.ArmFailpoint(moverName, "immutable/after-progress", "kill")
	f.startMove()
	f.WaitForExit(moverName)
	f.requireRows(target, "SELECT resume_key IS NOT NULL, is_complete FROM cellshift.shared_table_copy", "(t,f)")
	f.execThroughRouter("INSERT INTO blobs VALUES (0, 'first'), (7000, 'last')")
	f.StartAll()
	f.waitForPhase(cellshiftv1.Phase_PHASE_READY)
	require.Positive(t, f.countMoverHits(afterRange))
	require.Zero(t, f.countMoverHits(beforeRefresh))

	t.Log("a complete table is not read again")
	f.Kill(moverName)
	f.execThroughRouter("INSERT INTO blobs VALUES (-1, 'late')")
	f.StartAll()
	f.waitForRound()
	require.Zero(t, f.countMoverHits(afterRange))
	require.Zero(t, f.countMoverHits(beforeRefresh))
	f.finishMove()
	f.requireCopied("TABLE blobs")
}

func TestRewriteOfAnImmutableTableRepeatsItsCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: "CREATE TABLE blobs (id int PRIMARY KEY, size int)", rules: "  blobs: {kind: shared, immutable: true}\n", sourceRows: "INSERT INTO blobs VALUES (1, 1)",
	})
	f.startReadyMove()
	f.execSQL(source, "ALTER TABLE blobs ALTER size TYPE int USING size + 1")
	f.finishMove()
	f.requireRows(target, "TABLE blobs", "(1,2)")
}
