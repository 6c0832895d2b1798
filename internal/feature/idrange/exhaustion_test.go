package idrange

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestExhaustedSequenceKeepsItsShare(t *testing.T) {
	t.Parallel()
	f := newFleet(t, `CREATE TABLE items (id smallserial PRIMARY KEY, org_id bigint); SELECT setval('items_id_seq', 30000)`, "a", "b")
	f.assignIDRanges("a", "b")
	var lastValue, previousValue int64 = 0, -1
	for lastValue != previousValue {
		previousValue, lastValue = lastValue, f.consumeShare("a", "items_id_seq")
		f.requireDisjointLimits("items_id_seq", "items_id_seq")
	}
	require.Greater(t, lastValue, int64(math.MaxInt16-minStepCount*maxIDRangeDivisor-1))
	conn := pgtest.Connect(t, f.cells["a"])
	_, err := conn.Exec(t.Context(), `SELECT nextval('items_id_seq')`)
	require.ErrorContains(t, err, "reached maximum value")
	isLow, err := HasLowReserve(t.Context(), conn)
	require.NoError(t, err)
	require.False(t, isLow)

	f.execSQL("a", `ALTER TABLE items ALTER id TYPE bigint; ALTER SEQUENCE items_id_seq AS bigint`)
	f.assignIDRanges("a")
	require.Greater(t, f.insertRow("a", "items"), lastValue)
}
