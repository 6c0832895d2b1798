package isolate

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// rowDigestSQL identifies the content of the row called cellshift_row, in any order of its columns.
const rowDigestSQL = "sha256(convert_to(to_jsonb(cellshift_row.*)::text, getdatabaseencoding()))::text"

// orphanDeletionsSQL returns, for each validated foreign key, the statement that deletes the rows that violate it.
const orphanDeletionsSQL = `
SELECT format('DELETE FROM %s%s AS child WHERE %s AND NOT EXISTS (SELECT FROM %s%s AS parent WHERE %s)',
    CASE WHEN child.relkind = 'r' THEN 'ONLY ' END, conrelid::regclass, string_agg(format('num_nulls(child.%I) = 0', child_column.attname), ' AND '),
    CASE WHEN parent.relkind = 'r' THEN 'ONLY ' END, confrelid::regclass,
    string_agg(format('parent.%I OPERATOR(%s.%s) child.%I%s', parent_column.attname, oprnamespace::regnamespace, oprname, child_column.attname,
        ' COLLATE ' || nullif(parent_column.attcollation, 0)::regcollation), ' AND '))
FROM pg_constraint k JOIN pg_class child ON child.oid = conrelid JOIN pg_class parent ON parent.oid = confrelid
CROSS JOIN unnest(conkey, confkey, conpfeqop) AS pair(child_number, parent_number, operator)
JOIN pg_attribute child_column ON (child_column.attrelid, child_column.attnum) = (conrelid, child_number)
JOIN pg_attribute parent_column ON (parent_column.attrelid, parent_column.attnum) = (confrelid, parent_number)
JOIN pg_operator ON pg_operator.oid = pair.operator
WHERE contype = 'f' AND convalidated AND conparentid = 0 GROUP BY k.oid, child.relkind, parent.relkind`

// deleteRowsOfOtherCell leaves in each local table the rows that the source has too, such as seeds. The others, such as a
// resident's pending job, are those of the target's database alone. A history of migrations describes the copied schema, and stays whole.
func deleteRowsOfOtherCell(ctx context.Context, source Source, to domain.DSN) error {
	return useCopySessions(ctx, source.DSN, to, func(reader, writer *pgx.Conn) error {
		if _, err := writer.Exec(ctx, "CREATE TEMPORARY TABLE cellshift_source_row (digest text)"); err != nil {
			return err
		}
		for _, table := range source.Schema.Tables {
			if table.Kind != tenancy.KindLocal || tenancy.IsMigrationHistory(table.Name.Name) {
				continue
			}
			if err := deleteRowsAbsentFromSource(ctx, reader, writer, table); err != nil {
				return fmt.Errorf("compare the rows of %s with the source's: %w", table.Name, err)
			}
		}
		rows, _ := writer.Query(ctx, orphanDeletionsSQL)
		deletions, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return fmt.Errorf("list foreign keys: %w", err)
		}
		return deleteOrphans(ctx, writer, deletions)
	})
}

func deleteRowsAbsentFromSource(ctx context.Context, reader, writer *pgx.Conn, table *tenancy.Table) error {
	var exists bool
	if err := writer.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL", table.Name.Quote()).Scan(&exists); err != nil || !exists {
		return err
	}
	rowsSQL := table.GetRelation() + " AS cellshift_row"
	digests := rowSelection{"pg_temp.cellshift_source_row", "digest", "(SELECT " + rowDigestSQL + " FROM " + rowsSQL + ") AS digests(digest)"}
	if err := digests.copyRows(ctx, reader, writer); err != nil {
		return err
	}
	_, err := writer.Exec(ctx, "DELETE FROM "+rowsSQL+" WHERE NOT EXISTS (SELECT FROM pg_temp.cellshift_source_row WHERE digest = "+rowDigestSQL+"); TRUNCATE pg_temp.cellshift_source_row")
	return err
}
