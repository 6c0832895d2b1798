package indexcheck

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	plannerSettingsSQL = "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL enable_indexscan = on; SET LOCAL enable_tidscan = on; SET LOCAL jit = off;"
	lookupTimeoutSQL   = "SET LOCAL statement_timeout = '30s';"
	variantCount       = 4
	// frequentEntryCount bounds the entries that are read for one value of an index without a known dependency.
	frequentEntryCount = 100
)

// clientParameter is a parameter that a cast or a built-in function reads implicitly, with values that change a dependent result.
type clientParameter struct {
	name   string
	values [variantCount]string
}

var clientParameters = []clientParameter{
	// The extreme offsets, and fractional ones with the daylight saving time of each hemisphere.
	{"TimeZone", [...]string{"Etc/GMT+12", "Etc/GMT-14", "America/St_Johns", "Pacific/Chatham"}},
	{"DateStyle", [...]string{"ISO, MDY", "SQL, DMY", "Postgres, MDY", "German, DMY"}},
	{"IntervalStyle", [...]string{"postgres", "iso_8601", "sql_standard", "postgres_verbose"}},
	{"default_text_search_config", [...]string{"pg_catalog.simple", "pg_catalog.english", "pg_catalog.german", "pg_catalog.russian"}},
	{"extra_float_digits", [...]string{"1", "0", "1", "0"}},
	{"bytea_output", [...]string{"hex", "escape", "hex", "escape"}},
	{"xmlbinary", [...]string{"base64", "hex", "base64", "hex"}},
	{"quote_all_identifiers", [...]string{"off", "on", "off", "on"}},
}

// extensionParametersSQL yields a clientParameter for each parameter that a client can set, of the extensions in the operand. A string has no known values.
const extensionParametersSQL = `SELECT name, choices[1], choices[2], choices[3], choices[4] FROM (
		SELECT name, CASE vartype WHEN 'bool' THEN '{off, on, off, on}' WHEN 'enum' THEN enumvals || enumvals || enumvals || enumvals ELSE ARRAY[min_val, max_val, min_val, max_val] END
		FROM pg_catalog.pg_settings WHERE context = 'user' AND vartype <> 'string' AND pg_catalog.split_part(name, '.', 1) = ANY (%s::pg_catalog.text[])) parameter(name, choices)
	ORDER BY name;`

var planFilterPattern = regexp.MustCompile(`"(Join )?Filter": .*`)

// indexProbe evaluates an index for some of its table's rows.
type indexProbe struct {
	applicationIndex
	checker *Checker
	conn    *pgx.Conn
	// rowsSQL has the FROM and WHERE clauses for those of the rows that satisfy the index's predicate.
	rowsSQL string
}

// variation says what the values of some parameters change.
type variation struct{ changesRows, changesEntries bool }

// findUnsafeDependency returns "" if the entries depend on no session's state, or if the index has those of the owner's settings.
func (probe indexProbe) findUnsafeDependency(ctx context.Context) (string, error) {
	parameters, err := probe.listParameters(ctx)
	if err != nil {
		return "", err
	}
	found, err := probe.varyParameters(ctx, parameters...)
	if err != nil {
		return "", err
	}
	if !found.changesEntries && probe.SourceDependency == "" {
		return probe.findHiddenDependency(ctx)
	}
	// A lookup does not find the rows that the predicate selects only under a writer's settings.
	hasDependentPredicate := probe.HasApplicationPredicate && (found.changesRows || probe.SourceDependency != "")
	if probe.IsBtree && !hasDependentPredicate {
		if hasEntries, err := probe.hasOwnerEntries(ctx, false); hasEntries || err != nil {
			return "", err
		}
	}
	for _, parameter := range parameters {
		if found, err := probe.varyParameters(ctx, parameter); found.changesEntries || err != nil {
			return parameter.name, err
		}
	}
	return cmp.Or(probe.SourceDependency, unnamedDependency), nil
}

