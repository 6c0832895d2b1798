package global

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// installedTriggersSQL omits the function of a trigger that is disabled, also on a partition, that the table's owner cannot clone, or that has arguments.
// One with its table's OID in its name counts for the root of which that table has become a partition, and is then dropped.
const installedTriggersSQL = `
	SELECT CASE WHEN starts_with(tgname, 'cellshift_') THEN tgrelid ELSE coalesce(pg_partition_root(tgrelid)::oid, tgrelid) END, tgrelid::regclass::text, tgname::text, tgfoid::regprocedure::text, CASE WHEN tgnargs = 0 AND has_function_privilege(relowner, tgfoid, 'EXECUTE')
		AND NOT EXISTS (SELECT FROM pg_trigger clone WHERE clone.tgname = t.tgname AND clone.tgenabled <> t.tgenabled
			AND clone.tgrelid = ANY (ARRAY(SELECT cellshift.list_members(t.tgrelid))))
		THEN proname || tgenabled::text ELSE '' END
	FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid
	WHERE pronamespace = to_regnamespace('cellshift') AND starts_with(proname, 'global_trigger_') AND tgparentid = 0`

const createTriggerSQL = `
	CREATE OR REPLACE FUNCTION cellshift.@function@() RETURNS trigger LANGUAGE plpgsql @volatility@ SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS @source@;
	REVOKE ALL ON FUNCTION cellshift.@function@ FROM PUBLIC;
	SELECT cellshift.execute_ddl('GRANT EXECUTE ON FUNCTION cellshift.@function@ TO ' || relowner::regrole::text) FROM pg_class WHERE oid = @oid@;
	SET LOCAL cellshift.is_installing = on;
	CREATE @kind@ TRIGGER @name@ @events@ ON @table@ @deferral@ FOR EACH @level@ EXECUTE FUNCTION cellshift.@function@();
	SELECT cellshift.enable_trigger(@oid@, @name_literal@, 'A') WHERE '@mode@' = 'A';`

// registerTableSQL recognizes a table that a migration has put in the place of a replicated one, or has created after its rule.
// The former gets a signature that no comparison yields. A table that has had another name with a rule keeps its own rows.
const registerTableSQL = `
	SELECT cellshift.advance_global_sequences(@oid@) FROM cellshift.global_state
	WHERE is_home AND NOT EXISTS (SELECT FROM cellshift.global_table WHERE relation = @oid@);
	INSERT INTO cellshift.global_table AS stored (relation, definition, signature, is_created)
	SELECT @oid@, @definition@, CASE WHEN cellshift.quote_table(@oid@) = ANY (replicated_tables) THEN '' END,
		@name@ = ANY (missing_tables) AND (SELECT count(*) <= 1 FROM cellshift.classified_table WHERE relation = @oid@) FROM cellshift.global_state
	ON CONFLICT (relation) DO UPDATE SET definition = excluded.definition;`

// resetSQL forgets everything that belongs to another home.
const resetSQL = `
	WITH former AS (DELETE FROM cellshift.global_state WHERE (home_cell, is_home) <> (@home@, @is_home@) RETURNING 1),
	tables AS (DELETE FROM cellshift.global_table WHERE EXISTS (TABLE former)),
	replicas AS (DELETE FROM cellshift.global_replica WHERE EXISTS (TABLE former)),
	deleted_keys AS (DELETE FROM cellshift.global_deleted_key WHERE EXISTS (TABLE former)),
	changes AS (DELETE FROM cellshift.global_change WHERE EXISTS (TABLE former))
	DELETE FROM cellshift.global_checkpoint WHERE EXISTS (TABLE former);`

const dropUnusedFunctionsSQL = `
	SELECT cellshift.execute_ddl('DROP FUNCTION ' || oid::regprocedure::text) FROM pg_proc
	WHERE pronamespace = 'cellshift'::regnamespace AND starts_with(proname, 'global_trigger_') AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = pg_proc.oid);`

type installedTrigger struct {
	OID                               uint32
	Table, Name, Function, Definition string
}

