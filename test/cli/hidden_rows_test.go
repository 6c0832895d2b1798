package cli_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestStatusNamesUnguardedWriters(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", "acme", "--phase", "ready")
	const writeSQL = "UPDATE notes SET body = 'new' WHERE organization_id = 'acme'"
	pgtest.Exec(t, cluster.GetTenantDSN(1, "acme"), writeSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), "SELECT cellshift.check_owner('acme'); "+writeSQL+"; UPDATE notes SET body = 'last' WHERE organization_id = 'acme'")
	// An UPDATE that waits for a round's deletion of its rows matches none, and so fires no trigger.
	cluster.WaitUntil(func(context.Context) error {
		if !pgtest.QueryValue[bool](t, cluster.GetAppDSN(2), "SELECT bool_and(body = 'last') FROM notes WHERE organization_id = 'acme'") {
			return errors.New("the target lacks the last write")
		}
		return nil
	})
	_, err := pgtest.Connect(t, cluster.GetAppDSN(2)).Exec(t.Context(), "SET application_name = 'queue'; COMMIT; "+writeSQL)
	require.ErrorContains(t, err, "does not own")
	move := cluster.WaitForMove("acme", func(move *cellshiftv1.Move) bool { return len(move.GetWarnings()) > 0 })
	require.Len(t, move.GetWarnings(), 1)
	require.Regexp(t, `cell cell-2 refused .* application "queue".*hide_unowned`, move.GetWarnings()[0])

	_, err = pgtest.Connect(t, cluster.GetAppDSN(1)).Exec(t.Context(), "SET application_name = 'report'; "+writeSQL)
	require.NoError(t, err)
	cluster.WaitForMove("acme", func(move *cellshiftv1.Move) bool { return len(move.GetWarnings()) > 1 })
	require.Regexp(t, `"report".* on cell cell-1 without the guard`, cluster.MustRun("move", "status", "acme"))
}

func TestCellWideJobsSkipHiddenRows(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const (
		tenantsSQL  = "SELECT coalesce(string_agg(DISTINCT organization_id, ' '), '') FROM notes WHERE organization_id IN ('acme', 'globex')"
		securitySQL = "SELECT concat(relrowsecurity, relforcerowsecurity, (SELECT count(*) FROM pg_policy)) FROM pg_class WHERE relname = 'notes'"
	)
	applyRule := func(rule string) []string {
		return []string{"tenancy", "apply", cluster.WriteTenancyFile("tenancy.yaml", tenancyFile+"tables: {notes: "+rule+"}")}
	}
	source, target := cluster.GetAppDSN(1), cluster.GetAppDSN(2)
	requireFailure(t, cluster, "hide_unowned and a parent rule", applyRule("{parent: {column: organization_id, table: organizations}, hide_unowned: true}")...)
	cluster.MustRun(applyRule("{hide_unowned: true}")...)
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--wait")
	cluster.MustRun("move", "start", "globex", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", "globex", "--phase", "ready")
	require.Equal(t, "globex", pgtest.QueryValue[string](t, source, tenantsSQL))
	require.Equal(t, "acme", pgtest.QueryValue[string](t, target, tenantsSQL))
	for _, dsn := range []domain.DSN{source, target} {
		pgtest.Exec(t, dsn, "UPDATE notes SET body = 'done' WHERE id IN (SELECT id FROM notes FOR UPDATE SKIP LOCKED)")
	}

	// A transaction that passed its guard still reads its rows after the seal, and cannot write them.
	stale := pgtest.Connect(t, source)
	_, err := stale.Exec(t.Context(), "BEGIN; SELECT cellshift.check_owner('globex')")
	require.NoError(t, err)
	cluster.MustRun("move", "cutover", "globex")
	_, err = stale.Exec(t.Context(), "UPDATE notes SET body = 'lost' WHERE organization_id = 'globex'")
	require.ErrorContains(t, err, "does not own tenant globex")
	require.NoError(t, stale.Close(t.Context()))
	require.Equal(t, "acme globex", pgtest.QueryValue[string](t, target, tenantsSQL+" AND body = 'done'"))

	output, exitCode := runMigration(t, cluster, `run_sql "ALTER TABLE notes ADD title text; UPDATE notes SET title = body; ALTER TABLE notes ALTER title SET NOT NULL"`)
	require.Zero(t, exitCode, output)
	for _, tenant := range []string{"acme", "globex"} {
		cluster.MustRun("move", "purge", tenant)
	}

	// The policy that allows everything must not void one that the application adds and forces.
	pgtest.Exec(t, target, "ALTER TABLE notes FORCE ROW LEVEL SECURITY")
	pgtest.Exec(t, target, "CREATE POLICY only_acme ON notes USING (organization_id = 'acme')")
	require.Equal(t, "acme", pgtest.QueryValue[string](t, target, tenantsSQL))
	cluster.MustRun("cell", "remove", "cell-1", "--delete-routes")
	require.Equal(t, "ff0", pgtest.QueryValue[string](t, source, securitySQL))
	cluster.MustRun(applyRule("{column: organization_id}")...)
	require.Equal(t, "tt1", pgtest.QueryValue[string](t, target, securitySQL))
}
