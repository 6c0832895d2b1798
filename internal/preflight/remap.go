package preflight

import (
	"context"
	"errors"
	"fmt"
	"strings"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/remap"
)

// checkRemap plans the mapping, so that the conflict checks compare the keys that the target would get.
func (r *run) checkRemap(ctx context.Context) ([]*problem, error) {
	if r.OnCollision != cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP {
		return nil, nil
	}
	err := r.sessions.useSession(ctx, func(current session) (err error) {
		r.mapping, err = remap.Plan(ctx, remap.Move{Tenant: r.Tenant, SourceName: r.SourceName,
			Source: current.source, Target: current.target, SourceSchema: r.SourceSchema, TargetSchema: r.TargetSchema})
		return err
	})
	if !errors.Is(err, remap.ErrImpossible) {
		return nil, err
	}
	var problems []*problem
	for description := range strings.SplitSeq(err.Error(), "\n") {
		problems = append(problems, newBlocker("remap", description, "run `"+r.formatMoveCommand("isolate")+"`, which keeps every ID"))
	}
	return problems, nil
}

// applyMapping makes the comparison's source keys those that the rows will have on the target.
func (r *run) applyMapping(c *comparison) {
	table := c.source.table
	mapExpression := func(expression string) string {
		var shifted []string
		for _, column := range table.Columns {
			if !r.mapping.IsShifted(table.Name, column) || !strings.Contains(expression, column.Name) && !strings.Contains(expression, column.Quote()) {
				continue
			}
			value := r.mapping.GetTargetSQL(table.Name, column, rowAlias)
			if isColumn(expression, column) {
				return value
			}
			shifted = append(shifted, value+" AS "+column.Quote())
		}
		if len(shifted) == 0 {
			return expression
		}
		// The subquery's columns hide the table's, since the expression does not qualify them.
		return fmt.Sprintf("(SELECT %s FROM (SELECT %s) AS cellshift_mapped)", expression, strings.Join(shifted, ", "))
	}
	expressions := make([]string, len(c.source.expressions))
	for index, expression := range c.source.expressions {
		if expressions[index] = mapExpression(expression); expressions[index] != expression {
			c.source.isIndexed, c.hasIntegerPrefix = false, false
		}
	}
	c.source.expressions, c.source.predicate = expressions, mapExpression(c.source.predicate)
}
