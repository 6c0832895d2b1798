package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// IsOwnerPreserving reports whether the rules alone give both rows of the reference the same owner.
func (reference *Reference) IsOwnerPreserving() bool {
	child, parent := reference.Child.getOnlyAlternative(), reference.Parent.getOnlyAlternative()
	switch {
	case child == nil:
		return false
	case child.link != nil && child.link == reference.Link:
		return true
	case parent == nil || (child.link == nil) != (parent.link == nil) || child.link != nil && child.link.getParentKey() != parent.link.getParentKey():
		return false
	}
	// Both tables hold the same tenant key, or name the same parent, in columns that the reference pairs.
	index := slices.Index(reference.Columns, child.column)
	return index >= 0 && reference.ParentColumns[index] == parent.column
}

// getOnlyAlternative returns the table's rule if that is one unconditional column or parent, and otherwise nil.
func (table *Table) getOnlyAlternative() *alternative {
	if len(table.alternatives) != 1 || len(table.alternatives[0].conditions) > 0 {
		return nil
	}
	return table.alternatives[0]
}

// PassesOwnerToChild reports whether a row always has the owner of the owned row that it references.
func (reference *Reference) PassesOwnerToChild() bool {
	index := slices.IndexFunc(reference.Child.alternatives, func(candidate *alternative) bool { return candidate.link != nil && candidate.link == reference.Link })
	return reference.IsOwnerPreserving() || index >= 0 && len(reference.Child.listPrecedingAlternatives(index)) == 0
}

// FormatEntry returns the reference as an item of `references`, with further YAML fields.
func (reference *Reference) FormatEntry(extraFields ...string) string {
	fields := []string{"from: " + FormatScalar(reference.Child.Name.String()), "column: " + formatColumnList(reference.Columns), "to: " + FormatScalar(reference.Parent.Name.String())}
	if !reference.Parent.isPrimaryKey(reference.ParentColumns) {
		fields = append(fields, "key: "+formatColumnList(reference.ParentColumns))
	}
	return "- {" + strings.Join(slices.Concat(fields, reference.conditions.formatFields(), extraFields), ", ") + "}"
}

// FormatCompareEntry returns the item of `references` that compares only columns.
func (reference *Reference) FormatCompareEntry(columns []Column) string {
	return reference.FormatEntry("compare: [" + strings.Join(sliceutil.Map(getColumnNames(columns), FormatColumn), ", ") + "]")
}

// FormatFallbackRule returns an entry of `tables` under which the child rows that have no owner
// belong to the owner of the row that they reference. It returns "" if a parent rule cannot express that.
func (reference *Reference) FormatFallbackRule() string {
	child := reference.Child
	if len(reference.Columns) != 1 || reference.Link != nil || child.IsAssigned || child.HasAssignedAncestor() || child.Kind != KindLocal && child.Kind != KindOwned {
		return ""
	}
	return child.formatRule(append(slices.Clone(child.alternatives), reference.createAlternative()))
}

// createAlternative returns a parent rule that follows a reference of one column.
func (reference *Reference) createAlternative() *alternative {
	return &alternative{column: reference.Columns[0], conditions: reference.conditions, link: &ParentLink{Parent: reference.Parent, ParentColumn: reference.ParentColumns[0]}}
}

// formatRule returns an entry of `tables` with alternatives.
func (table *Table) formatRule(alternatives []*alternative) string {
	rule := alternatives[0].formatFields()
	if len(alternatives) > 1 {
		rule = "any_of: [{" + strings.Join(sliceutil.Map(alternatives, (*alternative).formatFields), "}, {") + "}]"
	}
	if table.Remap {
		rule += ", remap: true"
	}
	if table.HidesUnowned {
		rule += ", hide_unowned: true"
	}
	return fmt.Sprintf("%s: {%s}", FormatScalar(table.Name.String()), rule)
}

func (alternative *alternative) formatFields() string {
	field := "column: " + FormatColumn(alternative.column.Name)
	if link := alternative.link; link != nil {
		field += ", table: " + FormatScalar(link.Parent.Name.String())
		if !link.Parent.isPrimaryKey([]Column{link.ParentColumn}) {
			field += ", key: " + FormatColumn(link.ParentColumn.Name)
		}
		field = "parent: {" + field + "}"
	}
	return strings.Join(append([]string{field}, alternative.conditions.formatFields()...), ", ")
}

// formatFields returns the `when` field, or nothing.
func (conditions conditions) formatFields() []string {
	if len(conditions) == 0 {
		return nil
	}
	return []string{"when: {" + strings.Join(sliceutil.Map(conditions, func(condition condition) string {
		values := sliceutil.Map(condition.values, FormatScalar)
		if condition.matchesNull {
			values = append(values, "null")
		}
		return FormatColumn(condition.column.Name) + ": [" + strings.Join(values, ", ") + "]"
	}), ", ") + "}"}
}

func formatColumnList(columns []Column) string {
	names := strings.Join(sliceutil.Map(getColumnNames(columns), FormatColumn), ", ")
	if len(columns) == 1 {
		return names
	}
	return "[" + names + "]"
}

func (table *Table) isPrimaryKey(columns []Column) bool {
	return slices.Equal(table.Key, columns) && slices.ContainsFunc(table.UniqueIndexes, func(index UniqueIndex) bool { return index.Primary })
}

// ListRemappableColumns returns the integer key columns that a table marked `remap` defines itself. A remap shifts one of them.
func (table *Table) ListRemappableColumns() []Column {
	if !table.Remap {
		return nil
	}
	return table.ListOwnIntegerKeyColumns()
}

// ListOwnIntegerKeyColumns is ListRemappableColumns, as if the table were marked.
func (table *Table) ListOwnIntegerKeyColumns() []Column {
	if !table.KeyIsUnique {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(table.Key), func(column Column) bool {
		return !column.IsInteger() || column.Generated || table.isRuleColumn(column) ||
			slices.ContainsFunc(table.References, func(reference *Reference) bool { return slices.Contains(reference.Columns, column) })
	})
}

// isRuleColumn is true for OwnerColumns, except those by which only the rows of a cycle name each other.
func (table *Table) isRuleColumn(column Column) bool {
	for _, alternative := range table.alternatives {
		if !table.IsAssigned && alternative.column == column {
			return true
		}
		for _, condition := range alternative.conditions {
			if condition.column == column {
				return true
			}
		}
	}
	return false
}

// ListCrossingReferences returns the references through which a row can name an owned row of another tenant than its own.
// It omits those of ListAssigningReferences.
func ListCrossingReferences(references []*Reference) []*Reference {
	return slices.DeleteFunc(slices.Clone(references), func(reference *Reference) bool {
		child, parent := reference.Child, reference.Parent
		return reference.AllowsDangling || parent.Kind != KindOwned ||
			parent.IsAssigned && (child.Kind == KindOwned || child.Kind == KindShared) || reference.PassesOwnerToChild()
	})
}

// ListUnenforcedReferences returns the crossing references that do not lock the row which they name, because they have no foreign key.
func ListUnenforcedReferences(references []*Reference) []*Reference {
	return slices.DeleteFunc(ListCrossingReferences(references), func(reference *Reference) bool { return reference.ForeignKey != nil })
}
