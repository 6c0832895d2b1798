package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/domain"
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
	if paths := builder.listPaths(table, alias); len(paths) <= 1 || len(table.Parents) == 0 {
		return joinAnd(filter(alias), joinOr(paths...))
	}
	// The planner cannot turn subqueries under OR into joins, so each path is a branch of a union.
	builder.sharedMembers = map[*cycle]string{}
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
	branches := mapSlice(builder.listPaths(table, branchAlias), func(path string) string {
		return fmt.Sprintf("SELECT %s FROM %s AS %s WHERE %s", strings.Join(outputs, ", "), table.GetRelation(), branchAlias, joinAnd(filter(branchAlias), path))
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
	// sharedMembers names the element of commonTables for each cycle. If nil, the queries are inlined.
	sharedMembers map[*cycle]string
	commonTables  []string
}

func (builder *scanBuilder) createAlias() string {
	builder.aliasCount++
	return fmt.Sprintf("cellshift_scan_%d", builder.aliasCount)
}

// listPaths returns one predicate for each chain of links from table to a tenant column or a
// cycle. Each is a conjunction of semi-joins. The tenant owns a row if one of them is true.
func (builder *scanBuilder) listPaths(table *Table, alias string) []string {
	if table.cycle != nil {
		for _, key := range table.cycle.keys {
			if key.table == table && key.column.NotNull && builder.usesMembers(table.cycle) {
				return []string{builder.matchMember(key, func(member string) string { return member + " " + key.operator + " " + getBaseValue(key.column, alias) })}
			}
		}
		return []string{table.GetOwnerExpression(alias) + " = " + cell.QuoteLiteral(builder.tenant)}
	}
	var paths []string
	for index, alternative := range table.alternatives {
		precedence := "true"
		if preceding := table.listPrecedingAlternatives(index); len(preceding) > 0 {
			precedence = newResolver(resolveOwner, "").resolveAlternatives(table, preceding, alias) + " IS NULL"
		}
		for _, path := range builder.listAlternativePaths(table, alternative, alias) {
			paths = append(paths, joinAnd(path, precedence))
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
func (builder *scanBuilder) listAlternativePaths(table *Table, alternative *alternative, alias string) []string {
	condition, link := alternative.getCondition(alias), alternative.link
	switch {
	case link == nil:
		return []string{joinAnd(condition, compareWithTenant(alternative.column, table.rootKey, alias, builder.tenant))}
	case link.Parent.cycle != nil && builder.usesMembers(link.Parent.cycle):
		return []string{joinAnd(condition, builder.matchMember(link.getParentKey(), func(member string) string { return link.compareWithParent(member, alias) }))}
	}
	parentAlias := builder.createAlias()
	return mapSlice(builder.listPaths(link.Parent, parentAlias), func(path string) string {
		return joinAnd(condition, fmt.Sprintf("EXISTS (SELECT FROM %s AS %s WHERE %s AND %s)", link.Parent.GetRelation(), parentAlias, link.GetJoinCondition(alias, parentAlias), path))
	})
}

// usesMembers chooses between listing the tenant's rows of cycle, and walking up from each scanned row.
// A tree other than the root's can be far larger than one range, so a range does not list it.
func (builder *scanBuilder) usesMembers(cycle *cycle) bool { return cycle.hasRoot || !builder.isRange }

// matchMember returns a predicate that is true if compare holds for key's value in one of the tenant's rows.
func (builder *scanBuilder) matchMember(key parentKey, compare func(member string) string) string {
	cycle := key.table.cycle
	source := builder.sharedMembers[cycle]
	if source == "" {
		source = "(" + builder.selectCandidates(cycle) + ")"
		if builder.sharedMembers != nil {
			name := builder.createAlias()
			builder.commonTables = append(builder.commonTables, name+" AS MATERIALIZED "+source)
			builder.sharedMembers[cycle], source = name, name
		}
	}
	alias := builder.createAlias()
	member := fmt.Sprintf("%s.key_%d", alias, cycle.getKeyNumber(key))
	owner := cycle.formatCall(newResolver(resolveOwner, ""), key, member, "NULL")
	// The aggregate keeps the function from running once for each joined row.
	return fmt.Sprintf("EXISTS (SELECT FROM (SELECT %[1]s FROM %[2]s AS %[3]s GROUP BY 1 HAVING CASE WHEN bool_or(%[3]s.is_certain) THEN true ELSE %[4]s = %[5]s END) AS %[3]s WHERE %[6]s)",
		member, source, alias, owner, cell.QuoteLiteral(builder.tenant), compare(member))
}

// selectCandidates returns a query for the keys of all rows of cycle from which some chain of links
// leads to the tenant. is_certain is true if no row on the chain has a preceding alternative that
// applies; otherwise the row can belong to another tenant.
func (builder *scanBuilder) selectCandidates(cycle *cycle) string {
	recursive, previous := builder.createAlias(), builder.createAlias()
	var seeds, steps []string
	for _, table := range cycle.tables {
		alias := builder.createAlias()
		for index, current := range table.alternatives {
			isFirst := joinAnd(mapSlice(table.listPrecedingAlternatives(index), func(preceding *alternative) string {
				return preceding.isApplicable(alias) + " IS NOT TRUE"
			})...)
			if link := current.link; link != nil && link.Parent.cycle == cycle {
				member := fmt.Sprintf("%s.key_%d", previous, cycle.getKeyNumber(link.getParentKey()))
				steps = append(steps, fmt.Sprintf("%s, %s WHERE %s", cycle.selectKeys(table, alias, joinAnd(previous+".is_certain", isFirst)),
					previous, joinAnd(link.GetCondition(alias), link.compareWithParent(member, alias))))
				continue
			}
			for _, path := range builder.listAlternativePaths(table, current, alias) {
				seeds = append(seeds, cycle.selectKeys(table, alias, isFirst)+" WHERE "+path)
			}
		}
	}
	if len(seeds) == 0 {
		seeds = []string{cycle.selectKeys(cycle.tables[0], "cellshift_row", "true") + " WHERE false"}
	}
	// A recursive query may name itself once only, so the steps read it through a second WITH.
	return fmt.Sprintf("WITH RECURSIVE %[1]s AS ((%[2]s) UNION (WITH %[3]s AS (TABLE %[1]s) %[4]s)) TABLE %[1]s",
		recursive, strings.Join(seeds, " UNION ALL "), previous, strings.Join(steps, " UNION ALL "))
}

// selectKeys returns the SELECT and FROM clauses for one candidate. Other tables' keys are NULL.
func (cycle *cycle) selectKeys(table *Table, alias, isCertain string) string {
	outputs := []string{isCertain + " AS is_certain"}
	for index, key := range cycle.keys {
		value := "NULL"
		if key.table == table {
			value = key.column.qualify(alias)
		}
		value += "::" + key.column.GetBaseType()
		if key.column.Collation != "" {
			value += " COLLATE " + key.column.Collation
		}
		outputs = append(outputs, fmt.Sprintf("%s AS key_%d", value, index+1))
	}
	return fmt.Sprintf("SELECT %s FROM %s AS %s", strings.Join(outputs, ", "), table.GetRelation(), alias)
}

// isApplicable is true for every row for which the alternative can yield a tenant. It reads no other row.
func (alternative *alternative) isApplicable(alias string) string {
	if alternative.link != nil {
		return alternative.link.namesParent(alias)
	}
	return joinAnd(alternative.getCondition(alias), alternative.column.qualify(alias)+" IS NOT NULL")
}
