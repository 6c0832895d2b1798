package transfer

import (
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Range is a half-open interval of a table's key, in text form. A nil bound is open.
type Range struct {
	Lower, Upper []string
}

// GetPredicate returns the condition that the row called alias lies in the range.
func (keyRange Range) GetPredicate(side Side, alias string) string {
	terms := []string{"true"}
	key := JoinColumns(side.Key, func(column tenancy.Column) string { return alias + "." + column.Quote() })
	operators := []string{">=", "<"}
	for boundIndex, bound := range [][]string{keyRange.Lower, keyRange.Upper} {
		if bound == nil {
			continue
		}
		values := make([]string, len(bound))
		for index, value := range bound {
			values[index] = pg.QuoteLiteral(side.keyMapping.MapValue(side.Name, side.Key[index], value)) + "::" + side.Key[index].GetBaseType()
		}
		terms = append(terms, fmt.Sprintf("(%s) %s (%s)", key, operators[boundIndex], strings.Join(values, ", ")))
	}
	return strings.Join(terms, " AND ")
}

// GetRangeSQL returns the FROM and WHERE clauses that select the tenant's rows in keyRange.
func (side Side) GetRangeSQL(keyRange Range) string {
	return side.getFromSQL(side.GetOwnedRangePredicate(Alias, side.Tenant, func(alias string) string { return keyRange.GetPredicate(side, alias) }))
}

func (side Side) getFromSQL(predicate string) string {
	return fmt.Sprintf("FROM %s %s WHERE %s", side.GetRelation(), Alias, predicate)
}

// GetKeyRelationSQL returns a FROM item called Alias whose rows are the keys, with the
// names, types and collations of columns, and their position in cellshift_ordinal.
func GetKeyRelationSQL(columns []tenancy.Column, keys []changelog.Key) string {
	arrays, names, values := []string{}, []string{}, []string{}
	for index, array := range getColumnArrays(len(columns), keys) {
		column := columns[index]
		arrays = append(arrays, array+"::text[]")
		names = append(names, column.Quote())
		value := fmt.Sprintf("k.%s::%s", column.Quote(), column.GetBaseType())
		if column.Collation != "" {
			value += " COLLATE " + column.Collation
		}
		values = append(values, value+" AS "+column.Quote())
	}
	return fmt.Sprintf("(SELECT %s, cellshift_ordinal FROM unnest(%s) WITH ORDINALITY k(%s, cellshift_ordinal)) %s",
		strings.Join(values, ", "), strings.Join(arrays, ", "), strings.Join(names, ", "), Alias)
}

// getColumnArrays transposes keys into one array constant per column.
func getColumnArrays(columnCount int, keys []changelog.Key) []string {
	columns := make([][]string, columnCount)
	for _, key := range keys {
		for index, value := range key.GetValues() {
			columns[index] = append(columns[index], value)
		}
	}
	arrays := make([]string, columnCount)
	for index, values := range columns {
		arrays[index] = pg.QuoteArray(values)
	}
	return arrays
}

// getKeyPredicate returns the condition that columns of the selected row equal one of keys,
// which hold source values.
func (side Side) getKeyPredicate(columns []tenancy.Column, keys []changelog.Key) string {
	keys = side.mapKeys(side.Table, columns, keys)
	switch {
	case len(columns) == 0:
		return "true"
	case len(columns) == 1 && !strings.HasSuffix(columns[0].GetBaseType(), "[]"):
		return fmt.Sprintf("%s = ANY (%s::%s[])", qualifyColumn(columns[0]), getColumnArrays(1, keys)[0], columns[0].GetBaseType())
	}
	return fmt.Sprintf("(%s) IN (SELECT %[1]s FROM %s)", JoinColumns(columns, qualifyColumn), GetKeyRelationSQL(columns, keys))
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
	return fmt.Sprintf("EXISTS (SELECT FROM cellshift.imported_shared_row i WHERE %s AND i.key = ARRAY[%s]::text[])", side.getLedgerPredicate("i"),
		JoinColumns(side.Key, func(column tenancy.Column) string { return alias + "." + column.Quote() + "::text" }))
}

// getLedgerPredicate selects the table's rows in a cellshift table with tenant and relation columns.
func (side Side) getLedgerPredicate(alias string) string {
	return fmt.Sprintf("%s.tenant = %s AND %[1]s.relation = %[3]s", alias, pg.QuoteLiteral(side.Tenant), pg.QuoteLiteral(side.Name.String()))
}
