package tenancy

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// GetKeyHashExpression returns a bigint expression for value as a key of the link's parent column, or NULL.
// Equal keys have equal hashes, whatever their text. So do many others, which GetKeyDigestExpression distinguishes.
func (link *ParentLink) GetKeyHashExpression(value string) string {
	return link.formatKeyHash(value, link.GetKeySpace())
}

func (link *ParentLink) getKeyName() string {
	return link.Parent.Name.Quote() + link.ParentColumn.Quote()
}

// GetKeySpace returns the seed of the hashes of the parent column's keys, as an integer literal. Two columns rarely have the same.
func (link *ParentLink) GetKeySpace() string {
	return fmt.Sprint(crc32.ChecksumIEEE([]byte(link.getKeyName())))
}

func (link *ParentLink) formatKeyHash(value, seedSQL string) string {
	column := link.ParentColumn
	key, collation := fmt.Sprintf("(%s)::%s", value, column.GetBaseType()), column.Collation
	if column.dataType.getClass() == classOther { // The type may have no hash function.
		key, collation = "cellshift.format_value("+key+")", defaultCollation
	} else if column.IsInteger() {
		key = "(" + value + ")::bigint" // A migration can widen the column.
	}
	if collation != "" {
		key += " COLLATE " + collation
	}
	return restrictValue("("+value+") IS NOT NULL", fmt.Sprintf("pg_catalog.hash_array_extended(ARRAY[%s], %s::bigint)", key, seedSQL))
}

// GetKeyDigestExpression is like GetKeyHashExpression, but the result depends on every bit of the key.
func (link *ParentLink) GetKeyDigestExpression(value string) string {
	return link.formatKeyDigest(value, pg.QuoteLiteral(link.getKeyName()))
}

func (link *ParentLink) formatKeyDigest(value, keyNameSQL string) string {
	column := link.ParentColumn
	key := fmt.Sprintf("(%s)::%s", value, column.GetBaseType())
	switch class := column.dataType.getClass(); {
	case class == classInteger:
		key = "(" + value + ")::bigint::text"
	case class == classNumeric:
		key = "pg_catalog.trim_scale(" + key + ")::text"
	case class == classCitext:
		key = "pg_catalog.lower(" + key + "::text COLLATE " + defaultCollation + ")"
	case class.isString() && column.nondeterministic: // SQL exposes the sort key only through its hash.
		key = "pg_catalog.hashtextextended(" + key + "::text COLLATE " + column.Collation + ", 1)::text"
	case class.isString() || class == classUUID:
		key += "::text"
	default:
		key = "cellshift.format_value(" + key + ")"
	}
	return fmt.Sprintf("cellshift.get_key_digest(%s || %s)", keyNameSQL, key)
}

// GetParentDigestsTemplate returns an array with the digest of each parent key that the row names, or "" if foreign keys enforce all of its links.
func (table *Table) GetParentDigestsTemplate() string {
	if !slices.ContainsFunc(table.Parents, func(link *ParentLink) bool { return !link.Enforced }) {
		return ""
	}
	return "ARRAY[" + strings.Join(sliceutil.Map(table.Parents, func(link *ParentLink) string {
		return restrictValue(link.namesParent(TemplateRow), link.GetKeyDigestExpression(link.GetParentValue(TemplateRow)))
	}), ", ") + "]"
}

// GetClaimantExpression is GetOwnerExpression, except that a recorded key yields its import's tenant at every level.
func (table *Table) GetClaimantExpression(alias string) string {
	return newResolver(resolveImport, anyFencedTenant).resolveOwnRule(table, alias)
}

// GetKeyClaimantExpression returns the tenant that link would yield for the parent key in text, as GetClaimantExpression finds it.
func (link *ParentLink) GetKeyClaimantExpression(text string) string {
	const alias = "cellshift_child"
	// The copy stands for a child with no other column and no condition.
	direct := *link
	direct.Child, direct.Column, direct.conditions = &Table{}, link.ParentColumn, nil
	return fmt.Sprintf("(SELECT %s FROM (SELECT %s AS %s) AS %s)", newResolver(resolveImport, anyFencedTenant).resolveAlternative(direct.Child, &alternative{link: &direct}, alias),
		link.getParentKey().convertText(text), link.ParentColumn.Quote(), alias)
}

