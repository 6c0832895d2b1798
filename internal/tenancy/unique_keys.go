package tenancy

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// NeverHasIDRangeSQL is true for a row of pg_sequence that cycles, or that belongs to an extension. Every cell issues the same values from it.
const NeverHasIDRangeSQL = `(seqcycle OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = seqrelid AND deptype = 'e'))`

// generatedKeyColumnsSQL lists the columns of the tables in $1 that get a new UUID, or the next value of a sequence with shares.
// Without a table's OID, pg_get_expr takes no lock.
const generatedKeyColumnsSQL = `
	SELECT attrelid, attname FROM pg_attribute LEFT JOIN pg_attrdef ON (attrelid, attnum) = (adrelid, adnum)
	WHERE attrelid = ANY ($1::oid[]) AND CASE WHEN attidentity <> '' THEN true WHEN attgenerated = '' THEN pg_get_expr(adbin, 0) COLLATE "C" ~
		$pattern$^\(?(nextval\('([^']|'')+'::regclass\)|(\w+\.)?(gen_random_uuid|uuid_generate_v(1|1mc|4|7)|uuidv[47])\(\))(\)::(text|character varying))?$$pattern$ END
	AND NOT EXISTS (SELECT FROM pg_sequence WHERE ` + NeverHasIDRangeSQL + ` AND seqrelid = ANY (ARRAY(
		SELECT refobjid FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid AND refclassid = 'pg_class'::regclass
		UNION ALL
		SELECT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum AND classid = 'pg_class'::regclass AND deptype = 'i')))`

// UniqueKey is a unique index or an exclusion constraint on which rows of two cells can conflict.
type UniqueKey struct {
	Table *Table
	Index UniqueIndex
}

// GetName returns what unique_per_cell matches, such as "public.projects (path)". The index's own name can differ between cells.
func (key UniqueKey) GetName() string {
	parts := sliceutil.Map(key.Index.Expressions, func(expression string) string {
		// The server quotes more names than a tenancy file does, and which ones depends on its version.
		if index := slices.IndexFunc(key.Table.Columns, func(column Column) bool { return column.IsExpression(expression) }); index >= 0 {
			return formatIdentifier(key.Table.Columns[index].Name)
		}
		return expression
	})
	return fmt.Sprintf("%s (%s)", key.Table.Name, strings.Join(parts, ", "))
}

// GetDeclaration returns the line that accepts the key.
func (key UniqueKey) GetDeclaration() Declaration {
	return NewListDeclaration(UniquePerCellKey, key.GetName(), "Tenants on different cells may have the same value. * matches any text, as in \"* (id)\".")
}

// ListUndeclaredUniqueKeys returns the keys of moved tables that hold only within a cell, except those under unique_per_cell.
func (schema *Schema) ListUndeclaredUniqueKeys(ctx context.Context, querier pg.Querier) ([]UniqueKey, error) {
	var keys []UniqueKey
	for _, table := range schema.Tables {
		if table.Kind != KindOwned && table.Kind != KindShared {
			continue
		}
		for _, index := range slices.Concat(table.UniqueIndexes, sliceutil.Map(table.PartitionIndexes, func(index PartitionIndex) UniqueIndex { return index.UniqueIndex })) {
			if key := (UniqueKey{table, index}); !key.isScopedToTenant() && !schema.UniquePerCell.Matches(key.GetName()) {
				keys = append(keys, key)
			}
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	type columnName struct {
		TableOID uint32
		Name     string
	}
	rows, _ := querier.Query(ctx, generatedKeyColumnsSQL, sliceutil.Map(keys, func(key UniqueKey) uint32 { return key.Table.OID })) // CollectRows reports the error.
	generated, err := pgx.CollectRows(rows, pgx.RowToStructByPos[columnName])
	if err != nil {
		return nil, fmt.Errorf("read the defaults of key columns: %w", err)
	}
	return slices.DeleteFunc(keys, func(key UniqueKey) bool {
		return slices.ContainsFunc(key.Table.Columns, func(column Column) bool {
			return key.Index.hasDistinctColumns(column) &&
				(key.Table.isOwnUUID(column) || slices.Contains(generated, columnName{key.Table.OID, column.Name}))
		})
	}), nil
}

// isScopedToTenant is true if conflicting rows have one owner, or reference one tenant's row. A move keeps such rows on one cell.
func (key UniqueKey) isScopedToTenant() bool {
	table, index := key.Table, key.Index
	return table.IsScopedToOwner(index) ||
		slices.ContainsFunc(table.alternatives, func(rule *alternative) bool {
			return !table.IsAssigned && len(rule.conditions) == 0 && index.hasDistinctColumns(rule.column)
		}) ||
		slices.ContainsFunc(table.References, func(reference *Reference) bool {
			return reference.Parent.Kind == KindOwned && !reference.Parent.CanHaveUnownedRows() && !reference.AllowsDangling && !reference.IsConditional() &&
				index.hasDistinctColumns(reference.Columns...)
		})
}

// isOwnUUID is true for the UUID that the application generates for each row. Any other UUID can name something that tenants share.
func (table *Table) isOwnUUID(column Column) bool {
	return column.GetBaseType() == "uuid" && table.KeyIsUnique && slices.Contains(table.Key, column) && (len(table.Key) == 1 || column.Name == "id") &&
		slices.ContainsFunc(table.UniqueIndexes, func(index UniqueIndex) bool { return index.Primary && index.ContainsColumns(column) }) &&
		!slices.ContainsFunc(table.References, func(reference *Reference) bool { return slices.Contains(reference.Columns, column) })
}

// IsScopedToOwner is true if rows that conflict on index agree on every column that decides their owner. They
// then belong to one tenant, or their parent keys collide.
func (table *Table) IsScopedToOwner(index UniqueIndex) bool {
	return len(table.OwnerColumns) > 0 && index.ContainsColumns(table.OwnerColumns...)
}

// hasDistinctColumns is true if conflicting rows have equal values, other than NULL, in columns.
func (index UniqueIndex) hasDistinctColumns(columns ...Column) bool {
	return index.ContainsColumns(columns...) && (!index.NullsNotDistinct || !slices.ContainsFunc(columns, func(column Column) bool { return !column.NotNull }))
}

// ContainsColumns is true if index compares each of columns for equality.
func (index UniqueIndex) ContainsColumns(columns ...Column) bool {
	for _, column := range columns {
		position := slices.IndexFunc(index.Expressions, column.IsExpression)
		if position < 0 || index.Exclusion && !strings.HasSuffix(index.Operators[position], ".=)") {
			return false
		}
	}
	return true
}

// IsExpression reports whether expression, of a UniqueIndex, is the column itself.
func (column Column) IsExpression(expression string) bool {
	return expression == column.Name || expression == column.Quote()
}
