package tenancy

import (
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// GetFenceOwnerTemplate is GetOwnerTemplate, except that a parent key which an import has
// recorded as absent yields that import's tenant. The mover would delete a row that names such
// a key, so the fence must refuse it. A foreign key refuses it already.
func (table *Table) GetFenceOwnerTemplate() string {
	const alias = TemplateRow
	resolver := newTemplateResolver(resolveOwner, "")
	var values []string
	for _, alternative := range table.alternatives {
		values = append(values, resolver.resolveAlternative(table, alternative, alias))
		if link := alternative.link; link != nil && !link.Enforced {
			values = append(values, restrictValue(link.namesParent(alias), link.getParentKey().selectDetachedTenant(link.GetParentValue(alias), isFencedRecordSQL)))
		}
	}
	return "(" + coalesceValues(values...) + ")"
}

// GetUnrecordedPredicate is true for a parent row whose key cellshift.detached_parent does not record for tenant.
func (link *ParentLink) GetUnrecordedPredicate(parentAlias string, tenant domain.TenantKey) string {
	resolver := newResolver(resolveImport, pg.QuoteLiteral(tenant))
	return resolver.selectDetachedTenant(link.getParentKey(), getBaseValue(link.ParentColumn, parentAlias)) + " IS NULL"
}

// OlderRowPredicate returns a condition that is true for a row of table, called alias, that the current transaction has not written. It is never NULL.
type OlderRowPredicate func(table *Table, alias string) string

// GetOlderRecordPredicate is true for a row of cellshift.detached_parent or cellshift.row_assignment, called alias, that the current
// transaction has not written. xmin repeats after a wraparound, and transaction_id after a dump has been restored on another server.
func GetOlderRecordPredicate(alias string) string {
	return fmt.Sprintf("(%[1]s.transaction_id = pg_current_xact_id() AND %[1]s.xmin = pg_current_xact_id()::xid) IS NOT TRUE", alias)
}

// GetAdoptedPredicate is true for an older child row that is not imported through another alternative, and whose
// parent was unknown until the current transaction inserted or recorded it. That transaction must not have deleted the parent.
func (link *ParentLink) GetAdoptedPredicate(alias string, tenant domain.TenantKey, isOlder OlderRowPredicate) string {
	const parentAlias = "cellshift_older_parent"
	key := pg.QuoteLiteral(tenant)
	others := slices.DeleteFunc(slices.Clone(link.Child.alternatives), func(other *alternative) bool { return other.link == link })
	return joinAnd(isOlder(link.Child, alias),
		fmt.Sprintf("NOT EXISTS (SELECT FROM %s AS %s WHERE %s AND %s OFFSET 0)", link.Parent.GetRelation(), parentAlias, link.GetJoinCondition(alias, parentAlias), isOlder(link.Parent, parentAlias)),
		link.getParentKey().selectDetachedTenant(link.GetParentValue(alias), joinAnd(detachedAlias+".tenant = "+key, GetOlderRecordPredicate(detachedAlias)))+" IS NULL",
		newResolver(resolveImport, key).resolveAlternatives(link.Child, others, alias)+" IS DISTINCT FROM "+key)
}
