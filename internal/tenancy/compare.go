package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Difference is one reason why a table cannot be copied between two cells.
type Difference struct {
	Table       TableName
	Description string
}

// String returns the table's name and the description.
func (difference Difference) String() string {
	return difference.Table.String() + ": " + difference.Description
}

// CompareSchemas returns what prevents copying from source to target. It ignores local tables,
// column order, partition layout, index names and non-unique indexes.
func CompareSchemas(source, target *Schema) []Difference {
	var differences []Difference
	for _, table := range source.Tables {
		if table.Kind == KindLocal {
			continue
		}
		var descriptions []string
		switch other := target.GetTable(table.Name); {
		case other != nil:
			descriptions = compareTables(table, other)
		case slices.Contains(target.Unclassified, table.Name):
			descriptions = []string{"table has no rule on the target, because its tenant column or parent table is missing there"}
		default:
			descriptions = []string{"table is missing on the target"}
		}
		for _, description := range descriptions {
			differences = append(differences, Difference{Table: table.Name, Description: description})
		}
	}
	for _, table := range target.Tables {
		if table.Kind != KindLocal && source.GetTable(table.Name) == nil && !slices.Contains(source.Unclassified, table.Name) {
			differences = append(differences, Difference{Table: table.Name, Description: "table is missing on the source"})
		}
	}
	return differences
}

func compareTables(source, target *Table) []string {
	var descriptions []string
	for _, column := range source.Columns {
		subject := "column " + formatIdentifier(column.Name)
		other, found := target.GetColumn(column.Name)
		switch {
		case !found:
			descriptions = append(descriptions, subject+" is missing on the target")
		case describeColumn(column) != describeColumn(other):
			descriptions = append(descriptions, fmt.Sprintf("%s is %s on the source and %s on the target", subject, describeColumn(column), describeColumn(other)))
		case other.NotNull && !column.NotNull:
			descriptions = append(descriptions, subject+" is NOT NULL on the target only")
		}
	}
	for _, column := range target.Columns {
		if _, found := source.GetColumn(column.Name); !found {
			descriptions = append(descriptions, "column "+formatIdentifier(column.Name)+" is missing on the source")
		}
	}
	if target.Unlogged && !source.Unlogged {
		descriptions = append(descriptions, "table or one of its partitions is UNLOGGED on the target only, so a crash would empty it")
	}
	if sourceKey, targetKey := describeKey(source), describeKey(target); sourceKey != targetKey && (source.KeyIsUnique || target.KeyIsUnique || len(descriptions) == 0) {
		descriptions = append(descriptions, fmt.Sprintf("row key is %s on the source and %s on the target", sourceKey, targetKey))
	}
	return slices.Concat(descriptions, listMissingIndexes(source, target, "target"), listMissingIndexes(target, source, "source"))
}

func describeColumn(column Column) string {
	parts := []string{column.Type}
	if definition := column.dataType.describeDefinition(); definition != "" {
		parts = append(parts, definition)
	}
	if column.Collation != "" {
		parts = append(parts, "COLLATE "+column.Collation)
	}
	if column.Generated {
		parts = append(parts, "GENERATED")
	}
	return strings.Join(parts, " ")
}

func describeKey(table *Table) string {
	description := "(" + strings.Join(getColumnNames(table.Key), ", ") + ")"
	if !table.KeyIsUnique {
		return "non-unique " + description
	}
	return description
}

// listMissingIndexes describes the unique indexes of table that other, on the cell called otherRole, lacks.
func listMissingIndexes(table, other *Table, otherRole string) []string {
	var descriptions []string
	otherDefinitions := sliceutil.Map(other.UniqueIndexes, describeIndexStructure)
	for _, index := range table.UniqueIndexes {
		if !slices.Contains(otherDefinitions, describeIndexStructure(index)) {
			descriptions = append(descriptions, fmt.Sprintf("constraint %s, %s, is missing on the %s", formatIdentifier(index.Name), describeIndex(index), otherRole))
		}
	}
	return descriptions
}

// describeIndexStructure omits the text of expressions and of the predicate, which differs
// between a database and its restored dump. Package schemadiff compares their meaning.
func describeIndexStructure(index UniqueIndex) string {
	const placeholder = "(...)"
	if index.Predicate != "" {
		index.Predicate = placeholder
	}
	index.Expressions = sliceutil.Map(index.Expressions, func(expression string) string {
		if strings.Contains(expression, "(") {
			return placeholder
		}
		return expression
	})
	return describeIndex(index)
}

func describeIndex(index UniqueIndex) string {
	description, elements := "UNIQUE", slices.Clone(index.Expressions)
	if index.Exclusion {
		description = "EXCLUDE"
		for position, operator := range index.Operators {
			elements[position] += " WITH " + operator
		}
	}
	if index.NullsNotDistinct {
		description += " NULLS NOT DISTINCT"
	}
	description += " (" + strings.Join(elements, ", ") + ")"
	if index.Predicate != "" {
		description += " WHERE " + index.Predicate
	}
	if index.Deferrable {
		description += " DEFERRABLE"
	}
	return description
}
