package global

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// expressionType is the base type of an index's expression.
type expressionType struct {
	Name string
	// HasUniqueText is true if two values are equal only if their texts are.
	HasUniqueText bool
}

const expressionTypeSQL = `
	WITH RECURSIVE sample AS (SELECT @expression@ AS value FROM (SELECT) one LEFT JOIN @relation@ ON false),
	types(type_oid) AS (SELECT pg_typeof(value)::oid FROM sample UNION ALL SELECT typbasetype FROM types JOIN pg_type ON oid = type_oid WHERE typtype = 'd')
	SELECT format_type(oid, -1), typtype = 'e' OR oid = ANY ('{boolean,smallint,integer,bigint,uuid,date,timestamp,timestamptz,bytea}'::regtype[])
		OR oid = ANY ('{text,varchar}'::regtype[]) AND NOT EXISTS (SELECT FROM pg_collation WHERE NOT collisdeterministic)
	FROM types JOIN pg_type ON oid = type_oid WHERE typtype <> 'd'`

// findOperatorConflict finds the conflicts that digests miss: values that the index's operators take as equal although their texts differ, and those of exclusion constraints.
func findOperatorConflict(ctx context.Context, table *tenancy.Table, index tenancy.UniqueIndex, members []Member) (description string, err error) {
	needsOperators := index.Exclusion
	var values, conditions string
	for position, expression := range index.Expressions {
		var base expressionType
		err := members[len(members)-1].Conn.QueryRow(ctx, pg.FormatSQL(expressionTypeSQL, pg.Operands{"expression": expression, "relation": table.GetRelation()}), pgx.QueryExecModeExec).
			Scan(&base.Name, &base.HasUniqueText)
		if err != nil {
			return "", err
		}
		needsOperators = needsOperators || !base.HasUniqueText
		values += fmt.Sprintf(", (%s)::%s AS value_%d", expression, base.Name, position)
		condition := fmt.Sprintf("value_%d %s %s", position, index.Operators[position], getElement(position+1, base.Name))
		if index.NullsNotDistinct {
			condition += fmt.Sprintf(" OR value_%d IS NULL AND %s IS NULL", position, getElement(position+1, "text"))
		}
		conditions += " AND (" + condition + ")"
	}
	if !needsOperators {
		return "", nil
	}
	for memberIndex, member := range members {
		for _, other := range members[memberIndex+1:] {
			// Rows with one key are versions of one row, or a conflict of the key's own index.
			matchSQL := pg.FormatSQL(`SELECT ARRAY[cellshift_input.fields[1], key] FROM (SELECT unnest($1::text[])::text[] AS fields OFFSET 0) cellshift_input
				JOIN (SELECT @key@ AS key @values@ FROM @rows@) indexed ON key <> cellshift_input.fields[1] @conditions@ LIMIT @limit@`,
				pg.Operands{"key": formatKey(table), "values": values, "rows": getIndexedRowsSQL(other, table, index), "conditions": conditions, "limit": fmt.Sprint(maxSampleCount)})
			var samples []string
			page := rowPage{write: func(inputs []rowText) error {
				if len(samples) >= maxSampleCount {
					return nil
				}
				var keys []rowKey
				rows, _ := other.Conn.Query(ctx, matchSQL, pgx.QueryExecModeExec, inputs) // ForEachRow reports the error.
				_, err := pgx.ForEachRow(rows, []any{&keys}, func() error {
					samples = append(samples, fmt.Sprintf("%s on %s and %s on %s", formatSamples(keys[:1]), member.Name, formatSamples(keys[1:]), other.Name))
					return nil
				})
				return err
			}}
			var input rowText
			rows, _ := member.Conn.Query(ctx, "SELECT "+formatArray(append([]string{formatKey(table)}, index.Expressions...))+" FROM "+getIndexedRowsSQL(member, table, index), pgx.QueryExecModeExec) // ForEachRow reports the error.
			if _, err = pgx.ForEachRow(rows, []any{&input}, func() error { return page.addRow(input) }); err == nil {
				err = page.flushRows()
			}
			if err != nil {
				return "", fmt.Errorf("cells %s and %s: %w", member.Name, other.Name, err)
			}
			if len(samples) > 0 {
				return fmt.Sprintf("table %s has different rows that would violate index %s, such as the keys %s", table.Name, index.Name, strings.Join(samples, ", ")), nil
			}
		}
	}
	return "", nil
}
