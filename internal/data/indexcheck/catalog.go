package indexcheck

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// unnamedDependency stands for a dependency that no ALTER FUNCTION ... SET is known to remove.
const unnamedDependency = "the session's state"

// applicationIndexesSQL lists the indexes of the tables in $1, and of their partitions, that use a function or an operator of the application.
// A function counts as called by each one whose source has its name before a parenthesis. $2 is unnamedDependency.
// code is a source without its string constants and comments.
const applicationIndexesSQL = `
	WITH RECURSIVE calls(index_oid, caller_settings, function_oid) AS (
		SELECT d.objid, p.proconfig, p.oid FROM pg_depend d LEFT JOIN pg_operator o ON d.refclassid = 'pg_operator'::regclass AND o.oid = d.refobjid
			JOIN pg_proc p ON p.oid = coalesce(o.oprcode::oid, d.refobjid) JOIN pg_index i ON i.indexrelid = d.objid
		WHERE d.classid = 'pg_class'::regclass AND d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND d.refobjid >= 16384
			AND NOT EXISTS (SELECT FROM pg_depend e WHERE e.classid = d.refclassid AND e.objid = d.refobjid AND e.deptype = 'e')
		UNION SELECT index_oid, caller_settings, callee.oid FROM calls JOIN pg_proc p ON p.oid = function_oid,
			regexp_matches(coalesce(pg_get_function_sqlbody(p.oid), p.prosrc), '(\w+)"?\s*\(', 'g') word, pg_proc callee
		WHERE callee.proname = ANY (ARRAY[word[1], lower(word[1])]::name[]) AND callee.oid >= 16384
			AND NOT EXISTS (SELECT FROM pg_depend e WHERE e.classid = 'pg_proc'::regclass AND e.objid = callee.oid AND e.deptype = 'e')),
	sources AS MATERIALIZED (SELECT index_oid, p.oid, p.xmin::text AS version, caller_settings || p.proconfig AS settings, coalesce(pg_get_function_sqlbody(p.oid), p.prosrc) AS source
		FROM calls JOIN pg_proc p ON p.oid = function_oid),
	dependencies AS MATERIALIZED (SELECT index_oid, name FROM sources,
		regexp_replace(source, $$'[^']*'|--[^\n]*|/\*([^*]|\*+[^*/])*\*+/$$, ' ', 'g') code, LATERAL (
			SELECT coalesce(argument[1], $2) FROM regexp_matches(source, '\mcurrent_setting"?\s*\((?:\s*''([\w.]+)''(?:::text)?\s*[,)])?', 'gi') argument
			UNION ALL SELECT name FROM (VALUES ($2, '\m(pg_settings|current_user|session_user|current_role)\M(?!")'), ('search_path', '\mcurrent_schemas?\M'),
				('lc_monetary', '(::|\mAS)\s*money\M')) known(name, pattern)
			WHERE CASE WHEN code ~* '\mEXECUTE\M' THEN source ELSE code END ~* pattern
			UNION ALL SELECT name FROM (VALUES ('lc_time', '\mto_(char|date|timestamp)\M.*TM(mon|day|dy)'), ('lc_numeric', '\mto_(char|number)\M.*[09][GD][09]')) known(name, pattern) WHERE source ~* pattern
			UNION ALL SELECT 'search_path' FROM regexp_matches(code, '(?<![.\w])(\w+)\s*\(', 'g') word
			WHERE (SELECT count(DISTINCT pronamespace) > 1 FROM pg_proc WHERE proname = lower(word[1])::name AND oid >= 16384)) found(name)
		WHERE NOT EXISTS (SELECT FROM unnest(settings) setting WHERE lower(split_part(setting, '=', 1)) = lower(name))),
	extension_members(extension, member) AS MATERIALIZED (SELECT DISTINCT extname::text, coalesce(p.proname, o.oprname)::text
		FROM pg_extension x JOIN pg_depend e ON e.refclassid = 'pg_extension'::regclass AND e.refobjid = x.oid AND e.deptype = 'e'
			LEFT JOIN pg_proc p ON e.classid = 'pg_proc'::regclass AND p.oid = e.objid LEFT JOIN pg_operator o ON e.classid = 'pg_operator'::regclass AND o.oid = e.objid)
	SELECT i.indexrelid::regclass::text, c.relname::text, i.indrelid, root::oid, i.indrelid::regclass::text, coalesce(pg_get_expr(i.indpred, i.indrelid), 'true'),
		ARRAY(SELECT '(' || pg_get_indexdef(i.indexrelid, n, false) || ')' FROM generate_series(1, i.indnkeyatts) n ORDER BY n),
		c.relam = (SELECT oid FROM pg_am WHERE amname = 'btree'),
		row_number() OVER (PARTITION BY coalesce(pg_partition_root(i.indexrelid), i.indexrelid) ORDER BY c.relpages DESC) = 1,
		EXISTS (SELECT FROM sources WHERE index_oid = i.indexrelid AND i.indpred::text ~ ('funcid ' || sources.oid::text || ' ')),
		coalesce((SELECT min(name) FROM dependencies WHERE index_oid = i.indexrelid), ''),
		ARRAY(SELECT DISTINCT extension FROM sources, extension_members WHERE index_oid = i.indexrelid AND strpos(lower(source), lower(member)) > 0),
		concat_ws(' ', i.indexrelid, c.relfilenode, ARRAY(SELECT version FROM sources WHERE index_oid = i.indexrelid ORDER BY oid))
	FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid, coalesce(pg_partition_root(i.indrelid), i.indrelid) root
	WHERE c.relkind = 'i' AND i.indisvalid AND root = ANY ($1::oid[]) AND i.indexrelid = ANY (ARRAY(SELECT index_oid FROM calls))
	ORDER BY i.indexrelid`

// applicationIndex is a row of applicationIndexesSQL.
type applicationIndex struct {
	QualifiedName, Name    string
	TableOID, RootTableOID uint32
	Table, Predicate       string
	Expressions            []string
	IsBtree, IsLargestPart bool
	// HasApplicationPredicate is true if Predicate calls a function of the application.
	HasApplicationPredicate bool
	// SourceDependency is a parameter that a function's source reads and its definition does not set, or unnamedDependency, or empty.
	SourceDependency string
	// Extensions have a function or an operator whose name occurs in a function's source.
	Extensions []string
	// Version changes with the index's storage and with its functions.
	Version string
}

func listApplicationIndexes(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema) ([]applicationIndex, error) {
	var tableOIDs []uint32
	for _, table := range schema.Tables {
		if table.Kind == tenancy.KindOwned || table.Kind == tenancy.KindShared {
			tableOIDs = append(tableOIDs, table.OID)
		}
	}
	rows, _ := conn.Query(ctx, applicationIndexesSQL, tableOIDs, unnamedDependency) // CollectRows reports the error.
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[applicationIndex])
	if err != nil {
		return nil, fmt.Errorf("list the indexes that call the application's functions: %w", err)
	}
	return indexes, nil
}

// isPlainColumn takes an element of applicationIndex.Expressions.
func isPlainColumn(expression string) bool { return strings.Count(expression, "(") == 1 }

// hasExpressionsOf reports whether index is a B-tree with each key of other that is not a plain column. The planner can prefer it to other.
func (index applicationIndex) hasExpressionsOf(other applicationIndex) bool {
	return index.IsBtree && index.TableOID == other.TableOID && !slices.ContainsFunc(other.Expressions, func(expression string) bool {
		return !isPlainColumn(expression) && !slices.Contains(index.Expressions, expression)
	})
}
