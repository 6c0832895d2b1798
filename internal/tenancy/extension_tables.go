package tenancy

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// extensionTablesSQL lists the tables of extensions, and whether each has one of the columns $1 or a foreign key to one of the tables $2.
const extensionTablesSQL = `
	SELECT nspname, relname, extname,
		EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE attrelid = pg_class.oid AND attname = ANY ($1::pg_catalog.text[]))
		OR EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conrelid = pg_class.oid AND confrelid = ANY ($2::pg_catalog.oid[]))
	FROM pg_catalog.pg_extension
	JOIN pg_catalog.pg_depend ON refclassid = pg_extension.tableoid AND refobjid = pg_extension.oid AND deptype = 'e'
	JOIN pg_catalog.pg_class ON classid = pg_class.tableoid AND objid = pg_class.oid AND relkind IN ('r', 'p') AND NOT relispartition
	JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace ORDER BY 1, 2`

// listExtensionQuestions returns a question for each table of an extension that can have a tenant's rows. Such a table is neither fenced nor moved.
func (binder *binder) listExtensionQuestions(ctx context.Context, querier pg.Querier) (questions []OpenQuestion, err error) {
	var ownedOIDs []uint32
	for _, table := range binder.schema.Tables {
		if table.Kind == KindOwned {
			ownedOIDs = append(ownedOIDs, table.OID)
		}
	}
	rows, _ := querier.Query(ctx, extensionTablesSQL, binder.schema.DefaultColumns, ownedOIDs) // ForEachRow reports the error.
	var name TableName
	var extension string
	var hasTenantRows bool
	_, err = pgx.ForEachRow(rows, []any{&name.Schema, &name.Name, &extension, &hasTenantRows}, func() error {
		if rule := binder.config.tables[name]; rule != nil {
			hasTenantRows = rule.kind != KindLocal && rule.kind != KindReference
		}
		if hasTenantRows {
			questions = append(questions, OpenQuestion{
				Description: fmt.Sprintf("table %s can have rows of tenants, but belongs to extension %s, whose tables no move copies", name, formatIdentifier(extension)),
				Remedy: fmt.Sprintf("to move its rows, run `ALTER EXTENSION %s DROP TABLE %s` on every cell; or if they may stay, write under tables: `%s: local`; then run `cellshift tenancy apply`",
					pg.QuoteIdentifier(extension), name.Quote(), FormatScalar(name.String())),
			})
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the tables of extensions: %w", err)
	}
	return questions, nil
}
