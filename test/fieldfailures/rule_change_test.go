package fieldfailures

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRuleChangeIsRefusedAfterARenameAndWhileTheCopyIsUnreachable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema:     "CREATE TABLE labels (id int PRIMARY KEY, a bigint, b bigint);",
		rules:      "  labels: {column: a}\n",
		sourceRows: "INSERT INTO labels VALUES (1, 1, 2);",
	})
	f.startReadyMove()
	f.ExecOnCells("ALTER TABLE notes RENAME project_id TO parent_id")
	renamed := strings.Replace(baseTenancyFile, "project_id", "parent_id", 1)
	changedPath := f.WriteTenancyFile("changed.yaml", renamed+"  labels: {column: b}\n")
	require.Contains(t, f.Run("tenancy", "apply", changedPath).Stderr, "the rule of table public.labels cannot change while the cell holds a copy")

	f.Kill("cell-2")
	require.Contains(t, f.Run("tenancy", "apply", changedPath).Stderr, "cannot change while the unreachable cell cell-2 may hold a copy")
	f.StartAll()

	f.MustRun("tenancy", "apply", f.WriteTenancyFile("renamed.yaml", renamed+"  labels: {column: a}\n"))
	f.finishMoveWithRepairs()
	f.requireCopied("TABLE labels")
}