// Install makes the cell called name the home or a replica of the global tables of schema, or neither if there are none.
// The fence must be installed. If nothing has changed, it writes nothing. A table that has lost its rule stays global.
func Install(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, name domain.CellName) error {
	rows, _ := conn.Query(ctx, installedTriggersSQL) // CollectRows reports the error.
	installed, err := pgx.CollectRows(rows, pgx.RowToStructByPos[installedTrigger])
	var definitions map[uint32]definition
	var hasState bool
	var formerNames []string
	if err == nil {
		err = conn.QueryRow(ctx, `SELECT json_object_agg(relation::oid, definition), EXISTS (TABLE cellshift.global_state),
			array_remove(array_agg(cellshift.quote_table(relation)), NULL) FROM cellshift.global_table`).Scan(&definitions, &hasState, &formerNames)
	}
	if err != nil {
		return fmt.Errorf("read the installed global tables: %w", err)
	}
	home := schema.GlobalHome
	if home == "" && !hasState && len(installed) == 0 {
		return nil
	}
	var strict strictColumns
	if home == name {
		if err := conn.QueryRow(ctx, strictColumnsSQL).Scan(&strict); err != nil {
			return fmt.Errorf("read the constraints of foreign key columns: %w", err)
		}
	}
	var application applicationTriggers
	if home != "" {
		if err := conn.QueryRow(ctx, applicationTriggersSQL).Scan(&application.groups, &application.hasUnicodeName); err != nil {
			return fmt.Errorf("read the application's triggers: %w", err)
		}
	}
	fragments := pg.Operands{"home": pg.QuoteLiteral(home), "is_home": strconv.FormatBool(home == name), "former_names": pg.QuoteArray(formerNames),
		"missing": pg.QuoteArray(sliceutil.Map(schema.Missing, tenancy.TableName.String)),
		"names":   pg.QuoteArray(append(sliceutil.Map(schema.Missing, tenancy.TableName.Quote), sliceutil.Map(ListTables(schema), func(table *tenancy.Table) string { return table.Name.Quote() })...))}
	err = fence.ExecuteDDL(ctx, conn, pg.FormatSQL(resetSQL+`INSERT INTO cellshift.global_state (home_cell, is_home, former_home_tables)
		SELECT @home@, @is_home@, @former_names@::text[] WHERE @home@ <> '' ON CONFLICT DO NOTHING`, fragments))
	if err != nil {
		return fmt.Errorf("record the home of the global tables: %w", err)
	}
	// One table's failure must not leave the others writable.
	var failures []error
	for _, table := range schema.Tables {
		if table.Kind == tenancy.KindGlobal {
			failures = append(failures, checkTable(table))
		}
		expected := slices.Concat(application.listTriggers(table, home, name, strict), listExemptionTriggers(table), application.listScopeTriggers(table))
		if script := getTableSQL(table, expected, installed, definitions); script != "" {
			if err := fence.ExecuteDDL(ctx, conn, script); err != nil {
				failures = append(failures, fmt.Errorf("install the triggers for global tables on %s: %w", table.Name, err))
			}
		}
	}
	if home == "" {
		failures = append(failures, Uninstall(ctx, conn))
	}
	failures = append(failures, MaintainLog(ctx, conn, DefaultRetention))
	return errors.Join(append(failures, fence.ExecuteDDL(ctx, conn, dropUnusedFunctionsSQL+pg.FormatSQL(`
		DELETE FROM cellshift.global_table WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation);
		UPDATE cellshift.global_state SET replicated_tables = ARRAY(SELECT unnest(replicated_tables) INTERSECT SELECT unnest(@names@::text[])) WHERE NOT replicated_tables <@ @names@;
		UPDATE cellshift.global_state SET missing_tables = @missing@ WHERE missing_tables <> @missing@`, fragments)))...)
}

func (application applicationTriggers) listTriggers(table *tenancy.Table, home, name domain.CellName, strict strictColumns) []trigger {
	switch isGlobal := table.Kind == tenancy.KindGlobal; {
	case isGlobal && home != name:
		return append(listReplicaTriggers(table, home), application.listOriginTriggers(table)...)
	case isGlobal && table.KeyIsUnique:
		return listHomeTriggers(table, home, strict)
	case home != name:
		return listReferenceTriggers(table)
	}
	return nil
}

