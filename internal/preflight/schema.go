package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxListedDifferences bounds a plan, which the authority stores.
const maxListedDifferences = 50

// checkSchemas requires a rule for every table, and equal tables on both cells.
func (r *run) checkSchemas(ctx context.Context) ([]*problem, error) {
	var problems []*problem
	const ruleRemedy = "add a rule for each table to the tenancy file (column, parent, shared, global, reference or local) and run `cellshift tenancy apply`"
	for _, name := range r.SourceSchema.Unclassified {
		problems = append(problems, newBlocker("tenancy", fmt.Sprintf("table %s on cell %s has no tenancy rule", name, r.SourceName), ruleRemedy))
	}
	for _, name := range r.TargetSchema.Unclassified {
		if !slices.Contains(r.SourceSchema.Unclassified, name) && r.SourceSchema.GetTable(name) == nil {
			problems = append(problems, newBlocker("tenancy", fmt.Sprintf("table %s on cell %s has no tenancy rule", name, r.TargetName), ruleRemedy))
		}
	}
	questionProblems, err := r.checkOpenQuestions(ctx)
	if err != nil {
		return nil, err
	}
	problems = append(problems, questionProblems...)
	for _, difference := range tenancy.CompareSchemas(r.SourceSchema, r.TargetSchema) {
		problems = append(problems, r.describeTableDifference(difference)...)
	}
	if NeedsMoreThanDeclarations(problems) {
		return problems, nil
	}
	for {
		differences, err := r.checkDefinitions(ctx)
		if !pg.HasCode(err, pgerrcode.LockNotAvailable) {
			return append(problems, differences...), err
		}
	}
}

// checkDefinitions requires the cells to answer a client's statements in the same way.
func (r *run) checkDefinitions(ctx context.Context) (problems []*problem, err error) {
	source := schemadiff.Cell{Name: r.SourceName, Pool: r.Source, Schema: r.SourceSchema}
	target := schemadiff.Cell{Name: r.TargetName, Pool: r.Target, Schema: r.TargetSchema}
	result, err := cmp.Or(r.Comparisons, &schemadiff.Cache{}).Compare(ctx, source, target)
	if err != nil {
		return nil, err
	}
	blocking := result.ListBlocking()
	getRemedy := func(subject schemadiff.Difference) string {
		return schemadiff.GetRemedy(r.SourceName, r.TargetName, subject, blocking)
	}
	for _, difference := range blocking[:min(len(blocking), maxListedDifferences)] {
		var declarations []tenancy.Declaration
		if difference.IsIndex {
			declarations = append(declarations, tenancy.NewListDeclaration(tenancy.AllowedDifferencesKey, difference.Name, "Tenants' queries are fast enough on a cell without this index."))
		}
		problems = append(problems, newUndeclared("schema", difference.Description, getRemedy(difference), declarations...))
	}
	if len(blocking) > maxListedDifferences {
		problems = append(problems, newBlocker("schema", fmt.Sprintf("%d more definitions differ", len(blocking)-maxListedDifferences), getRemedy(blocking[maxListedDifferences])))
	}
	views, err := schemadiff.ListStaleViews(ctx, source, target)
	for _, view := range views {
		if view.HasRowSecurity {
			description, remedy := view.DescribeRowSecurity()
			problems = append(problems, newBlocker("materialized-view", description, remedy))
		}
	}
	if err != nil || !r.Thorough {
		return problems, err
	}
	for _, difference := range result.Differences {
		if !difference.IsBlocking && len(problems) < 2*maxListedDifferences {
			problems = append(problems, newAdvisory("schema", difference.Description, "create it there if the application uses it"))
		}
	}
	for _, view := range views {
		problems = append(problems, r.adviseOnView(view))
	}
	return problems, nil
}

func (r *run) adviseOnView(view schemadiff.MaterializedView) *problem {
	description := fmt.Sprintf("before the cutover, the move runs %s on cell %s", view.GetRefreshSQL(), r.TargetName)
	remedy := fmt.Sprintf("expect a refresh on cell %s too, in the purge", r.SourceName)
	if view.IsPopulated && !view.IsConcurrent() {
		description += ", which blocks the view's readers"
		remedy = "give the view a unique index, for a concurrent refresh; " + remedy
	}
	return newAdvisory("materialized-view", description, fmt.Sprintf("%s; to skip the move's refresh, add %q to allowed_differences in the tenancy file", remedy, view.GetContentName()))
}
