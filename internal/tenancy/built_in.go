package tenancy

import "slices"

// GetBuiltInPredicate is true for a row of an owned table that belongs to no tenant and references no row that does or that is shared,
// such as a default priority. It returns "" if the table can have no such row.
func (table *Table) GetBuiltInPredicate(alias string) string {
	if !table.CanHaveUnownedRows() {
		return ""
	}
	var terms []string
	for _, reference := range table.References {
		parent := reference.Parent
		if reference.AllowsDangling && reference.Link == nil || parent.Kind != KindOwned && parent.Kind != KindShared || parent.CanHaveUnownedRows() {
			continue
		}
		if !reference.IsConditional() && !slices.ContainsFunc(reference.Columns, func(column Column) bool { return !column.NotNull }) {
			return ""
		}
		terms = append(terms, "("+reference.GetNamingPredicate(alias)+") IS NOT TRUE")
	}
	return joinAnd(append(terms, table.GetOwnerExpression(alias)+" IS NULL")...)
}

// CanHaveUnownedRows reports whether the rule of an owned table can yield NULL for a row other than an orphan, a shared row or its descendant.
func (table *Table) CanHaveUnownedRows() bool { return table.canHaveUnownedRows(nil) }

func (table *Table) canHaveUnownedRows(descendants []*Table) bool {
	if table.Kind != KindOwned || table.IsAssigned || slices.Contains(descendants, table) {
		return false
	}
	return !slices.ContainsFunc(table.alternatives, func(rule *alternative) bool {
		return rule.column.NotNull && len(rule.conditions) == 0 && (rule.link == nil || !rule.link.Parent.canHaveUnownedRows(append(slices.Clip(descendants), table)))
	})
}

// GetColumnOwnerExpression is GetOwnerExpression without the parent rules, so it needs no function of the fence.
// In a root table that is a tree, it yields the key of each top-level row.
func (table *Table) GetColumnOwnerExpression(alias string) string {
	rules := slices.DeleteFunc(slices.Clone(table.alternatives), func(rule *alternative) bool { return rule.link != nil })
	return "(" + newResolver(resolveOwner, "").resolveAlternatives(table, rules, alias) + ")"
}
