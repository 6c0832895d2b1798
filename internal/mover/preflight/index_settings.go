package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
)

// applicationIndexesSQL lists the indexes of the tables in $1 that use a function or an operator of the application. Of a partitioned index it lists the largest part.
const applicationIndexesSQL = `
	SELECT DISTINCT ON (root) i.indexrelid::regclass::text, c.relname::text, i.indrelid, i.indrelid::regclass::text, coalesce(pg_get_expr(i.indpred, i.indrelid), 'true'),
		ARRAY(SELECT '(' || pg_get_indexdef(i.indexrelid, n, false) || ')' FROM generate_series(1, i.indnkeyatts) n ORDER BY n),
		c.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
	FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid, coalesce(pg_partition_root(i.indexrelid), i.indexrelid) root
	WHERE c.relkind = 'i' AND i.indisvalid AND coalesce(pg_partition_root(i.indrelid), i.indrelid) = ANY ($1::oid[]) AND i.indexrelid = ANY (ARRAY(
		SELECT objid FROM pg_depend d WHERE classid = 'pg_class'::regclass AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND refobjid >= 16384
			AND NOT EXISTS (SELECT FROM pg_depend e WHERE e.classid = d.refclassid AND e.objid = d.refobjid AND e.deptype = 'e')))
	ORDER BY root, c.relpages DESC`

const (
	// An index's expressions are evaluated for the rows of about probedPageCount pages, and lookupRowCount of those are looked up in it.
	probedPageCount, lookupRowCount = 32, 100
	lookupSettingsSQL               = "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL jit = off; SET LOCAL statement_timeout = '10s';"
)

// clientParameters are the parameters that drivers and applications commonly assign, each with two values that change a dependent result.
var clientParameters = []struct {
	name   string
	values [2]string
}{
	{"TimeZone", [2]string{"Etc/GMT+12", "Etc/GMT-14"}},
	{"DateStyle", [2]string{"ISO, MDY", "SQL, DMY"}},
	{"IntervalStyle", [2]string{"postgres", "iso_8601"}},
	{"default_text_search_config", [2]string{"pg_catalog.simple", "pg_catalog.english"}},
}

// applicationIndex is a row of applicationIndexesSQL.
type applicationIndex struct {
	QualifiedName, Name string
	TableOID            uint32
	Table, Predicate    string
	Expressions         []string
	IsBtree             bool
}

// findSettingDependentIndexes refuses an index whose entries depend on a session's settings, unless the source's are
// those of the table owner's settings. The target computes its entries with these, and a client's index scan would miss rows.
func (r *run) findSettingDependentIndexes(ctx context.Context, source *pgx.Conn) (problems []*problem, err error) {
	rows, _ := source.Query(ctx, applicationIndexesSQL, listMovedOIDs(r.SourceSchema))
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[applicationIndex])
	if err != nil || len(indexes) == 0 {
		return nil, err
	}
	contexts, err := pg.ReadExpressionContexts(ctx, source)
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		parameter, err := indexProbe{index, indexes, source, contexts[index.TableOID].WithApplicationCode().WithCatalogFirst()}.findUnsafeParameter(ctx)
		if err != nil {
			return nil, fmt.Errorf("evaluate index %s on cell %s: %w", index.QualifiedName, r.SourceName, err)
		}
		if parameter != "" {
			problems = append(problems, newBlocker("unsupported",
				fmt.Sprintf("index %s of table %s on cell %s calls a function whose result depends on %s, and its entries are not known to be those of the table owner's value", index.QualifiedName, index.Table, r.SourceName, parameter),
				fmt.Sprintf("on every cell, run ALTER FUNCTION ... SET %s with the value that the application's sessions use", parameter)))
		}
	}
	return problems, nil
}

// indexProbe evaluates an index for a sample of its table's rows, whoever owns them.
type indexProbe struct {
	applicationIndex
	allIndexes []applicationIndex
	conn       *pgx.Conn
	scope      pg.ExpressionContext
}