// listParameters returns clientParameters and the parameters of the index's extensions.
func (probe indexProbe) listParameters(ctx context.Context) ([]clientParameter, error) {
	if len(probe.Extensions) == 0 {
		return clientParameters, nil
	}
	// An extension defines its parameters when a call loads its library, so the entries are evaluated first.
	rows, err := probe.runScript(ctx, probe.getDigestsSQL()+fmt.Sprintf(extensionParametersSQL, pg.QuoteArray(probe.Extensions)))
	if isEvaluationError(err) {
		return clientParameters, nil
	} else if err != nil {
		return nil, err
	}
	return slices.Concat(clientParameters, sliceutil.Map(rows[1:], func(row []string) clientParameter {
		return clientParameter{row[0], [variantCount]string(row[1:])}
	})), nil
}

// getDigestsSQL returns a query for one row, with the digests of the indexed rows and of their entries.
func (probe indexProbe) getDigestsSQL() string {
	// Unlike the text of a value, its binary form depends on no setting.
	return fmt.Sprintf(`SELECT pg_catalog.sum(pg_catalog.hashtid(ctid)),
		pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.encode(pg_catalog.record_send(ROW(ctid, %s)), 'hex'), 0)) %s;`, strings.Join(probe.Expressions, ", "), probe.rowsSQL)
}

// findHiddenDependency returns unnamedDependency if a B-tree certainly lacks a row's entry, as after a C function has read a parameter of its own.
func (probe indexProbe) findHiddenDependency(ctx context.Context) (string, error) {
	if !probe.IsBtree || !slices.ContainsFunc(probe.Expressions, func(expression string) bool { return !isPlainColumn(expression) }) {
		return "", nil
	}
	if hasEntries, err := probe.hasOwnerEntries(ctx, true); hasEntries || err != nil {
		return "", err
	}
	return unnamedDependency, nil
}

// varyParameters compares the entries under the owner's settings with those under each variant of parameters.
func (probe indexProbe) varyParameters(ctx context.Context, parameters ...clientParameter) (found variation, err error) {
	digestsSQL := probe.getDigestsSQL()
	script := digestsSQL
	for variant := range variantCount {
		for _, parameter := range parameters {
			script += fmt.Sprintf("SET LOCAL %s = %s;", parameter.name, pg.QuoteLiteral(parameter.values[variant]))
		}
		script += digestsSQL
	}
	digests, err := probe.runScript(ctx, script)
	if isEvaluationError(err) {
		// A failure under a variant hides the other rows' results. One under the owner's settings fails the copy instead.
		return variation{changesRows: len(digests) > 0, changesEntries: len(digests) > 0}, nil
	}
	for _, digest := range digests {
		found.changesRows = found.changesRows || digest[0] != digests[0][0]
		found.changesEntries = found.changesEntries || digest[1] != digests[0][1]
	}
	return found, err
}

func isEvaluationError(err error) bool {
	return pg.IsStatementRefused(err) || pg.HasCode(err, pgerrcode.ReadOnlySQLTransaction)
}

// hasOwnerEntries reports whether a scan of the index finds each row by the values that it has under the owner's settings.
// isPresumed is the result if the scan is impossible. If it is true, a row with a frequent value also counts as found.
func (probe indexProbe) hasOwnerEntries(ctx context.Context, isPresumed bool) (bool, error) {
	nullFlags := sliceutil.Map(probe.Expressions, func(expression string) string { return "pg_catalog.num_nulls(" + expression + ") = 1" })
	patterns, err := probe.runScript(ctx, fmt.Sprintf("SELECT DISTINCT %s %s", strings.Join(nullFlags, ", "), probe.rowsSQL))
	hasEntries := err == nil
	for index := 0; hasEntries && index < len(patterns); index++ {
		hasEntries, err = probe.lookUpRows(ctx, sliceutil.Map(patterns[index], func(flag string) bool { return flag == "t" }), isPresumed)
	}
	if isEvaluationError(err) || pg.HasCode(err, pgerrcode.QueryCanceled) && ctx.Err() == nil {
		return isPresumed, nil
	}
	return hasEntries, err
}

