package isolate

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// ErrUndeclaredRows means that a local table needs on_isolate in the tenancy file.
var ErrUndeclaredRows = errors.New("local tables of the target have rows that the source lacks")

const isolationRuleRemedy = "In the tenancy file, give each `{kind: local, on_isolate: omit}` if those rows must not exist twice, as pending jobs, " +
	"or `{kind: local, on_isolate: copy}` if the new cell needs them, as a history of migrations"

// rowTextSQL is the content of the row called cellshift_row.
const rowTextSQL = "ROW(cellshift_row.*)::text"

// storedRowsSQL lists a FROM item for the table $1, or for each of its partitions. The rows of a foreign one belong to another server.
const storedRowsSQL = `SELECT format('ONLY %s AS cellshift_row', oid::regclass) FROM pg_class
	WHERE relkind = 'r' AND (oid = to_regclass($1) OR oid IN (SELECT relid FROM pg_partition_tree(to_regclass($1))))`

// childColumnsSQL and foreignKeyJoinSQL yield SQL for the foreign key called k, on the rows called child and parent.
const (
	childColumnsSQL   = `(SELECT string_agg('child.' || quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = k.conrelid AND attnum = ANY (k.conkey))`
	foreignKeyJoinSQL = `(
SELECT string_agg(format('parent.%I OPERATOR(%s.%s) child.%I%s', parent_column.attname, oprnamespace::regnamespace, oprname, child_column.attname,
    ' COLLATE ' || nullif(parent_column.attcollation, 0)::regcollation::text), ' AND ')
FROM unnest(k.conkey, k.confkey, k.conpfeqop) AS pair(child_number, parent_number, operator)
JOIN pg_attribute child_column ON (child_column.attrelid, child_column.attnum) = (k.conrelid, child_number)
JOIN pg_attribute parent_column ON (parent_column.attrelid, parent_column.attnum) = (k.confrelid, parent_number)
JOIN pg_operator ON pg_operator.oid = pair.operator)`
)

// orphanDeletionsSQL returns, for each validated foreign key, the statement that deletes the rows that violate it.
const orphanDeletionsSQL = `
SELECT format('DELETE FROM %s%s AS child WHERE num_nulls(%s) = 0 AND NOT EXISTS (SELECT FROM %s%s AS parent WHERE %s)',
    CASE WHEN child.relkind = 'r' THEN 'ONLY ' END, conrelid::regclass, ` + childColumnsSQL + `,
    CASE WHEN parent.relkind = 'r' THEN 'ONLY ' END, confrelid::regclass, ` + foreignKeyJoinSQL + `)
FROM pg_constraint k JOIN pg_class child ON child.oid = conrelid JOIN pg_class parent ON parent.oid = confrelid
WHERE contype = 'f' AND convalidated AND conparentid = 0`

// deleteRowsOfOtherCell applies on_isolate. Nothing else tells a resident's pending job, which must not be duplicated, from a seed or a history with each cell's own times.
func deleteRowsOfOtherCell(ctx context.Context, source Source, to domain.DSN) error {
	return useCopySessions(ctx, source.DSN, to, func(reader, writer *pgx.Conn) error {
		if _, err := writer.Exec(ctx, createDigestTableSQL); err != nil {
			return err
		}
		var undeclared []string
		for _, table := range source.Schema.Tables {
			rule := source.Config.GetIsolationRule(table.Name)
			if table.Kind != tenancy.KindLocal || rule == tenancy.IsolationCopy {
				continue
			}
			rowCount, err := deleteRowsAbsentFromSource(ctx, reader, writer, table)
			if err != nil {
				return fmt.Errorf("compare the rows of %s with the source's: %w", table.Name, err)
			}
			if rowCount > 0 && rule != tenancy.IsolationOmit {
				undeclared = append(undeclared, table.Name.String())
			}
		}
		if len(undeclared) > 0 {
			return fmt.Errorf("%w: %s. %s", ErrUndeclaredRows, strings.Join(undeclared, ", "), isolationRuleRemedy)
		}
		return deleteViolatingRows(ctx, writer)
	})
}

// deleteViolatingRows deletes the copied rows whose foreign key names a row that was not copied.
func deleteViolatingRows(ctx context.Context, writer *pgx.Conn) error {
	deletions, err := queryTexts(ctx, writer, orphanDeletionsSQL)
	if err != nil {
		return fmt.Errorf("list foreign keys: %w", err)
	}
	return deleteOrphans(ctx, writer, deletions)
}

func deleteRowsAbsentFromSource(ctx context.Context, reader, writer *pgx.Conn, table *tenancy.Table) (rowCount int64, err error) {
	sourceItems, sourceErr := queryTexts(ctx, reader, storedRowsSQL, table.Name.Quote())
	copiedItems, copiedErr := queryTexts(ctx, writer, storedRowsSQL, table.Name.Quote())
	_, err = writer.Exec(ctx, "TRUNCATE "+digestTable)
	if err := errors.Join(sourceErr, copiedErr, err); err != nil {
		return 0, err
	}
	for _, item := range sourceItems {
		if err := copyDigests(ctx, reader, writer, rowTextSQL, item); err != nil {
			return 0, err
		}
	}
	for _, item := range copiedItems {
		tag, err := writer.Exec(ctx, "DELETE FROM "+item+" WHERE NOT "+getDigestLookupSQL(rowTextSQL))
		if err != nil {
			return 0, err
		}
		rowCount += tag.RowsAffected()
	}
	return rowCount, nil
}

func queryTexts(ctx context.Context, conn *pgx.Conn, sql string, arguments ...any) ([]string, error) {
	rows, _ := conn.Query(ctx, sql, arguments...) // CollectRows reports the error.
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