// findUnsafeParameter returns "" if the entries depend on no parameter, or if the index has those of the owner's settings.
func (probe indexProbe) findUnsafeParameter(ctx context.Context) (string, error) {
	var sampleSQL string
	if err := probe.conn.QueryRow(ctx, `SELECT format('FROM ONLY %s TABLESAMPLE pg_catalog.system (%s) REPEATABLE (0) WHERE %s', $1::text,
		least(100, 100.0 * $2::int * current_setting('block_size')::int / greatest(1, pg_relation_size($3::oid))), $4::text)`,
		probe.Table, probedPageCount, probe.TableOID, probe.Predicate).Scan(&sampleSQL); err != nil {
		return "", err
	}
	// Unlike the text of a value, its binary form depends on no setting.
	digestsSQL := fmt.Sprintf("SELECT pg_catalog.sum(pg_catalog.hashtid(ctid)), pg_catalog.sum(pg_catalog.hashtext(pg_catalog.encode(pg_catalog.record_send(ROW(%s)), 'hex'))) %s;",
		strings.Join(probe.Expressions, ", "), sampleSQL)
	for _, parameter := range clientParameters {
		script := ""
		for _, value := range parameter.values {
			script += fmt.Sprintf("SET LOCAL %s = %s;%s", parameter.name, pg.QuoteLiteral(value), digestsSQL)
		}
		digests, err := probe.runScript(ctx, script)
		if pg.IsStatementRefused(err) || pg.HasCode(err, pgerrcode.ReadOnlySQLTransaction) {
			continue // A session in which the function fails writes no entry.
		} else if err != nil {
			return "", err
		}
		hasSameRows, isSafe := digests[0][0] == digests[1][0], digests[0][1] == digests[1][1]
		if hasSameRows && !isSafe && probe.IsBtree {
			isSafe, err = probe.hasOwnerEntries(ctx, sampleSQL)
		}
		if err != nil || !hasSameRows || !isSafe {
			return parameter.name, err
		}
	}
	return "", nil
}

// hasOwnerEntries reports whether a scan of the index finds sampled rows by the values that they have under the owner's settings.
func (probe indexProbe) hasOwnerEntries(ctx context.Context, sampleSQL string) (bool, error) {
	outputs, isMatch := "ctid::pg_catalog.text AS cellshift_location", "ctid::pg_catalog.text = cellshift_location"
	for index, expression := range probe.Expressions {
		outputs += fmt.Sprintf(", %s AS cellshift_value_%d", expression, index)
		isMatch += fmt.Sprintf(" AND %s = cellshift_value_%d", expression, index)
	}
	query := pg.FormatSQL(`SELECT pg_catalog.count(*) > 0 AND pg_catalog.bool_and(EXISTS (SELECT FROM ONLY @table@ WHERE @predicate@ AND @is_match@ OFFSET 0))
		FROM (SELECT @outputs@ @sample@ AND pg_catalog.num_nulls(@expressions@) = 0 ORDER BY pg_catalog.hashtid(ctid) LIMIT @limit@) sampled;`, pg.Operands{
		"table": probe.Table, "predicate": probe.Predicate, "is_match": isMatch, "outputs": outputs, "sample": sampleSQL,
		"expressions": strings.Join(probe.Expressions, ", "), "limit": fmt.Sprint(lookupRowCount),
	})
	rows, err := probe.runScript(ctx, lookupSettingsSQL+"EXPLAIN (FORMAT JSON) "+query+query)
	if pg.IsStatementRefused(err) || pg.HasCode(err, pgerrcode.QueryCanceled) && ctx.Err() == nil {
		return false, nil
	}
	// Any other plan would only compute the expressions again.
	return err == nil && rows[1][0] == "t" && slices.ContainsFunc(probe.allIndexes, func(scanned applicationIndex) bool {
		return scanned.hasExpressionsOf(probe.applicationIndex) && strings.Contains(rows[0][0], `"Index Name": "`+scanned.Name+`"`)
	}), err
}

// hasExpressionsOf reports whether index is a B-tree with each key of other that is not a plain column. The planner can prefer it to other.
func (index applicationIndex) hasExpressionsOf(other applicationIndex) bool {
	return index.IsBtree && index.TableOID == other.TableOID && !slices.ContainsFunc(other.Expressions, func(expression string) bool {
		return strings.Count(expression, "(") > 1 && !slices.Contains(index.Expressions, expression)
	})
}

// runScript runs script under one snapshot and in the table's expression context, rolls it back, and returns the rows of all its statements.
func (probe indexProbe) runScript(ctx context.Context, script string) (rows [][]string, err error) {
	transaction, err := probe.conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: pg.SnapshotID("").GetBeginSQL() + probe.scope.GetEnterSQL()})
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
