package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkSchemas requires a rule for every table, and equal tables on both cells.
func (r *run) checkSchemas(context.Context) ([]*problem, error) {
	var problems []*problem
	const ruleRemedy = "add a rule for each table to the tenancy file (column, parent, shared, reference or local) and run `cellshift tenancy apply`"
	for _, name := range r.SourceSchema.Unclassified {
		problems = append(problems, newBlocker("tenancy", fmt.Sprintf("table %s on cell %s has no tenancy rule", name, r.SourceName), ruleRemedy))
	}
	for _, name := range r.TargetSchema.Unclassified {
		if !slices.Contains(r.SourceSchema.Unclassified, name) && r.SourceSchema.GetTable(name) == nil {
			problems = append(problems, newBlocker("tenancy", fmt.Sprintf("table %s on cell %s has no tenancy rule", name, r.TargetName), ruleRemedy))
		}
	}
	for _, difference := range tenancy.CompareSchemas(r.SourceSchema, r.TargetSchema) {
		problems = append(problems, newBlocker("schema", difference.String(),
			fmt.Sprintf("run the same migrations on cells %s and %s", r.SourceName, r.TargetName)))
	}
	return problems, nil
}
