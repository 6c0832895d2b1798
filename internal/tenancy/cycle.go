package tenancy

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// cycle is a set of tables that are each other's ancestors, or one table that is a tree.
// Nested subqueries cannot express its depth, so generated functions walk it.
type cycle struct {
	tables  []*Table
	keys    []parentKey // every column of tables that any link references
	hasRoot bool
	hash    string
}

// sortComponents returns the strongly connected components of the graph of parent links,
// parents first, by Tarjan's algorithm.
func sortComponents(tables []*Table) [][]*Table {
	var components [][]*Table
	var stack []*Table
	visited := map[*Table]bool{}
	// visit returns the lowest stack index that is reachable from table.
	var visit func(table *Table) int
	visit = func(table *Table) int {
		index := len(stack)
		visited[table] = true
		stack = append(stack, table)
		lowest := index
		for _, link := range table.Parents {
			if !visited[link.Parent] {
				lowest = min(lowest, visit(link.Parent))
			} else if parentIndex := slices.Index(stack, link.Parent); parentIndex >= 0 {
				lowest = min(lowest, parentIndex)
			}
		}
		if lowest == index {
			components = append(components, slices.Clone(stack[index:]))
			stack = stack[:index]
		}
		return lowest
	}
	for _, table := range tables {
		if !visited[table] {
			visit(table)
		}
	}
	return components
}

// newCycle returns nil if component is one table that is not its own parent.
func newCycle(component []*Table, root *Table) *cycle {
	first := component[0]
	if len(component) == 1 && !slices.ContainsFunc(first.Parents, func(link *ParentLink) bool { return link.Parent == first }) {
		return nil
	}
	result := &cycle{tables: component, hasRoot: slices.Contains(component, root)}
	for _, table := range component {
		table.cycle = result
		for _, link := range table.Children {
			result.keys = sliceutil.AppendDistinct(result.keys, link.getParentKey())
		}
	}
	return result
}

// getKeyNumber returns the 1-based index of key.
func (cycle *cycle) getKeyNumber(key parentKey) int { return slices.Index(cycle.keys, key) + 1 }

// getKeyColumns returns the columns of table that links inside the cycle reference.
func (cycle *cycle) getKeyColumns(table *Table) []Column {
	var columns []Column
	for _, link := range table.Children {
		if link.Child.cycle == cycle {
			columns = sliceutil.AppendDistinct(columns, link.ParentColumn)
		}
	}
	return columns
}

// getRowIdentity returns text that distinguishes a row from all others that a walk can return to.
func (cycle *cycle) getRowIdentity(table *Table, alias string) string {
	columns := sliceutil.Map(cycle.getKeyColumns(table), func(column Column) string { return column.Qualify(alias) })
	return fmt.Sprintf("ROW(%d, %s)::pg_catalog.text", slices.Index(cycle.tables, table), strings.Join(columns, ", "))
}

func (cycle *cycle) getFunctionName(resolution resolution) string {
	return fmt.Sprintf("cellshift.resolve_%s_%s", resolution, cycle.hash)
}

// callFunction resolves the parent that link names. A child inside the cycle counts as visited.
func (cycle *cycle) callFunction(resolver *resolver, link *ParentLink, childAlias string) string {
	identity := "NULL"
	if link.Child.cycle == cycle {
		identity = cycle.getRowIdentity(link.Child, childAlias)
	}
	return cycle.formatCall(resolver, link.getParentKey(), link.GetParentValue(childAlias), identity)
}

func (cycle *cycle) formatCall(resolver *resolver, key parentKey, value, identity string) string {
	tenant := "NULL"
	if resolver.resolution == resolveImport {
		tenant = resolver.tenant
	}
	return fmt.Sprintf("%s(%d, (%s)::pg_catalog.text COLLATE %s, %s, %s)",
		cycle.getFunctionName(resolver.resolution), cycle.getKeyNumber(key), value, defaultCollation, identity, tenant)
}

// functionBody is a depth-first search with an explicit stack, so that the depth of a tree
// is not limited by max_stack_depth. An item is a result (number 0) or a key to look up.
// A row is expanded once, so cyclic data terminates.
const functionBody = `
DECLARE
    cellshift_numbers integer[] := ARRAY[$1];
    cellshift_values text[] := ARRAY[$2];
    cellshift_visited text[] := ARRAY[$3];
    cellshift_top integer := 1;
    cellshift_value text;
    cellshift_identity text;
    cellshift_items text[];
BEGIN
    WHILE cellshift_top > 0 LOOP
        cellshift_value := cellshift_values[cellshift_top];
        cellshift_top := cellshift_top - 1;
        CONTINUE WHEN cellshift_value IS NULL;
        CASE cellshift_numbers[cellshift_top + 1]
        WHEN 0 THEN
            RETURN cellshift_value;
%s        END CASE;
    END LOOP;
    RETURN NULL;
END
`

