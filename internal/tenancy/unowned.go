package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// listExemptions returns the conditions under which the file says that a column of the table's rule leads to no tenant:
// those of the column's entries with `to: none`, and of its conditional references that are no parent rule.
func (table *Table) listExemptions() (exemptions []conditions) {
	for _, rule := range table.alternatives {
		exemptions = append(exemptions, rule.opaqueConditions...)
	}
	for _, reference := range table.References {
		if reference.Link == nil && reference.IsConditional() &&
			slices.ContainsFunc(table.alternatives, func(rule *alternative) bool { return slices.Contains(reference.Columns, rule.column) }) {
			exemptions = append(exemptions, reference.conditions)
		}
	}
	return exemptions
}

// ListExemptionColumns returns the columns that GetNeedsOwnerPredicate reads.
func (table *Table) ListExemptionColumns() []Column {
	return sliceutil.Map(slices.Concat(table.listExemptions()...), func(term condition) Column { return term.column })
}

// GetNeedsOwnerPredicate is false for a row of an owned table that may lack a tenant, and so stay on its cell. It is never NULL.
// A shared row, with its descendants, has a tenant only once that references it.
func (table *Table) GetNeedsOwnerPredicate(alias string) string {
	if table.IsOwnedByAssignment() {
		return "false"
	}
	return negateConditions(table.listExemptions(), alias)
}

// GetAwaitsParentPredicate is true if the row names, without `dangling: true`, an absent parent.
func (table *Table) GetAwaitsParentPredicate(alias string) string {
	terms := []string{"false"}
	for _, link := range table.Parents {
		if link.CanAwaitParent() {
			terms = append(terms, restrictValue(link.namesParent(alias), link.getAbsentParentPredicate(alias)))
		}
	}
	return joinOr(terms...)
}

// CanAwaitParent reports whether the link lacks `dangling: true`. A foreign key does not matter, since a write can skip it.
func (link *ParentLink) CanAwaitParent() bool {
	return !slices.ContainsFunc(link.Child.References, func(reference *Reference) bool { return reference.Link == link && reference.AllowsDangling })
}

func (link *ParentLink) getAbsentParentPredicate(alias string) string {
	const parentAlias = "cellshift_awaited"
	return fmt.Sprintf("NOT EXISTS (SELECT FROM %s AS %s WHERE %s OFFSET 0)", link.Parent.GetRelation(), parentAlias, link.GetJoinCondition(alias, parentAlias))
}

// FormatViolationQuery selects one absent parent's key from the rows of relation, the link's child or a partition of it, that satisfy condition.
// It omits the rows of an import, which can precede their parent. MATERIALIZED keeps the limit from selecting a plan that expects an early match.
func (link *ParentLink) FormatViolationQuery(relation, alias, condition string) string {
	return pg.FormatSQL(`WITH orphan AS MATERIALIZED (SELECT @value@::text FROM @child@ @alias@ WHERE @condition@ AND @value@ IS NOT NULL
		AND NOT EXISTS (SELECT FROM @parent@ cellshift_parent WHERE @is_linked@)
		AND NOT EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.relation = @parent_name@ AND d.key = @value@::text)) TABLE orphan LIMIT 1`, pg.Operands{
		"value": link.Column.Qualify(alias), "child": relation, "alias": alias, "condition": condition, "parent": link.Parent.GetRelation(),
		"is_linked": link.GetJoinCondition(alias, "cellshift_parent"), "parent_name": pg.QuoteLiteral(link.Parent.Name.String()),
	})
}

// GetOrphanedPredicate is true for a child whose parent is absent, if it needs an owner and has none. It omits GetCondition.
func (link *ParentLink) GetOrphanedPredicate(alias string) string {
	return joinAnd(link.getAbsentParentPredicate(alias), link.Child.GetOwnerExpression(alias)+" IS NULL", link.Child.GetNeedsOwnerPredicate(alias))
}

// GetNullOwnerPredicate is true if every column of the table's rule is NULL, which an index on one of them can serve.
// It is "" if the table can have no such row that needs an owner.
func (table *Table) GetNullOwnerPredicate(alias string) string {
	if table.Kind != KindOwned || table.IsOwnedByAssignment() || len(table.alternatives) == 0 ||
		slices.ContainsFunc(table.alternatives, func(rule *alternative) bool { return rule.column.NotNull }) ||
		slices.ContainsFunc(table.listExemptions(), func(exemption conditions) bool { return len(exemption) == 0 }) {
		return ""
	}
	return joinAnd(slices.Compact(sliceutil.Map(table.alternatives, func(rule *alternative) string { return rule.column.Qualify(alias) + " IS NULL" }))...)
}

func negateConditions(alternatives []conditions, alias string) string {
	if len(alternatives) == 0 {
		return "true"
	}
	return "(" + joinOr(sliceutil.Map(alternatives, func(current conditions) string { return current.getPredicate(alias) })...) + " IS NOT TRUE)"
}

// GetUndeclaredTypePredicate is true if the row has a polymorphic key of a type that the file does not mention. It is "" for a table without such a key.
func (table *Table) GetUndeclaredTypePredicate(alias string) string {
	keys := table.listPolymorphicKeys()
	if len(keys) == 0 {
		return ""
	}
	return joinOr(sliceutil.Map(keys, func(key PolymorphicKey) string { return key.GetUndeclaredPredicate(alias) })...)
}

// FormatUnownedEntry returns the item of `references` under which any row of the table may lack a tenant.
func (table *Table) FormatUnownedEntry() string {
	return table.formatOpaqueEntry(table.alternatives[0].column, nil)
}

func (table *Table) formatOpaqueEntry(column Column, when conditions) string {
	fields := []string{"from: " + FormatScalar(table.Name.String()), "column: " + FormatColumn(column.Name), "to: " + noTable}
	return "- {" + strings.Join(append(fields, when.formatFields()...), ", ") + "}"
}
