package tenancy

import (
	"regexp"
	"slices"
	"strings"
)

var idColumnPattern = regexp.MustCompile(`^(.+?)(?:_(?i:ids?)|I[dD]s?)$`)

// UndeclaredColumn has a name such as label_id, labelId or label_ids, but no rule, foreign key or entry of `references` mentions it.
type UndeclaredColumn struct {
	Table  *Table
	Column Column
	// Candidates are the tables with a key of one column that have the column's name, such as labels.
	Candidates []*Table
}

// ListUndeclaredColumns returns the columns of all tables that may be references by their names alone.
func (schema *Schema) ListUndeclaredColumns() (undeclared []UndeclaredColumn) {
	tablesByName := map[string][]*Table{}
	for _, table := range schema.Tables {
		if name := foldName(table.Name.Name); len(table.Key) == 1 {
			tablesByName[name] = append(tablesByName[name], table)
		}
	}
	for _, table := range schema.Tables {
		declared := slices.Concat(table.OwnerColumns, table.OpaqueColumns)
		for _, reference := range table.References {
			declared = append(declared, reference.Columns...)
		}
		for _, column := range table.Columns {
			match := idColumnPattern.FindStringSubmatch(column.Name)
			if match == nil || slices.Contains(declared, column) {
				continue
			}
			var candidates []*Table
			for _, name := range listPluralForms(foldName(match[1])) {
				candidates = append(candidates, tablesByName[name]...)
			}
			if isOwnKey := slices.Contains(candidates, table) && table.Key[0] == column; !isOwnKey {
				undeclared = append(undeclared, UndeclaredColumn{table, column, candidates})
			}
		}
	}
	return undeclared
}

// listPluralForms returns the names that a table of noun can have.
func listPluralForms(noun string) []string {
	return []string{noun, noun + "s", noun + "es", strings.TrimSuffix(noun, "y") + "ies"}
}

func foldName(name string) string { return strings.ToLower(strings.ReplaceAll(name, "_", "")) }

// HoldsIntegers reports whether the column is an integer, a numeric, or an array of these.
func (undeclared UndeclaredColumn) HoldsIntegers() bool {
	valueType := undeclared.Column.dataType.base
	if valueType.IsArray {
		valueType = valueType.element
	}
	return valueType.getClass() == classInteger || valueType.getClass() == classNumeric
}

// FormatEntry returns an item of `references` that makes the column a reference to parent, or to no table if that is nil.
// It returns "" if the column's type cannot name a row of parent.
func (undeclared UndeclaredColumn) FormatEntry(parent *Table) string {
	if parent == nil {
		return "- {from: " + FormatScalar(undeclared.Table.Name.String()) + ", column: " + FormatColumn(undeclared.Column.Name) + ", to: " + noTable + "}"
	}
	if !areComparable(undeclared.Column, parent.Key[0]) {
		return ""
	}
	return (&Reference{Child: undeclared.Table, Parent: parent, Columns: []Column{undeclared.Column}, ParentColumns: parent.Key}).FormatEntry()
}