// lookUpRows is hasOwnerEntries for the rows whose keys are NULL exactly where isNull is true. No index supports IS NOT DISTINCT FROM.
func (probe indexProbe) lookUpRows(ctx context.Context, isNull []bool, isPresumed bool) (bool, error) {
	var columns, computedColumns, selections, matches []string
	for index, expression := range probe.Expressions {
		column := fmt.Sprintf("cellshift_%d_value", index)
		columns, selections = append(columns, column), append(selections, fmt.Sprintf("(pg_catalog.num_nulls(%s) = 1) = %t", expression, isNull[index]))
		if isNull[index] {
			matches = append(matches, expression+" IS NULL")
		} else {
			matches = append(matches, expression+" = "+column)
		}
		if !isPlainColumn(expression) {
			computedColumns = append(computedColumns, column)
		}
	}
	// A location counts only under its row's own value, since a wrong entry can have the value of another row.
	maxEntryCount, resultSQL := probe.checker.maxEntryCount, `SELECT NOT EXISTS (SELECT location, @columns@ FROM cellshift_row EXCEPT (SELECT found.ctid, @columns@ FROM (SELECT DISTINCT @columns@ FROM cellshift_row) entry,
		LATERAL (SELECT ctid FROM ONLY @table@ WHERE @predicate@ AND @matches@ OFFSET 0) found LIMIT NULLIF(@max_entry_count@, 0)));`
	if isPresumed { // A group has one binary value, because = can be stricter than the equality of its type.
		maxEntryCount, resultSQL = frequentEntryCount, `SELECT NOT EXISTS (SELECT FROM (SELECT @columns@, pg_catalog.array_agg(location) AS cellshift_locations
				FROM cellshift_row GROUP BY @columns@, pg_catalog.record_send(ROW(@columns@))) entry,
			LATERAL (SELECT ARRAY(SELECT ctid FROM ONLY @table@ WHERE @predicate@ AND @matches@ LIMIT @max_entry_count@) OFFSET 0) found(locations)
			WHERE pg_catalog.cardinality(locations) < @max_entry_count@ AND NOT pg_catalog.arraycontains(locations, cellshift_locations));`
	}
	query := pg.FormatSQL(`WITH cellshift_row(location, @columns@) AS MATERIALIZED (SELECT ctid, @expressions@ @rows@ AND @selections@) `+resultSQL, pg.Operands{
		"max_entry_count": fmt.Sprint(maxEntryCount),
		"expressions":     strings.Join(probe.Expressions, ", "), "rows": probe.rowsSQL, "columns": strings.Join(columns, ", "), "table": probe.Table,
		"selections": strings.Join(selections, " AND "), "predicate": probe.Predicate, "matches": strings.Join(matches, " AND "),
	})
	plan, err := probe.runScript(ctx, "EXPLAIN (FORMAT JSON) "+query)
	if err != nil || !probe.searchesEntries(plan[0][0], computedColumns) {
		return isPresumed && err == nil, err
	}
	rows, err := probe.runScript(ctx, lookupTimeoutSQL+query)
	return err == nil && rows[0][0] == "t", err
}

// searchesEntries reports whether plan compares computedColumns with the index's entries. Any other plan would only compute the expressions again.
func (probe indexProbe) searchesEntries(plan string, computedColumns []string) bool {
	filters := strings.Join(planFilterPattern.FindAllString(plan, -1), "")
	return !slices.ContainsFunc(computedColumns, func(column string) bool { return strings.Contains(filters, column) }) &&
		slices.ContainsFunc(probe.checker.indexes, func(scanned applicationIndex) bool {
			return scanned.hasExpressionsOf(probe.applicationIndex) && strings.Contains(plan, `"Index Name": "`+scanned.Name+`"`)
		})
}

// runScript runs script under one snapshot and in the table's expression context, rolls it back, and returns the rows of the statements that have succeeded.
func (probe indexProbe) runScript(ctx context.Context, script string) (rows [][]string, err error) {
	beginSQL := pg.SnapshotID("").GetBeginSQL() + plannerSettingsSQL + probe.checker.getEnterSQL(probe.applicationIndex)
	transaction, err := probe.conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: beginSQL})
	if err != nil {
		return nil, err
	}
	results, err := probe.conn.PgConn().Exec(ctx, script).ReadAll()
	for _, result := range results {
		for _, row := range result.Rows {
			rows = append(rows, sliceutil.Map(row, func(value []byte) string { return string(value) }))
		}
	}
	return rows, cmp.Or(err, transaction.Rollback(ctx))
}