// defineFunctions names the cycle's functions and returns them.
// The cycles of its ancestors must be defined first.
func (cycle *cycle) defineFunctions() []Function {
	resolutions := []resolution{resolveOwner, resolveAbsence, resolveImport, resolveReplacement}
	bodies := sliceutil.Map(resolutions, func(resolution resolution) string { return cycle.formatBody(resolution, newResolver) })
	// The last body follows from the others. Without it, the names of installed functions stay valid.
	cycle.hash = fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(bodies[:len(bodies)-1], ""))))
	var functions []Function
	for index, resolution := range resolutions {
		functions = append(functions, Function{
			DDL: fmt.Sprintf("CREATE OR REPLACE FUNCTION %s(integer, pg_catalog.text, pg_catalog.text, pg_catalog.text) "+
				"RETURNS pg_catalog.text LANGUAGE plpgsql STABLE PARALLEL SAFE COST 500 AS %s", cycle.getFunctionName(resolution), pg.QuoteLiteral(bodies[index])),
			BodyTemplate: cycle.formatBody(resolution, newTemplateResolver),
		})
	}
	if cycle.hasRoot {
		functions = append(functions, Function{DDL: selectArrayDDL})
	}
	return functions
}

func (cycle *cycle) formatBody(resolution resolution, createResolver func(resolution, string) *resolver) string {
	var branches strings.Builder
	for _, key := range cycle.keys {
		branches.WriteString(cycle.formatBranch(createResolver(resolution, tenantParameter), key))
	}
	return fmt.Sprintf(functionBody, branches.String())
}

// formatBranch returns the statements that look up key, and push the row's alternatives, last first.
func (cycle *cycle) formatBranch(resolver *resolver, key parentKey) string {
	const alias = "cellshift_row"
	formatPush := func(number int, value string) string {
		return fmt.Sprintf("cellshift_top := cellshift_top + 1; cellshift_numbers[cellshift_top] := %d; cellshift_values[cellshift_top] := %s;", number, value)
	}
	var items, pushes []string
	for _, alternative := range slices.Backward(key.table.alternatives) {
		number := 0
		if link := alternative.link; link != nil && link.Parent.cycle == cycle {
			number = cycle.getKeyNumber(link.getParentKey())
			items = append(items, restrictValue(link.namesParent(alias), "(("+link.GetParentValue(alias)+")::pg_catalog.text COLLATE "+defaultCollation+")"))
		} else {
			items = append(items, resolver.resolveAlternative(key.table, alternative, alias))
		}
		pushes = append(pushes, formatPush(number, fmt.Sprintf("cellshift_items[%d]", len(items))))
	}
	if resolver.resolution == resolveReplacement {
		items = append(items, markReplaced(alias, key.column))
		pushes = append(pushes, formatPush(0, fmt.Sprintf("cellshift_items[%d]", len(items))))
	}
	var statements []string
	if resolver.resolution == resolveImport {
		statements = append(statements, formatPush(0, resolver.selectDetachedTenant(key, key.convertText("cellshift_value"))))
	}
	onAbsence := "CONTINUE"
	if resolver.resolution == resolveAbsence {
		onAbsence = "RETURN " + absentMarker
	}
	statements = append(statements,
		fmt.Sprintf("SELECT %s, ARRAY[%s] INTO cellshift_identity, cellshift_items FROM %s AS %s WHERE %s;",
			cycle.getRowIdentity(key.table, alias), strings.Join(items, ", "), getRelation(key.table, resolver.isTemplate), alias,
			key.compareWithText(getBaseValue(key.column, alias), "cellshift_value")),
		"IF NOT FOUND THEN "+onAbsence+"; END IF;",
		"CONTINUE WHEN cellshift_identity = ANY (cellshift_visited);",
		"cellshift_visited := cellshift_visited || cellshift_identity;")
	const indentation = "\n            "
	return fmt.Sprintf("        WHEN %d THEN%s%s\n", cycle.getKeyNumber(key), indentation, strings.Join(append(statements, pushes...), indentation))
}
