package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkIsolation refuses a tenant that references a row without a tenant which a new database does not get, although the target has it.
func (r *run) checkIsolation(ctx context.Context) ([]*problem, error) {
	if !r.needsIsolation {
		return nil, nil
	}
	var references []*tenancy.Reference
	for _, table := range listTables(r.SourceSchema, tenancy.KindOwned) {
		references = append(references, slices.DeleteFunc(slices.Clone(table.References), func(reference *tenancy.Reference) bool {
			return reference.AllowsDangling || reference.IsOwnerPreserving() || !reference.Parent.CanHaveUnownedRows()
		})...)
	}
	return collectProblems(ctx, references, func(ctx context.Context, reference *tenancy.Reference) ([]*problem, error) {
		const parentAlias = "cellshift_referenced"
		child, parent := reference.Child, reference.Parent
		sql := fmt.Sprintf("SELECT EXISTS (SELECT FROM %s AS %s JOIN %s AS %s ON %s WHERE %s AND %s IS NULL AND (%s) IS NOT TRUE)",
			child.GetRelation(), rowAlias, parent.GetRelation(), parentAlias, reference.GetJoinCondition(rowAlias, parentAlias),
			child.GetOwnedPredicate(rowAlias, r.Tenant), parent.GetOwnerExpression(parentAlias), cmp.Or(parent.GetBuiltInPredicate(parentAlias), "false"))
		var isOmitted bool
		if err := r.sessions.useSession(ctx, func(current session) error { return current.source.QueryRow(ctx, sql).Scan(&isOmitted) }); err != nil || !isOmitted {
			return nil, err
		}
		return []*problem{newBlocker("isolate",
			fmt.Sprintf("%s: the tenant references a row with no tenant that a new database would lack, because it references a shared row or a tenant's", reference),
			"set the references from the rows with no tenant to NULL on both cells, or resolve the collisions without `--on-collision isolate`")}, nil
	})
}
