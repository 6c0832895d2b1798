package idrange

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Column names a column of a table.
type Column struct {
	Table tenancy.TableName
	Name  string
}

// ListShareBases returns, for each column that an ascending sequence with a share supplies,
// a value up to which no share will ever issue IDs.
func ListShareBases(ctx context.Context, q pg.Querier) (map[Column]int64, error) {
	rows, _ := q.Query(ctx, sequenceUseSQL+`
		SELECT n.nspname, c.relname, a.attname, s.base_value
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
