package changelog

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const itemCount = 40

// consumerFixture replicates table items of tenant 1 into a map. The ledger's target is a real database.
type consumerFixture struct {
	t              *testing.T
	database       pgtest.Database
	source, target *pgx.Conn
	snapshots      *pg.Pool
	lease          fence.Lease
	reader         *Reader
	backlog        *Backlog
	// copiedItems maps the ID of each item to its revision.
	copiedItems map[int]int
}

func installFence(t *testing.T, database pgtest.Database, name domain.CellName) *pgx.Conn {
	pgtest.Exec(t, database.AppDSN, `CREATE TABLE organizations (id int PRIMARY KEY);
		CREATE TABLE items (id int PRIMARY KEY, organization_id int NOT NULL, revision int NOT NULL DEFAULT 0)`)
	config, err := tenancy.Parse([]byte("root: {table: organizations, key: id}\ndefault_columns: [organization_id]\n"))
	require.NoError(t, err)
	conn, err := pg.Connect(t.Context(), database.AdminDSN)
	require.NoError(t, err)
	t.Cleanup(func() { pg.Close(conn) })
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	require.NoError(t, fence.Install(t.Context(), conn, schema, name))
	return conn
}

func newConsumerFixture(t *testing.T) *consumerFixture {
	// The creation of a slot waits for the open transactions of the whole server.
	server := pgtest.NewServer(t, pgtest.Options{})
	f := &consumerFixture{t: t, database: server.NewDatabase(t), lease: fence.Lease{Tenant: "1", Epoch: 1}, copiedItems: map[int]int{}}
	f.database.AdminDSN += "&connect_timeout=60" // As for a shared server. A mover repeats a login that times out, and this fixture does not.
	f.source, f.target = installFence(t, f.database, "cell-1"), installFence(t, server.NewDatabase(t), "cell-2")
	require.NoError(t, fence.Register(t.Context(), f.source, []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1}}))
	identity, err := pg.GetIdentity(t.Context(), f.source)
	require.NoError(t, err)
	f.snapshots, err = pg.NewPool(f.database.AdminDSN, identity, 8, nil)
	require.NoError(t, err)
	t.Cleanup(f.snapshots.Close)
	f.openReader()
	t.Cleanup(func() { f.reader.Close() })
	require.NoError(t, f.startGeneration())
	return f
}

func (f *consumerFixture) openReader() {
	var err error
	f.reader, err = OpenReader(f.t.Context(), f.database.AdminDSN)
	require.NoError(f.t, err)
}

// startGeneration attaches a new consumer without detaching the old one, and returns the ledger's violation.
func (f *consumerFixture) startGeneration() (violation error) {
	ctx := f.t.Context()
	f.lease.Generation++
	require.NoError(f.t, fence.BeginExport(ctx, f.source, f.lease))
	_, err := fence.BeginImport(ctx, f.target, f.lease)
	require.NoError(f.t, err)
	f.backlog, err = f.reader.Attach(f.lease)
	require.NoError(f.t, err)
	f.t.Cleanup(f.backlog.RequestLowLatency()) // Only the test decides when an attached queue is spooled.
	opened, err := f.backlog.OpenCheckpoint(ctx, f.source, f.target, func() error { return nil })
	require.NoError(f.t, err)
	require.NoError(f.t, checkpoint.RecordVerifiedChunks(ctx, f.target, f.lease, nil))
	return opened.Violation
}

func (f *consumerFixture) writeItem(id int) {
	pgtest.Exec(f.t, f.database.AppDSN, getUpsertSQL(id))
}

func getUpsertSQL(id int) string {
	return fmt.Sprintf("INSERT INTO items VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET revision = items.revision + 1", id)
}

// takeBatch returns a batch and the items that its snapshot contains.
func (f *consumerFixture) takeBatch(isFrozen bool) (*Batch, map[int]int) {
	var batch *Batch
	var err error
	if isFrozen {
		batch, err = f.backlog.TakeFinalBatch(f.t.Context(), f.snapshots, fence.FreezeSignal{})
	} else {
		batch, err = f.backlog.TakeBatch(f.t.Context(), f.snapshots)
	}
	require.NoError(f.t, err)
	defer batch.Snapshot.Close()
	items := map[int]int{}
	var id, revision int
	require.NoError(f.t, batch.Snapshot.Use(f.t.Context(), func(conn *pgx.Conn) error {
		rows, _ := conn.Query(f.t.Context(), "SELECT id, revision FROM public.items")
		_, err := pgx.ForEachRow(rows, []any{&id, &revision}, func() error {
			items[id] = revision
			return nil
		})
		return err
	}))
	return batch, items
}

