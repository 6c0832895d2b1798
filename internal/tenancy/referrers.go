package tenancy

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ReferrerAlias names the referencing row, unless a ReferrerSearch has another Alias.
const ReferrerAlias = "cellshift_referrer"

// ReferrerSearch generates the SQL that finds another owner's rows which reference selected rows.
type ReferrerSearch struct {
	Reference *Reference
	// Tenant, if not empty, excludes the rows of that tenant. That includes those which resolve through
	// cellshift.detached_parent, since an import or a purge can have a child without its parent.
	Tenant domain.TenantKey
	// Alias defaults to ReferrerAlias.
	Alias string
	// Condition, if not empty, is a further predicate on the referencing row.
	Condition string
	// RowsSQL, if not empty, is a query for the only referencing rows to read.
	RowsSQL string
	// MaxJoinedCount, if not 0, ends the search after that many referrers of any owner.
	MaxJoinedCount int64
}

func (search ReferrerSearch) getAlias() string { return cmp.Or(search.Alias, ReferrerAlias) }

func (search ReferrerSearch) getOtherTenantPredicate() string {
	if search.Tenant == "" || search.Reference.Child.Kind != KindOwned {
		return "true"
	}
	return "(" + search.Reference.Child.GetImportedPredicate(search.getAlias(), search.Tenant) + ") IS NOT TRUE"
}

func (search ReferrerSearch) getMatchPredicate() string {
	return joinAnd(search.getOtherTenantPredicate(), cmp.Or(search.Condition, "true"))
}

// GetExistsPredicate is true if a matching row references the row called referencedAlias.
func (search ReferrerSearch) GetExistsPredicate(referencedAlias string) string {
	return pg.FormatSQL("EXISTS (SELECT FROM @child@ AS @referrer@ WHERE @join@ AND @is_match@)", pg.Operands{
		"child": search.Reference.Child.GetRelation(), "referrer": search.getAlias(),
		"join": search.Reference.GetJoinCondition(search.getAlias(), referencedAlias), "is_match": search.getMatchPredicate(),
	})
}

// GetJoinSQL returns the FROM and WHERE clauses that pair each row of referencedSQL, called referencedAlias, with
// its referrers. It omits Condition, and applies Tenant only if that takes no lookup.
func (search ReferrerSearch) GetJoinSQL(referencedSQL, referencedAlias string) string {
	child, alias, filter := search.Reference.Child, search.getAlias(), "true"
	if len(child.Parents) == 0 && !child.IsAssigned && search.MaxJoinedCount == 0 {
		filter = search.getOtherTenantPredicate()
	}
	relation := child.GetRelation()
	if search.RowsSQL != "" { // OFFSET keeps the planner from reading all referrers, and then selecting these.
		relation, filter = pg.FormatSQL("(SELECT * FROM (@rows@) AS @referrer@ WHERE @filter@ OFFSET 0)", pg.Operands{"rows": search.RowsSQL, "referrer": alias, "filter": filter}), "true"
	}
	return pg.FormatSQL("FROM (@referenced_rows@) AS @referenced@, @child@ AS @referrer@ WHERE @join@", pg.Operands{
		"referenced_rows": referencedSQL, "referenced": referencedAlias, "child": relation, "referrer": alias,
		"join": joinAnd(search.Reference.GetJoinCondition(alias, referencedAlias), filter),
	})
}

func formatLimit(rowCount int64) string {
	if rowCount == 0 {
		return "ALL"
	}
	return strconv.FormatInt(rowCount, 10)
}

// The planner would evaluate @is_match@, and its lookups, for every row of the child table unless it depended on the join.
const (
	joinedReferrersSQL  = `SELECT @referrer@.* @join@ LIMIT @limit@ OFFSET 0`
	groupedReferrersSQL = `SELECT @owner_columns@, count(*) AS cellshift_row_count, min(@sample@) AS cellshift_first_sample, max(@sample@) AS cellshift_last_sample
		FROM (@rows@) AS @referrer@ GROUP BY @owner_columns@ OFFSET 0`
	referrerSummarySQL = `SELECT owner, sum(row_count) AS row_count, min(first_sample) AS first_sample, max(last_sample) AS last_sample
		FROM (SELECT @owner@, @totals@ FROM (@rows@) AS @referrer@ WHERE @is_match@) AS matching(owner, row_count, first_sample, last_sample) GROUP BY 1 ORDER BY 1`
)

// GetSummarySQL returns a query for the matching referrers of the rows of referencedSQL, by owner: the columns owner, row_count,
// first_sample and last_sample. A sample is the text of Reference.ListSampleColumns. Condition may read only the child's OwnerColumns if it is owned.
func (search ReferrerSearch) GetSummarySQL(referencedSQL string) string {
	child, alias := search.Reference.Child, search.getAlias()
	sample := "concat_ws(', ', " + strings.Join(sliceutil.Map(search.Reference.ListSampleColumns(), func(column Column) string { return column.Qualify(alias) + `::text COLLATE "C"` }), ", ") + ")"
	operands := pg.Operands{
		"referrer": alias, "join": search.GetJoinSQL(referencedSQL, "cellshift_referenced"), "limit": formatLimit(search.MaxJoinedCount),
		"sample": sample, "totals": "1, " + sample + ", " + sample, "owner": nullText, "is_match": search.getMatchPredicate(),
	}
	operands["rows"] = pg.FormatSQL(joinedReferrersSQL, operands)
	if child.Kind == KindOwned {
		operands["owner"] = child.GetOwnerExpression(alias)
	}
	if child.IsOwnedByParentKey() { // Siblings share the lookups of their ancestors.
		operands["owner_columns"] = strings.Join(sliceutil.Map(child.OwnerColumns, func(column Column) string { return column.Qualify(alias) }), ", ")
		operands["rows"], operands["totals"] = pg.FormatSQL(groupedReferrersSQL, operands), "cellshift_row_count, cellshift_first_sample, cellshift_last_sample"
	}
	return pg.FormatSQL(referrerSummarySQL, operands)
}

// ListSampleColumns returns the columns that identify a referrer in a message.
func (reference *Reference) ListSampleColumns() []Column {
	return sliceutil.AppendDistinct(slices.Clone(reference.Child.Key), reference.Columns...)
}

// IsOwnedByParentKey reports whether the table's rule reads only columns that hold a parent's key, in that key's type and collation.
func (table *Table) IsOwnedByParentKey() bool {
	return table.Kind == KindOwned && !table.IsAssigned && len(table.Parents) > 0 && !slices.ContainsFunc(table.OwnerColumns, func(column Column) bool {
		return !slices.ContainsFunc(table.Parents, func(link *ParentLink) bool {
			return link.Column == column && column.Type == link.ParentColumn.Type && column.Collation == link.ParentColumn.Collation
		})
	})
}

// HasSimpleKey reports whether the reference is one column with the equality of a unique key, so that its distinct values name distinct rows.
func (reference *Reference) HasSimpleKey() bool {
	column, key := reference.Columns[0], reference.ParentColumns[0]
	class := key.dataType.getClass()
	return len(reference.Columns) == 1 && (reference.Link == nil || reference.Link.parentIsUnique) && column.dataType.getClass() == class &&
		(class == classInteger || class == classUUID || class == classText && column.Collation == key.Collation && !key.nondeterministic)
}

// GetMembershipCondition is true for the parent row whose key is an element of arraySQL. It requires HasSimpleKey.
func (reference *Reference) GetMembershipCondition(parentAlias, arraySQL string) string {
	return getBaseValue(reference.ParentColumns[0], parentAlias) + " " + reference.pairs[0].operator + " ANY (" + arraySQL + ")"
}
