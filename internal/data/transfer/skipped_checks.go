package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// ListViolationPredicates returns the checks that the replica role skips, as conditions on the selected row, by their description. They lock the referenced rows.
func (side Side) ListViolationPredicates(ctx context.Context, conn *pgx.Conn) (map[string]string, error) {
	violations := map[string]string{}
	for _, reference := range side.References {
		if !reference.AllowsDangling {
			violations["the owner lacks the row of the "+reference.String()] = fmt.Sprintf("%s AND NOT EXISTS (SELECT FROM %s p WHERE %s FOR KEY SHARE)",
				reference.GetNamingPredicate(Alias), reference.Parent.GetRelation(), reference.GetJoinCondition(Alias, "p"))
		}
	}
	indexes, err := side.ListEnforcedIndexes(ctx, conn)
	for _, index := range indexes {
		if index.Deferrable {
			violations["another row conflicts with it on constraint "+index.Name] = side.GetDuplicatePredicate(index)
		}
	}
	return violations, err
}
