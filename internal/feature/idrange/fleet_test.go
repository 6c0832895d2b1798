package idrange

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange/idrangetest"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	// fenceDDL has what this package needs of the fence outside migrations.
	fenceDDL     = `CREATE SCHEMA cellshift; CREATE FUNCTION cellshift.execute_without_event_triggers(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';`
	rootDDL      = `CREATE TABLE orgs (id bigint PRIMARY KEY); INSERT INTO orgs VALUES (1);`
	tenancyRules = `
root: {table: orgs, key: id}
default_columns: [org_id]
unordered_sequences: [public.items_id_seq, public.serial2_id_seq, public.invoice, public.tiny_id_seq]
tables:
  plans: reference
  uploads: {parent: {column: model, table: items}}
`
)

// fleet is a set of databases with one schema.
type fleet struct {
	t     testing.TB
	store *idrangetest.Store
	cells map[domain.CellName]domain.DSN
	// registered has the cells for which assignIDRanges was called.
	registered map[domain.CellName]domain.DSN
}

func newFleet(t testing.TB, ddl string, names ...domain.CellName) *fleet {
	f := &fleet{t: t, store: &idrangetest.Store{}, cells: map[domain.CellName]domain.DSN{}, registered: map[domain.CellName]domain.DSN{}}
	for _, name := range names {
		f.addDatabase(name, pgtest.NewDatabase(t), ddl)
	}
	return f
}

func (f *fleet) addDatabase(name domain.CellName, database pgtest.Database, ddl string) {
	f.cells[name] = database.AdminDSN
	f.execSQL(name, fenceDDL+rootDDL+ddl)
}

func (f *fleet) execSQL(name domain.CellName, sql string) { pgtest.Exec(f.t, f.cells[name], sql) }

func (f *fleet) queryInteger(name domain.CellName, sql string) int64 {
	return pgtest.QueryValue[int64](f.t, f.cells[name], sql)
}

func (f *fleet) insertRow(name domain.CellName, table string) int64 {
	return f.queryInteger(name, fmt.Sprintf("INSERT INTO %s (org_id) VALUES (1) RETURNING id::int8", table))
}

func (f *fleet) loadSchema(name domain.CellName) *tenancy.Schema {
	config, err := tenancy.Parse([]byte(tenancyRules))
	require.NoError(f.t, err)
	conn := pgtest.Connect(f.t, f.cells[name])
	defer func() { require.NoError(f.t, conn.Close(context.Background())) }()
	schema, err := tenancy.LoadSchema(f.t.Context(), conn, config)
	require.NoError(f.t, err)
	return schema
}

func (f *fleet) assignIDRanges(names ...domain.CellName) {
	for _, name := range names {
		f.registered[name] = f.cells[name]
		require.NoError(f.t, AssignIDRanges(f.t.Context(), f.store, name, f.registered, f.loadSchema(name)))
	}
}

func (f *fleet) prepareMove(source, target domain.CellName) {
	require.NoError(f.t, PrepareMove(f.t.Context(), f.store, source, target, f.registered, f.loadSchema(source)))
}

// requireDisjointIDs inserts rows on every cell, and requires their IDs to be absent from all other cells.
func (f *fleet) requireDisjointIDs(table string, rowCount int) {
	inserted := map[domain.CellName][]string{}
	for name, dsn := range f.cells {
		inserted[name] = pgtest.QueryValue[[]string](f.t, dsn, fmt.Sprintf(
			`WITH r AS (INSERT INTO %s (org_id) SELECT 1 FROM generate_series(1, %d) RETURNING id) SELECT array_agg(id::text) FROM r`, table, rowCount))
	}
	for name, ids := range inserted {
		for other, dsn := range f.cells {
			if other != name {
				require.Zero(f.t, pgtest.QueryValue[int64](f.t, dsn, fmt.Sprintf(`SELECT count(*) FROM %s WHERE id::text = ANY ($1)`, table), ids),
					"IDs of %s that cell %s issued exist on cell %s", table, name, other)
			}
		}
	}
}
