package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// RowFilter returns a predicate, such as a key range, on the row called alias. Alias is a row of
// the table itself. The result may be inserted several times.
type RowFilter func(alias string) string

// GetOwnedPredicate returns a predicate that is true for exactly the rows whose owner is tenant.
// It is for scans: the planner can start from the tenant, so the cost follows the tenant's size.
// Alias must name the table itself. To read a key range, use GetOwnedRangePredicate.
func (table *Table) GetOwnedPredicate(alias string, tenant domain.TenantKey) string {
	return table.GetOwnedRangePredicate(alias, tenant, nil)
}

// GetOwnedRangePredicate is equivalent to GetOwnedPredicate AND filter. It also applies filter inside
// the subqueries of any_of rules, which would otherwise read all of the tenant's rows for every range.
// The filter may be nil, or return "true", for the whole table.
func (table *Table) GetOwnedRangePredicate(alias string, tenant domain.TenantKey, filter RowFilter) string {
	if filter == nil {
		filter = func(string) string { return "true" }
	}
	builder := &scanBuilder{tenant: tenant, isRange: filter(alias) != "true"}
	paths := builder.listPaths(table, alias)
	needsInnerJoins := builder.isRange && slices.ContainsFunc(paths, func(path path) bool { return path.endsInMembers && len(path.ancestors) > 0 })
	if len(table.Parents) == 0 || len(paths) <= 1 && !needsInnerJoins {
		return joinAnd(filter(alias), joinOr(sliceutil.Map(paths, path.formatPredicate)...))
	}
	// The planner cannot turn subqueries under OR into joins, nor join a range with its parents first and
	// with a tree's members last inside one semi-join. So each path becomes the inner joins of a union branch.
	builder.sharedMembers = map[parentKey]string{}
	const branchAlias, unionAlias = "cellshift_branch", "cellshift_owned"
	var outputs, matches []string
	addOutput := func(column, operator string) {
		outputs = append(outputs, fmt.Sprintf("%s.%s AS key_%d", branchAlias, column, len(outputs)))
		matches = append(matches, fmt.Sprintf("%s.%s %s %s.key_%d", alias, column, operator, unionAlias, len(matches)))
	}
	if table.KeyIsUnique && !slices.ContainsFunc(table.Key, isEnumDomain) {
		for index, column := range table.Key {
			addOutput(column.Quote(), table.keyOperators[index])
		}
	} else {
		addOutput("ctid", "=")
		addOutput("tableoid", "=")
	}
	branches := sliceutil.Map(builder.listPaths(table, branchAlias), func(path path) string {
		relations := append([]string{table.GetRelation() + " AS " + branchAlias}, path.ancestors...)
		return fmt.Sprintf("SELECT %s FROM %s WHERE %s", strings.Join(outputs, ", "), strings.Join(relations, ", "),
			joinAnd(filter(branchAlias), path.rowCondition, joinAnd(path.joinConditions...)))
	})
	with := ""
	if len(builder.commonTables) > 0 {
		with = "WITH " + strings.Join(builder.commonTables, ", ") + " "
	}
	return joinAnd(filter(alias), fmt.Sprintf("EXISTS (SELECT FROM (%s%s) AS %s WHERE %s)", with, strings.Join(branches, " UNION ALL "), unionAlias, joinAnd(matches...)))
}

func isEnumDomain(column Column) bool {
	return column.dataType.Kind == "d" && column.dataType.getClass() == classEnum
}

// scanBuilder generates the predicates of one scan.
type scanBuilder struct {
	tenant     domain.TenantKey
	isRange    bool
	aliasCount int
	// sharedMembers names the element of commonTables for each key of a cycle. If nil, the queries are inlined.
	sharedMembers map[parentKey]string
	commonTables  []string
}

func (builder *scanBuilder) createAlias() string {
	builder.aliasCount++
	return fmt.Sprintf("cellshift_scan_%d", builder.aliasCount)
}

// path is one chain of links from a row to a tenant column or to a cycle.
type path struct {
	rowCondition   string   // reads the row only
	ancestors      []string // FROM items
	joinConditions []string
	endsInMembers  bool
}

func (path path) formatPredicate() string {
	if len(path.ancestors) == 0 {
		return path.rowCondition
	}
	return joinAnd(path.rowCondition, fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s)", strings.Join(path.ancestors, ", "), joinAnd(path.joinConditions...)))
}

// listPaths returns all paths of table. The tenant owns a row if one of them holds.
func (builder *scanBuilder) listPaths(table *Table, alias string) []path {
	if table.cycle != nil {
		for _, key := range table.cycle.keys {
			if key.table == table && key.column.NotNull && builder.usesMembers(table.cycle) {
				compare := func(member string) string { return member + " " + key.operator + " " + getBaseValue(key.column, alias) }
				return []path{{rowCondition: builder.matchMember(key, compare), endsInMembers: true}}
			}
		}
		return []path{{rowCondition: table.GetOwnerExpression(alias) + " = " + pg.QuoteLiteral(builder.tenant)}}
	}
	var paths []path
	for index, alternative := range table.alternatives {
		precedence := "true"
		if preceding := table.listPrecedingAlternatives(index); len(preceding) > 0 {
			precedence = newResolver(resolveOwner, "").resolveAlternatives(table, preceding, alias) + " IS NULL"
		}
		for _, path := range builder.listAlternativePaths(table, alternative, alias) {
			path.rowCondition = joinAnd(path.rowCondition, precedence)
			paths = append(paths, path)
		}
	}
	return paths
}

// listPrecedingAlternatives returns the alternatives that can take precedence over the one at index.
func (table *Table) listPrecedingAlternatives(index int) []*alternative {
	return slices.DeleteFunc(slices.Clone(table.alternatives[:index]), func(preceding *alternative) bool {
		return preceding.conditions.excludes(table.alternatives[index].conditions)
	})
}

// listAlternativePaths ignores the alternatives that precede alternative.
func (builder *scanBuilder) listAlternativePaths(table *Table, alternative *alternative, alias string) []path {
	condition, link := alternative.getCondition(alias), alternative.link
	switch {
	case table.IsAssigned:
		return []path{{rowCondition: builder.matchAssignment(table, alias)}}
	case link == nil:
		return []path{{rowCondition: joinAnd(condition, compareWithTenant(alternative.column, table.rootKey, alias, builder.tenant))}}
	case link.Parent.cycle != nil && builder.usesMembers(link.Parent.cycle):
		compare := func(member string) string { return link.compareWithParent(member, alias) }
		return []path{{rowCondition: joinAnd(condition, builder.matchMember(link.getParentKey(), compare)), endsInMembers: true}}
	}
	parentAlias := builder.createAlias()
	return sliceutil.Map(builder.listPaths(link.Parent, parentAlias), func(parentPath path) path {
		return path{
			rowCondition:   condition,
			ancestors:      append([]string{link.Parent.GetRelation() + " AS " + parentAlias}, parentPath.ancestors...),
			joinConditions: append([]string{link.GetJoinCondition(alias, parentAlias), parentPath.rowCondition}, parentPath.joinConditions...),
			endsInMembers:  parentPath.endsInMembers,
		}
	})
}
