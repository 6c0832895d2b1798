package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	// rowAlias names the table in every generated statement.
	rowAlias = "t"
	// maxCountedMatches ends a comparison early, since the answer is already "no".
	maxCountedMatches = 100_000
	sampleKeyCount    = 5
	maxSampleLength   = 80
	probeBatchSize    = 10_000
)

// key holds one value per expression, as text.
type key []pgtype.Text

// keySet is a set of keys that are stored on one cell.
type keySet struct {
	table *tenancy.Table
	// relation is the table or one of its partitions.
	relation    string
	expressions []string
	// predicate is a cheap condition on a row, such as that of a partial index.
	predicate string
	// rowFilter selects the rows by owner, for a row that was found by key.
	rowFilter string
	// getScanFilter, if not nil, is an equivalent of rowFilter AND the argument that suits a scan.
	getScanFilter func(tenancy.RowFilter) string
	// maxKeyCount, if not 0, ends a scan early.
	maxKeyCount int64
	// isIndexed is true if a row can be looked up by key.
	isIndexed bool
}

// comparison finds the keys that are in both sets.
type comparison struct {
	source, target keySet
	// operators has one infix operator per expression; all are commutative.
	operators        []string
	nullsNotDistinct bool
	// isUnique is true if the operators are the equality of a unique index.
	isUnique bool
	// types has the type of each expression, or "" until describeTypes has run.
	types []string
	// hasIntegerPrefix is true if the first expression is an integer column of a B-tree on both cells.
	hasIntegerPrefix bool
	// callsApplicationCode is true if the expressions must be evaluated as the table's owner.
	callsApplicationCode bool
	// isRepeatedByCopy is true if the copy fails at the first match, with an error that names it.
	isRepeatedByCopy bool
	// report describes the matches. It is called only if there are some.
	report func(matches *matchSummary) *problem

	matches matchSummary
}

// matchSummary counts keys and keeps the first few. It is safe for concurrent use.
type matchSummary struct {
	mutex   sync.Mutex
	count   int64
	samples []string
	// hiddenValueCount is the number of trailing values of a key that samples omit.
	hiddenValueCount int
}

func (m *matchSummary) addKey(found key) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.count++
	if len(m.samples) == sampleKeyCount {
		return
	}
	found = found[:len(found)-m.hiddenValueCount]
	values := make([]string, len(found))
	for index, value := range found {
		values[index] = "NULL"
		if value.Valid {
			values[index] = fmt.Sprintf("%.*s", maxSampleLength, value.String)
		}
	}
	m.samples = append(m.samples, "("+strings.Join(values, ", ")+")")
}

func (m *matchSummary) addRows(rows pgx.Rows) error {
	for rows.Next() {
		m.addKey(copyKey(rows.RawValues()))
	}
	return rows.Err()
}

func (m *matchSummary) isComplete() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.count >= maxCountedMatches
}

func (m *matchSummary) formatCount(noun string) string {
	switch {
	case m.count >= maxCountedMatches:
		return "at least " + textformat.FormatCount(maxCountedMatches) + " " + noun + "s"
	case m.count == 1:
		return "1 " + noun
	}
	return textformat.FormatCount(m.count) + " " + noun + "s"
}

func (m *matchSummary) formatSamples() string {
	return strings.Join(m.samples, ", ")
}

// getScanSQL returns the query for the set's keys among the rows that filter accepts.
func (set keySet) getScanSQL(filter tenancy.RowFilter) string {
	ownerFilter := joinConditions(filter(rowAlias), set.rowFilter)
	if set.getScanFilter != nil {
		ownerFilter = set.getScanFilter(filter)
	}
	sql := fmt.Sprintf("SELECT %s FROM %s AS %s WHERE %s",
		strings.Join(set.expressions, ", "), set.relation, rowAlias, joinConditions(set.predicate, ownerFilter))
	if set.maxKeyCount > 0 { // MATERIALIZED keeps the limit from selecting a plan that expects early matches.
		return fmt.Sprintf("WITH cellshift_scanned AS MATERIALIZED (%s) TABLE cellshift_scanned LIMIT %d", sql, set.maxKeyCount)
	}
	return sql
}

func acceptAllRows(string) string { return "true" }

func joinConditions(conditions ...string) string {
	conditions = slices.DeleteFunc(conditions, func(condition string) bool { return condition == "" || condition == "true" })
	if len(conditions) == 0 {
		return "true"
	}
	return "(" + strings.Join(conditions, ") AND (") + ")"
}

// scanKeys streams rows to handle, in batches.
func scanKeys(rows pgx.Rows, handle func([]key) error) error {
	var keys []key
	for rows.Next() {
		keys = append(keys, copyKey(rows.RawValues()))
		if len(keys) == probeBatchSize {
			if err := handle(keys); err != nil {
				return err
			}
			keys = keys[:0]
		}
	}
	if rows.Err() != nil || len(keys) == 0 {
		return rows.Err()
	}
	return handle(keys)
}

