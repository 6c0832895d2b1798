package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxAlwaysSampledTableCount is the size of a schema up to which the sample of its references costs little.
const maxAlwaysSampledTableCount = 64

func (request Request) mayOmitReferenceSample() bool {
	return request.IsCutoverAllowed && len(listTables(request.SourceSchema, tenancy.KindOwned)) > maxAlwaysSampledTableCount
}

// OmitsReferenceSample reports whether Run reads no reference of a tenant with rowCount rows. The sample would be all of its
// rows, which the move checks again seconds later. The move must then fail at a violation, instead of waiting.
func (request Request) OmitsReferenceSample(rowCount int64) bool {
	return request.mayOmitReferenceSample() && rowCount < minSampledRowCount
}

// checkReferenceBoundary refuses a move that would break a reference, in either direction. Unless the run is Thorough it samples
// the large tables, since the check of each chunk reads them anyway.
func (r *run) checkReferenceBoundary(ctx context.Context) ([]*problem, error) {
	checker := &refcheck.Checker{
		Tenant: r.Tenant, Mapping: r.mapping, Limiter: r.sessions.useCapacity, IsSampled: !r.Thorough,
		Source: refcheck.Cell{Name: r.SourceName, Schema: r.SourceSchema, Pool: r.Source},
		Target: refcheck.Cell{Name: r.TargetName, Schema: r.TargetSchema, Pool: r.Target},
	}
	var err error
	violations := checker.ListViolations(&refcheck.Findings{})
	if !r.mayOmitReferenceSample() || !r.OmitsReferenceSample(r.countTenantRows()) {
		violations, err = checker.CheckTenant(ctx)
	}
	problems := r.checkUndeclaredSharedReferences()
	// The tenant keeps adding shared rows after checkSharedRows, so such a row counts only if another assignment leaves it out.
	if earlier := violations; slices.ContainsFunc(earlier, refcheck.Violation.MayPrecedeAssignment) {
		if contentions, err := r.checkSharedRows(ctx); err != nil || len(contentions) > 0 {
			return append(problems, contentions...), err
		}
		violations, err = checker.CheckTenant(ctx)
		violations = slices.DeleteFunc(violations, func(violation refcheck.Violation) bool { return !violation.IsConfirmedBy(earlier) })
	}
	for _, violation := range violations {
		problems = append(problems, newBlocker("reference", violation.Description, violation.Remedy))
	}
	return problems, err
}

// checkUndeclaredSharedReferences refuses a moved column that is named after a shared table and not declared. The rows that it names would stay behind.
func (r *run) checkUndeclaredSharedReferences() (problems []*problem) {
	for _, undeclared := range r.SourceSchema.ListUndeclaredColumns() {
		for _, parent := range undeclared.Candidates {
			entry := undeclared.FormatEntry(parent)
			if entry != "" && isMoved(undeclared.Table) && (parent.IsAssigned || parent.Kind == tenancy.KindShared) {
				problems = append(problems, newBlocker("reference",
					fmt.Sprintf("column %s of table %s is named after shared table %s but is not declared as a reference, so the rows that it names would not be copied", undeclared.Column.Name, undeclared.Table.Name, parent.Name),
					"add under references: `"+entry+"`; or if it holds no key of a table, add under references: `"+undeclared.FormatEntry(nil)+"`"))
			}
		}
	}
	return problems
}

func isMoved(table *tenancy.Table) bool {
	return table.Kind == tenancy.KindOwned || table.Kind == tenancy.KindShared
}
