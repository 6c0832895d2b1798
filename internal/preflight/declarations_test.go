package preflight

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMissingDeclarationsOfAllStagesAreReportedTogether(t *testing.T) {
	t.Parallel()
	newStage := func(found *problem) []check {
		return []check{func(*run, context.Context) ([]*problem, error) { return []*problem{found}, nil }}
	}
	newUndeclaredStage := func(name string) []check {
		return newStage(newUndeclared("tenancy", name, "declare it", tenancy.NewListDeclaration("names", name, "comment")))
	}
	problems, err := (&run{}).runStages(t.Context(), newUndeclaredStage("a"), newUndeclaredStage("b"), newStage(newBlocker("schema", "differs", "migrate")), newUndeclaredStage("c"))
	require.NoError(t, err)
	require.Len(t, problems, 3)
	require.ErrorContains(t, GetBlockingError(&cellshiftv1.Plan{Problems: problems}), "\n---\nnames:\n  # comment\n  - a\n  - b")
}
