package tenancy

import (
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// selectArrayDDL defines a function that runs a query with the caller's privileges. The planner
// cannot estimate a recursive query, but it calls a stable function to size the argument of unnest.
// With the true size of a tenant's tree, it can choose between starting there and scanning the table.
const selectArrayDDL = `CREATE OR REPLACE FUNCTION cellshift.select_array(pg_catalog.text) RETURNS pg_catalog.text[] LANGUAGE plpgsql STABLE AS
'DECLARE result text[]; BEGIN EXECUTE $1 INTO result; RETURN coalesce(result, ''{}''); END'`

// usesMembers chooses between listing the tenant's rows of cycle, and walking up from each scanned row.
// A tree other than the root's can be far larger than one range, so a range does not list it.
func (builder *scanBuilder) usesMembers(cycle *cycle) bool { return cycle.hasRoot || !builder.isRange }

// matchMember returns a predicate that is true if compare holds for key's value in one of the tenant's rows.
func (builder *scanBuilder) matchMember(key parentKey, compare func(member string) string) string {
	source := builder.sharedMembers[key]
	if source == "" {
		if key.table.cycle.hasRoot {
			source = "(" + builder.selectCountedMembers(key) + ")"
		} else {
			source = "(" + builder.selectMembers(key) + ")"
		}
		if builder.sharedMembers != nil {
			name := builder.createAlias()
			builder.commonTables = append(builder.commonTables, name+" AS MATERIALIZED "+source)
			builder.sharedMembers[key], source = name, name
		}
	}
	alias := builder.createAlias()
	if !key.table.cycle.hasRoot {
		return fmt.Sprintf("EXISTS (SELECT FROM %s AS %s WHERE %s)", source, alias, compare(alias+".member"))
	}
	// The join gives the planner the key's statistics. Without them it assumes 200 distinct members.
	rowAlias := builder.createAlias()
	value := getBaseValue(key.column, rowAlias)
	return fmt.Sprintf("EXISTS (SELECT FROM %s AS %s, %s AS %s WHERE %s AND %s)",
		source, alias, key.table.GetRelation(), rowAlias, key.compareWithText(value, alias+".member"), compare(value))
}

// selectCountedMembers is selectMembers as text, in a form whose row count the planner knows.
func (builder *scanBuilder) selectCountedMembers(key parentKey) string {
	query := (&scanBuilder{tenant: builder.tenant}).selectMembers(key)
	array := fmt.Sprintf("SELECT array_agg(members.member::pg_catalog.text) FROM (%s) AS members", query)
	return fmt.Sprintf("SELECT member FROM pg_catalog.unnest(cellshift.select_array(%s)) AS member", pg.QuoteLiteral(array))
}

// selectMembers returns a query for key's values in the tenant's rows.
func (builder *scanBuilder) selectMembers(key parentKey) string {
	cycle, alias := key.table.cycle, builder.createAlias()
	member := fmt.Sprintf("%s.key_%d", alias, cycle.getKeyNumber(key))
	owner := cycle.formatCall(newResolver(resolveOwner, ""), key, member, "NULL")
	// The aggregate keeps the function from running once for each joined row.
	return pg.FormatSQL("SELECT @member@ AS member FROM (@candidates@) AS @alias@ GROUP BY 1 HAVING CASE WHEN bool_or(@alias@.is_certain) THEN true ELSE @owner@ = @tenant@ END", pg.Operands{
		"member": member, "candidates": builder.selectCandidates(cycle), "alias": alias, "owner": owner, "tenant": pg.QuoteLiteral(builder.tenant),
	})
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
			isFirst := joinAnd(sliceutil.Map(table.listPrecedingAlternatives(index), func(preceding *alternative) string {
				return preceding.isApplicable(alias) + " IS NOT TRUE"
			})...)
			if link := current.link; link != nil && link.Parent.cycle == cycle {
				member := fmt.Sprintf("%s.key_%d", previous, cycle.getKeyNumber(link.getParentKey()))
				steps = append(steps, fmt.Sprintf("%s, %s WHERE %s", cycle.selectKeys(table, alias, joinAnd(previous+".is_certain", isFirst)),
					previous, joinAnd(link.GetCondition(alias), link.compareWithParent(member, alias))))
				continue
			}
			for _, path := range builder.listAlternativePaths(table, current, alias) {
				seeds = append(seeds, cycle.selectKeys(table, alias, isFirst)+" WHERE "+path.formatPredicate())
			}
		}
	}
	if len(seeds) == 0 {
		seeds = []string{cycle.selectKeys(cycle.tables[0], "cellshift_row", "true") + " WHERE false"}
	}
	// A recursive query may name itself once only, so the steps read it through a second WITH.
	return pg.FormatSQL("WITH RECURSIVE @recursive@ AS ((@seeds@) UNION (WITH @previous@ AS (TABLE @recursive@) @steps@)) TABLE @recursive@", pg.Operands{
		"recursive": recursive, "seeds": strings.Join(seeds, " UNION ALL "), "previous": previous, "steps": strings.Join(steps, " UNION ALL "),
	})
}

// selectKeys returns the SELECT and FROM clauses for one candidate. Other tables' keys are NULL.
func (cycle *cycle) selectKeys(table *Table, alias, isCertain string) string {
	outputs := []string{isCertain + " AS is_certain"}
	for index, key := range cycle.keys {
		value := "NULL"
		if key.table == table {
			value = key.column.Qualify(alias)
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
	return joinAnd(alternative.getCondition(alias), alternative.column.Qualify(alias)+" IS NOT NULL")
}
