package fence

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// TypeOrigin identifies a type on every cell, whatever its later names: see sql/type_origins.sql.
type TypeOrigin struct {
	FirstName  string
	Generation int
}

// TypeOrigins has origins by the qualified name of their type.
type TypeOrigins map[string]TypeOrigin

// ReadTypeOrigins omits the row types of partitions, since the cells can have different layouts. The session's search_path must be pg_catalog.
func ReadTypeOrigins(ctx context.Context, querier pg.Querier) (TypeOrigins, error) {
	rows, _ := querier.Query(ctx, `SELECT type::text, first_name, generation FROM cellshift.type_origin JOIN pg_type ON pg_type.oid = type
		WHERE NOT EXISTS (SELECT FROM pg_class WHERE pg_class.oid = typrelid AND relispartition)`)
	var name string
	var origin TypeOrigin
	origins := TypeOrigins{}
	if _, err := pgx.ForEachRow(rows, []any{&name, &origin.FirstName, &origin.Generation}, func() error {
		origins[name] = origin
		return nil
	}); err != nil {
		return nil, fmt.Errorf("read cellshift.type_origin: %w", err)
	}
	return origins, nil
}

// FormatAdoption returns the statement that gives a cell's types of the same names these origins.
func (o TypeOrigins) FormatAdoption() string {
	var names, firstNames, generations []string
	for _, name := range slices.Sorted(maps.Keys(o)) {
		names, firstNames = append(names, pg.QuoteLiteral(name)), append(firstNames, pg.QuoteLiteral(o[name].FirstName))
		generations = append(generations, strconv.Itoa(o[name].Generation))
	}
	return fmt.Sprintf("SELECT cellshift.adopt_type_origins(ARRAY[%s]::text[], ARRAY[%s]::text[], '{%s}')",
		strings.Join(names, ", "), strings.Join(firstNames, ", "), strings.Join(generations, ","))
}