func copyKey(values [][]byte) key {
	copied := make(key, len(values))
	for index, value := range values {
		copied[index] = pgtype.Text{String: string(value), Valid: value != nil}
	}
	return copied
}

// describeTypes asks the source for the types of the expressions that are not columns.
func (c *comparison) describeTypes(ctx context.Context, source *pgx.Conn) error {
	for index, expression := range c.source.expressions {
		if c.types[index] != "" {
			continue
		}
		err := source.QueryRow(ctx, fmt.Sprintf(`SELECT pg_catalog.format_type(pg_catalog.pg_typeof(%s), -1) FROM (SELECT) AS cellshift_row LEFT JOIN %s AS %s ON false`,
			expression, c.source.relation, rowAlias)).Scan(&c.types[index])
		if err != nil {
			return fmt.Errorf("describe %s of %s: %w", expression, c.source.table.Name, err)
		}
	}
	return nil
}

// queueProbes adds the statements that look keys up in set, and record the matches.
func (c *comparison) queueProbes(batch *pgx.Batch, set keySet, keys []key) {
	for _, group := range c.groupKeys(keys) {
		batch.Queue(c.getProbeSQL(set, group)).Query(func(rows pgx.Rows) error {
			if err := c.matches.addRows(rows); err != nil {
				return fmt.Errorf("look up keys in %s: %w", set.table.Name, err)
			}
			return nil
		})
	}
}

// groupKeys groups the keys that can match by their pattern of NULLs, since IS NOT DISTINCT FROM cannot use an index.
func (c *comparison) groupKeys(keys []key) map[uint64][]key {
	keysByPattern := map[uint64][]key{}
	for _, current := range keys {
		var nullPattern uint64
		for index, value := range current {
			if !value.Valid {
				nullPattern |= 1 << index
			}
		}
		if nullPattern == 0 || c.nullsNotDistinct {
			keysByPattern[nullPattern] = append(keysByPattern[nullPattern], current)
		}
	}
	return keysByPattern
}

// getProbeSQL returns the query for those of keys that are in set. All keys have the same pattern of NULLs.
func (c *comparison) getProbeSQL(set keySet, keys []key) string {
	conditions := []string{set.predicate, set.rowFilter}
	if c.isUnique && len(set.expressions) == 1 && keys[0][0].Valid && !strings.HasSuffix(c.types[0], "]") {
		values := make([]string, len(keys))
		for index, current := range keys {
			values[index] = current[0].String
		}
		// One index scan over a sorted array is faster than a scan per key. The subquery hides
		// the array's length, which would make the planner read the table for every batch.
		conditions = append(conditions, pg.FormatSQL("(@key@) @operator@ ANY ((SELECT @values@::@type@[])::@type@[])", pg.Operands{
			"key": set.expressions[0], "operator": c.operators[0], "values": pg.QuoteArray(values), "type": c.types[0],
		}))
		return fmt.Sprintf("SELECT %s FROM %s AS %s WHERE %s", set.expressions[0], set.relation, rowAlias, joinConditions(conditions...))
	}
	for index, expression := range set.expressions {
		if keys[0][index].Valid {
			conditions = append(conditions, fmt.Sprintf("(%s) %s %s::%s", expression, c.operators[index], getKeyColumn(index), c.types[index]))
		} else {
			conditions = append(conditions, "("+expression+") IS NULL")
		}
	}
	// LIMIT forces one index lookup per key; a hash join would scan the table for every batch.
	return fmt.Sprintf(`SELECT cellshift_keys.* FROM %s, LATERAL (SELECT FROM %s AS %s WHERE %s LIMIT 1) AS cellshift_match`,
		buildKeyRelation(keys), set.relation, rowAlias, joinConditions(conditions...))
}

func getKeyColumn(index int) string { return fmt.Sprintf("cellshift_key_%d", index) }

// buildKeyRelation returns a FROM item called cellshift_keys that yields keys, which have the same pattern of NULLs.
func buildKeyRelation(keys []key) string {
	var columns, names []string
	for index := range keys[0] {
		values := make([]string, len(keys))
		for row, current := range keys {
			values[row] = current[index].String
		}
		array := "'{NULL}'" // ROWS FROM pads the shorter columns with NULL.
		if keys[0][index].Valid {
			array = pg.QuoteArray(values)
		}
		columns, names = append(columns, "pg_catalog.unnest("+array+"::pg_catalog.text[])"), append(names, getKeyColumn(index))
	}
	return fmt.Sprintf("ROWS FROM (%s) AS cellshift_keys(%s)", strings.Join(columns, ", "), strings.Join(names, ", "))
}
