package tenancy

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
)

// HasFallbackDescendants reports whether a descendant row can pass to a later any_of
// alternative when a row of this table appears, disappears or loses its tenant. Such a
// change can move the descendant into or out of a tenant that does not own the changed row.
func (table *Table) HasFallbackDescendants() bool {
	visited := []*Table{table}
	for index := 0; index < len(visited); index++ {
		for _, link := range visited[index].Children {
			if link.HasFallback() {
				return true
			}
			if !slices.Contains(visited, link.Child) {
				visited = append(visited, link.Child)
			}
		}
	}
	return false
}

// HasFallback reports whether a later alternative can apply to a row whose parent yields no tenant.
func (link *ParentLink) HasFallback() bool {
	alternatives := link.Child.alternatives
	position := slices.IndexFunc(alternatives, func(candidate *alternative) bool { return candidate.link == link })
	return slices.ContainsFunc(alternatives[position+1:], func(later *alternative) bool {
		return !slices.Contains(later.precedingLinks, link) && !link.conditions.excludes(later.conditions)
	})
}

// CanFallBackFromPresentParent reports whether a later alternative can apply to a row because its parent exists and has no tenant.
func (table *Table) CanFallBackFromPresentParent() bool {
	return slices.ContainsFunc(table.Parents, func(link *ParentLink) bool { return link.HasFallback() && !link.Parent.isAlwaysOwned() })
}

// isAlwaysOwned reports whether constraints give every row a tenant. descendants has the tables that a cycle would repeat.
func (table *Table) isAlwaysOwned(descendants ...*Table) bool {
	return !table.IsAssigned && !slices.Contains(descendants, table) && slices.ContainsFunc(table.alternatives, func(candidate *alternative) bool {
		if link := candidate.link; link != nil {
			return len(link.conditions) == 0 && link.Column.NotNull && link.Enforced && link.Parent.isAlwaysOwned(append(descendants, table)...)
		}
		return len(candidate.conditions) == 0 && candidate.column.NotNull
	})
}

// GetFallbackOwnersTemplate returns a text array with the other tenants to which the row can
// pass when a parent loses its tenant. It returns "" if the table has no such alternative.
func (table *Table) GetFallbackOwnersTemplate() string {
	index := slices.IndexFunc(table.alternatives, func(candidate *alternative) bool { return candidate.link != nil && candidate.link.HasFallback() })
	if index < 0 {
		return ""
	}
	resolver := newTemplateResolver(resolveOwner, "")
	var owners []string
	for _, later := range table.alternatives[index+1:] {
		owners = append(owners, resolver.resolveAlternative(table, later, TemplateRow))
	}
	return formatOtherOwners(owners, table.GetOwnerTemplate(TemplateRow))
}

// formatOtherOwners returns a text array with the values of the expressions owners, without NULL and without the value of ownOwner.
func formatOtherOwners(owners []string, ownOwner string) string {
	return "array_remove(array_remove(ARRAY[" + strings.Join(owners, ", ") + "] COLLATE " + defaultCollation + ", " + ownOwner + " COLLATE " + defaultCollation + "), NULL)"
}

// ListDisplacingLinks returns the links through which a new row of the table can take existing children from the tenant of a later alternative.
func (table *Table) ListDisplacingLinks() []*ParentLink {
	return slices.DeleteFunc(slices.Clone(table.Children), func(link *ParentLink) bool { return link.Enforced || !link.HasFallback() })
}

// GetDisplacedOwnersTemplate returns a text array with the tenants that the row's children would have without it, or "" if there can be none.
func (table *Table) GetDisplacedOwnersTemplate() string {
	const alias = "cellshift_displaced"
	resolver := newTemplateResolver(resolveOwner, "")
	var arrays []string
	for _, link := range table.ListDisplacingLinks() {
		child := link.Child
		index := slices.IndexFunc(child.alternatives, func(candidate *alternative) bool { return candidate.link == link })
		arrays = append(arrays, pg.FormatSQL("array_remove(ARRAY(SELECT DISTINCT (@later@) COLLATE @collation@ FROM @child@ AS @alias@ WHERE @join@ AND (@earlier@) IS NULL), NULL)", pg.Operands{
			"later": resolver.resolveAlternatives(child, child.alternatives[index+1:], alias), "earlier": resolver.resolveAlternatives(child, child.alternatives[:index], alias),
			"collation": defaultCollation, "child": child.GetRelationTemplate(), "alias": alias, "join": joinAnd(link.GetJoinCondition(alias, TemplateRow), link.GetCondition(alias)),
		}))
	}
	return strings.Join(arrays, " || ")
}
