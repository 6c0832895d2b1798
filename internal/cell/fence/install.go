package fence

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// repair is one transaction that Install has to run.
type repair struct {
	problem string
	sql     string
	// relations has the application's table that sql locks, if any.
	relations []uint32
}

// Install fences the tables of schema, and reconciles the fence after DDL or a new tenancy
// file. If nothing has changed, it writes nothing. A table that has lost its rule stays fenced.
// Concurrent calls are safe. Each table is locked briefly, in its own transaction.
func Install(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, name domain.CellName) error {
	if err := PrepareInstallation(ctx, conn); err != nil {
		return err
	}
	if err := saveSettings(ctx, conn, schema, name); err != nil {
		return err
	}
	if err := saveTableNames(ctx, conn, schema); err != nil {
		return err
	}
	repairs, err := listRepairs(ctx, conn, schema)
	if err != nil {
		return err
	}
	// One table's failure must not leave the others unfenced.
	var failures []error
	for _, repair := range repairs {
		if err := ExecuteDDL(ctx, conn, repair.sql, repair.relations...); err != nil {
			failures = append(failures, fmt.Errorf("install fence (%s): %w", repair.problem, err))
			if ctx.Err() != nil || conn.IsClosed() {
				return errors.Join(failures...)
			}
		}
	}
	failures = append(failures, removeObsolete(ctx, conn, listUnfencedTables(schema)), addClaimDigests(ctx, conn, schema))
	failures = append(failures, refreshPredicates(ctx, conn))
	if err := ExecuteDDL(ctx, conn, "SELECT cellshift.grant_readers(), cellshift.grant_direct_reads()"); err != nil {
		failures = append(failures, fmt.Errorf("update the privileges on schema cellshift: %w", err))
	}
	if len(repairs) > 0 {
		failures = append(failures, flushLog(ctx, conn))
	}
	return errors.Join(failures...)
}

// PrepareInstallation is the part of Install that changes no rule.
func PrepareInstallation(ctx context.Context, conn *pgx.Conn) error {
	if err := installRuntime(ctx, conn); err != nil {
		return err
	}
	if err := ExecuteDDL(ctx, conn, "SELECT cellshift.rebind_restored_tables()"); err != nil {
		return fmt.Errorf("bind the fence to restored tables: %w", err)
	}
	return nil
}

// saveTableNames records the names by which tenancy.LoadSchema follows a later rename. A table that has taken another's name inherits its rows' creators.
func saveTableNames(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema) error {
	values := formatList(schema.Tables, func(table *tenancy.Table) string {
		return fmt.Sprintf("(%s, %s, '%d'::regclass)", pg.QuoteLiteral(table.Name.Schema), pg.QuoteLiteral(table.Name.Name), table.OID)
	})
	err := ExecuteDDL(ctx, conn, `SELECT cellshift.inherit_creators(loaded.relation, saved.relation)
		FROM (VALUES `+values+`) AS loaded(schema_name, table_name, relation) JOIN cellshift.classified_table AS saved USING (schema_name, table_name)
		WHERE CASE WHEN loaded.relation <> saved.relation THEN loaded.relation::oid IN (`+tenancy.ReplacingTablesSQL+`) END;
		DELETE FROM cellshift.classified_table WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) OR relation IN (`+tenancy.ReplacingTablesSQL+`);
		INSERT INTO cellshift.classified_table (VALUES `+values+` EXCEPT TABLE cellshift.classified_table)
		ON CONFLICT (schema_name, table_name) DO UPDATE SET relation = excluded.relation;
		SELECT cellshift.save_column_names(`+quoteOIDs(listRelations(schema, func(*tenancy.Table) bool { return true }))+`)`)
	if err != nil {
		return fmt.Errorf("save the tables' names: %w", err)
	}
	return nil
}

// ClearPredicates removes the finished moves from the filter and from the flags that triggers read as constants.
// A change of state only sets those, so writes stay slower until this is called.
func ClearPredicates(ctx context.Context, conn *pgx.Conn) error {
	var hasFencedRows bool
	if err := conn.QueryRow(ctx, "SELECT cellshift.has_fenced_rows()").Scan(&hasFencedRows); err != nil || !hasFencedRows {
		return err
	}
	return refreshPredicates(ctx, conn)
}

// refreshPredicates writes nothing if the filter and the flags are current.
func refreshPredicates(ctx context.Context, conn *pgx.Conn) error {
	if err := ExecuteDDL(ctx, conn, "SELECT cellshift.refresh_filter(), cellshift.refresh_import_flag(), cellshift.refresh_fenced_rows_flag()"); err != nil {
		return fmt.Errorf("refresh the fence's filter: %w", err)
	}
	return nil
}

// CheckInstalled returns ErrNotInstalled unless every owned and shared table of schema, with its
// partitions, has current triggers that fire in every session but the mover's.
func CheckInstalled(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) error {
	if err := checkRuntime(ctx, querier); err != nil {
		return err
	}
	repairs, err := listRepairs(ctx, querier, schema)
	if err == nil && len(repairs) > 0 {
		err = fmt.Errorf("%w: %s (1 of %d problems)", ErrNotInstalled, repairs[0].problem, len(repairs))
	}
	return err
}

