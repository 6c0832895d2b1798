package tenancy

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// GetOwnerExpression returns a text expression for the tenant key of the row called alias,
// or NULL. It reads other tables by unique index only. The alias may be NEW or OLD.
func (table *Table) GetOwnerExpression(alias string) string {
	return newResolver(resolveOwner, "").resolveOwnRule(table, alias)
}

// GetDanglingPredicate returns a predicate for a row whose owner is NULL. It is true if
// one of the row's ancestors is absent from this cell. It is never NULL.
func (table *Table) GetDanglingPredicate(alias string) string {
	return newResolver(resolveAbsence, "").testMarker(table, alias)
}

// GetImportedPredicate returns a per-row predicate for the target of a move. It is true for
// the rows that would be tenant's if every key that cellshift.detached_parent records for
// tenant were one of its rows. It can be NULL for other rows.
func (table *Table) GetImportedPredicate(alias string, tenant domain.TenantKey) string {
	if len(table.Parents) == 0 && !table.IsAssigned {
		return table.GetOwnedPredicate(alias, tenant)
	}
	key := pg.QuoteLiteral(tenant)
	imported := newResolver(resolveImport, key).resolveAlternatives(table, table.alternatives, alias)
	return "(" + imported + " = " + key + ")"
}

// resolution selects what a walk from a row to its ancestors yields.
type resolution string

const (
	// resolveOwner yields the first tenant key.
	resolveOwner resolution = "owner"
	// resolveImport also yields the tenant for a parent key in cellshift.detached_parent.
	resolveImport resolution = "import"
	// resolveAbsence yields absentMarker if an ancestor is absent.
	resolveAbsence resolution = "absence"
	// resolveReplacement yields replacedMarker if the edge of an ancestor can have ended since the transaction's snapshot.
	resolveReplacement resolution = "replacement"

	absentMarker   = "'absent'::pg_catalog.text"
	replacedMarker = "'replaced'::pg_catalog.text"
)

// resolver generates the text expression of one resolution. It uses scalar subqueries only,
// which the planner never replaces with a scan of the whole parent table.
type resolver struct {
	resolution resolution
	tenant     string // an SQL expression, for resolveImport
	aliasCount int
	// marksUnassigned makes a shared row without an assignment yield the empty string.
	marksUnassigned bool
	isTemplate      bool
}

func newResolver(resolution resolution, tenant string) *resolver {
	return &resolver{resolution: resolution, tenant: tenant}
}

func (resolver *resolver) createAlias() string {
	resolver.aliasCount++
	return fmt.Sprintf("cellshift_parent_%d", resolver.aliasCount)
}

func (resolver *resolver) resolveOwnRule(table *Table, alias string) string {
	return "(" + resolver.resolveAlternatives(table, table.alternatives, alias) + ")"
}

func (resolver *resolver) testMarker(table *Table, alias string) string {
	if len(table.Parents) == 0 {
		return "false"
	}
	return "(" + resolver.resolveAlternatives(table, table.alternatives, alias) + " IS NOT NULL)"
}

func (resolver *resolver) resolveAlternatives(table *Table, alternatives []*alternative, alias string) string {
	return coalesceValues(sliceutil.Map(alternatives, func(alternative *alternative) string {
		return resolver.resolveAlternative(table, alternative, alias)
	})...)
}

func (resolver *resolver) resolveAlternative(table *Table, alternative *alternative, alias string) string {
	link := alternative.link
	switch {
	case link == nil && (resolver.resolution == resolveAbsence || resolver.resolution == resolveReplacement):
		return nullText
	case table.IsAssigned && resolver.marksUnassigned:
		return coalesceValues(table.GetAssigneeExpression(table.GetAssignmentKey(alias)), "''")
	case table.IsAssigned:
		return table.GetAssigneeExpression(table.GetAssignmentKey(alias))
	case link == nil:
		return restrictValue(alternative.getCondition(alias), getTenantText(alternative.column, table.rootKey, alias))
	case link.Parent.cycle != nil:
		return restrictValue(link.namesParent(alias), link.Parent.cycle.callFunction(resolver, link, alias))
	case resolver.resolution == resolveAbsence:
		// The empty string distinguishes a present parent that yields NULL from an absent one.
		lookup := resolver.selectFromParent(link, alias, "''")
		return restrictValue(link.namesParent(alias), "NULLIF("+coalesceValues(lookup, absentMarker)+", '')")
	}
	value := resolver.selectFromParent(link, alias)
	if resolver.resolution == resolveImport {
		value = coalesceValues(value, resolver.selectDetachedTenant(link.getParentKey(), link.GetParentValue(alias)))
	}
	if len(table.alternatives) == 1 {
		return restrictValue(link.GetCondition(alias), value)
	}
	return restrictValue(link.namesParent(alias), value)
}

