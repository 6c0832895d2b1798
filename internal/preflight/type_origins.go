package preflight

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkTypeOrigins refuses a type that has reached its name through other renames on the target, so that routers would show another OID for it after the move.
func (r *run) checkTypeOrigins(ctx context.Context) ([]*problem, error) {
	if r.IsRevert {
		return nil, nil
	}
	var differing, targetOrigins fence.TypeOrigins
	if err := r.sessions.useSession(ctx, func(current session) error {
		var sourceErr, targetErr error
		differing, sourceErr = fence.ReadTypeOrigins(ctx, current.source)
		targetOrigins, targetErr = fence.ReadTypeOrigins(ctx, current.target)
		return errors.Join(sourceErr, targetErr)
	}); pg.HasCode(err, pgerrcode.UndefinedTable) {
		return nil, nil // checkFence reports it.
	} else if err != nil {
		return nil, err
	}
	formatDifference := func(name string) string { return fmt.Sprintf("type %s: OID", name) }
	maps.DeleteFunc(differing, func(name string, origin fence.TypeOrigin) bool {
		targetOrigin, exists := targetOrigins[name]
		return !exists || targetOrigin == origin || r.SourceSchema.AllowedDifferences.Matches(formatDifference(name))
	})
	if len(differing) == 0 {
		return nil, nil
	}
	names := slices.Sorted(maps.Keys(differing))
	var declarations []tenancy.Declaration
	for _, name := range names {
		declarations = append(declarations, tenancy.NewListDeclaration(tenancy.AllowedDifferencesKey, formatDifference(name), "No client caches the OID of this type."))
	}
	return []*problem{newUndeclared("type-origins",
		fmt.Sprintf("cells %s and %s have created or renamed these types in different ways, so routers show different OIDs for them: %s", r.SourceName, r.TargetName, strings.Join(names, ", ")),
		fmt.Sprintf("run `%s` on cell %s, and restart its tenants' applications if they cache OIDs; or add them to allowed_differences in the tenancy file", differing.FormatAdoption(), r.TargetName),
		declarations...)}, nil
}
