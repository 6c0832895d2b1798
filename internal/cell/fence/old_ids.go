package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// compareOwnerWithSession compares the owner of the row called alias with the session's tenant.
func compareOwnerWithSession(table *tenancy.Table, alias, operator string) string {
	return fmt.Sprintf(`(%s COLLATE "C" %s cellshift.get_named_tenant())`, table.GetOwnerTemplate(alias), operator)
}

// RefuseOldIDs makes the fence act on the rows that cellshift.key_mapping has now. Call it before the tenant's activation.
func RefuseOldIDs(ctx context.Context, conn *pgx.Conn) error {
	if err := executeSQL(ctx, conn, "SELECT cellshift.refresh_remap_flag()"); err != nil {
		return fmt.Errorf("enable the refusal of remapped IDs: %w", err)
	}
	return nil
}

// oldIDTemplates are the templates that sql/old_ids.sql reads.
type oldIDTemplates struct {
	// SelectingOldID describes the old ID by which the session can have selected an existing row that is not its tenant's, or is NULL.
	SelectingOldID string `json:"selecting_old_id,omitempty"`
	// ReferencedOldID describes an old ID that a new row has or references, or is NULL.
	ReferencedOldID string `json:"referenced_old_id,omitempty"`
	// ShiftedColumns is a record of the columns that ReferencedOldID reads.
	ShiftedColumns string `json:"shifted_columns,omitempty"`
}

// remappableKey is a key column that a remap can shift.
type remappableKey struct {
	table  *tenancy.Table
	column tenancy.Column
}

// appendRemappableKeys appends the keys whose values a column holds, as a key itself or through references.
func appendRemappableKeys(keys []remappableKey, current remappableKey, path []remappableKey) []remappableKey {
	if slices.Contains(path, current) {
		return keys
	}
	if slices.Contains(current.table.ListRemappableColumns(), current.column) {
		return sliceutil.AppendDistinct(keys, current)
	}
	for _, reference := range current.table.References {
		if index := slices.Index(reference.Columns, current.column); index >= 0 {
			keys = appendRemappableKeys(keys, remappableKey{reference.Parent, reference.ParentColumns[index]}, append(slices.Clip(path), current))
		}
	}
	return keys
}

func (key remappableKey) getNewIDSQL(value string) string {
	return fmt.Sprintf("cellshift.find_new_id(%s, %s, %s, (%s)::bigint)",
		pg.QuoteLiteral(key.table.Name.Schema), pg.QuoteLiteral(key.table.Name.Name), pg.QuoteLiteral(key.column.Name), value)
}

const keyRowAlias = "cellshift_remapped"

// joinConditions returns the conjunction of the conditions that are not the constant true. One of them must not be.
func joinConditions(conditions ...string) string {
	return strings.Join(slices.DeleteFunc(conditions, func(condition string) bool { return condition == "true" || condition == "(true)" }), " AND ")
}

func (key remappableKey) getExistsSQL(value, condition string) string {
	return pg.FormatSQL("EXISTS (SELECT FROM @table@ AS @alias@ WHERE @alias@.@column@ = @match@)", pg.Operands{
		"table": key.table.GetRelationTemplate(), "alias": keyRowAlias, "column": key.column.Quote(), "match": joinConditions(value, condition),
	})
}

// getDescriptionSQL yields text if condition holds, value is an old ID and isMisdirected holds. A shared row
// has no owner between moves, so for such a key it is enough that the row with the new ID exists.
func (key remappableKey) getDescriptionSQL(condition, value, isMisdirected string) string {
	if key.table.IsOwnedByAssignment() {
		isMisdirected = joinConditions(isMisdirected, key.getExistsSQL("(SELECT "+key.getNewIDSQL(value)+")", "true"))
	}
	return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN CASE WHEN %s THEN concat('ID ', %s, %s) END END",
		joinConditions(condition, key.getNewIDSQL(value)), isMisdirected, value, pg.QuoteLiteral(" of "+key.table.Name.String()))
}

// getSelectionSQL is getDescriptionSQL for a column of an existing row of table.
func (key remappableKey) getSelectionSQL(table *tenancy.Table, condition, value string) string {
	operator := "<>"
	if key.table.IsOwnedByAssignment() {
		operator = "IS DISTINCT FROM"
	}
	return key.getDescriptionSQL(condition, value, compareOwnerWithSession(table, rowAlias, operator))
}

// getReferenceSQL is getDescriptionSQL for a new reference. It accepts one to a row of the tenant or of no tenant.
func (key remappableKey) getReferenceSQL(condition, value string) string {
	isMisdirected := "true"
	if !key.table.IsOwnedByAssignment() {
		isMisdirected = "NOT " + key.getExistsSQL(value, compareOwnerWithSession(key.table, keyRowAlias, "<>")+" IS NOT TRUE")
	}
	return key.getDescriptionSQL(condition, value, isMisdirected)
}

// addOldIDs describes the columns that can hold an ID from before a remap.
func (definition *tableDefinition) addOldIDs(table *tenancy.Table) {
	if table.Kind != tenancy.KindOwned {
		return
	}
	templates, compile := &definition.Templates, definition.Operands.Compile
	var columns []tenancy.Column
	var selections, references []string
	for _, column := range table.ListRemappableColumns() {
		key, value := remappableKey{table, column}, qualifyColumn(column)
		selections = append(selections, key.getSelectionSQL(table, "true", value))
		// An upsert with an old ID would add a second row.
		isDuplicate := compareOwnerWithSession(table, rowAlias, "=") + " AND " + key.getExistsSQL("(SELECT "+key.getNewIDSQL(value)+")", "true")
		references, columns = append(references, key.getDescriptionSQL("true", value, isDuplicate)), append(columns, column)
		definition.Referenced = appendAncestors(sliceutil.AppendDistinct(definition.Referenced, table.OID), table)
	}
	for _, reference := range table.References {
		for index, value := range reference.GetParentValues(rowAlias) {
			for _, key := range appendRemappableKeys(nil, remappableKey{reference.Parent, reference.ParentColumns[index]}, nil) {
				condition := "(" + reference.GetCondition(rowAlias) + ")"
				selections, references = append(selections, key.getSelectionSQL(table, condition, value)), append(references, key.getReferenceSQL(condition, value))
				columns = sliceutil.AppendDistinct(columns, reference.ListReadColumns()...)
				definition.Referenced = appendAncestors(sliceutil.AppendDistinct(definition.Referenced, key.table.OID), key.table)
			}
		}
	}
	if len(selections) > 0 {
		templates.SelectingOldID = compile("COALESCE(" + strings.Join(selections, ", ") + ")")
	}
	if len(references) > 0 {
		templates.ReferencedOldID = compile("COALESCE(" + strings.Join(references, ", ") + ")")
		templates.ShiftedColumns = compile("ROW(" + formatList(columns, qualifyColumn) + ")")
	}
	definition.addColumns(table.ListRemappableColumns()...)
	definition.addColumns(columns...)
}
