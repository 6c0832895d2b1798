package changelog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// bulkRowCount changes exceed maxStreamedBytes.
const bulkRowCount = 260_000

// beginBulkWrite inserts rowCount items from firstID in a transaction that it leaves open. It returns when the reader has passed them.
func (f *consumerFixture) beginBulkWrite(firstID, rowCount int) *pgx.Conn {
	conn := pgtest.Connect(f.t, f.database.AppDSN)
	f.executeSQL(conn, fmt.Sprintf("BEGIN; INSERT INTO items SELECT %d + number, 1 FROM generate_series(0, %d) number", firstID, rowCount-1))
	<-f.reader.markers.requestMarker().arrived
	return conn
}

func (f *consumerFixture) executeSQL(conn *pgx.Conn, sql string) {
	_, err := conn.Exec(f.t.Context(), sql)
	require.NoError(f.t, err)
}

// runRoundsUntilComplete is runRound until the copied items have been compared with the source's.
func (f *consumerFixture) runRoundsUntilComplete() {
	for isComplete := false; !isComplete; {
		isComplete = f.runRound()
	}
}

// The lock of the spool stands for the time that spooling a bulk write takes.
func TestBulkWriteDelaysNoOtherTenant(t *testing.T) {
	t.Parallel()
	f, ctx := newConsumerFixture(t), t.Context()
	otherLease := fence.Lease{Tenant: "2", Epoch: 1, Generation: 1}
	require.NoError(t, fence.Register(ctx, f.source, []fence.Status{{Tenant: otherLease.Tenant, State: fence.StateActive, Epoch: 1}}))
	require.NoError(t, fence.BeginExport(ctx, f.source, otherLease))
	other, err := f.reader.Attach(otherLease)
	require.NoError(t, err)
	defer other.RequestLowLatency()()

	const rowCount = 2 * bulkRowCount // These exceed maxBufferedBytes too.
	writer := f.beginBulkWrite(0, rowCount)
	require.True(t, f.runRound())
	require.Empty(t, f.copiedItems)
	func() {
		f.reader.spoolMutex.Lock()
		defer f.reader.spoolMutex.Unlock()
		f.executeSQL(writer, "COMMIT")
		f.executeSQL(writer, "INSERT INTO items VALUES (-1, 2)")
		timeoutContext, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		batch, err := other.TakeBatch(timeoutContext, f.snapshots)
		require.NoError(t, err)
		batch.Snapshot.Close()
		require.Len(t, batch.Changes, 1)
		require.True(t, batch.IsComplete())

		f.executeSQL(writer, "DELETE FROM items WHERE id = -1")
		require.False(t, f.runRound(), "the bulk write is not in the spool yet")
		require.NoError(t, f.reader.recordPosition(ctx))
	}()
	f.runRoundsUntilComplete()
	require.Len(t, f.copiedItems, rowCount)
	require.Equal(t, []int{rowCount}, slices.Collect(maps.Values(f.backlog.GetReceivedCounts())))
	require.NoError(t, f.sealAfter(f.runFinalRound))
}

func TestStreamedTransactionSurvivesRestartsOfTheReader(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	restartReader := func() {
		<-f.reader.markers.requestMarker().arrived
		require.NoError(t, f.reader.recordPosition(t.Context()))
		f.reader.Close()
		f.openReader()
		require.NoError(t, f.startGeneration())
	}
	writer := f.beginBulkWrite(0, bulkRowCount)
	restartReader()
	f.executeSQL(writer, "INSERT INTO items VALUES (-1, 1)")
	blocker := pgtest.Connect(t, f.database.AdminDSN)
	f.executeSQL(blocker, "BEGIN; LOCK cellshift.spooled_change IN SHARE MODE")
	f.executeSQL(writer, "COMMIT")
	// The slot must not pass a commit whose changes are only in a file.
	restartReader()
	f.executeSQL(blocker, "ROLLBACK")
	f.runRoundsUntilComplete()
	require.Len(t, f.copiedItems, bulkRowCount+1)
}

func TestRollbackDiscardsOnlyAWholeStreamedTransaction(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	const rowCount = 50_000 // The server streams these, and the reader keeps them in memory.
	aborted, committed := f.beginBulkWrite(0, rowCount), f.beginBulkWrite(rowCount, rowCount)
	f.executeSQL(aborted, "ROLLBACK")
	f.executeSQL(committed, fmt.Sprintf("SAVEPOINT part; INSERT INTO items SELECT -number, 1 FROM generate_series(1, %d) number", rowCount))
	<-f.reader.markers.requestMarker().arrived
	f.executeSQL(committed, "ROLLBACK TO part; COMMIT")
	batch, items := f.takeBatch(false)
	require.True(t, batch.IsComplete())
	f.applyBatch(batch, items, nil)
	require.Len(t, f.copiedItems, rowCount)
	for change := range batch.Changes {
		require.NotEqual(t, NewKey("0"), change.Key)
	}
}

// The padding makes the server stream every write. From PostgreSQL 16, it streams the markers too.
func TestStreamedTransactionsLoseNoChangeUnderRandomInterleavings(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	f.executeSQL(f.source, `CREATE FUNCTION public.add_padding() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN PERFORM pg_logical_emit_message(true, 'padding', repeat('x', 66000)); RETURN NULL; END $$;
		CREATE TRIGGER add_padding AFTER INSERT OR DELETE ON public.items EXECUTE FUNCTION public.add_padding()`)
	f.executeSQL(f.source, `DO $$ DECLARE setting record; BEGIN
		FOR setting IN SELECT * FROM (VALUES ('logical_decoding_work_mem', '64kB'), ('debug_logical_replication_streaming', 'immediate')) settings(name, value)
			WHERE current_setting(name, true) IS NOT NULL
		LOOP EXECUTE format('ALTER DATABASE %I SET %I = %L', current_database(), setting.name, setting.value); END LOOP; END $$`)
	f.reader.Close()
	f.openReader()
	require.NoError(t, f.startGeneration())
	f.checkRandomInterleavings(1)
	require.Positive(t, pgtest.QueryValue[int](t, f.database.AdminDSN, "SELECT stream_txns FROM pg_stat_replication_slots"))
}
