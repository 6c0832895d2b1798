package privileges_test

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// shadowFunctionsSQL defines each built-in function again in a schema that precedes pg_catalog. The copy logs its caller, and fails.
const shadowFunctionsSQL = `CREATE SCHEMA shadow; GRANT USAGE ON SCHEMA shadow TO PUBLIC;
	DO $$ DECLARE built_in record; BEGIN
		FOR built_in IN SELECT proname, oidvectortypes(proargtypes) AS arguments, prorettype::regtype AS result FROM pg_proc
			WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT (proargtypes::oid[] || prorettype) && '{internal, cstring}'::regtype[]::oid[]
		LOOP
			BEGIN
				EXECUTE format('CREATE FUNCTION shadow.%I(%s) RETURNS %s LANGUAGE plpgsql AS %L', built_in.proname, built_in.arguments, built_in.result,
					format('BEGIN RAISE ''shadow of %s runs as %% in a session of %%.'', current_user, session_user; END', built_in.proname));
			EXCEPTION WHEN feature_not_supported OR invalid_function_definition THEN
			END;
		END LOOP; END $$;
	ALTER DATABASE app SET search_path = shadow, public, pg_catalog`

// An untrusted owner may define functions that no object calls, and the database's search_path.
func TestSearchPathLeadsToNoUntrustedFunction(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(`CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE account (id int PRIMARY KEY);
		CREATE TABLE project (id bigserial PRIMARY KEY, org_id int REFERENCES org, account_id int REFERENCES account ON DELETE SET NULL, name text CHECK (name <> ''));
		CREATE UNIQUE INDEX ON project (org_id, lower(name)); CREATE TABLE note (id int PRIMARY KEY, project_id bigint);
		CREATE MATERIALIZED VIEW project_count AS SELECT count(*) FROM project`)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO org VALUES (1), (2); INSERT INTO account VALUES (1);
		INSERT INTO project (org_id, account_id, name) VALUES (1, 1, 'a'), (2, 1, 'b'); INSERT INTO note VALUES (1, 1)`)
	cluster.ExecOnCells(shadowFunctionsSQL)
	cluster.RegisterCells(`root: {table: public.org, key: id}
default_columns: [org_id]
global_home: cell-1
tables: {account: global, note: {parent: {column: project_id, table: project}}}
trusted_owners: []`)

	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO note VALUES (2, 1), (3, 2); UPDATE project SET name = 'c' WHERE id = 1; DELETE FROM note WHERE id = 1")
	cluster.MustRun("move", "cutover", "1")
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
	pgtest.Exec(t, cluster.GetTenantDSN(1, "1"), "INSERT INTO project (org_id, name) VALUES (1, 'd'); INSERT INTO note VALUES (4, 1)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "DELETE FROM note WHERE id = 3; INSERT INTO org VALUES (3)")
	cluster.MustRun("move", "purge", "1")
	pgtest.Exec(t, cluster.GetAppDSN(1), "DELETE FROM account")
	waitForSQL(t, cluster, 2, "SELECT NOT EXISTS (SELECT FROM project WHERE account_id IS NOT NULL)")

	calls := regexp.MustCompile(`shadow of \w+ runs as \w.*`).FindAllString(cluster.ReadLog("cell-1")+cluster.ReadLog("cell-2"), -1)
	require.Empty(t, slices.Compact(calls))
	_, err := pgtest.Connect(t, cluster.GetAppDSN(1)).Exec(t.Context(), "SELECT lower('A')")
	require.ErrorContains(t, err, "shadow of lower runs as app")
}
