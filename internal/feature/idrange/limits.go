package idrange

import (
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/cellshift/cellshift/internal/tenancy"
)

var numericTypePattern = regexp.MustCompile(`^numeric\((\d+),0\)$`)

// expressionLimitSQL bounds a sequence whose values the default named expression formats or transforms.
// lpad and to_char truncate a number that is wider than their field.
var expressionLimitSQL = `least(2147483647, ` + formatWidthLimitSQL("'nextval'") + `)::bigint`

type columnReference struct {
	table *tenancy.Table
	name  string
}

type referencingColumn struct {
	table  *tenancy.Table
	column tenancy.Column
}

// referenceGraph maps a column to the columns that hold copies of its values.
type referenceGraph map[columnReference][]referencingColumn

// buildReferenceGraph with includesUnnamed takes an undeclared integer column such as subject_id for a reference to every table.
func buildReferenceGraph(schema *tenancy.Schema, includesUnnamed bool) referenceGraph {
	graph := referenceGraph{}
	addReference := func(table *tenancy.Table, column tenancy.Column, parent *tenancy.Table, parentColumn tenancy.Column) {
		key := columnReference{parent, parentColumn.Name}
		graph[key] = append(graph[key], referencingColumn{table, column})
	}
	for _, table := range schema.Tables {
		declared := map[string]bool{}
		for _, reference := range table.References {
			for index, column := range reference.Columns {
				declared[column.Name] = true
				addReference(table, column, reference.Parent, reference.ParentColumns[index])
			}
		}
		for _, column := range table.OwnerColumns {
			// The other owner columns are tenant columns, or the type column of a polymorphic key.
			if !declared[column.Name] && column.GetBaseType() == "integer" {
				addReference(table, column, schema.Root, schema.RootKey)
			}
		}
	}
	// A wrong guess only makes the shares smaller, whereas a missed int4 reference would make inserts fail.
	for _, undeclared := range schema.ListUndeclaredColumns() {
		candidates := undeclared.Candidates
		if includesUnnamed && isUnnamedReference(undeclared) {
			candidates = schema.Tables
		}
		for _, parent := range candidates {
			if len(parent.Key) == 1 {
				addReference(undeclared.Table, undeclared.Column, parent, parent.Key[0])
			}
		}
	}
	return graph
}

// isUnnamedReference is true for an integer column that is named after no table, and so can hold the IDs of any.
func isUnnamedReference(undeclared tenancy.UndeclaredColumn) bool {
	return len(undeclared.Candidates) == 0 && undeclared.Column.GetBaseType() == "integer" && !slices.Equal(undeclared.Table.Key, []tenancy.Column{undeclared.Column})
}

// ListUnnamedReferences returns the undeclared integer columns that can hold the IDs of any table.
func ListUnnamedReferences(schema *tenancy.Schema) []tenancy.UndeclaredColumn {
	return slices.DeleteFunc(schema.ListUndeclaredColumns(), func(undeclared tenancy.UndeclaredColumn) bool { return !isUnnamedReference(undeclared) })
}

// getTypeLimit returns the largest value of the column's type, and whether it is an integer type.
func getTypeLimit(column tenancy.Column) (limit int64, isInteger bool) {
	if match := numericTypePattern.FindStringSubmatch(column.Type); match != nil {
		digitCount, _ := strconv.Atoi(match[1]) // The pattern matches digits only.
		return getDecimalLimit(digitCount), true
	}
	if column.IsInteger() {
		return column.GetIntegerLimit(), true
	}
	return math.MaxInt64, column.GetBaseType() == "numeric"
}

// getReferenceLimit returns the smallest type limit among the direct and indirect references to column.
func (graph referenceGraph) getReferenceLimit(column columnReference, visited map[columnReference]bool) int64 {
	limit := int64(math.MaxInt64)
	if visited[column] {
		return limit
	}
	visited[column] = true
	for _, reference := range graph[column] {
		typeLimit, _ := getTypeLimit(reference.column)
		limit = min(limit, typeLimit, graph.getReferenceLimit(columnReference{reference.table, reference.column.Name}, visited))
	}
	return limit
}

func getDecimalLimit(digitCount int) int64 {
	const maxDigitCount = 18
	if digitCount > maxDigitCount {
		return math.MaxInt64
	}
	return int64(math.Pow10(digitCount)) - 1
}