// getTableSQL returns the statements that give table the expected triggers and definition, or "" if it has them.
func getTableSQL(table *tenancy.Table, expected []trigger, installed []installedTrigger, definitions map[uint32]definition) (script string) {
	oid := formatOID(table.OID)
	for _, current := range installed {
		if current.OID == table.OID && !slices.ContainsFunc(expected, func(other trigger) bool {
			// A constraint trigger cannot be replaced.
			return other.name == current.Name && (!other.isDeferred() || current.Definition == other.getFunctionName()+other.getMode())
		}) {
			script += current.getDropSQL()
		}
	}
	for _, current := range expected {
		function := current.getFunctionName()
		if !slices.ContainsFunc(installed, func(other installedTrigger) bool {
			return other.OID == table.OID && other.Name == current.name && other.Definition == function+current.getMode()
		}) {
			kind, deferral := "OR REPLACE", ""
			if current.isDeferred() {
				kind, deferral = "CONSTRAINT", "INITIALLY DEFERRED"
			}
			script += pg.FormatSQL(createTriggerSQL, pg.Operands{
				"kind": kind, "deferral": deferral, "volatility": current.getVolatility(table),
				"function": function, "source": pg.QuoteLiteral(current.source), "oid": oid, "table": table.Name.Quote(), "mode": current.getMode(),
				"name": pg.QuoteIdentifier(current.name), "name_literal": pg.QuoteLiteral(current.name), "events": current.events, "level": current.level,
			})
		}
	}
	stored, isStored := definitions[table.OID]
	if table.Kind != tenancy.KindGlobal || !table.KeyIsUnique {
		if isStored {
			script += "DELETE FROM cellshift.global_table WHERE relation = " + oid
		}
		return script
	}
	// Strings cannot fail.
	encoded, _ := json.Marshal(newDefinition(table, expected...))
	if previous, _ := json.Marshal(stored); script != "" || !slices.Equal(previous, encoded) {
		script += pg.FormatSQL(registerTableSQL, pg.Operands{"oid": oid, "definition": pg.QuoteLiteral(string(encoded)), "name": pg.QuoteLiteral(table.Name.String())})
	}
	return script
}

func (installed installedTrigger) getDropSQL() string {
	if isScopeTrigger(installed.Name) {
		// alter_trigger accepts only names that start with cellshift_. No other trigger has this function.
		return fmt.Sprintf("SELECT cellshift.execute_ddl(%s);", pg.QuoteLiteral("DROP FUNCTION IF EXISTS "+installed.Function+" CASCADE"))
	}
	return fmt.Sprintf("SELECT cellshift.alter_trigger(%s, %s, 'DROP TRIGGER');", pg.QuoteLiteral(installed.Table), pg.QuoteLiteral(installed.Name))
}

// Uninstall drops the triggers, one at a time. The cell then accepts every write to the former global tables.
func Uninstall(ctx context.Context, conn *pgx.Conn) error {
	var isInstalled bool
	if err := conn.QueryRow(ctx, `SELECT to_regclass('cellshift.global_table') IS NOT NULL`).Scan(&isInstalled); err != nil || !isInstalled {
		return err
	}
	rows, _ := conn.Query(ctx, installedTriggersSQL) // CollectRows reports the error.
	installed, err := pgx.CollectRows(rows, pgx.RowToStructByPos[installedTrigger])
	for _, script := range append(sliceutil.Map(installed, installedTrigger.getDropSQL), pg.FormatSQL(resetSQL, pg.Operands{"home": "''", "is_home": "false"})) {
		if err == nil {
			err = fence.ExecuteDDL(ctx, conn, script)
		}
	}
	if err != nil {
		return fmt.Errorf("drop the triggers for global tables: %w", err)
	}
	return nil
}

// DemoteFormerHome makes a cell that takes itself for the home refuse global writes, unless it is home. Unlike Install, it needs no table lock and no matching schema.
func DemoteFormerHome(ctx context.Context, querier pg.Querier, home domain.CellName) error {
	// The commit waits for no standby, like the confirmation that follows it. A backup from an earlier format version lacks the table.
	_, err := querier.Exec(ctx, `UPDATE cellshift.global_state SET home_cell = $1 WHERE is_home AND $1 NOT IN ('', home_cell) RETURNING set_config('synchronous_commit', 'local', true)`, home)
	if err != nil && !pg.HasCode(err, pgerrcode.UndefinedTable) {
		return fmt.Errorf("record that cell %s is the home of the global tables: %w", home, err)
	}
	return nil
}

// PreferHome lets the first comparison of each table on a replica replace the rows that differ from the home's.
func PreferHome(ctx context.Context, querier pg.Querier) error {
	if _, err := querier.Exec(ctx, `UPDATE cellshift.global_table SET prefers_home = true, is_created = false WHERE signature IS NULL`); err != nil {
		return fmt.Errorf("let the home's rows replace those that differ: %w", err)
	}
	return nil
}
