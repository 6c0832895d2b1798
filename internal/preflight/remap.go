package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkRemap plans the mapping, so that the conflict checks compare the keys that the target would get.
func (r *run) checkRemap(ctx context.Context) ([]*problem, error) {
	job := r.Job
	if job.ID == "" {
		if r.OnCollision != cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP {
			return nil, nil
		}
		job.Policy = remap.PolicyShift
	}
	err := r.sessions.useSession(ctx, func(current session) (err error) {
		r.mapping, err = remap.Plan(ctx, remap.Move{Tenant: r.Tenant, SourceName: r.SourceName,
			Source: current.source, Target: current.target, SourceSchema: r.SourceSchema, TargetSchema: r.TargetSchema}, job)
		return err
	})
	if !errors.Is(err, remap.ErrImpossible) {
		return r.checkUndeclaredColumns(), err
	}
	var problems []*problem
	for description := range strings.SplitSeq(err.Error(), "\n") {
		problems = append(problems, newBlocker("remap", description, "run `"+r.formatMoveCommand("isolate")+"`, which keeps every ID"))
	}
	return problems, nil
}

// checkUndeclaredColumns refuses a shift while a moved or global column may hold shifted keys, by its name, and would not be shifted itself.
// Such a value would name another tenant's row on the target.
func (r *run) checkUndeclaredColumns() (problems []*problem) {
	if r.mapping == nil {
		return nil
	}
	for _, undeclared := range r.SourceSchema.ListUndeclaredColumns() {
		table, column := undeclared.Table, undeclared.Column
		index := slices.IndexFunc(undeclared.Candidates, func(parent *tenancy.Table) bool { return r.mapping.IsShifted(parent.Name, parent.Key[0]) })
		isSuspect := index >= 0 || len(undeclared.Candidates) == 0 && undeclared.HoldsIntegers()
		if !isSuspect || !isMoved(table) && table.Kind != tenancy.KindGlobal || r.mapping.IsShifted(table.Name, column) {
			continue
		}
		remedy := "if it holds no key of a table, add under references: `" + undeclared.FormatEntry(nil) + "`"
		if index < 0 {
			remedy += "; otherwise write that table in place of none"
		} else if entry := undeclared.FormatEntry(undeclared.Candidates[index]); entry != "" {
			remedy = "add under references: `" + entry + "`; or " + remedy
		} else {
			remedy += "; otherwise run `" + r.formatMoveCommand("isolate") + "`, because values of type " + column.Type + " cannot be shifted"
		}
		problems = append(problems, newBlocker("remap",
			fmt.Sprintf("column %s of table %s is named like a reference but is not declared as one, so the remap would not shift it", column.Name, table.Name), remedy))
	}
	return problems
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
			if column.IsExpression(expression) {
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
		expressions[index] = mapExpression(expression)
		if expressions[index] != expression {
			c.source.isIndexed, c.hasIntegerPrefix = false, false
		}
	}
	c.source.expressions, c.source.predicate = expressions, mapExpression(c.source.predicate)
}