// GetSkippedPredicate is true for a row that names a parent through link, if neither that nor an earlier alternative yields a tenant.
func (link *ParentLink) GetSkippedPredicate(alias string) string {
	alternatives := link.Child.alternatives
	count := 1 + slices.IndexFunc(alternatives, func(candidate *alternative) bool { return candidate.link == link })
	return joinAnd(link.namesParent(alias), newResolver(resolveOwner, "").resolveAlternatives(link.Child, alternatives[:count], alias)+" IS NULL")
}

// HasUniqueParent is false if no immediate constraint keeps two parent rows from having one key.
func (link *ParentLink) HasUniqueParent() bool { return link.parentIsUnique }

// GetContestedPredicate is true for a parent row of tenant whose key another import has recorded, or another tenant's row has.
func (link *ParentLink) GetContestedPredicate(parentAlias string, tenant domain.TenantKey, isOlder OlderRowPredicate) string {
	const otherAlias = "cellshift_other"
	key := pg.QuoteLiteral(tenant)
	// The first term is evaluated once, and usually saves the scan.
	isRecorded := joinAnd(fmt.Sprintf(`EXISTS (SELECT FROM cellshift.ownership o WHERE o.state IN ('importing', 'sealed') AND o.tenant <> %s
		AND EXISTS (SELECT FROM cellshift.detached_parent d WHERE d.tenant = o.tenant COLLATE "default" AND d.relation = %s OFFSET 0))`, key, pg.QuoteLiteral(link.Parent.Name.String())),
		link.getParentKey().selectDetachedTenant(getBaseValue(link.ParentColumn, parentAlias), joinAnd(detachedAlias+".tenant <> "+key, isFencedRecordSQL))+" IS NOT NULL")
	if link.parentIsUnique {
		return isRecorded
	}
	sameKey := *link
	sameKey.Column = link.ParentColumn
	return joinOr(isRecorded, pg.FormatSQL("EXISTS (SELECT FROM @table@ AS @alias@ WHERE @has_same_key@ AND @is_older@ AND @is_imported@ IS NOT TRUE OFFSET 0)", pg.Operands{
		"table": link.Parent.GetRelation(), "alias": otherAlias, "has_same_key": sameKey.GetJoinCondition(parentAlias, otherAlias),
		"is_older": isOlder(link.Parent, otherAlias), "is_imported": "(" + link.Parent.GetImportedPredicate(otherAlias, tenant) + ")",
	}))
}

// GetParentOwnersTemplate returns a text array with the other tenants whose rows the row
// names, and with an empty string for each parent that may be absent. It returns "" if
// the table's constraints exclude both.
func (table *Table) GetParentOwnersTemplate() string {
	const alias = TemplateRow
	if len(table.Parents) == 0 || len(table.alternatives) == 1 && table.Parents[0].Enforced {
		return ""
	}
	resolver := newTemplateResolver(resolveImport, anyFencedTenant)
	var owners, absences []string
	for _, link := range table.Parents {
		if len(table.alternatives) > 1 {
			owners = append(owners, resolver.resolveAlternative(table, &alternative{link: link}, alias))
		}
		parentAlias := resolver.createAlias()
		isAbsent := fmt.Sprintf("NOT EXISTS (SELECT FROM %s AS %s WHERE %s AND NOT cellshift.may_be_deleted(%s, %t))",
			link.Parent.GetRelationTemplate(), parentAlias, link.GetJoinCondition(alias, parentAlias), formatRowVersion(parentAlias), link.parentIsUnique)
		absences = append(absences, restrictValue(joinAnd(link.namesParent(alias), isAbsent), "''"))
	}
	if len(owners) == 0 {
		return "array_remove(ARRAY[" + strings.Join(absences, ", ") + "] COLLATE " + defaultCollation + ", NULL)"
	}
	return formatOtherOwners(slices.Concat(owners, absences), table.GetFenceOwnerTemplate())
}
