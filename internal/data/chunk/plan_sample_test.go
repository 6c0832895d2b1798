package chunk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A page of this table has more than samplesPerChunk rows. A sample of that many rows per chunk is empty in 1.5% of the plans.
func TestEveryPlanDividesATableOfNarrowRows(t *testing.T) {
	t.Parallel()
	side, pool := createTable(t, `CREATE TABLE item (id int PRIMARY KEY, org int NOT NULL); INSERT INTO item SELECT i, 1 FROM generate_series(1, 8000) i`)
	for range 100 {
		ranges, _, err := PlanRanges(t.Context(), pool, side, 64<<10)
		require.NoError(t, err)
		require.Len(t, ranges, 5)
	}
}
