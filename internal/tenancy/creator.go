package tenancy

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// GetCreatorRecordsSQL returns the FROM and WHERE clauses for the records of the table's rows that tenant has created, called cellshift_creator.
func (table *Table) GetCreatorRecordsSQL(tenant domain.TenantKey) string {
	return fmt.Sprintf("FROM cellshift.row_creator AS cellshift_creator WHERE cellshift_creator.relation = %d::oid AND cellshift_creator.tenant = %s", table.OID, pg.QuoteLiteral(tenant))
}

// GetCreatorExpression returns the tenant of the latest record with the assignment key keySQL, or NULL. If tenant is not empty, it reads only that tenant's records.
func (table *Table) GetCreatorExpression(keySQL string, tenant domain.TenantKey) string {
	isOfTenant := "true"
	if tenant != "" {
		isOfTenant = "tenant = " + pg.QuoteLiteral(tenant)
	}
	// OFFSET leaves the planner only the index on the key.
	return fmt.Sprintf(`(SELECT tenant FROM (SELECT * FROM cellshift.row_creator AS cellshift_record WHERE cellshift_record.key = (%s COLLATE pg_catalog."C") OFFSET 0) AS cellshift_records
		WHERE relation = %d::oid AND %s ORDER BY created_at DESC LIMIT 1)`, keySQL, table.OID, isOfTenant)
}

// GetRecordCreatorSQL returns a statement that makes tenant the creator of the rows of fromSQL, which has FROM and WHERE clauses and calls them alias.
func (table *Table) GetRecordCreatorSQL(tenant domain.TenantKey, alias, fromSQL string) string {
	key := table.GetAssignmentKey(alias)
	return fmt.Sprintf("INSERT INTO cellshift.row_creator (relation, key, tenant) SELECT DISTINCT %d::oid, %s, %s %s AND %s IS DISTINCT FROM %[3]s",
		table.OID, key, pg.QuoteLiteral(tenant), fromSQL, table.GetCreatorExpression(key, ""))
}

// GetAssignedRoot returns the table if it is assigned, or else the assigned table to which its chain of only parent rules leads, or nil.
func (table *Table) GetAssignedRoot() *Table {
	for !table.IsAssigned {
		if !table.hasOnlyParentRule() {
			return nil
		}
		table = table.Parents[0].Parent
	}
	return table
}

// GetAssignedRootKey returns the assignment key of the row of GetAssignedRoot that is the row called alias, or its ancestor.
func (table *Table) GetAssignedRootKey(alias string) string {
	if table.IsAssigned {
		return table.GetAssignmentKey(alias)
	}
	parentAlias, fromSQL := table.selectOnlyParent(alias)
	return fmt.Sprintf("(SELECT %s %s LIMIT 1)", table.Parents[0].Parent.GetAssignedRootKey(parentAlias), fromSQL)
}

// MatchAssignedRoot is true for the row called alias if that row of GetAssignedRoot satisfies filter.
func (table *Table) MatchAssignedRoot(alias string, filter RowFilter) string {
	if table.IsAssigned {
		return filter(alias)
	}
	parentAlias, fromSQL := table.selectOnlyParent(alias)
	return fmt.Sprintf("EXISTS (SELECT %s AND %s)", fromSQL, table.Parents[0].Parent.MatchAssignedRoot(parentAlias, filter))
}

func (table *Table) selectOnlyParent(alias string) (parentAlias, fromSQL string) {
	link := table.Parents[0]
	parentAlias = "cellshift_ancestor_" + strconv.FormatUint(uint64(link.Parent.OID), 10)
	return parentAlias, fmt.Sprintf("FROM %s AS %s WHERE %s", link.Parent.GetRelation(), parentAlias, joinAnd(link.GetJoinCondition(alias, parentAlias), link.GetCondition(alias)))
}

// ListBindingReferences returns those of references whose two rows must have one owner, and of which one is owned.
func ListBindingReferences(references []*Reference) (binding []*Reference) {
	for _, reference := range references {
		if reference.requiresOneOwner() && reference.Parent.Kind == KindOwned {
			binding = append(binding, reference)
		}
	}
	return binding
}

// GetUnattributedPredicate is true for the row called alias of an assigned table if nothing says which tenant needs it: it has no assignment and no
// creator, no row of another kind of table leads to it, and it references no owned row, which it would follow.
func (table *Table) GetUnattributedPredicate(alias string) string {
	terms := []string{table.getUsedPredicate(alias, nil)}
	for _, reference := range ListBindingReferences(table.References) {
		// In a cycle every row references another.
		if !reference.Parent.referencesTable(table, nil) {
			terms = append(terms, reference.GetNamingPredicate(alias))
		}
	}
	return "(" + strings.Join(terms, " OR ") + ") IS NOT TRUE"
}

// getUsedPredicate is true if the row called alias, or a row that references it, belongs to a tenant or to a table that is not shared. path has the tables that led here.
func (table *Table) getUsedPredicate(alias string, path []*Table) string {
	var terms []string
	referrerAlias := "cellshift_user_" + strconv.Itoa(len(path))
	path = append(slices.Clone(path), table)
	for _, reference := range table.ReferencedBy {
		child, isUsed := reference.Child, "true"
		if slices.Contains(path, child) {
			continue
		} else if child.GetAssignedRoot() != nil {
			isUsed = child.getUsedPredicate(referrerAlias, path)
		}
		terms = append(terms, ReferrerSearch{Reference: reference, Alias: referrerAlias, Condition: isUsed}.GetExistsPredicate(alias))
	}
	if table.IsAssigned {
		terms = append(terms, table.GetCreatorExpression(table.GetAssignmentKey(alias), "")+" <> ''", table.GetOwnerExpression(alias)+" IS NOT NULL")
	}
	return "(" + cmp.Or(strings.Join(terms, " OR "), "false") + ")"
}

// referencesTable reports whether the table is other, or leads to it by references between assigned tables and their descendants.
func (table *Table) referencesTable(other *Table, path []*Table) bool {
	return table == other || !slices.Contains(path, table) && table.GetAssignedRoot() != nil && slices.ContainsFunc(table.References, func(reference *Reference) bool {
		return reference.Parent.referencesTable(other, append(path, table))
	})
}
