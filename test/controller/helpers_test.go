// Package controller_test tests the controllers as real processes, with real cells.
package controller_test

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	schemaSQL = `
		CREATE TABLE organizations (id bigint PRIMARY KEY);
		CREATE TABLE notes (id bigserial PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations);
		CREATE INDEX ON notes (organization_id)`
	tenancyFile = "root: {table: public.organizations, key: id}\ndefault_columns: [organization_id]\n"
	tenantCount = 6
	// Tenant n has n times as many notes.
	noteCount = 100
)

// startCluster returns a cluster whose first cell owns the tenants 1 to tenantCount.
func startCluster(t *testing.T, options ...testcluster.Option) *testcluster.Cluster {
	c := testcluster.Start(t, options...)
	seedCells(t, c)
	c.RegisterCells(tenancyFile)
	return c
}

func seedCells(t *testing.T, c *testcluster.Cluster) {
	c.ExecOnCells(schemaSQL)
	pgtest.Exec(t, c.GetAppDSN(1), fmt.Sprintf(`
		INSERT INTO organizations SELECT generate_series(1, %d);
		INSERT INTO notes (organization_id) SELECT id FROM organizations, generate_series(1, id * %d)`, tenantCount, noteCount))
}

func withOneRouter(options *local.Options) { options.Routers = 1 }

// insertNote writes for a tenant directly on a cell.
func insertNote(ctx context.Context, dsn domain.DSN, tenant domain.TenantKey) error {
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	_, err = conn.Exec(ctx, `INSERT INTO public.notes (organization_id) VALUES ($1::text::bigint)`, tenant)
	return err
}

// requireOnlyOwner waits until owner accepts a tenant's writes, and checks that no other cell does.
func requireOnlyOwner(t *testing.T, c *testcluster.Cluster, tenant domain.TenantKey, owner int) {
	t.Helper()
	c.WaitUntil(func(ctx context.Context) error { return insertNote(ctx, c.GetAppDSN(owner), tenant) })
	require.Equal(t, string(c.GetCellName(owner)), c.GetRoute(tenant).GetCell())
	for number := 1; number <= len(c.Cells); number++ {
		if number != owner {
			require.Error(t, insertNote(t.Context(), c.GetAppDSN(number), tenant), "cell %d", number)
		}
	}
}

// waitForValue polls a query as the administrator until its text equals expected.
func waitForValue(t *testing.T, c *testcluster.Cluster, cellNumber int, query, expected string) {
	t.Helper()
	c.WaitUntil(func(context.Context) error {
		if actual := pgtest.QueryValue[string](t, c.GetAdminDSN(cellNumber), `SELECT coalesce((`+query+`)::text, '')`); actual != expected {
			return fmt.Errorf("%s is %q, expected %q", query, actual, expected)
		}
		return nil
	})
}

func waitForFenceState(t *testing.T, c *testcluster.Cluster, cellNumber int, tenant domain.TenantKey, expected string) {
	t.Helper()
	waitForValue(t, c, cellNumber, `SELECT state FROM cellshift.ownership WHERE tenant = `+pg.QuoteLiteral(tenant), expected)
}

func waitForReason(c *testcluster.Cluster, tenant domain.TenantKey, expected string) {
	c.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetWaitingFor() == expected })
}

func requireFailure(t *testing.T, c *testcluster.Cluster, expectedMessage string, arguments ...string) {
	t.Helper()
	result := c.Run(arguments...)
	require.Equal(t, 1, result.ExitCode, "%v: %s", arguments, result.Stdout)
	require.Contains(t, result.Stderr, expectedMessage)
}

func wipeController(t *testing.T, c *testcluster.Cluster, name string) {
	c.Kill(name)
	require.NoError(t, os.RemoveAll(c.GetDataDirectory(name)))
}
