package schemadiff

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

var (
	// resultSettings are the server's parameters that change a statement's result, as opposed to its speed.
	resultSettings = strings.Fields(`search_path role timezone timezone_abbreviations datestyle intervalstyle bytea_output extra_float_digits
		default_text_search_config default_transaction_isolation default_transaction_read_only row_security session_replication_role
		standard_conforming_strings array_nulls transform_null_equals xmloption xmlbinary lc_monetary lc_numeric lc_time`)
	// operationalExtensions serve administrators, so applications depend on neither them nor their settings.
	operationalExtensions = strings.Fields(`adminpack amcheck auto_explain cellshift cron hypopg pageinspect pg_buffercache pg_cron pg_freespacemap
		pg_hint_plan pg_prewarm pg_qualstats pg_repack pg_squeeze pg_stat_kcache pg_stat_monitor pg_stat_statements pg_surgery pg_visibility
		pg_wait_sampling pg_walinspect pgaudit pgrowlocks pgstattuple rds`)
	utcNames = strings.Fields(`utc etc/utc gmt etc/gmt uct etc/uct universal etc/universal zulu`)
)

// affectsResults is also true for a custom setting, which a policy or a function can read.
func affectsResults(name string) bool {
	prefix, _, isCustom := strings.Cut(name, ".")
	return isCustom && !slices.Contains(operationalExtensions, prefix) || slices.Contains(resultSettings, name)
}

// overridden is the value of a default that the role or the DSN of Cellshift hides. It equals every value.
const overridden = "\x00"

// customSettingsSQL lists the custom settings that the functions, and the definitions in $1, read by a literal name. pg_settings omits them.
const customSettingsSQL = `SELECT DISTINCT lower(found[1]) FROM (SELECT prosrc FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT unnest($1::text[])) AS code(sql),
	regexp_matches(sql COLLATE "C", $$current_setting\s*\(\s*'+(\w+(?:\.\w+)+)'$$, 'gi') AS found`

func listCustomSettings(ctx context.Context, pool *pg.Pool, definitions []definition) (names []string, err error) {
	texts := []string{}
	for _, current := range definitions {
		if strings.Contains(current.SQL, "current_setting") {
			texts = append(texts, current.SQL)
		}
	}
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, customSettingsSQL, texts) // CollectRows returns the error.
		names, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	return names, err
}

// readDefaultSettings returns the values that the server and the database give to a new session. They include the custom settings that definitions read.
func readDefaultSettings(ctx context.Context, pool *pg.Pool, definitions []definition) ([]definition, error) {
	customNames, err := listCustomSettings(ctx, pool, definitions)
	if err != nil {
		return nil, err
	}
	conn, err := pool.ConnectWithDefaults(ctx)
	if err != nil {
		return nil, err
	}
	defer pg.Close(conn)
	var defaults []definition
	var name, value, source string
	// The query has no operator, because the session has the application's search_path.
	rows, _ := conn.Query(ctx, `SELECT name, setting, source FROM pg_catalog.pg_settings
		UNION ALL SELECT name, setting, '' FROM pg_catalog.unnest(`+pg.QuoteArray(customNames)+`::pg_catalog.text[]) AS name,
			pg_catalog.current_setting(name, true) AS setting WHERE setting IS NOT NULL`, pgx.QueryExecModeExec)
	_, err = pgx.ForEachRow(rows, []any{&name, &value, &source}, func() error {
		name = strings.ToLower(name)
		if source == "user" || source == "database user" || source == "client" {
			value = overridden
		}
		if slices.Contains(resultSettings, name) || slices.Contains(customNames, name) {
			defaults = append(defaults, definition{Object: databaseObject, Property: settingPrefix + name, Value: value})
		}
		return nil
	})
	return defaults, err
}

// normalizeLocale removes the code set, which changes no format, and replaces the alias of C.
func normalizeLocale(locale string) string {
	name, modifier, _ := strings.Cut(strings.ToLower(locale), "@")
	language, _, _ := strings.Cut(name, ".")
	if language == "posix" {
		language = "c"
	}
	return language + "@" + modifier
}

func areSettingsEqual(name, left, right string) bool {
	isUTC := func(zone string) bool { return slices.Contains(utcNames, strings.ToLower(zone)) }
	switch {
	case left == overridden || right == overridden:
		return true
	case strings.HasPrefix(name, "lc_"):
		return normalizeLocale(left) == normalizeLocale(right)
	case name == "search_path":
		return strings.ReplaceAll(left, ", ", ",") == strings.ReplaceAll(right, ", ", ",")
	case strings.Contains(name, "."), name == "role":
		return left == right
	default:
		return strings.EqualFold(left, right) || name == "timezone" && isUTC(left) && isUTC(right)
	}
}
