package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// AssignmentPath leads from a row to the shared row that must move with it: the row that Reference
// names, or the shared ancestor of that row.
type AssignmentPath struct {
	Reference *Reference
	// Assigned is the table at the end of the path.
	Assigned *Table
	// links lead from Reference.Parent to Assigned.
	links []*ParentLink
}

// ListAssignmentPaths returns the paths that start at a row of the table.
func (table *Table) ListAssignmentPaths() (paths []AssignmentPath) {
	for _, reference := range table.References {
		if reference.requiresOneOwner() {
			paths = appendAssignmentPaths(paths, AssignmentPath{Reference: reference, Assigned: reference.Parent})
		}
	}
	return paths
}

// ListAssignmentPathsTo returns the paths that end at a row of assigned.
func (schema *Schema) ListAssignmentPathsTo(assigned *Table) (paths []AssignmentPath) {
	for _, table := range schema.Tables {
		paths = append(paths, slices.DeleteFunc(table.ListAssignmentPaths(), func(path AssignmentPath) bool { return path.Assigned != assigned })...)
	}
	return paths
}

// appendAssignmentPaths extends path through the tables that have one parent rule, which alone decides their rows' owner.
func appendAssignmentPaths(paths []AssignmentPath, path AssignmentPath) []AssignmentPath {
	for !path.Assigned.IsAssigned {
		if !path.Assigned.hasOnlyParentRule() {
			return paths
		}
		link := path.Assigned.Parents[0]
		path.Assigned, path.links = link.Parent, append(path.links, link)
	}
	return append(paths, path)
}

func (table *Table) hasOnlyParentRule() bool {
	return len(table.alternatives) == 1 && len(table.Parents) == 1 && table.cycle == nil
}

// GetJoinSQL returns the FROM items and the condition that follow the path from the row childAlias to the row assignedAlias.
func (path AssignmentPath) GetJoinSQL(childAlias, assignedAlias string) (fromItems, condition string) {
	alias := assignedAlias
	items, conditions := []string{path.Assigned.GetRelation() + " AS " + alias}, []string{}
	for index, link := range slices.Backward(path.links) {
		descendantAlias := fmt.Sprintf("cellshift_descendant_%d", index)
		items = append(items, link.Child.GetRelation()+" AS "+descendantAlias)
		conditions = append(conditions, link.GetJoinCondition(descendantAlias, alias), link.GetCondition(descendantAlias))
		alias = descendantAlias
	}
	return strings.Join(items, ", "), joinAnd(append(conditions, path.Reference.GetJoinCondition(childAlias, alias))...)
}

// GetKeysQuery returns a query for the distinct assignment keys, in a column called key, that the child
// rows of fromSQL lead to. fromSQL has FROM and WHERE clauses, and calls the rows alias.
func (path AssignmentPath) GetKeysQuery(alias, fromSQL string) string {
	const assignedAlias = "cellshift_assigned"
	reference := path.Reference
	selectColumns := func(columns []Column) string {
		values := sliceutil.Map(columns, func(column Column) string { return column.Qualify(alias) })
		return fmt.Sprintf("(SELECT DISTINCT %s %s AND %s) AS %s", strings.Join(values, ", "), fromSQL, reference.GetNamingPredicate(alias), alias)
	}
	if len(path.links) == 0 {
		return fmt.Sprintf("SELECT key FROM (SELECT %s AS key FROM %s OFFSET 0) AS cellshift_named WHERE key IS NOT NULL",
			reference.GetAssignmentKey(alias), selectColumns(reference.Columns))
	}
	fromItems, condition := path.GetJoinSQL(alias, assignedAlias)
	return fmt.Sprintf("SELECT key FROM (SELECT DISTINCT %s AS key FROM %s, %s WHERE %s OFFSET 0) AS cellshift_named WHERE key IS NOT NULL",
		path.Assigned.GetAssignmentKey(assignedAlias), selectColumns(reference.ListReadColumns()), fromItems, condition)
}
