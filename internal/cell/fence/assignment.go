package fence

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// CountAssignmentsSQL must be the last statement of a transaction that has written to cellshift.row_assignment.
const CountAssignmentsSQL = "SELECT cellshift.count_assignments()"

// referenceTemplates are the templates that sql/assignments.sql reads.
type referenceTemplates struct {
	// AssignmentKey is set for an assigned table.
	AssignmentKey string `json:"assignment_key,omitempty"`
	// ReferenceColumns is a record of the columns that ReferenceConflicts reads.
	ReferenceColumns string `json:"reference_columns,omitempty"`
	// ReferencesAssignedRow is false only if ReferenceConflicts has no element other than NULL, and is cheaper.
	ReferencesAssignedRow string `json:"references_assigned_row,omitempty"`
	// ReferenceConflicts is the argument of cellshift.guard_assigned_rows.
	ReferenceConflicts string `json:"reference_conflicts,omitempty"`
}

// addReferences describes the references that can conflict with an assignment.
func (definition *tableDefinition) addReferences(table *tenancy.Table) {
	const alias = "cellshift_shared"
	templates, compile := &definition.Templates, definition.Operands.Compile
	if table.IsAssigned {
		templates.AssignmentKey = compile(table.GetAssignmentKey(rowAlias))
		definition.HasUniqueAssignmentKey = table.KeyIsUnique
	}
	var columns []tenancy.Column
	var assignees, conflicts []string
	for _, reference := range tenancy.ListAssigningReferences(table.References) {
		parent := reference.Parent
		assignee := fmt.Sprintf("CASE WHEN %s THEN %s END", reference.GetNamingPredicate(rowAlias), parent.GetAssigneeExpression(reference.GetAssignmentKey(rowAlias)))
		// A key without a row is no conflict: all tenants may use one value for "nobody".
		conflict := fmt.Sprintf("(SELECT ARRAY[%s, %s::pg_catalog.text, %s]::pg_catalog.text FROM %s AS %s WHERE %s LIMIT 1)", parent.GetAssignmentRelation(),
			parent.GetAssignmentKey(alias), parent.GetOwnerTemplate(alias), parent.GetRelationTemplate(), alias, reference.GetJoinCondition(rowAlias, alias))
		assignees = append(assignees, assignee)
		conflicts = append(conflicts, fmt.Sprintf("(CASE COALESCE(%s, '') WHEN '' THEN NULL WHEN %s THEN NULL ELSE %s END)", assignee, table.GetOwnerTemplate(rowAlias), conflict))
		columns = append(columns, reference.ListReadColumns()...)
		if !slices.Contains(definition.Referenced, parent.OID) {
			definition.Referenced = append(definition.Referenced, parent.OID)
		}
	}
	if len(conflicts) > 0 {
		templates.ReferenceColumns = compile("ROW(" + formatList(columns, qualifyColumn) + ")")
		templates.ReferencesAssignedRow = compile("num_nonnulls(" + strings.Join(assignees, ", ") + ") > 0")
		templates.ReferenceConflicts = compile("ARRAY[" + strings.Join(conflicts, ", ") + "]")
	}
	for _, reference := range tenancy.ListAssigningReferences(table.ReferencedBy) {
		columns = append(columns, reference.ParentColumns...)
	}
	definition.addColumns(columns...)
}

// readsAssignments reports whether the table's trigger can look up an assignment.
func readsAssignments(table *tenancy.Table) bool {
	return table.IsAssigned || table.HasAssignedAncestor() || len(tenancy.ListAssigningReferences(table.References)) > 0
}

// GetLogRowsSQL returns a statement that logs, for tenant, a change of each selected row and of its descendants.
// getFromSQL returns the FROM and WHERE clauses that call the rows alias.
func GetLogRowsSQL(table *tenancy.Table, tenant domain.TenantKey, getFromSQL func(alias string) string) string {
	const alias = "cellshift_logged"
	calls := []string{fmt.Sprintf("count(cellshift.log_change('r', ARRAY[%s], %d, %s))", pg.QuoteLiteral(tenant), table.OID, formatValues(table.Key, alias))}
	for _, link := range listDistinctLinks(table) {
		calls = append(calls, fmt.Sprintf("count(CASE WHEN %s IS NOT NULL THEN cellshift.log_change('d', ARRAY[%s], %d, ARRAY[%s] || %s) END)",
			link.ParentColumn.Qualify(alias), pg.QuoteLiteral(tenant), table.OID, pg.QuoteLiteral(link.ParentColumn.Name), formatValues([]tenancy.Column{link.ParentColumn}, alias)))
	}
	return "SELECT " + strings.Join(calls, ", ") + " " + getFromSQL(alias)
}
