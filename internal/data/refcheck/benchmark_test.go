package refcheck_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const benchmarkFile = `
root: {table: orgs, key: id}
default_columns: [org]
tables:
  roles: reference
  tickets: {parent: {column: project, table: projects}}
  ticket_labels: {parent: {column: ticket, table: tickets}}
references:
  - {from: ticket_labels, column: label, to: labels}`

// benchmarkSQL gives each of a number of tenants 20,201 rows, interleaved with the others'.
const benchmarkSQL = `
	CREATE TABLE roles AS SELECT n AS id, 'role ' || n AS name FROM generate_series(0, 9) n;
	CREATE TABLE orgs AS SELECT n AS id FROM generate_series(0, %[1]d - 1) n;
	CREATE TABLE projects AS SELECT n AS id, n %% %[1]d AS org FROM generate_series(0, 100 * %[1]d - 1) n;
	CREATE TABLE labels AS TABLE projects;
	CREATE TABLE tickets AS SELECT n AS id, n %% (100 * %[1]d) AS project, n / %[1]d %% 10 AS role, CASE WHEN n >= %[1]d THEN n - %[1]d END AS duplicate_of, repeat('x', 100) AS title
		FROM generate_series(0, 10000 * %[1]d - 1) n;
	CREATE TABLE ticket_labels AS SELECT id, id AS ticket, project AS label FROM tickets;
	ALTER TABLE roles ADD PRIMARY KEY (id); ALTER TABLE orgs ADD PRIMARY KEY (id); ALTER TABLE projects ADD PRIMARY KEY (id);
	ALTER TABLE labels ADD PRIMARY KEY (id); ALTER TABLE tickets ADD PRIMARY KEY (id); ALTER TABLE ticket_labels ADD PRIMARY KEY (id);
	ALTER TABLE tickets ADD FOREIGN KEY (role) REFERENCES roles, ADD FOREIGN KEY (duplicate_of) REFERENCES tickets;
	CREATE INDEX ON projects (org); CREATE INDEX ON labels (org); CREATE INDEX ON tickets (project); CREATE INDEX ON tickets (duplicate_of);
	CREATE INDEX ON ticket_labels (ticket); CREATE INDEX ON ticket_labels (label); ANALYZE`

func createCell(t testing.TB, name domain.CellName, tenancyFile, setUpSQL string) refcheck.Cell {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, setUpSQL)
	pgtest.Exec(t, dsn, "VACUUM")
	config, err := tenancy.Parse([]byte(tenancyFile))
	require.NoError(t, err)
	conn := pgtest.Connect(t, dsn)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	require.NoError(t, fence.Install(t.Context(), conn, schema, name))
	pool, err := pg.NewPool(dsn, pgtest.QueryValue[pg.Identity](t, dsn, "SELECT "+pg.IdentitySQL), 8, transfer.SetUpReadSession)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return refcheck.Cell{Name: name, Schema: schema, Pool: pool}
}

// BenchmarkCheckTenant checks the same tenant in cells of different sizes.
func BenchmarkCheckTenant(b *testing.B) {
	target := createCell(b, "target", benchmarkFile, fmt.Sprintf(benchmarkSQL, 0))
	for _, tenantCount := range []int{1, 10, 100, 1000} {
		b.Run(fmt.Sprintf("tenants=%d", tenantCount), func(b *testing.B) {
			checker := &refcheck.Checker{Tenant: "0", Source: createCell(b, "source", benchmarkFile, fmt.Sprintf(benchmarkSQL, tenantCount)), Target: target,
				Limiter: func(_ context.Context, read func() error) error { return read() }}
			for b.Loop() {
				violations, err := checker.CheckTenant(b.Context())
				require.NoError(b, err)
				require.Empty(b, violations)
			}
		})
	}
}
