package pg

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// applicationParameters are the built-in parameters that the result of an application's expression can depend on.
var applicationParameters = []string{
	"search_path", "timezone", "datestyle", "intervalstyle", "extra_float_digits", "bytea_output", "xmlbinary",
	"lc_monetary", "lc_numeric", "lc_time", "default_text_search_config", "timezone_abbreviations",
}

// ExpressionContext is the role and the settings under which a table's generated columns, checks,
// domains, partition keys and index expressions are evaluated: those of a session of its owner.
// It is no security boundary: a function can return to the session's role.
type ExpressionContext struct {
	// Owner is the name of the table's owner.
	Owner string
	// CallsApplicationCode is true if one of those expressions uses a function or an operator
	// that belongs neither to PostgreSQL nor to an extension.
	CallsApplicationCode bool
	// CanAssumeOwner is false if the session cannot take the owner's role, or that role cannot copy rows
	// into the table, as under FORCE ROW LEVEL SECURITY. The session then keeps its own role.
	CanAssumeOwner bool

	settings map[string]string
}

const tableOwnersSQL = `
	WITH callers AS MATERIALIZED (
		SELECT classid, objid FROM pg_depend d WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND refobjid >= 16384
		AND classid IN ('pg_class'::regclass, 'pg_constraint'::regclass, 'pg_attrdef'::regclass)
		AND NOT EXISTS (SELECT FROM pg_depend e WHERE e.classid = d.refclassid AND e.objid = d.refobjid AND e.deptype = 'e')),
	checks AS MATERIALIZED (SELECT conrelid, contypid FROM callers JOIN pg_constraint ON oid = objid WHERE classid = 'pg_constraint'::regclass
		-- The volatile functions of PostgreSQL include those that change the role or run a query.
		UNION SELECT conrelid, contypid FROM pg_constraint, regexp_matches(conbin::text, ':funcid (\d+)', 'g') call
			WHERE contype = 'c' AND (SELECT provolatile = 'v' FROM pg_proc WHERE oid = call[1]::oid)),
	calling_tables(table_oid) AS MATERIALIZED (
		SELECT coalesce(indrelid, objid) FROM callers LEFT JOIN pg_index ON indexrelid = objid WHERE classid = 'pg_class'::regclass
		UNION SELECT conrelid FROM checks WHERE conrelid <> 0
		UNION SELECT adrelid FROM callers JOIN pg_attrdef ON oid = objid JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
			WHERE classid = 'pg_attrdef'::regclass AND attgenerated <> ''
		-- Any user-defined type can contain a domain, but none of the read guard's.
		UNION SELECT attrelid FROM pg_attribute WHERE atttypid >= 16384 AND EXISTS (SELECT FROM checks JOIN pg_type domain_type ON domain_type.oid = contypid
			WHERE domain_type.typnamespace IS DISTINCT FROM to_regnamespace('cellshift')))
	SELECT c.oid, r.rolname, c.oid IN (SELECT unnest(ARRAY[table_oid, coalesce(pg_partition_root(table_oid)::oid, table_oid)]) FROM calling_tables),
		is_member AND has_schema_privilege(r.oid, c.relnamespace, 'USAGE') AND has_table_privilege(r.oid, c.oid, 'INSERT') AND has_table_privilege(r.oid, c.oid, 'SELECT')
			AND (r.rolsuper OR r.rolbypassrls OR NOT (c.relrowsecurity AND c.relforcerowsecurity))
	FROM pg_class c JOIN pg_roles r ON r.oid = c.relowner,
		pg_has_role(r.oid, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END) is_member
	WHERE c.oid >= 16384 AND c.relkind IN ('r', 'p', 'm') AND c.relpersistence <> 't'`

// roleSettingsSQL lists the defaults of ALTER ROLE and ALTER DATABASE, from the lowest precedence. The role is empty if they apply to all.
const roleSettingsSQL = `
	SELECT CASE setrole WHEN 0 THEN '' ELSE pg_get_userbyid(setrole) END, lower(name), substr(setting, length(name) + 2)
	FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name
	WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
		AND (lower(name) = ANY ($1::text[]) OR name LIKE '%.%' AND name NOT LIKE 'cellshift.%' AND pg_settings_get_flags(name) @> '{NO_SHOW_ALL}' IS NOT FALSE)
	ORDER BY setrole <> 0, setdatabase <> 0`

// ReadExpressionContexts returns the context of every table and materialized view in conn's database, by OID.
func ReadExpressionContexts(ctx context.Context, conn *pgx.Conn) (map[uint32]ExpressionContext, error) {
	defaults, err := readDefaultSettings(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("read the database's default settings: %w", err)
	}
	settingsByRole := map[string]map[string]string{"": defaults}
	rows, _ := conn.Query(ctx, roleSettingsSQL, applicationParameters)
	var role, name, value string
	if _, err := pgx.ForEachRow(rows, []any{&role, &name, &value}, func() error {
		if settingsByRole[role] == nil {
			settingsByRole[role] = maps.Clone(defaults)
		}
		settingsByRole[role][name] = value
		return nil
	}); err != nil {
		return nil, fmt.Errorf("read the settings of roles: %w", err)
	}

	contexts := map[uint32]ExpressionContext{}
	rows, _ = conn.Query(ctx, tableOwnersSQL)
	var oid uint32
	var current ExpressionContext
	if _, err := pgx.ForEachRow(rows, []any{&oid, &current.Owner, &current.CallsApplicationCode, &current.CanAssumeOwner}, func() error {
		current.settings = settingsByRole[current.Owner]
		if current.settings == nil {
			current.settings = defaults
		}
		contexts[oid] = current
		return nil
	}); err != nil {
		return nil, fmt.Errorf("read the owners of tables: %w", err)
	}
	return contexts, nil
}

