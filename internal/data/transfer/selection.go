package transfer

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Range is a half-open interval of a table's key, in text form. A nil bound is open.
type Range struct {
	Lower, Upper []string
	// Column, if not empty, is the only column of the key to which the bounds apply. Its NULL precedes every bound.
	Column string
	// Partition, if not nil, is the PartitionGroup.Range to which the interval is limited. The ranges of one group share the pointer.
	Partition *Range
	// Pages, if not nil, replaces the interval of the key. It applies only to the cell whose heap it names.
	Pages *PageRange
}

// IsFirst reports whether no range of the table, or of one heap, precedes this one.
func (keyRange Range) IsFirst() bool {
	if keyRange.Pages != nil {
		return keyRange.Pages.First == 0
	}
	return keyRange.Lower == nil && (keyRange.Partition == nil || keyRange.Partition.IsFirst())
}

// ListColumns returns the columns to which the bounds apply.
func (keyRange Range) ListColumns(side Side) []tenancy.Column {
	if keyRange.Column == "" {
		return side.Key
	}
	return slices.DeleteFunc(slices.Clone(side.Key), func(column tenancy.Column) bool { return column.Name != keyRange.Column })
}

// GetPredicate returns the condition that the row called alias lies in the range, which is one of keys.
func (keyRange Range) GetPredicate(side Side, alias string) string {
	terms, columns := []string{"true"}, keyRange.ListColumns(side)
	if keyRange.Partition != nil {
		terms[0] = keyRange.Partition.GetPredicate(side, alias)
	}
	if keyRange.Lower != nil {
		terms = append(terms, side.compareWithBound(columns, alias, ">=", keyRange.Lower))
	}
	if keyRange.Upper != nil {
		comparison := side.compareWithBound(columns, alias, "<", keyRange.Upper)
		if keyRange.Column != "" && keyRange.Lower == nil && !columns[0].NotNull {
			comparison = fmt.Sprintf("(%s OR %s IS NULL)", comparison, columns[0].Qualify(alias))
		}
		terms = append(terms, comparison)
	}
	return strings.Join(terms, " AND ")
}

// compareWithBound compares columns of the row called alias with bound, in the order of their types.
func (side Side) compareWithBound(columns []tenancy.Column, alias, operatorName string, bound []string) string {
	values := make([]string, len(bound))
	for index, value := range bound {
		values[index] = pg.QuoteLiteral(side.keyMapping.MapValue(side.Name, columns[index], value)) + "::" + columns[index].GetBaseType()
	}
	operator := columns[0].GetOperator(operatorName)
	if !slices.ContainsFunc(columns, func(column tenancy.Column) bool { return column.GetOperator(operatorName) != operator }) {
		key := JoinColumns(columns, func(column tenancy.Column) string { return column.GetBaseValue(alias) })
		return fmt.Sprintf("(%s) %s (%s)", key, operator, strings.Join(values, ", "))
	}
	// A row comparison has one operator name, and these operators are in different schemas.
	last, strictName := len(bound)-1, operatorName[:1]
	condition := columns[last].GetComparison(alias, operatorName, values[last])
	for index, column := range slices.Backward(columns[:last]) {
		condition = fmt.Sprintf("%s AND (%s OR %s)", column.GetComparison(alias, strictName+"=", values[index]), column.GetComparison(alias, strictName, values[index]), condition)
	}
	return condition
}

// GetRangeSQL returns the FROM and WHERE clauses that select the tenant's rows in keyRange.
func (side Side) GetRangeSQL(keyRange Range) string {
	if keyRange.Pages != nil {
		return side.getPagesSQL(*keyRange.Pages)
	}
	return side.getFromSQL(side.GetOwnedRangePredicate(Alias, side.Tenant, func(alias string) string { return keyRange.GetPredicate(side, alias) }))
}

// GetTableRangeSQL is GetRangeSQL for the rows of all tenants.
func (side Side) GetTableRangeSQL(keyRange Range) string {
	if keyRange.Pages != nil {
		return keyRange.Pages.getFromSQL()
	}
	return side.getFromSQL(keyRange.GetPredicate(side, Alias))
}

func (side Side) getFromSQL(predicate string) string {
	return fmt.Sprintf("FROM %s %s WHERE %s", side.GetRelation(), Alias, predicate)
}

