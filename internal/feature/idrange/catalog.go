package idrange

import (
	"context"
	"math"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// sequenceUseSQL pairs each sequence with the columns that own it or use it in a default.
const sequenceUseSQL = `
WITH sequence_use AS MATERIALIZED (
    SELECT d.refobjid AS sequence_oid, a.adrelid AS table_oid, a.adnum AS column_number, pg_get_expr(a.adbin, 0) AS expression
    FROM pg_attrdef a
    JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = a.oid AND d.refclassid = 'pg_class'::regclass
    JOIN pg_sequence s ON s.seqrelid = d.refobjid
    UNION ALL
    SELECT d.objid, d.refobjid, d.refobjsubid, ''
    FROM pg_sequence s
    JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.objid = s.seqrelid AND d.refclassid = 'pg_class'::regclass AND d.refobjsubid > 0
    WHERE NOT EXISTS (SELECT FROM pg_attrdef a WHERE a.adrelid = d.refobjid AND a.adnum = d.refobjsubid)
)`

// listSequencesSQL returns one row per sequence and use. A sequence that cycles, or that belongs
// to an extension, does not issue the application's IDs.
var listSequencesSQL = sequenceUseSQL + `
SELECT DISTINCT format('%I.%I', n.nspname, c.relname) COLLATE "C", s.seqincrement, s.seqstart, s.seqmin, s.seqmax,
       COALESCE(root_schema.nspname, ''), COALESCE(root.relname, ''), COALESCE(a.attname, ''), COALESCE(u.expression, ''), ` + expressionLimitSQL + `,
       n.nspname, c.relname, ` + tenancy.IsStandaloneSequenceSQL + `, COALESCE(` + columnKeySQL + `, ''),
       COALESCE(root.oid = u.table_oid AND (root.relkind = 'r' AND root.relpages BETWEEN 1 AND 128 OR EXISTS (
           SELECT FROM pg_index i JOIN pg_class ic ON ic.oid = i.indexrelid
           WHERE i.indrelid = u.table_oid AND i.indkey[0] = u.column_number AND i.indisvalid AND i.indpred IS NULL
             AND ic.relam = (SELECT oid FROM pg_am WHERE amname = 'btree'))), false)
FROM pg_sequence s
JOIN pg_class c ON c.oid = s.seqrelid AND c.relpersistence <> 't'
JOIN pg_namespace n ON n.oid = c.relnamespace AND n.nspname <> 'cellshift'
LEFT JOIN sequence_use u ON u.sequence_oid = s.seqrelid
LEFT JOIN pg_attribute a ON a.attrelid = u.table_oid AND a.attnum = u.column_number
LEFT JOIN pg_class root ON root.oid = COALESCE(pg_partition_root(u.table_oid), u.table_oid)
LEFT JOIN pg_namespace root_schema ON root_schema.oid = root.relnamespace
WHERE NOT ` + tenancy.NeverHasIDRangeSQL + `
ORDER BY 1`

var plainDefaultPattern = regexp.MustCompile(`^(nextval\('([^']|'')*'::regclass\))?$`)

// listSequences returns, sorted by name, the sequences that need shares. Those that only supply
// reference, local or unclassified tables are left out: a migration that inserts a reference
// row must get the same ID on every cell. So are the standalone ones that are not declared as keys.
// supplyingNames also has those of tables that schema lacks, which keep their limits until the tenancy file covers them.
func listSequences(ctx context.Context, q pg.Querier, schema *tenancy.Schema) (sequences []*sequence, supplyingNames map[string]bool, err error) {
	supplyingNames = map[string]bool{}
	graph, guessedGraph := buildReferenceGraph(schema, false), buildReferenceGraph(schema, true)
	var (
		name, columnName, expression         string
		tableName, sequenceName              tenancy.TableName
		increment, start, minValue, maxValue int64
		expressionLimit                      int64
		isStandalone, isCheapToProbe         bool
		suppliedColumn                       columnKey
	)
	rows, _ := q.Query(ctx, listSequencesSQL)
	_, err = pgx.ForEachRow(rows, []any{&name, &increment, &start, &minValue, &maxValue,
		&tableName.Schema, &tableName.Name, &columnName, &expression, &expressionLimit, &sequenceName.Schema, &sequenceName.Name, &isStandalone, &suppliedColumn, &isCheapToProbe}, func() error {
		table := schema.GetTable(tableName)
		needsIDRange := isKeySequence(schema, sequenceName, table, isStandalone)
		if needsIDRange || !isStandalone && table == nil {
			supplyingNames[name] = true
		}
		if !needsIDRange {
			return nil
		}
		if len(sequences) == 0 || sequences[len(sequences)-1].name != name {
			key := sequenceKey{name, increment < 0}
			actual := key.newLimits(minValue, maxValue, start)
			sequences = append(sequences, &sequence{sequenceKey: key, step: ordinal(max(increment, -increment)), declared: actual, actual: actual,
				columnLimit: math.MaxUint64, inferredLimit: math.MaxUint64, guessedLimit: math.MaxUint64, carriers: map[columnReference]bool{}})
		}
		state := sequences[len(sequences)-1]
		if suppliedColumn != "" {
			state.columns = append(state.columns, suppliedColumn)
		}
		if table == nil {
			// The application calls nextval itself, and may store the result in an int4 column.
			state.inferredLimit = state.getBound(math.MaxInt32)
			return nil
		}
		column, exists := table.GetColumn(columnName)
		if !exists {
			return nil
		}
		supplied := columnReference{table, columnName}
		state.carriers[supplied] = true
		typeLimit, isInteger := getTypeLimit(column)
		if !isInteger || !plainDefaultPattern.MatchString(expression) {
			if schema.AllowedSequenceJumps.Matches(name) {
				expressionLimit = math.MaxInt32
			}
			state.inferredLimit = min(state.inferredLimit, state.getBound(expressionLimit))
			return nil
		}
		state.columnLimit = min(state.columnLimit, state.getBound(typeLimit))
		referencingColumns := map[columnReference]bool{}
		state.inferredLimit = min(state.inferredLimit, state.getBound(graph.getReferenceLimit(supplied, referencingColumns)))
		for column := range referencingColumns {
			state.carriers[column] = state.carriers[column] || column == supplied
		}
		state.guessedLimit = min(state.guessedLimit, state.getBound(guessedGraph.getReferenceLimit(supplied, map[columnReference]bool{})))
		if isCheapToProbe {
			state.probes = append(state.probes, probe{table.GetRelation(), column.Quote()})
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return sequences, supplyingNames, readDependents(ctx, q, slices.DeleteFunc(slices.Clone(sequences), func(state *sequence) bool {
		return schema.AllowedSequenceJumps.Matches(state.name)
	}))
}

// isKeySequence is true if the values of a sequence that supplies table, which can be nil, must be unique across cells.
func isKeySequence(schema *tenancy.Schema, name tenancy.TableName, table *tenancy.Table, isStandalone bool) bool {
	if isStandalone {
		return schema.Sequences.GetKind(name) == tenancy.SequenceKey
	}
	return table != nil && (table.Kind == tenancy.KindOwned || table.Kind == tenancy.KindShared)
}