// applyBatch copies the items that the batch names, and requires that no other item differs after a complete one.
func (f *consumerFixture) applyBatch(batch *Batch, items map[int]int, deferred Set) {
	for change := range batch.Changes {
		id, err := strconv.Atoi(change.Key.GetValues()[0])
		require.NoError(f.t, err)
		revision, exists := items[id]
		switch _, isDeferred := deferred[change]; {
		case isDeferred:
		case exists:
			f.copiedItems[id] = revision
		default:
			delete(f.copiedItems, id)
		}
	}
	if batch.IsComplete() && len(deferred) == 0 {
		require.Equal(f.t, items, f.copiedItems)
	}
}

func (f *consumerFixture) recordRound(settlement *Settlement) error {
	return checkpoint.RecordApplied(f.t.Context(), f.target, f.lease, settlement.Round)
}

func (f *consumerFixture) runRound() (isComplete bool) {
	batch, items := f.takeBatch(false)
	f.applyBatch(batch, items, nil)
	settlement := batch.PrepareSettlement(nil)
	require.NoError(f.t, f.recordRound(settlement))
	require.NoError(f.t, settlement.Commit(f.t.Context()))
	return batch.IsComplete()
}

// spoolEntries returns when every change that is committed now has reached the spool, or has been settled.
func (f *consumerFixture) spoolEntries() {
	<-f.reader.markers.requestMarker().arrived
	require.NoError(f.t, f.reader.spoolQueues(f.t.Context(), 0))
}

// sealAfter freezes the tenant, and seals it with the round that getFinalRound returns.
func (f *consumerFixture) sealAfter(getFinalRound func() checkpoint.Round) error {
	ctx, tenant := f.t.Context(), f.lease.Tenant
	frozen, err := fence.Freeze(ctx, f.source, f.lease, 1, fence.FreezeOptions{LockTimeout: time.Minute, IdleTimeout: time.Minute})
	require.NoError(f.t, err)
	entry, err := fence.BeginAttempt(ctx, f.target, f.lease, 1, checkpoint.GetTargetEntrySQL(tenant))
	require.NoError(f.t, err)
	final, previous := getFinalRound(), checkpoint.TargetEntry(entry)
	require.NoError(f.t, fence.MarkDrainedAfter(ctx, f.target, f.lease, 1, time.Minute, nil, final.GetDrainSQL(tenant, previous)...))
	return checkpoint.ClassifyError(frozen.Seal(ctx, "cell-2", final.GetSealSQL(tenant, previous)))
}

func (f *consumerFixture) runFinalRound() checkpoint.Round {
	batch, items := f.takeBatch(true)
	require.True(f.t, batch.IsComplete())
	f.applyBatch(batch, items, nil)
	return batch.PrepareSettlement(nil).Round
}

// writeRandomly commits and rolls back transactions on the IDs from firstID, some of them across several rounds.
func writeRandomly(ctx context.Context, conn *pgx.Conn, random *rand.Rand, firstID int) error {
	for ctx.Err() == nil {
		sql := "BEGIN;"
		for range 1 + random.IntN(3) {
			id := firstID + random.IntN(itemCount)
			sql += []string{getUpsertSQL(id), getUpsertSQL(id), fmt.Sprint("DELETE FROM items WHERE id = ", id)}[random.IntN(3)] + ";"
		}
		sql += fmt.Sprintf("SELECT pg_sleep(%f);", []float64{0, 0, 0.001, 0.02}[random.IntN(4)]) + []string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(4)]
		if _, err := conn.Exec(context.WithoutCancel(ctx), sql); err != nil {
			return err
		}
	}
	return nil
}

// disturbConsumer may do one of the things that can happen between any two steps of a round. It reports whether the consumer was replaced.
func (f *consumerFixture) disturbConsumer(random *rand.Rand) (isReplaced bool) {
	switch choice := random.IntN(40); {
	case choice < 4:
		require.NoError(f.t, f.reader.spoolQueues(f.t.Context(), 0))
	case choice < 6:
		require.NoError(f.t, f.backlog.Spool(f.t.Context(), []Change{{Kind: KindRow, Key: NewKey(strconv.Itoa(random.IntN(itemCount)))}}))
	case choice < 8:
		require.NoError(f.t, f.reader.recordPosition(f.t.Context()))
	case choice < 11:
		previous := f.backlog
		switch choice {
		case 8:
			previous.Detach()
			require.NoError(f.t, f.reader.spoolQueues(f.t.Context(), maxEntryAge))
		case 9:
			f.reader.Close()
			f.openReader()
		}
		require.NoError(f.t, f.startGeneration())
		previous.Detach()
		return true
	}
	return false
}

// No interleaving of writers, spooling, deferral, takeovers and restarts may lose a change or violate the ledger.
func TestBacklogLosesNoChangeUnderRandomInterleavings(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newConsumerFixture(t).checkRandomInterleavings(seed)
		})
	}
}

