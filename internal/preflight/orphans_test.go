package preflight

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const orphanTables = "CREATE TABLE projects (id int PRIMARY KEY, org int NOT NULL); CREATE TABLE parts (id serial PRIMARY KEY, kind text, project int, org_id int);"

func TestOrphansAreRefusedUntilTheyAreDeclared(t *testing.T) {
	t.Parallel()
	const parentRule, entry = "{parent: {column: project, table: projects}}", "- {from: public.parts, column: project, to: public.projects, dangling: true}"
	for name, current := range map[string]struct{ rules, expected string }{
		"parent":   {"parts: " + parentRule, "table public.parts has 3 rows whose parent in public.projects is absent, such as those with (project)=(7), (project)=(8)"},
		"fallback": {"parts: {any_of: [" + parentRule + ", {column: org_id}]}", "has 1 row whose parent in public.projects is absent, such as those with (project)=(8)"},
		"when":     {"parts: {parent: {column: project, table: projects}, when: {kind: [a]}}}\nreferences: [{from: parts, column: project, to: none, when: {kind: [b]}}]\n#", "has 2 rows"},
		"declared": {"parts: " + parentRule + "}\nreferences:\n  " + entry + "\n#", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := runPlan(t, scenario{ddl: orphanTables, rules: current.rules,
				sourceSQL: "INSERT INTO projects VALUES (1, 1), (2, 2); INSERT INTO parts (kind, project, org_id) VALUES ('a', 1, 1), ('a', 2, 2), ('a', 7, 2), ('b', 7, 2), ('a', 8, NULL)",
			}.createRequest(t))
			if current.expected == "" {
				requireBlockers(t, plan)
				return
			}
			requireBlockers(t, plan, current.expected)
			require.Contains(t, FormatDeclarations(plan.Problems), "dangling: true}")
		})
	}
}

func TestOrphanSearchCoversEachRangeAndIgnoresLaterOrphans(t *testing.T) {
	t.Parallel()
	for indexSQL, expectedRangeCount := range map[string]int{"CREATE INDEX ON parts (project)": 10, "": 1} {
		request := scenario{ddl: orphanTables + indexSQL + ";SELECT", rules: "parts: {parent: {column: project, table: projects}}",
			sourceSQL: "INSERT INTO parts (project) SELECT generate_series(105, 1, -1); ANALYZE parts",
		}.createRequest(t)
		pool := openPool(t, request.Source)
		defer pool.Close()
		search := refcheck.OrphanSearch{Cell: refcheck.Cell{Name: "cell-1", Schema: request.SourceSchema, Pool: pool}, RangeRowCount: 10,
			Limiter: func(_ context.Context, read func() error) error { return read() }}
		var descriptions []string
		rangeCount := 0
		require.NoError(t, search.SearchReference(t.Context(), search.ListReferences()[0], func(violation *refcheck.Violation) error {
			if violation == nil {
				rangeCount++
				return nil
			}
			descriptions = append(descriptions, violation.Description)
			// This resolves the orphans of the range, and adds one to the first range.
			pgtest.Exec(t, request.Source, `INSERT INTO projects SELECT project, 2 FROM parts WHERE project > 0 AND project NOT IN (SELECT id FROM projects)
				ORDER BY 1 LIMIT 11; INSERT INTO parts (project) SELECT -max(id) FROM parts`)
			return nil
		}))
		require.Equal(t, expectedRangeCount, rangeCount)
		require.Len(t, descriptions, 10)
		require.Equal(t, 105, pgtest.QueryValue[int](t, request.Source, "SELECT count(*) FROM projects"))
	}
}

func TestForeignKeyIsSearchedOnlyWithoutACurrentRecord(t *testing.T) {
	t.Parallel()
	request := scenario{ddl: orphanTables + "ALTER TABLE parts ADD FOREIGN KEY (project) REFERENCES projects", rules: "parts: {parent: {column: project, table: projects}}",
		sourceSQL: "INSERT INTO projects VALUES (1, 1); INSERT INTO parts (project) VALUES (1)",
	}.createRequest(t)
	pool := openPool(t, request.Source)
	defer pool.Close()
	readCount := 0
	search := refcheck.OrphanSearch{Cell: refcheck.Cell{Name: "cell-1", Schema: request.SourceSchema, Pool: pool},
		Limiter: func(_ context.Context, read func() error) error { readCount++; return read() }}
	requireCounts := func(expectedReadCount, expectedUnprovenCount int) {
		t.Helper()
		readCount = 0
		unproven, err := search.ProveForeignKeys(t.Context(), search.ListReferences())
		require.NoError(t, err)
		require.Len(t, unproven, expectedUnprovenCount)
		require.Equal(t, expectedReadCount, readCount)
	}
	requireCounts(1, 0)
	requireCounts(0, 0)

	t.Log("no search is recorded while a write in replica role is uncommitted")
	writer := pgtest.Connect(t, request.Source)
	require.NoError(t, writer.PgConn().Exec(t.Context(), `BEGIN; SET LOCAL session_replication_role = replica;
		INSERT INTO parts (project) VALUES (7); SELECT cellshift.record_replica_write()`).Close())
	requireCounts(1, 0)
	require.NoError(t, writer.PgConn().Exec(t.Context(), "COMMIT").Close())
	requireCounts(1, 1)
	requireBlockers(t, runPlan(t, request), "table public.parts has 1 row whose parent in public.projects is absent")

	pgtest.Exec(t, request.Source, "INSERT INTO projects VALUES (7, 2)")
	requireCounts(1, 0)
	requireCounts(0, 0)
}
