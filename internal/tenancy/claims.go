package tenancy

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
)

// GetKeyHashExpression returns a bigint expression that identifies value as a key of the link's
// parent column, or NULL. Equal keys have equal hashes, whatever their text.
func (link *ParentLink) GetKeyHashExpression(value string) string {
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
	seed := crc32.ChecksumIEEE([]byte(link.Parent.Name.Quote() + column.Quote()))
	return restrictValue("("+value+") IS NOT NULL", fmt.Sprintf("pg_catalog.hash_array_extended(ARRAY[%s], %d::bigint)", key, seed))
}

// GetParentOwnersExpression returns a text array with the other tenants whose rows the row called
// alias names, and with an empty string for each parent that may be absent. It returns "" if
// the table's constraints exclude both.
func (table *Table) GetParentOwnersExpression(alias string) string {
	if len(table.Parents) == 0 || len(table.alternatives) == 1 && table.Parents[0].Enforced {
		return ""
	}
	resolver := newResolver(resolveOwner, "")
	var owners, absences []string
	for _, link := range table.Parents {
		if len(table.alternatives) > 1 {
			owners = append(owners, restrictValue(link.namesParent(alias),
				coalesceValues(resolver.resolveAlternative(table, &alternative{link: link}, alias), link.selectClaimant(alias))))
		}
		if !link.Enforced {
			parentAlias := resolver.createAlias()
			isAbsent := fmt.Sprintf("NOT EXISTS (SELECT FROM %s AS %s WHERE %s AND NOT cellshift.may_be_deleted(%[2]s.xmax))",
				link.Parent.GetRelation(), parentAlias, link.GetJoinCondition(alias, parentAlias))
			absences = append(absences, restrictValue(joinAnd(link.namesParent(alias), isAbsent), "''"))
		}
	}
	array := "ARRAY[" + strings.Join(slices.Concat(owners, absences), ", ") + "] COLLATE " + defaultCollation
	if len(owners) > 0 {
		array = fmt.Sprintf("array_remove(%s, %s COLLATE %s)", array, table.GetFenceOwnerExpression(alias), defaultCollation)
	}
	return "array_remove(" + array + ", NULL)"
}
