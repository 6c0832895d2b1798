// Package movertest gives the tests of the mover's packages two fenced cells on the package's shared server.
package movertest

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	rootTableSQL = "CREATE TABLE org (id bigint PRIMARY KEY);"
	tenancyFile  = "root: {table: public.org, key: id}\ndefault_columns: [org_id]\n"
	poolSize     = 4
)

// Lease is that of the move which NewSource and NewTarget begin.
var Lease = fence.Lease{Tenant: "1", Epoch: 1, Generation: 1}

// Cell is a fenced database whose root table is org, and whose other tables have the column org_id.
type Cell struct {
	pgtest.Database
	Conn   *pgx.Conn
	Pool   *pg.Pool
	Schema *tenancy.Schema
}

// Definition describes a cell.
type Definition struct {
	// Database must be empty. Script runs in it before the fence is installed.
	Database pgtest.Database
	Script   string
	// TenancyEntries are appended to the tenancy file.
	TenancyEntries string
}

// NewSource is Definition.NewSource on the shared server.
func NewSource(t testing.TB, script string) *Cell {
	t.Helper()
	return Definition{Database: pgtest.NewDatabase(t), Script: script}.NewSource(t)
}

// NewTarget is Definition.NewTarget on the shared server.
func NewTarget(t testing.TB, script string) *Cell {
	t.Helper()
	return Definition{Database: pgtest.NewDatabase(t), Script: script}.NewTarget(t)
}

// NewSource installs the fence, and begins the export of Lease.
func (definition Definition) NewSource(t testing.TB) *Cell {
	t.Helper()
	cell := definition.newCell(t, "source", fence.Status{Tenant: Lease.Tenant, State: fence.StateActive, Epoch: Lease.Epoch})
	require.NoError(t, fence.BeginExport(t.Context(), cell.Conn, Lease))
	return cell
}

// NewTarget installs the fence, and begins the import of Lease.
func (definition Definition) NewTarget(t testing.TB) *Cell {
	t.Helper()
	cell := definition.newCell(t, "target", fence.Status{Tenant: Lease.Tenant, State: fence.StateForeign, Epoch: Lease.Epoch, Owner: "source"})
	_, err := fence.BeginImport(t.Context(), cell.Conn, Lease)
	require.NoError(t, err)
	return cell
}

func (definition Definition) newCell(t testing.TB, name domain.CellName, status fence.Status) *Cell {
	t.Helper()
	ctx, cell := t.Context(), &Cell{Database: definition.Database}
	pgtest.Exec(t, cell.AppDSN, rootTableSQL+definition.Script)
	config, err := tenancy.Parse([]byte(tenancyFile + definition.TenancyEntries))
	require.NoError(t, err)
	cell.Conn, err = pg.Connect(ctx, cell.AdminDSN)
	require.NoError(t, err)
	t.Cleanup(func() { pg.Close(cell.Conn) })
	cell.Schema, err = tenancy.LoadSchema(ctx, cell.Conn, config)
	require.NoError(t, err)
	require.NoError(t, fence.Install(ctx, cell.Conn, cell.Schema, name))
	require.NoError(t, fence.Register(ctx, cell.Conn, []fence.Status{status}))
	identity, err := pg.GetIdentity(ctx, cell.Conn)
	require.NoError(t, err)
	cell.Pool, err = pg.NewPool(cell.AdminDSN, identity, poolSize, nil)
	require.NoError(t, err)
	t.Cleanup(cell.Pool.Close)
	return cell
}

// ExecAsMover runs sql in a transaction that the fence exempts.
func (cell *Cell) ExecAsMover(t testing.TB, sql string) {
	t.Helper()
	pgtest.Exec(t, cell.AdminDSN, fence.MoverTransactionSQL+sql)
}
