package preflight

import (
	"context"
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// maxNamedUniqueKeys bounds the description. The declarations name every key.
const maxNamedUniqueKeys = 5

// checkUniqueKeys refuses the unique keys whose values a neighbour could take once the tenant has left. A revert separates no further tenants.
func (r *run) checkUniqueKeys(ctx context.Context) ([]*problem, error) {
	if r.IsRevert {
		return nil, nil
	}
	var keys []tenancy.UniqueKey
	if err := r.sessions.useSession(ctx, func(current session) (err error) {
		keys, err = r.SourceSchema.ListUndeclaredUniqueKeys(ctx, current.source)
		return err
	}); err != nil || len(keys) == 0 {
		return nil, err
	}
	names := sliceutil.Map(keys[:min(len(keys), maxNamedUniqueKeys)], func(key tenancy.UniqueKey) string { return key.Index.Name + " on " + key.GetName() })
	if len(keys) > len(names) {
		names = append(names, fmt.Sprintf("and %d more", len(keys)-len(names)))
	}
	return []*problem{newUndeclared("unique-key",
		"a key without the tenant's column is unique only within each cell, so tenants on two cells can get the same value: "+strings.Join(names, ", "),
		"add the tenant's column to each index, or list it under unique_per_cell in the tenancy file; for a value that must be unique in the fleet, see docs/unique-keys.md",
		sliceutil.Map(keys, tenancy.UniqueKey.GetDeclaration)...)}, nil
}
