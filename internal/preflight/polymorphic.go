package preflight

import (
	"context"
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// typeSamplePageCount is 16 MiB at each end of a table.
	typeSamplePageCount = 2048
	// typeSampleRowCount bounds each end's rows in a table with many partitions.
	typeSampleRowCount = 500000
)

// selectTypesSQL reads the type column in the first and last pages of each partition, and in the planner's statistics.
const selectTypesSQL = `
	WITH members AS (SELECT oid, relname, relnamespace, pg_relation_size(oid) / current_setting('block_size')::int AS page_count FROM pg_class
		WHERE oid = $1::oid OR oid IN (SELECT relid FROM pg_partition_tree($1::oid)))
	SELECT ARRAY((SELECT @type@ FROM @table@ t WHERE ctid < format('(%s,0)', $3::bigint)::tid AND @type@ IS NOT NULL LIMIT $4)
		UNION (SELECT @type@ FROM @table@ t WHERE ctid >= (SELECT format('(%s,0)', greatest(max(page_count) - $3, $3))::tid FROM members) AND @type@ IS NOT NULL LIMIT $4)
		UNION SELECT unnest(most_common_vals::text::text[]) FROM members JOIN pg_namespace ON pg_namespace.oid = relnamespace
			JOIN pg_stats ON (schemaname, tablename, attname) = (nspname, relname, $2) ORDER BY 1)`

// checkPolymorphicTypes refuses a type that the application has begun to use since the tenancy file was written. Its rows have no tenant, so the move would leave them behind.
func (r *run) checkPolymorphicTypes(ctx context.Context) ([]*problem, error) {
	return collectProblems(ctx, r.SourceSchema.ListPolymorphicKeys(), func(ctx context.Context, key tenancy.PolymorphicKey) (problems []*problem, err error) {
		var typeNames []string
		query := strings.NewReplacer("@type@", key.TypeColumn.GetText("t"), "@table@", key.Table.GetRelation()).Replace(selectTypesSQL)
		err = r.sessions.useSession(ctx, func(current session) error {
			return current.source.QueryRow(ctx, query, key.Table.OID, key.TypeColumn.Name, typeSamplePageCount, typeSampleRowCount).Scan(&typeNames)
		})
		if err != nil {
			return nil, fmt.Errorf("sample column %s of table %s: %w", key.TypeColumn.Name, key.Table.Name, err)
		}
		for _, typeName := range typeNames {
			if implied := r.SourceSchema.FindUndeclaredType(key, typeName); implied != nil {
				problems = append(problems, newBlocker("reference",
					fmt.Sprintf("table %s has rows with %s = %q, which no rule gives to the owner of their row of %s, so they would stay on cell %s", key.Table.Name, key.TypeColumn.Name, typeName, implied.Parent.Name, r.SourceName),
					"to move the rows with the tenant, write under tables: `"+implied.FormatRuleWithType()+"`; or if they may stay, add under references: `"+implied.FormatEntry("dangling: true")+"`"))
			}
		}
		return problems, nil
	})
}
