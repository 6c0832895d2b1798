package changelog

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestBulkChangesAreSpooledWithLittleWALAndNoneIsLost(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	changes := make([]Change, 2*spoolPageSize+2*bundleSize+7)
	for index := range changes {
		changes[index] = Change{Kind: KindRow, TableOID: uint32(index % 2), Key: NewKey(strconv.Itoa(index))} //nolint:gosec // 0 or 1.
	}
	start := pgtest.QueryValue[string](t, f.database.AdminDSN, "SELECT pg_current_wal_insert_lsn()::text")
	require.NoError(t, f.backlog.Spool(t.Context(), changes))
	require.Less(t, pgtest.QueryValue[int](t, f.database.AdminDSN, "SELECT (pg_current_wal_insert_lsn() - '"+start+"')::int"), 10*len(changes))

	applied := Set{}
	runRound := func(deferred Set) *Batch {
		batch, _ := f.takeBatch(false)
		require.LessOrEqual(t, len(batch.Changes), spoolPageSize+bundleSize)
		for change := range batch.Changes {
			if _, isDeferred := deferred[change]; !isDeferred {
				applied.Add(change)
			}
		}
		settlement := batch.PrepareSettlement(deferred)
		require.NoError(t, f.recordRound(settlement))
		require.NoError(t, settlement.Commit(t.Context()))
		return batch
	}
	for range 3 {
		require.False(t, runRound(Set{changes[0]: {}}).IsComplete())
	}
	require.Equal(t, len(changes)-1, len(applied)) //nolint:testifylint // Len would print the set.
	require.True(t, runRound(nil).IsComplete())
	require.Equal(t, len(changes), len(applied)) //nolint:testifylint // Len would print the set.
	require.NoError(t, f.sealAfter(f.runFinalRound))
}

// The reader spools the parts of a transaction as they arrive, however few it has received.
func TestPartsOfALargeTransactionAreBundled(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	pgtest.Exec(t, f.database.AppDSN, "INSERT INTO items SELECT generate_series(1, 20000), 1")
	f.spoolEntries()
	require.Equal(t, 20000/bundleSize, pgtest.QueryValue[int](t, f.database.AdminDSN, "SELECT count(*) FROM cellshift.spooled_change"))
	require.True(t, f.runRound())
	require.Len(t, f.copiedItems, 20000)
}