// GetKeyRelationSQL returns a FROM item called Alias whose rows are the keys, with the
// names, types and collations of columns, and their position in cellshift_ordinal.
func GetKeyRelationSQL(columns []tenancy.Column, keys []changelog.Key) string {
	arrays, names, values := []string{}, []string{}, []string{}
	for index, columnValues := range getColumnValues(len(columns), keys) {
		column := columns[index]
		arrays = append(arrays, pg.QuoteArray(columnValues)+"::text[]")
		names = append(names, column.Quote())
		value := "k." + column.Quote()
		if !column.NotNull && column.HasNoEmptyText() {
			value = "nullif(" + value + ", '')"
		}
		values = append(values, castText(value, column)+" AS "+column.Quote())
	}
	return fmt.Sprintf("(SELECT %s, cellshift_ordinal FROM unnest(%s) WITH ORDINALITY k(%s, cellshift_ordinal)) %s",
		strings.Join(values, ", "), strings.Join(arrays, ", "), strings.Join(names, ", "), Alias)
}

// castText converts textSQL to the base type and the collation of column.
func castText(textSQL string, column tenancy.Column) string {
	if column.Collation == "" {
		return textSQL + "::" + column.GetBaseType()
	}
	return textSQL + "::" + column.GetBaseType() + " COLLATE " + column.Collation
}

// getColumnValues transposes keys into the values of each column.
func getColumnValues(columnCount int, keys []changelog.Key) [][]string {
	columns := make([][]string, columnCount)
	for _, key := range keys {
		for index, value := range key.GetValues() {
			columns[index] = append(columns[index], value)
		}
	}
	return columns
}

// getKeyPredicate returns the condition that columns of the selected row equal one of keys,
// which hold source values.
func (side Side) getKeyPredicate(columns []tenancy.Column, keys []changelog.Key) string {
	keys = side.mapKeys(side.Table, columns, keys)
	hasNulls := side.isNullableKey(columns)
	switch {
	case len(columns) == 0:
		return "true"
	case len(columns) == 1 && !hasNulls && !strings.HasSuffix(columns[0].GetBaseType(), "[]"):
		return getMembershipSQL(columns[0], getColumnValues(1, keys)[0])
	}
	var matches, indexConditions, rowOperands, keyOperands []string
	for index, values := range getColumnValues(len(columns), keys) {
		column := columns[index]
		rowOperand, keyOperand := getNullSafeOperands(column)
		rowOperands, keyOperands = append(rowOperands, rowOperand), append(keyOperands, keyOperand)
		if !hasNulls || column.NotNull {
			matches = append(matches, column.GetComparison(Alias, "=", "cellshift_key."+column.Quote()))
		} else {
			matches = append(matches, rowOperand+" = "+keyOperand)
		}
		// The planner prunes partitions, and so avoids their locks, only by constants.
		if hasNulls {
			indexConditions = append(indexConditions, getNullableMembershipSQL(column, values))
		} else if slices.Contains(side.ListPruningColumns(), column) {
			indexConditions = append(indexConditions, getPruningSQL(column, values))
		}
	}
	keysSQL := fmt.Sprintf("FROM (SELECT * FROM %s) cellshift_key", GetKeyRelationSQL(columns, keys))
	exists := fmt.Sprintf("EXISTS (SELECT %s WHERE %s)", keysSQL, strings.Join(matches, " AND "))
	if hasNulls && len(keys) > maxRescannedValues && len(keys) <= maxNullableKeys {
		// The planner underestimates the rows, and would join each with each key. IS TRUE yields a hashed subplan, but only if the keys fit in work_mem.
		exists = fmt.Sprintf("((%s) IN (SELECT %s %s)) IS TRUE", strings.Join(rowOperands, ", "), strings.Join(keyOperands, ", "), keysSQL)
	}
	return "(" + strings.Join(append(indexConditions, exists), " AND ") + ")"
}

// getNullSafeOperands returns expressions for the selected row and for cellshift_key that are never NULL, and are equal if the row has the key's value of column.
func getNullSafeOperands(column tenancy.Column) (rowOperand, keyOperand string) {
	value, keyValue := column.GetBaseValue(Alias), "cellshift_key."+column.Quote()
	if !column.NotNull && !column.HasNoEmptyText() {
		return fmt.Sprintf("coalesce(%s, '')", value), keyValue
	}
	// Unlike IS NOT DISTINCT FROM, the equality of arrays can be hashed.
	return "ARRAY[" + value + "]", "ARRAY[" + keyValue + "]"
}

// maxRescannedValues bounds the array of a condition that can share an index scan with a join, which sorts it again for each key.
const maxRescannedValues = 256

