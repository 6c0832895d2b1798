package tenancy

import "slices"

// ChainStep is one lookup on the way from a row to its tenant: the OwnerColumn of the row of Table with a given Key.
type ChainStep struct {
	Table            *Table
	Key, OwnerColumn Column
}

// HasPlainType reports whether the column has a built-in type whose equality is that of its text, under any settings.
func (column Column) HasPlainType() bool {
	class := column.dataType.getClass()
	return column.dataType.Kind != "d" && column.Collation == "" && (class == classInteger || class == classUUID || class == classText)
}

// GetChain returns the lookups that lead from the table's only owner column to a column whose text is the tenant key.
// isChain is false if the rule has an alternative, a condition, a cycle or a conversion on that way.
func (table *Table) GetChain() (steps []ChainStep, isChain bool) {
	for current := table; len(current.alternatives) == 1 && current.cycle == nil && !current.IsAssigned; {
		rule := current.alternatives[0]
		if len(rule.conditions) > 0 || !rule.column.HasPlainType() {
			break
		}
		if len(steps) > 0 {
			steps[len(steps)-1].OwnerColumn = rule.column
		}
		link := rule.link
		if link == nil {
			return steps, getFoldFunction(rule.column, table.rootKey) == ""
		}
		if !link.parentIsUnique || !link.ParentColumn.HasPlainType() || link.ParentColumn.dataType.getClass() != rule.column.dataType.getClass() {
			break
		}
		steps, current = append(steps, ChainStep{Table: link.Parent, Key: link.ParentColumn}), link.Parent
	}
	return nil, false
}

// GetKeyChain returns the lookups that lead from a value of the column value to the tenant of the table's row with that key.
// The result is nil if the table's rule is no chain, or if comparing the two columns needs a conversion.
func (table *Table) GetKeyChain(key, value Column) []ChainStep {
	steps, isChain := table.GetChain()
	if !isChain || !key.HasPlainType() || !value.HasPlainType() || key.dataType.getClass() != value.dataType.getClass() {
		return nil
	}
	return append([]ChainStep{{Table: table, Key: key, OwnerColumn: table.OwnerColumns[0]}}, steps...)
}

// ListRootLinks returns the links by which foreign keys tie every alternative of the table and of its ancestors to
// a row of the root table. A row's tenant then has a root row. The result is nil if one foreign key is missing.
func (schema *Schema) ListRootLinks(table *Table) (links []*ParentLink) {
	root := schema.Root
	if steps, isChain := root.GetChain(); !isChain || len(steps) > 0 || root.OwnerColumns[0] != schema.RootKey {
		return nil
	}
	visited := []*Table{table}
	for index := 0; index < len(visited); index++ {
		current := visited[index]
		if current == root {
			continue
		}
		for _, rule := range current.alternatives {
			link := rule.link
			if link == nil && !current.IsAssigned && rule.column.HasPlainType() {
				link = &ParentLink{Child: current, Parent: root, Column: rule.column, ParentColumn: schema.RootKey}
			}
			if link == nil || !link.hasForeignKey() {
				return nil
			}
			links = append(links, link)
			if !slices.Contains(visited, link.Parent) {
				visited = append(visited, link.Parent)
			}
		}
	}
	return links
}

// hasForeignKey reports whether a validated, non-deferrable foreign key backs the link.
func (link *ParentLink) hasForeignKey() bool {
	return slices.ContainsFunc(link.Child.ForeignKeys, func(key ForeignKey) bool {
		return key.Validated && !key.Deferrable && key.Referenced == link.Parent &&
			slices.Equal(key.Columns, []Column{link.Column}) && slices.Equal(key.ReferencedColumns, []Column{link.ParentColumn})
	})
}
