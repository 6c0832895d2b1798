package schemadiff

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// form is the syntactic category of a definition's SQL.
type form string

const (
	formExpression form = "expression"
	formQuery      form = "query"
	formFunction   form = "function"
	formTrigger    form = "trigger"
	formRule       form = "rule"
)

// The text that PostgreSQL prints for one definition differs between major versions, and between a database and
// its restored dump. So one server parses and prints both cells' text twice, in temporary objects that are rolled
// back. Nothing is executed. The replica role keeps event triggers from firing.
const (
	beginCanonicalSQL = `BEGIN READ WRITE;
		SET LOCAL search_path = pg_catalog; SET LOCAL lock_timeout = '500ms'; SET LOCAL session_replication_role = replica;
		CREATE FUNCTION pg_temp.cellshift_canonicalize(prefix text, body text, reader text) RETURNS text LANGUAGE plpgsql AS $$
		BEGIN
			FOR pass IN 1 .. 2 LOOP
				BEGIN
					EXECUTE prefix || body;
					EXECUTE reader INTO body;
					RAISE SQLSTATE 'CS006';
				EXCEPTION WHEN SQLSTATE 'CS006' THEN
				END;
			END LOOP;
			RETURN body;
		EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception OR invalid_schema_name OR feature_not_supported THEN
			RETURN NULL;
		END $$`
	canonicalizeSQL = `SELECT coalesce(pg_temp.cellshift_canonicalize(prefix, body, reader), '')
		FROM unnest($1::text[], $2::text[], $3::text[]) WITH ORDINALITY AS script(prefix, body, reader, index) ORDER BY index`

	scratchRelation = "pg_temp.cellshift_scratch"
)

// script holds the arguments of cellshift_canonicalize.
type script struct{ prefix, body, reader string }

func (d definition) buildScript() script {
	const (
		createView = "CREATE TEMPORARY VIEW cellshift_scratch AS "
		scratchOID = "'" + scratchRelation + "'::regclass"
		readView   = "SELECT pg_get_viewdef(" + scratchOID + ")"
	)
	createTable := "CREATE TEMPORARY TABLE cellshift_scratch (LIKE " + d.Context + "); "
	switch d.Form {
	case formExpression:
		return script{createView, "SELECT ROW(" + d.SQL + ") IS NULL AS result FROM " + d.Context, readView}
	case formQuery:
		return script{createView, d.SQL, readView}
	case formFunction:
		return script{"CREATE " + d.Context + " LANGUAGE sql ", d.SQL,
			"SELECT pg_get_function_sqlbody(oid) FROM pg_proc WHERE pronamespace = pg_my_temp_schema() AND prosqlbody IS NOT NULL"}
	case formTrigger:
		return script{createTable, strings.Replace(d.SQL, " ON "+d.Context+" ", " ON "+scratchRelation+" ", 1),
			"SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = " + scratchOID}
	case formRule:
		return script{createTable, strings.Replace(d.SQL, " TO "+d.Context, " TO "+scratchRelation, 1),
			"SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = " + scratchOID}
	default:
		return script{}
	}
}

// canonicalTexts has the text that one server prints for each script that it can parse.
type canonicalTexts map[script]string

func canonicalize(ctx context.Context, cell Cell, definitions []definition) (canonicalTexts, error) {
	texts := canonicalTexts{}
	var prefixes, bodies, readers, results []string
	for _, current := range definitions {
		next := current.buildScript()
		prefixes, bodies, readers = append(prefixes, next.prefix), append(bodies, next.body), append(readers, next.reader)
	}
	if len(definitions) == 0 {
		return texts, nil
	}
	err := cell.Pool.Use(ctx, func(conn *pgx.Conn) (err error) {
		defer func() { _, _ = conn.Exec(ctx, "ROLLBACK") }() // On failure, the pool discards the connection.
		if _, err := conn.Exec(ctx, beginCanonicalSQL); err != nil {
			return err
		}
		rows, _ := conn.Query(ctx, canonicalizeSQL, pgx.QueryExecModeExec, prefixes, bodies, readers)
		results, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	// Without the privilege TEMPORARY, different text counts as a difference.
	if err != nil && !pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
		return nil, fmt.Errorf("parse definitions on cell %s: %w", cell.Name, err)
	}
	for index, text := range results {
		texts[definitions[index].buildScript()] = text
	}
	return texts, nil
}

// areEqual compares two definitions without their names.
func (texts canonicalTexts) areEqual(left, right definition) bool {
	if name, isSetting := strings.CutPrefix(left.Property, settingPrefix); isSetting {
		return areSettingsEqual(name, left.Value, right.Value)
	}
	if left.Value != right.Value || left.SQL == right.SQL {
		return left.Value == right.Value
	}
	text := texts[left.buildScript()]
	return text != "" && text == texts[right.buildScript()]
}
