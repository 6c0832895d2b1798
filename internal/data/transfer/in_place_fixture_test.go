package transfer

import (
	"context"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// replication applies rounds from a source to one target.
type replication struct {
	*Applier
	t              testing.TB
	source, target *movertest.Cell

	mutex   sync.Mutex
	spooled changelog.Set
}

// newReplication has one connection to the target, so that its statistics can be flushed.
func newReplication(t testing.TB, source, target *movertest.Cell) *replication {
	t.Helper()
	openPool := func(dsn domain.DSN, conn *pgx.Conn, setUp func(context.Context, *pgx.Conn) error) *pg.Pool {
		identity, err := pg.GetIdentity(t.Context(), conn)
		require.NoError(t, err)
		pool, err := pg.NewPool(dsn, identity, 1, setUp)
		require.NoError(t, err)
		t.Cleanup(pool.Close)
		return pool
	}
	created := &replication{t: t, source: source, target: target, spooled: changelog.Set{}}
	created.Applier = &Applier{
		Catalog: NewCatalog(source.Schema, target.Schema, movertest.Lease.Tenant), Lease: movertest.Lease, MaxTransfers: 1,
		Source: openPool(source.AdminDSN, source.Conn, SetUpReadSession), Target: openPool(target.AdminDSN, target.Conn, fence.EnableMoverSession),
		Spool: func(_ context.Context, changes []changelog.Change) error {
			created.mutex.Lock()
			defer created.mutex.Unlock()
			for _, change := range changes {
				created.spooled.Add(change)
			}
			return nil
		},
	}
	require.NoError(t, created.Prepare(t.Context()))
	return created
}

func (replication *replication) getTable(name string) *Table {
	return replication.Catalog.ownedByName["public."+name]
}

// forceUpdates makes every table update in place, however few of its keys have changed.
func (replication *replication) forceUpdates() {
	for _, table := range replication.Catalog.Owned {
		table.cost.rowBytes.Store(minUrgentUpdatedBytes)
	}
}

// forbidUpdates makes every table delete and copy its rows.
func (replication *replication) forbidUpdates() {
	for _, table := range replication.Catalog.Owned {
		table.getRowFormat = func() *rowFormat { return nil }
	}
}

// keysByName has the keys of each table, by its unqualified name.
type keysByName map[string][]changelog.Key

// applyRound applies keys under a new snapshot.
func (replication *replication) applyRound(keys keysByName) error {
	ctx, changes := replication.t.Context(), changelog.Set{}
	for name, tableKeys := range keys {
		for _, key := range tableKeys {
			changes.Add(changelog.Change{Kind: changelog.KindRow, TableOID: replication.getTable(name).Source.OID, Key: key})
		}
	}
	snapshot, err := replication.source.Pool.ExportSnapshot(ctx)
	require.NoError(replication.t, err)
	defer snapshot.Close()
	for ; len(changes) > 0 && err == nil; changes, replication.spooled = replication.spooled, (changelog.Set{}) {
		owned, _ := replication.Catalog.GroupKeys(changes)
		err = replication.ReplaceKeys(ctx, snapshot.ID, "", owned)
	}
	return err
}

// listKeys returns all keys of the source's tables with names.
func (replication *replication) listKeys(names ...string) keysByName {
	keys := keysByName{}
	for _, name := range names {
		side := replication.getTable(name).Source
		found, err := collectKeys(replication.t.Context(), replication.source.Conn, "SELECT "+side.GetKeySQL(side.Key)+" "+side.getFromSQL("true"))
		require.NoError(replication.t, err)
		keys[name] = found
	}
	return keys
}

// writeCounts are the committed and the aborted writes of a table.
type writeCounts struct{ Inserted, Updated, HeapOnly, Deleted int }

func (replication *replication) getWriteCounts(name string) (counts writeCounts) {
	ctx := replication.t.Context()
	require.NoError(replication.t, replication.Target.Use(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, "SELECT pg_stat_force_next_flush()"); err != nil {
			return err
		}
		return conn.QueryRow(ctx, `SELECT sum(n_tup_ins)::int, sum(n_tup_upd)::int, sum(n_tup_hot_upd)::int, sum(n_tup_del)::int
			FROM pg_stat_user_tables WHERE coalesce(pg_partition_root(relid), relid) = $1::text::regclass`, "public."+name).
			Scan(&counts.Inserted, &counts.Updated, &counts.HeapOnly, &counts.Deleted)
	}))
	return counts
}

// queryRows returns the text of a query's rows on cell.
func queryRows(t testing.TB, cell *movertest.Cell, query string) []string {
	t.Helper()
	rows, _ := cell.Conn.Query(t.Context(), `SELECT selected::text COLLATE "C" FROM (`+query+") selected ORDER BY 1", pgx.QueryExecModeExec)
	texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	return texts
}