// getPruningSQL returns a condition that every row with one of values in column meets.
func getPruningSQL(column tenancy.Column, values []string) string {
	values = slices.Compact(slices.Sorted(slices.Values(values)))
	if len(values) <= maxRescannedValues {
		return getMembershipSQL(column, values)
	}
	constants := strings.Join(sliceutil.Map(values, func(value string) string { return castText(pg.QuoteLiteral(value), column) }), ", ")
	return column.GetComparison(Alias, ">=", "LEAST("+constants+")") + " AND " + column.GetComparison(Alias, "<=", "GREATEST("+constants+")")
}

// isNullableKey reports whether columns are the key of a multiset and can be NULL. The text of such a
// key has the empty string for NULL, so in a string column the two select the same rows.
func (side Side) isNullableKey(columns []tenancy.Column) bool {
	return !side.KeyIsUnique && slices.Equal(columns, side.Key) && slices.ContainsFunc(columns, func(column tenancy.Column) bool { return !column.NotNull })
}

// getMembershipSQL returns the condition that the column of the selected row has one of values.
func getMembershipSQL(column tenancy.Column, values []string) string {
	return column.GetComparison(Alias, "=", fmt.Sprintf("ANY (%s::%s[])", pg.QuoteArray(values), column.GetBaseType()))
}

// getNullableMembershipSQL is getMembershipSQL for a column of a key that isNullableKey accepts.
func getNullableMembershipSQL(column tenancy.Column, values []string) string {
	values = slices.Compact(slices.Sorted(slices.Values(values)))
	if column.NotNull || len(values) == 0 || values[0] != "" {
		return getMembershipSQL(column, values)
	}
	if column.HasNoEmptyText() {
		values = values[1:]
	}
	return fmt.Sprintf("(%s OR %s IS NULL)", getMembershipSQL(column, values), qualifyColumn(column))
}

// getOwnedKeysSQL returns the FROM and WHERE clauses for the tenant's source rows with the keys.
func (side Side) getOwnedKeysSQL(keys []changelog.Key) string {
	predicate := side.getKeyPredicate(side.Key, keys)
	switch {
	case side.Kind == tenancy.KindShared:
	case side.KeyIsUnique:
		predicate += " AND " + side.GetOwnerExpression(Alias) + " = " + pg.QuoteLiteral(side.Tenant)
	default:
		predicate += " AND " + side.GetOwnedPredicate(Alias, side.Tenant)
	}
	return side.getFromSQL(predicate)
}

// getImportedKeysSQL returns the FROM and WHERE clauses for the move's own target rows with the keys.
func (side Side) getImportedKeysSQL(keys []changelog.Key) string {
	imported := side.getImportedPredicate()
	if side.KeyIsUnique {
		// The target's statistics do not know the tenant yet, and would make an index
		// on the tenant column look cheaper than the key.
		imported = "coalesce(" + imported + ", false)"
	}
	return side.getFromSQL(side.getKeyPredicate(side.Key, keys) + " AND " + imported)
}

// getImportedPredicate is true for the target rows that the move may delete.
func (side Side) getImportedPredicate() string {
	if side.Kind == tenancy.KindShared {
		return side.getCopiedPredicate(Alias)
	}
	return side.GetImportedPredicate(Alias, side.Tenant)
}

// getCopiedPredicate is true for a shared row, called alias, that the tenant's import has copied without an assignment.
func (side Side) getCopiedPredicate(alias string) string {
	return fmt.Sprintf("EXISTS (SELECT FROM cellshift.imported_shared_row i WHERE %s AND i.key = %s)", side.getCheckpointPredicate("i"), side.getCheckpointKeySQL(alias))
}

// getCheckpointKeySQL returns the key of the row called alias, as cellshift.imported_shared_row has it.
func (side Side) getCheckpointKeySQL(alias string) string {
	return "ARRAY[" + JoinColumns(side.Key, func(column tenancy.Column) string { return alias + "." + column.Quote() + "::text" }) + "]::text[]"
}

// getCheckpointPredicate selects the table's rows in a cellshift table with tenant and relation columns.
func (side Side) getCheckpointPredicate(alias string) string {
	return pg.FormatSQL("@alias@.tenant = @tenant@ AND @alias@.relation = @relation@", pg.Operands{
		"alias": alias, "tenant": pg.QuoteLiteral(side.Tenant), "relation": pg.QuoteLiteral(side.Name.String()),
	})
}
