package preflight

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestSchemaProblems(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		scenario
		expected []string
	}{
		"unclassified table": {scenario{ddl: `CREATE TABLE stray (x int)`}, []string{"table public.stray on cell cell-1 has no tenancy rule"}},
		"schema difference":  {scenario{ddl: `CREATE TABLE t (org int)`, sourceSQL: `ALTER TABLE t ADD x int`}, []string{"column x is missing on the target"}},
		"missing tenant":     {scenario{sourceSQL: `DELETE FROM orgs WHERE id = 1`}, []string{`no row with id = "1"`}},
		"large objects": {scenario{ddl: `CREATE EXTENSION lo; CREATE TABLE t (org int, a oid, b lo[])`},
			[]string{"column a of table public.t on cell cell-1 can reference large objects", "column b"}},
		"replica trigger": {scenario{ddl: `CREATE TABLE t (org int);
			CREATE TRIGGER audit BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger(); ALTER TABLE t ENABLE ALWAYS TRIGGER audit`},
			[]string{"trigger audit of table public.t on cell cell-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireBlockers(t, runPlan(t, testCase.createRequest(t)), testCase.expected...)
		})
	}
}

func TestMissingFence(t *testing.T) {
	t.Parallel()
	request := scenario{}.createRequest(t)
	pgtest.Exec(t, request.Target, `DROP SCHEMA cellshift CASCADE`)
	requireBlockers(t, runPlan(t, request), "cell cell-2: ")
}

func TestVersionAndEncoding(t *testing.T) {
	t.Parallel()
	installations := pginstall.ListInstallations()
	slices.SortFunc(installations, func(left, right pginstall.Installation) int { return left.MajorVersion - right.MajorVersion })
	if len(installations) < 2 {
		t.Skip("needs two major versions of PostgreSQL")
	}
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}"))
	require.NoError(t, err)
	createServerCell := func(installation pginstall.Installation, encoding string) (domain.DSN, *tenancy.Schema) {
		database := pgtest.NewServer(t, pgtest.Options{BinDirectory: installation.BinDirectory}).NewDatabase(t)
		pgtest.Exec(t, database.AdminDSN, "CREATE DATABASE encoded TEMPLATE template0 LOCALE 'C' ENCODING "+encoding)
		dsn := domain.DSN(strings.Replace(string(database.AdminDSN), "/"+database.Name, "/encoded", 1))
		pgtest.Exec(t, dsn, "CREATE TABLE orgs (id int PRIMARY KEY); INSERT INTO orgs VALUES (1)")
		return dsn, installFence(t, config, "cell", dsn)
	}
	request := testRequest{Request: Request{Tenant: "1", SourceName: "newer", TargetName: "older"}}
	request.Source, request.SourceSchema = createServerCell(installations[len(installations)-1], "UTF8")
	request.Target, request.TargetSchema = createServerCell(installations[0], "LATIN1")
	requireBlockers(t, runPlan(t, request), "which is older than PostgreSQL", "cell older has encoding LATIN1")
}

func TestCheckCell(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"wal_level": "replica", "max_connections": "100"}}).NewDatabase(t)
	problems, err := CheckCell(t.Context(), pgtest.Connect(t, database.AppDSN))
	require.NoError(t, err)
	for _, remedy := range []string{"SET wal_level = logical", "SET max_connections = 300", "ALTER ROLE app REPLICATION", "GRANT pg_read_all_stats TO app",
		"GRANT EXECUTE ON FUNCTION pg_replication_origin_create, ",
		"GRANT SET ON PARAMETER session_replication_role TO app", "GRANT SET ON PARAMETER deadlock_timeout TO app"} {
		require.Contains(t, fmt.Sprint(problems), remedy)
	}
}

func TestSizesAndAdvisories(t *testing.T) {
	t.Parallel()
	request := scenario{
		ddl: `CREATE TABLE projects (id int PRIMARY KEY, org int REFERENCES orgs, forked_from int REFERENCES projects); CREATE INDEX ON projects (org);
			CREATE TABLE notes (id int PRIMARY KEY, project int REFERENCES projects)`,
		rules: `notes: {parent: {column: project, table: projects}}`,
		sourceSQL: `INSERT INTO projects SELECT g, 2 FROM generate_series(3, 500) g; INSERT INTO projects VALUES (1, 1, NULL), (2, 2, 3);
			INSERT INTO notes SELECT g, 1 + g % 2 FROM generate_series(1, 60000) g; ANALYZE`,
	}.createRequest(t)
	request.Thorough = true
	plan := runPlan(t, request)
	requireBlockers(t, plan)
	rowCounts := map[string]int64{}
	for _, table := range plan.Tables {
		rowCounts[table.Table] = table.Rows
	}
	require.EqualValues(t, 1, rowCounts["public.projects"])
	require.InEpsilon(t, 30000, rowCounts["public.notes"], 0.4, "the planner's estimate for one project of 500 is 120")
	require.Positive(t, plan.Bytes)

	var advisories []string
	for _, found := range plan.Problems {
		if found.Check != "settings" {
			advisories = append(advisories, found.Description+"; "+found.Remedy)
		}
	}
	require.Len(t, advisories, 2)
	for _, expected := range []string{`CREATE INDEX CONCURRENTLY ON public.notes ("project")`, `CREATE INDEX CONCURRENTLY ON public.projects ("forked_from")`} {
		require.Contains(t, strings.Join(advisories, "\n"), expected)
	}
}