func listUnfencedTables(schema *tenancy.Schema) []uint32 {
	var relations []uint32
	for _, table := range schema.Tables {
		if !isFenced(table) {
			relations = append(relations, table.OID)
		}
	}
	return relations
}

// saveSettings stores what the SQL functions need to know of schema, and creates the event triggers if the role may.
func saveSettings(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema, name domain.CellName) error {
	const columns = "(cell_name, key_type, default_columns, unfenced_tables, missing_rules, sequence_rules)"
	missingRules, _ := json.Marshal(schema.MissingRules) // Strings and booleans cannot fail.
	sequenceRules, _ := json.Marshal(schema.Sequences.ListMatchers())
	values := fmt.Sprintf("(%s, %s, %s, %s, %s, %s)", pg.QuoteLiteral(name), pg.QuoteLiteral(schema.RootKey.GetBaseType()),
		pg.QuoteArray(schema.DefaultColumns), quoteOIDs(listUnfencedTables(schema)), pg.QuoteLiteral(string(missingRules)), pg.QuoteLiteral(string(sequenceRules)))
	err := ExecuteDDL(ctx, conn, pg.FormatSQL(`UPDATE cellshift.installation SET @columns@ = @values@ WHERE @columns@ <> @values@;
		SELECT cellshift.set_deadlock_timeout(), cellshift.publish_sequence_pattern(@sequence_pattern@);
		UPDATE cellshift.forced_table SET is_ambiguous = NOT is_ambiguous WHERE is_ambiguous <> cellshift.has_application_policy(relation);
		DO 'BEGIN PERFORM cellshift.create_event_triggers(); EXCEPTION WHEN insufficient_privilege THEN NULL; END'`, pg.Operands{
		"columns": columns, "values": values, "sequence_pattern": pg.QuoteLiteral(schema.Sequences.FormatReadPattern()),
	}))
	if err != nil {
		return fmt.Errorf("save fence settings: %w", err)
	}
	return nil
}

// listRepairs compares the cell with schema.
func listRepairs(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) ([]repair, error) {
	var hasEventTriggers bool
	var functionDigests map[string]bool
	var tableDigests, defects map[uint32]string
	err := querier.QueryRow(ctx, `SELECT cellshift.has_event_triggers(),
		(SELECT json_object_agg(statement_digest, true) FROM cellshift.owner_function),
		(SELECT json_object_agg(relation, definition_digest) FROM cellshift.fenced_table),
		cellshift.list_defects()`).Scan(&hasEventTriggers, &functionDigests, &tableDigests, &defects)
	if err != nil {
		return nil, fmt.Errorf("read the installed fence: %w", err)
	}
	repairs, err := listFeatureRepairs(ctx, querier, schema)
	if err != nil {
		return nil, err
	}
	for _, function := range schema.ListFunctions() {
		if digest := getDigest(function.DDL); !functionDigests[digest] {
			operands := tenancy.Operands{}
			template := operands.Compile(function.BodyTemplate)
			encodedOperands, _ := json.Marshal(operands) // Strings cannot fail.
			repairs = append(repairs, repair{
				problem: "a function that resolves a tree is missing",
				sql:     "SELECT cellshift.install_owner_function(" + formatList([]string{function.DDL, digest, template, string(encodedOperands)}, pg.QuoteLiteral) + ")",
			})
		}
	}
	for _, table := range schema.Tables {
		if !isFenced(table) {
			continue
		}
		definition := encodeDefinition(schema, table)
		digest := getDigest(definition, getRuntimeDigest(), formatBoolean(hasEventTriggers))
		problem := defects[table.OID]
		if tableDigests[table.OID] != digest {
			problem = "its fence is missing or outdated"
		}
		if problem != "" {
			repairs = append(repairs, repair{
				problem:   fmt.Sprintf("table %s: %s", table.Name, problem),
				sql:       "SELECT cellshift.install_table(" + formatList([]string{formatInteger(table.OID), definition, digest}, pg.QuoteLiteral) + ")",
				relations: []uint32{table.OID},
			})
		}
	}
	policyRepairs, err := listPolicyRepairs(ctx, querier, schema.Tables)
	return append(repairs, policyRepairs...), err
}

// removeObsolete removes the fence of unfencedTables, and what dropped or attached tables have left.
func removeObsolete(ctx context.Context, conn *pgx.Conn, unfencedTables []uint32) error {
	removal := "SELECT cellshift.remove_obsolete_tables(" + quoteOIDs(unfencedTables) + ")"
	if err := ExecuteDDL(ctx, conn, removal); err != nil {
		return fmt.Errorf("remove obsolete fence functions: %w", err)
	}
	rows, _ := conn.Query(ctx, `SELECT format('SELECT cellshift.drop_triggers(%L, %L)', relation, array_agg(name)), relation::oid
		FROM cellshift.stray_trigger GROUP BY relation`) // CollectRows reports the error.
	drops, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		SQL      string
		Relation uint32
	}])
	if err != nil {
		return fmt.Errorf("list obsolete triggers: %w", err)
	}
	for _, drop := range drops {
		if err := ExecuteDDL(ctx, conn, drop.SQL, drop.Relation); err != nil {
			return fmt.Errorf("drop obsolete triggers: %w", err)
		}
	}
	return nil
}
