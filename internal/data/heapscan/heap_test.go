package heapscan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func TestLayoutHasTheLeavesInTheOrderOfTheirNames(t *testing.T) {
	cell := movertest.NewSource(t, `CREATE TABLE event (id int PRIMARY KEY, org_id bigint NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE event_b PARTITION OF event FOR VALUES FROM (0) TO (1000) PARTITION BY HASH (id);
		CREATE TABLE "event_B0" PARTITION OF event_b FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE event_a PARTITION OF event DEFAULT;
		INSERT INTO event SELECT generate_series(1, 500), 1`)
	layout, err := readLayout(t.Context(), cell.Pool, transfer.Side{Table: cell.Schema.GetTable(tenancy.TableName{Schema: "public", Name: "event"})})
	require.NoError(t, err)
	require.True(t, layout.isReadable)
	require.Equal(t, []string{`public."event_B0"`, "public.event_a"}, sliceutil.Map(layout.heaps, func(heap transfer.Heap) string { return heap.Name }))
	require.EqualValues(t, 3, layout.pageCount)
}

func TestGapsAreThePagesThatARecordLacks(t *testing.T) {
	heap, other := transfer.Heap{FileNode: 1<<31 + 5, PageCount: 100}, transfer.Heap{FileNode: 7}
	conn := pgtest.Connect(t, pgtest.NewDatabase(t).AdminDSN)
	listGaps := func(copied ...transfer.PageRange) []transfer.PageRange {
		var set PageSet
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT ARRAY(SELECT ARRAY[lower(pages), upper(pages)] FROM unnest("+FormatPages(copied)+") pages)").Scan(&set))
		return set.listGaps(heap)
	}
	require.Equal(t, []transfer.PageRange{{Heap: heap, End: transfer.NoEnd}}, listGaps())
	require.Equal(t, []transfer.PageRange{{Heap: heap, End: 10}, {Heap: heap, First: 30, End: 90}}, listGaps(
		transfer.PageRange{Heap: heap, First: 20, End: 30}, transfer.PageRange{Heap: other, End: transfer.NoEnd},
		transfer.PageRange{Heap: heap, First: 10, End: 20}, transfer.PageRange{Heap: heap, First: 90, End: transfer.NoEnd}))
}