// readDefaultSettings returns the server's values of the applicationParameters that sessionSettings
// override. They are hidden from a session that overrides them, so it opens one that does not.
func readDefaultSettings(ctx context.Context, conn *pgx.Conn) (map[string]string, error) {
	config, pinnedValues := conn.Config(), map[string]string{}
	for name, value := range config.RuntimeParams {
		if slices.Contains(applicationParameters, strings.ToLower(name)) {
			pinnedValues[strings.ToLower(name)] = value
			delete(config.RuntimeParams, name)
		}
	}
	unpinned, err := ConnectConfig(keepLoginSettings(ctx), config)
	if err != nil {
		return nil, err
	}
	defer Close(unpinned)
	rows, _ := unpinned.Query(ctx, "SELECT name, pg_catalog.current_setting(name) FROM pg_catalog.unnest("+QuoteArray(slices.Collect(maps.Keys(pinnedValues)))+"::pg_catalog.text[]) name", pgx.QueryExecModeExec)
	settings := map[string]string{}
	var name, value string
	_, err = pgx.ForEachRow(rows, []any{&name, &value}, func() error {
		settings[name] = value
		return nil
	})
	return settings, err
}

// WithoutSetting returns a context that leaves the parameter called name at the session's value.
func (scope ExpressionContext) WithoutSetting(name string) ExpressionContext {
	scope.settings = maps.Clone(scope.settings)
	delete(scope.settings, name)
	return scope
}

// WithApplicationCode returns the context for an expression that calls the application's code, even if the table's own do not.
func (scope ExpressionContext) WithApplicationCode() ExpressionContext {
	scope.CallsApplicationCode = true
	return scope
}

// WithCatalogFirst returns a context for a statement that has unqualified built-in names beside the application's expressions.
func (scope ExpressionContext) WithCatalogFirst() ExpressionContext {
	if path := scope.settings["search_path"]; path != "" {
		scope.settings = maps.Clone(scope.settings)
		scope.settings["search_path"] = "pg_catalog, " + path
	}
	return scope
}

// WithSettings returns a context in which settings replace or add to those of scope.
func (scope ExpressionContext) WithSettings(settings map[string]string) ExpressionContext {
	merged := map[string]string{}
	maps.Copy(merged, scope.settings)
	maps.Copy(merged, settings)
	scope.settings = merged
	return scope
}

// WithoutRole returns a context for built-in functions, which keeps the session's role and search_path.
func (scope ExpressionContext) WithoutRole() ExpressionContext {
	return ExpressionContext{Owner: scope.Owner, settings: scope.settings}
}

// GetEnterSQL returns a statement that applies the context until GetLeaveSQL or the end of the transaction.
// The statements in between cannot use the schema cellshift, and can resolve names in the application's schemas.
func (scope ExpressionContext) GetEnterSQL() string {
	return scope.getAssignmentSQL(func(value string) string { return QuoteLiteral(value) + ", true" })
}

// GetLeaveSQL returns a statement that restores the session's role and settings, also if a function has changed them for the whole session.
func (scope ExpressionContext) GetLeaveSQL() string {
	return scope.getAssignmentSQL(func(string) string { return "NULL, false" })
}

func (scope ExpressionContext) getAssignmentSQL(formatArguments func(string) string) string {
	var calls []string
	assign := func(name, value string) {
		call := fmt.Sprintf("pg_catalog.set_config(%s, %s)", QuoteLiteral(name), formatArguments(value))
		if strings.Contains(name, ".") {
			// A module's parameter, which the owner may lack the privilege to set, looks like the application's until a session loads the module.
			call = fmt.Sprintf("CASE WHEN ('NO_SHOW_ALL' OPERATOR(pg_catalog.=) ANY (pg_catalog.pg_settings_get_flags(%s))) IS NOT FALSE THEN %s END", QuoteLiteral(name), call)
		}
		calls = append(calls, call)
	}
	if scope.CanAssumeOwner {
		assign("role", scope.Owner)
		assign("row_security", "on")
	}
	for _, name := range slices.Sorted(maps.Keys(scope.settings)) {
		switch {
		case name != "search_path" || scope.CanAssumeOwner:
			assign(name, scope.settings[name])
		case scope.CallsApplicationCode: // A session that keeps its role takes the application's search_path only for code that needs it.
			assign(name, strings.ReplaceAll(scope.settings[name], `"$user"`, QuoteIdentifier(scope.Owner)))
		}
	}
	return "SELECT " + strings.Join(calls, ", ") + ";"
}

// GetTemporaryTableSQL returns statements that create a table which lasts until the end of the transaction, and which the owner can fill and read.
func (scope ExpressionContext) GetTemporaryTableSQL(name, columnDefinitions string) string {
	script := fmt.Sprintf("CREATE TEMPORARY TABLE %s (%s) ON COMMIT DROP;", name, columnDefinitions)
	if scope.CanAssumeOwner {
		script += fmt.Sprintf("GRANT SELECT, INSERT ON %s TO %s;", name, QuoteIdentifier(scope.Owner))
	}
	return script
}

// UseExpressionContext runs work in scope. conn must be in a transaction, which must be rolled back if work fails.
func UseExpressionContext(ctx context.Context, conn *pgx.Conn, scope ExpressionContext, work func() error) error {
	if _, err := conn.Exec(ctx, scope.GetEnterSQL()); err != nil {
		return fmt.Errorf("assume the role and the settings of %s: %w", scope.Owner, err)
	}
	if err := work(); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, scope.GetLeaveSQL())
	return err
}
