package tenancy

import "slices"

// FindReassignedTable returns an owned table of previous in which next can take a row from its
// tenant, or nil. Both are schemas of one cell. Rules that are appended to an any_of only give
// unowned rows a tenant, unless a descendant row had passed over such a row to its own next rule.
func FindReassignedTable(previous, next *Schema) *Table {
	for _, table := range previous.Tables {
		if table.Kind != KindOwned {
			continue
		}
		changed, ruleCount := next.GetTable(table.Name), len(table.alternatives)
		if changed == nil || len(changed.alternatives) < ruleCount ||
			!slices.EqualFunc(table.alternatives, changed.alternatives[:ruleCount], (*alternative).isEqual) ||
			len(changed.alternatives) > ruleCount && table.HasFallbackDescendants() {
			return table
		}
	}
	return nil
}

func (rule *alternative) isEqual(other *alternative) bool {
	if (rule.link == nil) != (other.link == nil) || rule.column.Name != other.column.Name {
		return false
	}
	if rule.link != nil && (rule.link.Parent.OID != other.link.Parent.OID || rule.link.ParentColumn.Name != other.link.ParentColumn.Name) {
		return false
	}
	return slices.EqualFunc(rule.conditions, other.conditions, func(left, right condition) bool {
		return left.column.Name == right.column.Name && left.matchesNull == right.matchesNull && slices.Equal(left.values, right.values)
	})
}
