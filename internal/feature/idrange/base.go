package idrange

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// remapBaseSQL reads a row s of cellshift.sequence_share, which lacks that column until the cell's objects are upgraded.
const remapBaseSQL = `coalesce((to_jsonb(s) ->> 'remap_base_value')::bigint, s.base_value)`

// Column names a column of a table.
type Column struct {
	Table tenancy.TableName
	Name  string
}

// ListIDRangeBases returns, for each column that an ascending sequence with a share supplies,
// a value up to which no share will ever issue IDs.
func ListIDRangeBases(ctx context.Context, q pg.Querier) (map[Column]int64, error) {
	rows, _ := q.Query(ctx, sequenceUseSQL+`
		SELECT n.nspname, c.relname, a.attname, `+remapBaseSQL+`
		FROM cellshift.sequence_share s
		JOIN sequence_use u ON u.sequence_oid = to_regclass(s.sequence_name)
		JOIN pg_attribute a ON a.attrelid = u.table_oid AND a.attnum = u.column_number
		JOIN pg_class c ON c.oid = u.table_oid
		JOIN pg_namespace n ON n.oid = c.relnamespace
		WHERE NOT s.is_descending`)
	bases := map[Column]int64{}
	var column Column
	var base int64
	if _, err := pgx.ForEachRow(rows, []any{&column.Table.Schema, &column.Table.Name, &column.Name, &base}, func() error {
		bases[column] = base
		return nil
	}); err != nil {
		return nil, fmt.Errorf("read sequence shares: %w", err)
	}
	return bases, nil
}

// ReadIssuedRange returns the bounds of the values above base, up to last, that the cell's current share has supplied to a column.
// Both are 0 unless an ascending sequence with a share supplies it.
func ReadIssuedRange(ctx context.Context, q pg.Querier, tableOID uint32, column string) (base, last int64, err error) {
	if err := q.QueryRow(ctx, sequenceUseSQL+`
		SELECT coalesce(max(s.base_value), 0), coalesce(min(pg_sequence_last_value(u.sequence_oid)), 0)
		FROM cellshift.sequence_share s
		JOIN sequence_use u ON u.sequence_oid = to_regclass(s.sequence_name)
		JOIN pg_attribute a ON a.attrelid = u.table_oid AND a.attnum = u.column_number
		WHERE NOT s.is_descending AND u.table_oid = $1 AND a.attname = $2`, tableOID, column).Scan(&base, &last); err != nil {
		return 0, 0, fmt.Errorf("read the sequence share of column %s: %w", column, err)
	}
	return base, last, nil
}

// hasChosenKeysSQL reads the positions after its snapshot, so they cover every visible key that a sequence has issued.
const hasChosenKeysSQL = sequenceUseSQL + `
	SELECT EXISTS (SELECT FROM @root@ WHERE CASE WHEN @key@::text COLLATE "C" ~ '^[0-9]+$' THEN @key@::text::numeric > (
		SELECT coalesce(max(pg_sequence_last_value(seqrelid)), -1) FROM sequence_use JOIN pg_sequence ON seqrelid = sequence_oid
		JOIN pg_attribute ON (attrelid, attnum) = (table_oid, column_number) WHERE table_oid = $1 AND attname = $2 AND NOT ` + tenancy.NeverHasIDRangeSQL + `)
	ELSE @key@::text COLLATE "C" !~* '^[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}$' END)`

// HasChosenTenantKeys reports whether a root row has a key that is no UUID, and that the sequence of the key's column cannot have issued. The database needs no fence.
func HasChosenTenantKeys(ctx context.Context, q pg.Querier, schema *tenancy.Schema) (hasChosenKeys bool, err error) {
	query := pg.FormatSQL(hasChosenKeysSQL, pg.Operands{"root": schema.Root.GetRelation(), "key": schema.RootKey.Quote()})
	if err := q.QueryRow(ctx, query, schema.Root.OID, schema.RootKey.Name).Scan(&hasChosenKeys); err != nil {
		return false, fmt.Errorf("search table %s for chosen keys: %w", schema.Root.Name, err)
	}
	return hasChosenKeys, nil
}
