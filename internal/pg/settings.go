package pg

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// sessionSettings make the text form of every value, and the meaning of every
// generated statement, independent of server, database and role defaults. search_path has no
// schema in which an application's role could create a better match for a function or an operator.
// Each value is spelled as the server shows it.
var sessionSettings = map[string]string{
	"DateStyle":                     "ISO, YMD",
	"IntervalStyle":                 "postgres",
	"TimeZone":                      "UTC",
	"bytea_output":                  "hex",
	"extra_float_digits":            "3",
	"lc_monetary":                   "C",
	"xmloption":                     "content",
	"array_nulls":                   "on",
	"standard_conforming_strings":   "on",
	"search_path":                   "pg_catalog, pg_temp",
	"quote_all_identifiers":         "off",
	"transform_null_equals":         "off",
	"gin_fuzzy_search_limit":        "0",
	"default_tablespace":            "",
	"row_security":                  "off",
	"default_transaction_isolation": "read committed",
	"default_transaction_read_only": "off",
	"synchronous_commit":            "on",
}

// initialSettings are the other pinned settings, which a caller of ParseConfig may replace.
var initialSettings = map[string]string{
	"application_name":                    "cellshift",
	"client_encoding":                     "UTF8",
	"jit":                                 "off",
	"statement_timeout":                   "0",
	"lock_timeout":                        "0",
	"idle_in_transaction_session_timeout": "0",
	"idle_session_timeout":                "0",
	"client_min_messages":                 "warning",
}

// pinSettings adds the pinned settings to the startup parameters. It removes other spellings
// of their names, such as the timezone of a DSN or of PGTZ, since the parameters are sent in random order.
func pinSettings(parameters map[string]string) {
	for _, settings := range []map[string]string{sessionSettings, initialSettings, GetKeepaliveSettings()} {
		for pinnedName, value := range settings {
			maps.DeleteFunc(parameters, func(name, _ string) bool { return strings.EqualFold(name, pinnedName) })
			parameters[pinnedName] = value
		}
	}
}

// SelectOtherDatabase changes config, whose own check admits only the cell's database, to open a session with sessionSettings on database.
func SelectOtherDatabase(config *pgconn.Config, database string) {
	maps.Copy(config.RuntimeParams, sessionSettings)
	config.Database, config.AfterConnect = database, setUpSession
}

type keepsLoginSettingsKey struct{}

// keepLoginSettings returns a context for opening a session that reads the application's defaults. setUpSession then leaves what a login trigger has assigned.
func keepLoginSettings(ctx context.Context) context.Context {
	return context.WithValue(ctx, keepsLoginSettingsKey{}, true)
}

// setUpSession returns a session of ParseConfig to its startup parameters, which a login trigger or earlier work can have overridden.
// It fails unless the session then has sessionSettings. It takes one round trip.
func setUpSession(ctx context.Context, conn *pgconn.PgConn) error {
	var timeoutSQL string
	if conn.ParameterStatus("server_version") >= "17" { // An earlier server refuses the parameter.
		timeoutSQL = "SET transaction_timeout = 0; "
	}
	if ctx.Value(keepsLoginSettingsKey{}) != nil {
		return conn.Exec(ctx, timeoutSQL+"RESET client_encoding").Close()
	}
	names := slices.Sorted(maps.Keys(sessionSettings))
	results, err := conn.Exec(ctx, "RESET ROLE; RESET ALL; "+timeoutSQL+"SHOW "+strings.Join(names, "; SHOW ")).ReadAll()
	if err != nil {
		return fmt.Errorf("reset the session's settings: %w", err)
	}
	for index, result := range results[len(results)-len(names):] {
		if actual, expected := string(result.Rows[0][0]), sessionSettings[names[index]]; actual != expected {
			return fmt.Errorf("the session has %s = %q, expected %q: the server must receive Cellshift's startup parameters", names[index], actual, expected)
		}
	}
	return nil
}
