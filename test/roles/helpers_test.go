// Package roles_test checks guarded_roles on a cluster: no session of a guarded role uses a tenant's table before it has named a tenant.
package roles_test

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const (
	schemaSQL = `
		CREATE TABLE account (id serial PRIMARY KEY, name text);
		CREATE TABLE queue (id serial PRIMARY KEY);
		CREATE TABLE org (id serial PRIMARY KEY);
		CREATE TABLE item (id bigserial PRIMARY KEY, org_id int NOT NULL REFERENCES org, account_id int REFERENCES account ON DELETE SET NULL, n int NOT NULL DEFAULT 0);
		CREATE VIEW item_view AS TABLE item;
		CREATE VIEW account_view AS TABLE account;
		CREATE PROCEDURE count_after_commit() LANGUAGE plpgsql AS 'BEGIN INSERT INTO queue DEFAULT VALUES; COMMIT; PERFORM FROM item; END'`
	rowsSQL = "INSERT INTO org SELECT generate_series(1, 2); SELECT setval('org_id_seq', 2); INSERT INTO item (org_id) VALUES (1), (1), (2)"
	// undeclaredFile has unguarded_roles, so that it does not get the tests' default.
	undeclaredFile = "root: {table: public.org, key: id}\ndefault_columns: [org_id]\nglobal_home: cell-1\ntables: {account: global, queue: local}\nunguarded_roles: [backup]\n"
	guardedFile    = undeclaredFile + "guarded_roles: [app]\n"
	countSQL       = "SELECT count(*) FROM item WHERE org_id = 1"
)

func startCluster(t *testing.T, options ...testcluster.Option) *testcluster.Cluster {
	t.Helper()
	t.Parallel()
	cluster := testcluster.Start(t, append(options, testcluster.WithSingleNodes())...)
	cluster.ExecOnCells(schemaSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), rowsSQL)
	return cluster
}

func startGuardedCluster(t *testing.T, options ...testcluster.Option) *testcluster.Cluster {
	t.Helper()
	cluster := startCluster(t, options...)
	cluster.RegisterCells(undeclaredFile)
	applyTenancy(cluster, guardedFile)
	return cluster
}

func applyTenancy(cluster *testcluster.Cluster, content string, flags ...string) string {
	result := cluster.Run(append([]string{"tenancy", "apply", cluster.WriteTenancyFile("tenancy.yaml", content)}, flags...)...)
	return result.Stdout + result.Stderr
}

// planMove returns the output of a plan that has a blocking problem.
func planMove(t *testing.T, cluster *testcluster.Cluster) string {
	t.Helper()
	result := cluster.Run("move", "plan", "1", "--to", "cell-2")
	require.NotZero(t, result.ExitCode, result.Stdout)
	return result.Stdout + result.Stderr
}

func execOnCellsAsAdmin(t *testing.T, cluster *testcluster.Cluster, sql string) {
	t.Helper()
	for index := range cluster.Cells {
		pgtest.Exec(t, cluster.GetAdminDSN(index+1), sql)
	}
}

// getCellDSN returns a router's DSN that names cell-1 and no tenant.
func getCellDSN(cluster *testcluster.Cluster) domain.DSN {
	return cluster.GetTenantDSN(1, "cell:cell-1")
}

func addOptions(dsn domain.DSN, options string) domain.DSN {
	return dsn + domain.DSN("&options="+strings.ReplaceAll(url.QueryEscape(options), "+", "%20"))
}

func execSQL(t *testing.T, conn *pgx.Conn, statements ...string) {
	t.Helper()
	for _, sql := range statements {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err, sql)
	}
}

// requireRefused sends sql in the simple protocol, and if it is one statement also in the extended one.
func requireRefused(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	errs := []error{conn.PgConn().Exec(t.Context(), sql).Close()}
	if !strings.Contains(sql, ";") && conn.PgConn().TxStatus() == 'I' {
		errs = append(errs, conn.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err)
	}
	for _, err := range errs {
		require.True(t, pg.HasCode(err, pgerrcode.InsufficientPrivilege), "%s: expected SQLSTATE 42501, got %v", sql, err)
	}
}

// waitForAccess waits until sql succeeds in a new session of dsn, or fails if not isAllowed.
func waitForAccess(cluster *testcluster.Cluster, dsn domain.DSN, sql string, isAllowed bool) {
	cluster.WaitUntil(func(ctx context.Context) error {
		conn, err := pgx.Connect(ctx, string(dsn))
		if err != nil {
			return err
		}
		defer pg.Close(conn)
		if _, err := conn.Exec(ctx, sql); isAllowed && err != nil || !isAllowed && !pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
			return fmt.Errorf("%s: expected success %t, got %w", sql, isAllowed, err)
		}
		return nil
	})
}
