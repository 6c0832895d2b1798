package transfer

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// A mover's sessions are in replica role, so no foreign key stops them from deleting a row that a resident references.
// Each DELETE therefore saves the referenced columns in transaction-local settings, and the transaction ends with a search
// for the referrers of the values that it has not inserted again. The DELETE has waited for every foreign key's row lock.

// ReferrerAlias names the referencing row in the SQL of GetResidentPredicate and GetReferrerSampleSQL.
const ReferrerAlias = "cellshift_referrer"

// GetResidentPredicate is true for a row of child that belongs neither to the copy of tenant nor to that of another import.
func GetResidentPredicate(child *tenancy.Table, tenant domain.TenantKey) string {
	switch child.Kind {
	case tenancy.KindOwned:
		return fmt.Sprintf("(%s) IS NOT TRUE AND cellshift.is_owned(%s)", child.GetImportedPredicate(ReferrerAlias, tenant), child.GetClaimantExpression(ReferrerAlias))
	case tenancy.KindShared:
		return fmt.Sprintf("EXISTS (SELECT FROM (SELECT %s.*) %s WHERE NOT %s)", ReferrerAlias, Alias, Side{Table: child, Tenant: tenant}.GetCopiedPredicate())
	default:
		return "true"
	}
}

// ListSampleColumns returns the columns that identify a referrer in a message.
func ListSampleColumns(reference *tenancy.Reference) []tenancy.Column {
	return sliceutil.AppendDistinct(slices.Clone(reference.Child.Key), reference.Columns...)
}

// GetReferrerSampleSQL returns the text of a referrer's ListSampleColumns.
func GetReferrerSampleSQL(reference *tenancy.Reference) string {
	return `concat_ws(', ', ` + JoinColumns(ListSampleColumns(reference), func(column tenancy.Column) string {
		return ReferrerAlias + "." + column.Quote() + `::text COLLATE "C"`
	}) + ")"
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

// listResidentForeignKeys returns the foreign keys through which a row of another owner can reference the table.
func (side Side) listResidentForeignKeys() []*tenancy.Reference {
	return slices.DeleteFunc(slices.Clone(side.ReferencedBy), func(reference *tenancy.Reference) bool {
		return !reference.IsValidated() || reference.AllowsDangling || reference.PassesOwnerToChild()
	})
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
		reference, JoinColumns(ListSampleColumns(reference), func(column tenancy.Column) string { return column.Name }))
	return fmt.Sprintf(`cellshift_sample := (SELECT min(%s) FROM (SELECT %s.* FROM (%s) referenced JOIN %s %[2]s ON %[5]s OFFSET 0) %[2]s WHERE %[6]s);
		IF cellshift_sample IS NOT NULL THEN RAISE SQLSTATE 'CS050' USING MESSAGE = %[7]s || cellshift_sample || '); clear that reference on the cell of the copy'; END IF;`,
		GetReferrerSampleSQL(reference), ReferrerAlias, goneSQL, reference.Child.GetRelation(), reference.GetJoinCondition(ReferrerAlias, "referenced"),
		GetResidentPredicate(reference.Child, side.Tenant), pg.QuoteLiteral(prefix))
}
