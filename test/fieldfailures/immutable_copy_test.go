package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestCopyOfAnImmutableTableIsCompleteAfterItsMoverIsKilled(t *testing.T) {
	t.Parallel()
	const rowCount, countSQL = 6000, "SELECT count(*) FROM blobs"
	f := newFixture(t, application{
		schema: "CREATE TABLE blobs (id int PRIMARY KEY, digest text UNIQUE)", rules: "  blobs: {kind: shared, immutable: true}\n",
		sourceRows: "INSERT INTO blobs SELECT id, md5(id::text) FROM generate_series(1, 6000) id; ANALYZE blobs",
	})
	f.ArmFailpoint(moverName, "immutable/after-range", "kill")
	f.startMove()
	f.WaitForExit(moverName)
	copiedCount := pgtest.QueryValue[int](t, f.GetAdminDSN(target), countSQL)
	require.Positive(t, copiedCount)
	require.Less(t, copiedCount, rowCount)

	t.Log("rows arrive in the copied range and in the last one, and no log has them")
	f.waitForCondition(source, "NOT EXISTS (SELECT FROM pg_replication_slots WHERE active)")
	f.execThroughRouter("INSERT INTO blobs VALUES (0, 'first'), (7000, 'last')")
	pgtest.Exec(t, f.GetAdminDSN(source), "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	f.StartAll()
	f.waitForPhase(cellshiftv1.Phase_PHASE_READY)

	t.Log("the mover is killed before it has applied a row that follows the copy")
	f.suspendBeforeAttempt()
	f.execThroughRouter("INSERT INTO blobs VALUES (-1, 'late')")
	f.Restart(moverName)
	f.waitForCutover()
	f.requireCopied("TABLE blobs")
	require.Equal(t, rowCount+3, pgtest.QueryValue[int](t, f.GetAdminDSN(target), countSQL))
}