func (f *consumerFixture) checkRandomInterleavings(seed uint64) {
	t, random := f.t, rand.New(rand.NewPCG(seed, 0))
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers errgroup.Group
	for index := range 3 {
		conn := pgtest.Connect(t, f.database.AppDSN)
		writers.Go(func() error {
			return writeRandomly(ctx, conn, rand.New(rand.NewPCG(seed, uint64(index+1))), index*itemCount)
		})
	}
	t.Cleanup(func() { require.NoError(t, writers.Wait()) })
	for range 300 {
		f.runDisturbedRound(random)
	}
	stopWriters()
	require.NoError(t, writers.Wait())
	f.spoolEntries()
	require.NoError(t, f.sealAfter(f.runFinalRound))
	require.NotEmpty(t, f.copiedItems)
}

func (f *consumerFixture) runDisturbedRound(random *rand.Rand) {
	batch, items := f.takeBatch(false)
	deferred := Set{}
	if changes := slices.Collect(maps.Keys(batch.Changes)); len(changes) > 0 && random.IntN(4) == 0 {
		deferred.Add(changes[0])
	}
	var settlement *Settlement
	steps := []func(){
		func() { f.applyBatch(batch, items, deferred) },
		func() { settlement = batch.PrepareSettlement(deferred) },
		func() {
			if settlement.ReleasesChanges() {
				require.NoError(f.t, f.recordRound(settlement))
			}
		},
		func() {
			if random.IntN(10) > 0 { // The final round of an aborted attempt is not settled.
				require.NoError(f.t, settlement.Commit(f.t.Context()))
			}
		},
	}
	for _, step := range steps {
		if f.disturbConsumer(random) {
			require.False(f.t, batch.IsComplete())
			require.ErrorIs(f.t, batch.PrepareSettlement(nil).Commit(f.t.Context()), ErrDetached)
			return
		}
		step()
	}
}

func TestReplacedConsumerCannotUseTheBacklog(t *testing.T) {
	t.Parallel()
	f, ctx := newConsumerFixture(t), t.Context()
	f.writeItem(1)
	staleLease, stale := f.lease, f.backlog
	staleBatch, _ := f.takeBatch(false)
	require.NoError(t, f.startGeneration())

	require.ErrorIs(t, staleBatch.PrepareSettlement(nil).Commit(ctx), ErrDetached)
	require.ErrorIs(t, stale.Spool(ctx, []Change{{Kind: KindRow, Key: NewKey("1")}}), ErrDetached)
	_, err := stale.TakeBatch(ctx, f.snapshots)
	require.ErrorIs(t, err, ErrDetached)
	_, err = f.reader.Attach(staleLease)
	require.ErrorIs(t, err, fence.ErrSuperseded)
	stale.Detach()
	require.NoError(t, f.reader.spoolQueues(ctx, maxEntryAge))

	f.writeItem(2)
	require.NoError(t, f.sealAfter(f.runFinalRound))
	require.Equal(t, map[int]int{1: 0, 2: 0}, f.copiedItems)
}

func TestLedgerRefusesIncompleteCopy(t *testing.T) {
	t.Parallel()
	f, ctx := newConsumerFixture(t), t.Context()
	dropRound := func() {
		batch, items := f.takeBatch(false)
		f.applyBatch(batch, items, nil)
		require.NoError(t, batch.PrepareSettlement(nil).Commit(ctx))
	}
	// The steps share the fixture. Each leaves a ledger that is valid.
	for _, isSpooled := range []bool{false, true} {
		f.writeItem(1)
		if isSpooled {
			f.spoolEntries()
		}
		dropRound()
		batch, _ := f.takeBatch(false)
		require.ErrorIs(t, f.recordRound(batch.PrepareSettlement(nil)), checkpoint.ErrViolated, "the round after a dropped one")
		require.ErrorIs(t, f.startGeneration(), checkpoint.ErrViolated, "a new run after a dropped round")
	}

	f.writeItem(2)
	dropRound()
	require.NoError(t, f.reader.RecordReleasedRounds(ctx))
	require.ErrorContains(t, f.sealAfter(func() checkpoint.Round {
		final := f.runFinalRound()
		final.Start = checkpoint.Position{} // The source's own record suffices.
		return final
	}), "the source has released round")
	require.NoError(t, checkpoint.Invalidate(ctx, f.target, f.lease))
	require.NoError(t, f.startGeneration())

	early := f.runFinalRound()
	f.writeItem(3)
	err := f.sealAfter(func() checkpoint.Round { return early })
	require.True(t, checkpoint.IsIncomplete(err), "a final round from before the freeze: %v", err)

	f.spoolEntries()
	_, err = f.source.Exec(ctx, "DELETE FROM cellshift.spooled_change")
	require.NoError(t, err)
	f.copiedItems[3] = 0
	require.ErrorContains(t, f.sealAfter(f.runFinalRound), "the spool has 0 changes, and the ledger has counted 1")
	require.ErrorIs(t, f.startGeneration(), checkpoint.ErrViolated)

	_, err = f.backlog.OpenCheckpoint(ctx, f.source, f.target, func() error { return nil })
	require.NoError(t, err)
	require.ErrorContains(t, f.sealAfter(f.runFinalRound), "no record that every chunk")

	require.NoError(t, f.startGeneration())
	require.NoError(t, f.sealAfter(f.runFinalRound))
}

