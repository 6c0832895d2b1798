package heapscan

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	rowCount = 20_000
	// chunkBytes gives a range about 500 rows.
	chunkBytes = 128 << 10

	tableSQL = "INSERT INTO org VALUES (1); CREATE TABLE item (id int PRIMARY KEY, org_id bigint NOT NULL, body text);"
	rowsSQL  = "INSERT INTO item SELECT g, 1, repeat('x', 200) FROM generate_series(1, 20000) g; ANALYZE item"
)

// fixture has the tenant's items on the source, in the order of their keys.
type fixture struct {
	t              *testing.T
	source, target *movertest.Cell
	applier        *transfer.Applier
	table          Table
	spooled        []changelog.Change
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{t: t, source: movertest.NewSource(t, tableSQL+rowsSQL), target: movertest.NewTarget(t, tableSQL)}
	openPool := func(cell *movertest.Cell, setUp func(context.Context, *pgx.Conn) error) *pg.Pool {
		identity, err := pg.GetIdentity(t.Context(), cell.Conn)
		require.NoError(t, err)
		pool, err := pg.NewPool(cell.AdminDSN, identity, 4, setUp)
		require.NoError(t, err)
		t.Cleanup(pool.Close)
		return pool
	}
	f.applier = &transfer.Applier{
		Catalog: transfer.NewCatalog(f.source.Schema, f.target.Schema, movertest.Lease.Tenant), Lease: movertest.Lease,
		Source: openPool(f.source, transfer.SetUpReadSession), Target: openPool(f.target, fence.EnableMoverSession),
		Spool: func(_ context.Context, changes []changelog.Change) error {
			f.spooled = append(f.spooled, changes...)
			return nil
		},
	}
	require.NoError(t, f.applier.Prepare(t.Context()))
	for _, table := range f.applier.Catalog.Owned {
		if table.GetName() == "public.item" {
			f.table = Table{Table: table, RowCount: rowCount, ChunkBytes: chunkBytes, KeyRanges: []transfer.Range{{Upper: []string{"10000"}}, {Lower: []string{"10000"}}}}
		}
	}
	return f
}

func (f *fixture) requireEqualRows() {
	f.t.Helper()
	const digestSQL = "SELECT concat(count(*), ' ', sum(hashtextextended(item::text, 0))) FROM item"
	require.Equal(f.t, pgtest.QueryValue[string](f.t, f.source.AdminDSN, digestSQL), pgtest.QueryValue[string](f.t, f.target.AdminDSN, digestSQL))
}

func getKeys(values ...string) (keys []changelog.Key) {
	for _, value := range values {
		keys = append(keys, changelog.NewKey(value))
	}
	return keys
}