func (resolver *resolver) selectFromParent(link *ParentLink, childAlias string, defaults ...string) string {
	parent, alias := link.Parent, resolver.createAlias()
	value := coalesceValues(append([]string{resolver.resolveAlternatives(parent, parent.alternatives, alias)}, defaults...)...)
	if resolver.resolution == resolveReplacement {
		value = coalesceValues(markReplaced(alias, link.ParentColumn), value)
	}
	limit := ""
	if !link.parentIsUnique {
		limit = " LIMIT 1"
	}
	return fmt.Sprintf("(SELECT %s FROM %s AS %s WHERE %s%s)", value, getRelation(parent, resolver.isTemplate), alias, link.GetJoinCondition(childAlias, alias), limit)
}

func markReplaced(alias string, key Column) string {
	return restrictValue(fmt.Sprintf("cellshift.is_edge_outdated(%s, %s)", formatRowVersion(alias), key.Qualify(alias)), replacedMarker)
}

// formatRowVersion returns the arguments that identify the visible version of the row called alias.
func formatRowVersion(alias string) string {
	return alias + ".tableoid, " + alias + ".ctid, " + alias + ".xmax"
}

func (resolver *resolver) selectDetachedTenant(key parentKey, value string) string {
	predicate := detachedAlias + ".tenant = " + resolver.tenant
	switch resolver.tenant {
	case anyFencedTenant:
		predicate = isFencedRecordSQL
	case tenantParameter:
		predicate = coalesceValues(predicate, isFencedRecordSQL)
	}
	return key.selectDetachedTenant(value, predicate)
}

const (
	detachedAlias = "cellshift_detached"
	// isFencedRecordSQL excludes the records that have outlived their tenant's activation.
	isFencedRecordSQL = "EXISTS (SELECT FROM cellshift.ownership AS cellshift_ownership WHERE cellshift_ownership.tenant = " + detachedAlias +
		".tenant AND cellshift_ownership.state IN ('importing', 'sealed') OFFSET 0)"

	// These are values of resolver.tenant. The parameter of a cycle's function can be anyFencedTenant too.
	anyFencedTenant = "NULL"
	tenantParameter = "$4"
)

// selectDetachedTenant returns the tenant of a record of value in cellshift.detached_parent that satisfies predicate.
func (key parentKey) selectDetachedTenant(value, predicate string) string {
	const alias = detachedAlias
	match := fmt.Sprintf("%s.key = ((%s)::pg_catalog.text COLLATE %s)", alias, value, defaultCollation)
	if class := key.column.dataType.getClass(); key.column.nondeterministic || class == classCitext || class == classNumeric {
		// Equal keys can differ as text. CASE keeps the cast away from other tables' keys.
		isSameColumn := pg.FormatSQL("@alias@.relation = @relation@ AND @alias@.parent_column = @column@", pg.Operands{
			"alias": alias, "relation": pg.QuoteLiteral(key.table.Name.String()), "column": pg.QuoteLiteral(key.column.Name),
		})
		match = restrictValue(isSameColumn, key.compareWithText("("+value+")", alias+".key"))
	}
	return pg.FormatSQL("(SELECT @alias@.tenant FROM cellshift.detached_parent AS @alias@ WHERE @alias@.relation = @relation@ AND @is_match@ AND @alias@.parent_column = @column@ AND @predicate@ LIMIT 1)", pg.Operands{
		"alias": alias, "relation": pg.QuoteLiteral(key.table.Name.String()), "is_match": match, "column": pg.QuoteLiteral(key.column.Name),
		"predicate": predicate,
	})
}

// getCondition returns the predicate under which the alternative applies to the row called alias.
func (alternative *alternative) getCondition(alias string) string {
	terms := []string{alternative.conditions.getPredicate(alias)}
	for _, link := range alternative.precedingLinks {
		terms = append(terms, link.namesParent(alias)+" IS NOT TRUE")
	}
	return joinAnd(terms...)
}

// parentKey is the referenced side of one or more links.
type parentKey struct {
	table    *Table
	column   Column
	operator string
}

func (link *ParentLink) getParentKey() parentKey {
	return parentKey{table: link.Parent, column: link.ParentColumn, operator: link.operator}
}

// compareWithText compares value, which has the key's type, with the key in text.
func (key parentKey) compareWithText(value, text string) string {
	converted := key.convertText(text)
	if key.column.Collation != "" {
		return pg.FormatSQL("(@value@ COLLATE @collation@) @operator@ (@converted@ COLLATE @collation@)", pg.Operands{
			"value": value, "collation": key.column.Collation, "operator": key.operator, "converted": converted,
		})
	}
	return value + " " + key.operator + " " + converted
}

func (key parentKey) convertText(text string) string {
	if key.column.dataType.getClass() == classInteger {
		return text + "::bigint" // A wider child column can hold a value that overflows the key.
	}
	return text + "::" + key.column.GetBaseType()
}
