package remap

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
)

type columnID struct {
	table tenancy.TableName
	name  string
}

func (id columnID) String() string { return id.table.String() + "." + id.name }

// dependency says that a column holds values of origin, the key column of a remapped table.
type dependency struct {
	origin columnID
	// reference is set if the column is polymorphic or not an integer; it gives the condition and the value.
	reference *tenancy.Reference
	isKey     bool
}

// edge leads from a referenced column to one that references it.
type edge struct {
	table  *tenancy.Table
	column tenancy.Column
	// reference is as in dependency.
	reference *tenancy.Reference
}

// columnGraph holds the references of the tables that a move copies, and of the global tables.
type columnGraph struct {
	schema *tenancy.Schema
	edges  map[columnID][]edge
}

func newColumnGraph(schema *tenancy.Schema) columnGraph {
	graph := columnGraph{schema, map[columnID][]edge{}}
	for _, table := range schema.Tables {
		if table.Kind != tenancy.KindOwned && table.Kind != tenancy.KindShared && table.Kind != tenancy.KindGlobal {
			continue
		}
		for _, reference := range table.References {
			for index, column := range reference.Columns {
				added := edge{table: table, column: column}
				if reference.IsConditional() || !column.IsInteger() {
					added.reference = reference
				}
				parent := columnID{reference.Parent.Name, reference.ParentColumns[index].Name}
				graph.edges[parent] = append(graph.edges[parent], added)
			}
		}
	}
	return graph
}

// visitReferences calls visit for origin and for each column that references it, directly or not.
func (g columnGraph) visitReferences(origin columnID, visit func(edge)) {
	table := g.schema.GetTable(origin.table)
	if table == nil {
		return
	}
	column, exists := table.GetColumn(origin.name)
	if !exists {
		return
	}
	visited := map[edge]bool{}
	for pending := []edge{{table: table, column: column}}; len(pending) > 0; pending = pending[1:] {
		if current := pending[0]; !visited[current] {
			visited[current] = true
			visit(current)
			pending = append(pending, g.edges[columnID{current.table.Name, current.column.Name}]...)
		}
	}
}

// getValueLimit returns the largest value that origin and all references to it can hold.
func (g columnGraph) getValueLimit(origin columnID) int64 {
	limit := int64(math.MaxInt64)
	g.visitReferences(origin, func(current edge) {
		if current.column.IsInteger() {
			limit = min(limit, current.column.GetIntegerLimit())
		}
	})
	return limit
}

// buildMapping propagates the shifts to every reference. It returns nil if nothing is shifted.
func (g columnGraph) buildMapping(shifts map[columnID]shift) (*Mapping, error) {
	mapping := &Mapping{columns: map[columnID][]dependency{}, shifts: shifts}
	var problems []error
	for _, origin := range sortColumnIDs(shifts) {
		if shifts[origin].offset == 0 {
			continue
		}
		g.visitReferences(origin, func(current edge) {
			if reason := g.addDependency(mapping, origin, current); reason != "" {
				problems = append(problems, fmt.Errorf("%w: column %s references %s and %s", ErrImpossible, columnID{current.table.Name, current.column.Name}, origin, reason))
			}
		})
		if len(mapping.columns[origin]) == 0 && len(problems) == 0 {
			problems = append(problems, fmt.Errorf("%w: column %s was renamed or dropped during the move", ErrImpossible, origin))
		}
	}
	if len(problems) > 0 || len(mapping.columns) == 0 {
		return nil, errors.Join(problems...)
	}
	return mapping, nil
}

// addDependency returns the reason why the column cannot be shifted, or "".
func (g columnGraph) addDependency(mapping *Mapping, origin columnID, current edge) string {
	id := columnID{current.table.Name, current.column.Name}
	added := dependency{origin, current.reference, slices.Contains(current.table.Key, current.column)}
	switch {
	case current.table.Kind == tenancy.KindShared:
		return "belongs to a shared table, whose rows must be equal on all cells"
	case current.table.Kind == tenancy.KindGlobal:
		return "belongs to a global table, whose rows must be equal on all cells"
	case current.column.Generated:
		return "is a generated column"
	case slices.ContainsFunc(current.table.Key, func(column tenancy.Column) bool { return column.Generated }):
		return "belongs to a table whose key has a generated column, which may depend on it"
	case current.reference != nil && (added.isKey || len(g.edges[id]) > 0):
		return "is a polymorphic or non-integer column that identifies its own rows; give the table a primary key without it"
	}
	for _, existing := range mapping.columns[id] {
		if existing.origin != origin && (existing.reference == nil || added.reference == nil) {
			return "also " + existing.origin.String()
		}
	}
	mapping.columns[id] = append(mapping.columns[id], added)
	return ""
}