func TestLedgerEndsWithItsExport(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	require.NoError(t, fence.EndExport(t.Context(), f.source, f.lease))
	f.writeItem(1)
	require.ErrorIs(t, f.startGeneration(), checkpoint.ErrViolated)
}

// Format version 2 has spooled changes and no ledger.
func TestSpoolWithoutLedgerIsCountedAndDrained(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	f.writeItem(1)
	f.writeItem(2)
	f.spoolEntries()
	for _, conn := range []*pgx.Conn{f.source, f.target} {
		_, err := conn.Exec(t.Context(), "DELETE FROM cellshift.source_ledger; DELETE FROM cellshift.target_ledger")
		require.NoError(t, err)
	}
	f.writeItem(3)
	f.spoolEntries()
	require.NoError(t, f.startGeneration())
	require.True(t, f.runRound())
	require.NoError(t, f.sealAfter(f.runFinalRound))
	require.Len(t, f.copiedItems, 3)
}

func TestBatchIsDelayedOnlyAfterAPageThatWasDeferredEntirely(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	changes := make([]Change, spoolPageSize+1)
	for index := range changes {
		changes[index] = Change{Kind: KindRow, TableOID: 1, Key: NewKey(strconv.Itoa(index))}
	}
	require.NoError(t, f.backlog.Spool(t.Context(), changes))
	deferred, _ := f.takeBatch(false)
	require.False(t, deferred.IsComplete())
	start := time.Now()
	require.NoError(t, deferred.PrepareSettlement(deferred.Changes).Commit(t.Context()))

	released, _ := f.takeBatch(false)
	require.GreaterOrEqual(t, released.takenAt.Sub(start), minDeferredPageDelay)
	settlement := released.PrepareSettlement(nil)
	require.NoError(t, f.recordRound(settlement))
	require.NoError(t, settlement.Commit(t.Context()))
	require.False(t, f.backlog.nextBatchAt.After(released.takenAt))
}

func TestChangesThatAreSpooledDuringTheirRoundAreAppliedOnce(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	for id := range 3 {
		f.writeItem(id)
	}
	batch, items := f.takeBatch(false)
	f.writeItem(0)
	f.spoolEntries()
	f.applyBatch(batch, items, nil)
	settlement := batch.PrepareSettlement(nil)
	require.NoError(t, f.recordRound(settlement))
	require.NoError(t, settlement.Commit(t.Context()))

	next, items := f.takeBatch(false)
	require.Len(t, next.Changes, 1, "only the write after the first snapshot remains")
	require.True(t, next.IsComplete())
	f.applyBatch(next, items, nil)
}

func TestBatchReportsSpoolWriteThatItsSuccessorWouldMeet(t *testing.T) {
	t.Parallel()
	f := newConsumerFixture(t)
	runRound := func() *Batch {
		batch, items := f.takeBatch(false)
		f.applyBatch(batch, items, nil)
		settlement := batch.PrepareSettlement(nil)
		require.NoError(t, f.recordRound(settlement))
		require.NoError(t, settlement.Commit(t.Context()))
		return batch
	}
	require.False(t, runRound().OverlapsSpooling())

	f.writeItem(1)
	<-f.reader.markers.requestMarker().arrived
	f.executeSQL(f.source, "BEGIN; LOCK cellshift.spooled_change IN EXCLUSIVE MODE")
	var spooling errgroup.Group
	spooling.Go(func() error { return f.reader.spoolQueues(t.Context(), 0) })
	for !pgtest.QueryValue[bool](t, f.database.AdminDSN, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'cellshift.spooled_change'::regclass AND NOT granted)") {
		require.NoError(t, pg.Sleep(t.Context(), 10*time.Millisecond))
	}
	overlapping := runRound()
	require.True(t, overlapping.IsComplete())
	require.True(t, overlapping.OverlapsSpooling())
	f.executeSQL(f.source, "ROLLBACK")
	require.NoError(t, spooling.Wait())
	require.True(t, overlapping.OverlapsSpooling())

	next := runRound()
	require.Len(t, next.Changes, 1, "the spool has the change that the overlapping round has applied")
	require.False(t, next.OverlapsSpooling())
}
