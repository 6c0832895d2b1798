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
		standard_conforming_strings array_nulls transform_null_equals xmloption xmlbinary`)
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

// readDefaultSettings returns the values that the server and the database give to a new session.
func readDefaultSettings(ctx context.Context, pool *pg.Pool) ([]definition, error) {
	conn, err := pool.ConnectWithDefaults(ctx)
	if err != nil {
		return nil, err
	}
	defer pg.Close(conn)
	var defaults []definition
	var name, value, source string
	// The query has no operator, because the session has the application's search_path.
	rows, _ := conn.Query(ctx, `SELECT name, setting, source FROM pg_catalog.pg_settings`, pgx.QueryExecModeExec)
	_, err = pgx.ForEachRow(rows, []any{&name, &value, &source}, func() error {
		name = strings.ToLower(name)
		if source == "user" || source == "database user" || source == "client" {
			value = overridden
		}
		if slices.Contains(resultSettings, name) {
			defaults = append(defaults, definition{Object: databaseObject, Property: settingPrefix + name, Value: value})
		}
		return nil
	})
	return defaults, err
}

func areSettingsEqual(name, left, right string) bool {
	isUTC := func(zone string) bool { return slices.Contains(utcNames, strings.ToLower(zone)) }
	switch {
	case left == overridden || right == overridden:
		return true
	case name == "search_path":
		return strings.ReplaceAll(left, ", ", ",") == strings.ReplaceAll(right, ", ", ",")
	case strings.Contains(name, "."), name == "role":
		return left == right
	default:
		return strings.EqualFold(left, right) || name == "timezone" && isUTC(left) && isUTC(right)
	}
}
