package idrange

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// cyclingSequencesSQL reads the uses only if a sequence cycles.
const cyclingSequencesSQL = sequenceUseSQL + `
SELECT DISTINCT format('%I.%I', n.nspname, c.relname) COLLATE "C", n.nspname, c.relname, ` + tenancy.IsStandaloneSequenceSQL + `,
       COALESCE(root_schema.nspname, ''), COALESCE(root.relname, '')
FROM pg_sequence s
JOIN pg_class c ON c.oid = s.seqrelid AND c.relpersistence <> 't'
JOIN pg_namespace n ON n.oid = c.relnamespace AND n.nspname <> 'cellshift'
LEFT JOIN sequence_use u ON u.sequence_oid = s.seqrelid
LEFT JOIN pg_class root ON root.oid = COALESCE(pg_partition_root(u.table_oid), u.table_oid)
LEFT JOIN pg_namespace root_schema ON root_schema.oid = root.relnamespace
WHERE seqcycle AND EXISTS (SELECT FROM pg_sequence WHERE seqcycle AND (pg_identify_object('pg_class'::regclass, seqrelid, 0)).schema <> 'cellshift')
ORDER BY 1`

// ListCyclingSequences returns the sorted names of the sequences that would get shares if they had no CYCLE.
func ListCyclingSequences(ctx context.Context, q pg.Querier, schema *tenancy.Schema) (names []string, err error) {
	var (
		name                    string
		sequenceName, tableName tenancy.TableName
		isStandalone            bool
	)
	rows, _ := q.Query(ctx, cyclingSequencesSQL)
	if _, err := pgx.ForEachRow(rows, []any{&name, &sequenceName.Schema, &sequenceName.Name, &isStandalone, &tableName.Schema, &tableName.Name}, func() error {
		if isKeySequence(schema, sequenceName, schema.GetTable(tableName), isStandalone) {
			names = append(names, name)
		}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("list the sequences with CYCLE: %w", err)
	}
	return slices.Compact(names), nil
}
