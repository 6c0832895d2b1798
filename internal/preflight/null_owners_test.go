package preflight

import (
	"testing"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestRowWithoutOwnerBlocksOnlyItsPossibleCreators(t *testing.T) {
	t.Parallel()
	const builtInSQL = "INSERT INTO drafts VALUES (1, NULL, 'template')"
	request := scenario{
		ddl:       "CREATE TABLE drafts (id int PRIMARY KEY, org int, name text, created_at timestamptz DEFAULT now())",
		sourceSQL: builtInSQL, targetSQL: builtInSQL,
	}.createRequest(t)
	revert := request
	revert.IsRevert = true

	pgtest.Exec(t, request.Source, "SELECT cellshift.check_owner('2'); INSERT INTO drafts VALUES (2)")
	requireBlockers(t, runPlan(t, request))

	pgtest.Exec(t, request.Source, "INSERT INTO drafts VALUES (3)")
	requireBlockers(t, runPlan(t, request), "such as (id)=(3)")
	requireBlockers(t, runPlan(t, revert))

	pgtest.Exec(t, request.Source, "SELECT cellshift.check_owner('1'); UPDATE drafts SET org = 1 WHERE id = 3; INSERT INTO drafts VALUES (4)")
	requireBlockers(t, runPlan(t, request), "such as (id)=(4)")
	requireBlockers(t, runPlan(t, revert), "such as (id)=(4)")
}

func TestDescendantsOfABuiltInRowMustBeOnTheTarget(t *testing.T) {
	t.Parallel()
	request := scenario{
		ddl: `CREATE TABLE templates (id int PRIMARY KEY, org int); CREATE TABLE fields (id int PRIMARY KEY, template int, outer_field int);
			INSERT INTO templates VALUES (1); INSERT INTO fields VALUES (1, 1, NULL)`,
		rules: "fields: {any_of: [{parent: {column: template, table: templates}}, {parent: {column: outer_field, table: fields}}]}",
	}.createRequest(t)
	requireBlockers(t, runPlan(t, request))
	pgtest.Exec(t, request.Source, "INSERT INTO fields VALUES (2, NULL, 1)")
	requireBlockers(t, runPlan(t, request), "such as (id)=(2)")
}
