package transfer

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// A mover's sessions are in replica role, so no foreign key stops them from deleting a row that a resident references.
// Each DELETE therefore saves the referenced columns in transaction-local settings, and the transaction ends with a search
// for the referrers of the values that it has not inserted again. The DELETE has waited for every foreign key's row lock.

// NewResidentSearch finds the referrers that belong neither to the copy of tenant nor to that of another import.
func NewResidentSearch(reference *tenancy.Reference, tenant domain.TenantKey) tenancy.ReferrerSearch {
	search, child := tenancy.ReferrerSearch{Reference: reference, Tenant: tenant}, reference.Child
	switch child.Kind {
	case tenancy.KindOwned:
		search.Condition = "cellshift.is_owned(" + child.GetClaimantExpression(tenancy.ReferrerAlias) + ")"
	case tenancy.KindShared:
		search.Condition = "NOT " + Side{Table: child, Tenant: tenant}.getCopiedPredicate(tenancy.ReferrerAlias)
	default:
	}
	return search
}

// FormatRows returns a FROM clause whose rows, called Alias, have columns. getArraySQL returns the text of the array of a column's values.
func FormatRows(columns []tenancy.Column, getArraySQL func(tenancy.Column) string) string {
	return fmt.Sprintf("FROM (SELECT %s FROM unnest(%s) k(%s)) %s",
		JoinColumns(columns, func(column tenancy.Column) string {
			value := fmt.Sprintf("k.%s::%s", column.Quote(), column.GetBaseType())
			if column.Collation != "" {
				value += " COLLATE " + column.Collation
			}
			return value + " AS " + column.Quote()
		}),
		JoinColumns(columns, func(column tenancy.Column) string { return getArraySQL(column) + "::text[]" }),
		JoinColumns(columns, tenancy.Column.Quote), Alias)
}

// NeedsResidentSearch is true for a foreign key through which a row of another owner can reference a deleted row of the copy.
func NeedsResidentSearch(reference *tenancy.Reference) bool {
	return reference.IsValidated() && !reference.AllowsDangling && !reference.PassesOwnerToChild()
}

func (side Side) listResidentForeignKeys() []*tenancy.Reference {
	return slices.DeleteFunc(slices.Clone(side.ReferencedBy), func(reference *tenancy.Reference) bool { return !NeedsResidentSearch(reference) })
}

func (side Side) getDeletedValuesSetting(column tenancy.Column) string {
	return fmt.Sprintf("'cellshift.deleted_%d_%x'", side.OID, column.Name)
}

func (side Side) getDeletedValuesSQL(column tenancy.Column) string {
	return fmt.Sprintf("nullif(current_setting(%s, true), '')", side.getDeletedValuesSetting(column))
}

// getSaveDeletedValuesSQL returns a condition that is true, and saves the edges and the referenced columns of the relation deleted. It is "" if there are none.
func (side Side) getSaveDeletedValuesSQL() string {
	columns := side.getParentColumns()
	if len(columns) > 0 {
		columns = sliceutil.AppendDistinct(columns, side.OwnerColumns...)
	}
	for _, reference := range side.listResidentForeignKeys() {
		columns = sliceutil.AppendDistinct(columns, reference.ParentColumns...)
	}
	if len(columns) == 0 {
		return ""
	}
	return "(SELECT num_nulls(" + JoinColumns(columns, func(column tenancy.Column) string {
		return fmt.Sprintf(`set_config(%s, coalesce(array_cat(%s::text[], array_agg(%s::text COLLATE "C"))::text, ''), true)`,
			side.getDeletedValuesSetting(column), side.getDeletedValuesSQL(column), column.Quote())
	}) + ") = 0 FROM deleted)"
}

// GetReferrerCheckSQL returns a statement, or "", that fails if the transaction's GetDeleteSQL statements have left a
// resident's foreign key dangling. The server plans a search only if a referenced value is gone.
func (side Side) GetReferrerCheckSQL() string {
	var block strings.Builder
	for references := side.listResidentForeignKeys(); len(references) > 0; {
		columns := references[0].ParentColumns
		hasColumns := func(reference *tenancy.Reference) bool { return slices.Equal(reference.ParentColumns, columns) }
		goneSQL := fmt.Sprintf("SELECT %s.* %s WHERE num_nulls(%s) = 0 AND NOT EXISTS (SELECT FROM %s cellshift_present WHERE %s OFFSET 0)",
			Alias, FormatRows(columns, side.getDeletedValuesSQL), JoinColumns(columns, func(column tenancy.Column) string { return Alias + "." + column.Quote() }), side.GetRelation(),
			references[0].GetLookupCondition("cellshift_present", sliceutil.Map(columns, func(column tenancy.Column) string { return Alias + "." + column.Quote() + "::text" })))
		fmt.Fprintf(&block, "IF EXISTS (%s) THEN ", goneSQL)
		for _, reference := range references {
			if hasColumns(reference) {
				block.WriteString(side.getReferrerSearchSQL(reference, goneSQL))
			}
		}
		block.WriteString("END IF;")
		references = slices.DeleteFunc(references, hasColumns)
	}
	if block.Len() == 0 {
		return ""
	}
	return "DO " + pg.QuoteLiteral("#variable_conflict use_column\nDECLARE cellshift_sample text; BEGIN "+block.String()+" END") + ";"
}

// IsReferrerError reports whether a statement of GetReferrerCheckSQL has failed.
func IsReferrerError(err error) bool { return pg.HasCode(err, "CS050") }

// getReferrerSearchSQL returns PL/pgSQL statements that raise an error if a resident references a row of the query goneSQL.
func (side Side) getReferrerSearchSQL(reference *tenancy.Reference, goneSQL string) string {
	prefix := fmt.Sprintf("%s: the tenant has deleted a row whose copy is referenced by a row that is not the tenant's, such as (%s)=(",
		reference, JoinColumns(reference.ListSampleColumns(), getColumnName))
	return pg.FormatSQL(`cellshift_sample := (SELECT min(first_sample) FROM (@referrers@) summary);
		IF cellshift_sample IS NOT NULL THEN RAISE SQLSTATE 'CS050' USING MESSAGE = @prefix@ || cellshift_sample || '); clear that reference on the cell of the copy'; END IF;`,
		pg.Operands{"referrers": NewResidentSearch(reference, side.Tenant).GetSummarySQL(goneSQL), "prefix": pg.QuoteLiteral(prefix)})
}
