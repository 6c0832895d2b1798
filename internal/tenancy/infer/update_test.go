package infer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/tenancy/infer"
)

// codeHostDDL has no foreign key.
const codeHostDDL = rootDDL + `CREATE TABLE repository (id int PRIMARY KEY, organization_id bigint NOT NULL);
	CREATE TABLE team_repo (id int PRIMARY KEY, team_id int, repo_id int NOT NULL); CREATE TABLE milestone (id int PRIMARY KEY, repo_id int NOT NULL);
	CREATE TABLE issue (id int PRIMARY KEY, repo_id int NOT NULL, milestone_id int, trace_id int);
	CREATE TABLE comment (id int PRIMARY KEY, ticket_id int NOT NULL, trace_id int); CREATE TABLE job (id int PRIMARY KEY, worker_id int);
	INSERT INTO organizations VALUES (1); INSERT INTO repository VALUES (1, 1); INSERT INTO team_repo VALUES (1, 1, 1);
	INSERT INTO milestone VALUES (1, 1); INSERT INTO issue VALUES (1, 1, 1)`

func parseColumns(t *testing.T, texts ...string) infer.Options {
	options := infer.Options{Root: rootName, Columns: infer.ColumnTargets{}}
	for _, text := range texts {
		require.NoError(t, options.Columns.Add(text))
	}
	return options
}

func TestInferPrefersATableToItsJoinTableAndTakesOneAnswerForAllTables(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, codeHostDDL)
	file := inferFile(t, database, parseColumns(t, "ticket_id=issue", "trace_id = none"))
	for _, line := range []string{
		"public.milestone: {parent: {column: repo_id, table: public.repository}}", "public.team_repo: {parent: {column: repo_id, table: public.repository}}",
		"public.comment: {parent: {column: ticket_id, table: public.issue}}", "{from: public.issue, column: trace_id, to: none}", "{from: public.comment, column: trace_id, to: none}",
	} {
		require.Contains(t, file, line)
	}
	for text, expected := range map[string]string{"tiket_id=issue": `"tiket_id", which no table has`, "ticket_id=tickets": "public.tickets, which does not exist"} {
		_, err := infer.CreateDraft(t.Context(), database, parseColumns(t, text))
		require.ErrorContains(t, err, expected)
	}
	require.ErrorContains(t, infer.ColumnTargets{}.Add("ticket_id"), "expected COLUMN=TABLE")
	require.ErrorContains(t, parseColumns(t, "ticket_id=issue").Columns.Add("ticket_id=none"), "twice")
	_, err := database.Exec(t.Context(), "ALTER TABLE job ADD ticket_id text")
	require.NoError(t, err)
	_, err = infer.CreateDraft(t.Context(), database, parseColumns(t, "ticket_id=issue"))
	require.ErrorContains(t, err, "its type in public.job is")
}

func TestUpdateKeepsTheOperatorsEdits(t *testing.T) {
	t.Parallel()
	database := createDatabase(t, codeHostDDL)
	first, err := infer.CreateDraft(t.Context(), database, parseColumns(t, "trace_id=none"))
	require.NoError(t, err)
	edited := strings.NewReplacer(
		"tables:\n", "tables:\n  job: local # The queue.\n",
		"  - {from: public.job, column: worker_id, to: UNRESOLVED}", "",
		"column: team_id, to: UNRESOLVED", "column: team_id, to: none",
		"public.milestone: {parent: {column: repo_id, table: public.repository}}", "public.milestone: global",
		"\n", "\r\n",
	).Replace(first.File) + "guarded_roles: [app]\r\nglobal_home: home\r\n"
	_, err = database.Exec(t.Context(), "CREATE TABLE label (id int PRIMARY KEY, repo_id int NOT NULL); CREATE TABLE orphan ()")
	require.NoError(t, err)

	second, err := infer.UpdateDraft(t.Context(), database, parseColumns(t, "ticket_id=issue"), []byte("\uFEFF"+edited))
	require.NoError(t, err)
	for _, expected := range []string{
		"job: local # The queue.", "public.milestone: global", "column: team_id, to: none", "guarded_roles: [app]", "column: trace_id, to: none",
		"public.comment: {parent: {column: ticket_id, table: public.issue}}", "public.label: {parent: {column: repo_id, table: public.repository}}", "# public.orphan: local",
	} {
		require.Contains(t, second.File, expected)
	}
	require.NotContains(t, second.File, "public.job")
	require.Zero(t, second.UnresolvedColumnCount, second.File)
	require.Equal(t, 1, second.CountTables(infer.ConfidenceUnclassified))
	_, err = tenancy.Parse([]byte(second.File))
	require.NoError(t, err, second.File)

	third, err := infer.UpdateDraft(t.Context(), database, parseColumns(t), []byte(second.File))
	require.NoError(t, err)
	require.Equal(t, second.File, third.File)
	_, err = infer.UpdateDraft(t.Context(), database, parseColumns(t), nil)
	require.ErrorContains(t, err, "empty")
}
