package tenancy

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// Container is a schema or a database that appears to hold one tenant's tables. No move copies it.
type Container struct {
	// Kind is "schema" or "database".
	Kind, Name string
	// Column is the root table's column whose value names the container.
	Column string
}

// String returns the kind and the name.
func (container Container) String() string {
	return container.Kind + " " + formatIdentifier(container.Name)
}

// containerSQL pairs root rows with the schemas and databases that are named after one of their values: exactly, or with a
// prefix. A tenant can be called "billing" by chance, so a pair counts only if the column's name or the prefix says what
// it is, or if two tenants have such a pair. Numbered databases are common, and one that a move has isolated is a cell.
const containerSQL = `
	WITH container(kind, name) AS MATERIALIZED (
		SELECT 'schema', unnest($1::text[]) COLLATE "C"
		UNION ALL SELECT 'database', datname::text COLLATE "C" FROM pg_catalog.pg_database
		WHERE NOT datistemplate AND datname NOT IN (current_database(), 'postgres')
			AND NOT EXISTS (SELECT FROM pg_catalog.pg_database base WHERE starts_with(pg_database.datname, base.datname || '_tenant_'))
	), spelling AS MATERIALIZED (
		SELECT kind, name, left(name, cut) AS prefix, translate(lower(substr(name, cut + 1)), '-', '_') AS value
		FROM container, generate_series(0, length(name) - 1) AS cut
		WHERE cut = 0 OR substr(name, cut, 1) IN ('_', '-') OR substr(name, cut, 2) ~ '^[[:alpha:]][0-9]'
	), pair AS (
		SELECT kind, name, is_selected, column_name, prefix, count(*) OVER (PARTITION BY kind, column_name, prefix) AS pair_count
		FROM (SELECT %s AS is_selected, field.* FROM %s AS cellshift_root, LATERAL (VALUES %s) AS field(column_name, value) WHERE EXISTS (TABLE container) AND %s) AS root
		JOIN spelling ON spelling.value = translate(lower(root.value), '-', '_') COLLATE "C"
	)
	SELECT DISTINCT ON (kind, name) kind, name, column_name FROM pair
	WHERE is_selected AND (prefix ~* $2 OR prefix = '' AND column_name ~* 'schema|database|(^|_)db($|_)'
		OR pair_count >= $3 AND (kind = 'schema' OR prefix = ''))
	ORDER BY kind, name, column_name`

// FindContainers returns the containers of tenant, or of all tenants if it is empty, among schemaNames and the server's databases.
// root needs its rule only for a tenant.
func FindContainers(ctx context.Context, querier pg.Querier, root *Table, key Column, schemaNames []string, tenant domain.TenantKey) ([]Container, error) {
	var fields []string
	for _, column := range root.Columns {
		if class := column.dataType.getClass(); column == key || class.isString() || class == classUUID {
			fields = append(fields, fmt.Sprintf(`(%s, %s::text COLLATE "C")`, pg.QuoteLiteral(column.Name), column.Qualify("cellshift_root")))
		}
	}
	prefixPattern := "^(tenant|org|organization|account|customer|client|" + regexp.QuoteMeta(strings.TrimSuffix(root.Name.Name, "s")) + ")s?[_-]?$"
	schemaNames = slices.DeleteFunc(slices.Clone(schemaNames), func(name string) bool { return name == root.Name.Schema || name == defaultSchema })
	selection := "true"
	queryContainers := func(scanned string, minPairCount int) ([]Container, error) {
		query := fmt.Sprintf(containerSQL, selection, root.GetRelation(), strings.Join(fields, ", "), scanned)
		rows, _ := querier.Query(ctx, query, schemaNames, prefixPattern, minPairCount) // CollectRows returns the error.
		containers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Container])
		if err != nil {
			return nil, fmt.Errorf("look for schemas and databases of single tenants: %w", err)
		}
		return containers, nil
	}
	// The other tenants' rows are read only if something is named after this one.
	if tenant != "" {
		selection = root.GetOwnedPredicate("cellshift_root", tenant)
		if candidates, err := queryContainers(selection, 1); err != nil || len(candidates) == 0 {
			return nil, err
		}
	}
	return queryContainers("true", 2)
}
