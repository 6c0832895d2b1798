package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkSequenceOrder requires a declaration for each sequence whose values this move or its revert can make decrease.
func (r *run) checkSequenceOrder(ctx context.Context, current session) (problems []*problem, err error) {
	names, err := idrange.ListUnorderedSequences(ctx, current.source)
	for _, name := range slices.DeleteFunc(names, r.SourceSchema.UnorderedSequences.Matches) {
		problems = append(problems, newUndeclared("sequences",
			fmt.Sprintf("sequence %s has too little range left to keep the tenant's IDs increasing after a move", name),
			"Convert its column, and the integer columns that hold its values, to bigint. An integer column with a name such as subject_id counts until it has an entry under `references`. Or list the sequence under "+tenancy.UnorderedSequencesKey+".",
			tenancy.NewListDeclaration(tenancy.UnorderedSequencesKey, name, "Its values stay unique, but a new one can be lower than an older one.")))
	}
	return problems, err
}
