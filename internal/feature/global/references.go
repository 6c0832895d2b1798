package global

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// CheckReferences returns ErrConflict if rows of the tenant on this cell violate a foreign key to a global table, as those of an exempt copy can.
// It does not run the action itself: the parent is also absent on a replica that lags, and the tenant may have no other copy of those rows.
func CheckReferences(ctx context.Context, querier pg.Querier, schema *tenancy.Schema, tenant domain.TenantKey) error {
	var violations, statements []string
	for _, parent := range ListTables(schema) {
		for _, origin := range parent.ReferencedBy {
			if origin.ForeignKey == nil || origin.Child.Kind != tenancy.KindOwned {
				continue
			}
			operands := pg.Operands{
				"child": origin.Child.GetRelation(), "key": formatValues(origin.Columns, childAlias),
				"is_violation": fmt.Sprintf("%s AND %s AND NOT EXISTS (SELECT FROM %s %s WHERE %s)", origin.Child.GetOwnedPredicate(childAlias, tenant),
					origin.GetNamingPredicate(childAlias), parent.GetRelation(), parentAlias, origin.GetJoinCondition(childAlias, parentAlias)),
				"assignments": joinItems(origin.Columns, ", ", func(column tenancy.Column) string { return pg.QuoteIdentifier(column.Name) + " = NULL" }),
			}
			var rowCount int64
			var keys []rowKey
			err := querier.QueryRow(ctx, pg.FormatSQL(`SELECT count(*), array_agg(DISTINCT @key@::text) FROM @child@ cellshift_child WHERE @is_violation@`, operands),
				pgx.QueryExecModeExec).Scan(&rowCount, &keys)
			if err != nil {
				return fmt.Errorf("check the %s: %w", origin, err)
			} else if rowCount == 0 {
				continue
			}
			violations = append(violations, fmt.Sprintf("%d rows violate the %s, with values such as %s", rowCount, origin, formatSamples(keys)))
			if origin.ForeignKey.OnDelete == tenancy.ActionSetNull {
				statements = append(statements, pg.FormatSQL("UPDATE @child@ cellshift_child SET @assignments@ WHERE @is_violation@;", operands))
			} else {
				statements = append(statements, pg.FormatSQL("DELETE FROM @child@ cellshift_child WHERE @is_violation@;", operands))
			}
		}
	}
	if len(violations) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the copy of tenant %s references global rows that its cell lacks: %s. If `cellshift cell list` shows a lag, wait. "+
		"If the home has lost those rows, insert them there. If it has deleted them, run their actions with `cellshift migrate`:\n%s",
		ErrConflict, tenant, strings.Join(violations, "; "), strings.Join(statements, "\n"))
}
