package global

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// referenceTriggerName is capitalized so that the trigger fires before those of foreign keys, whose names start with "RI_".
const referenceTriggerName = "Cellshift_global_reference"

const logTriggerName = "cellshift_global_log"

// deferredTriggerSuffix ends the name of a constraint trigger that fires at the commit.
const deferredTriggerSuffix = "_deferred"

// trigger is one that a table needs. A source that reads columns has the table's OID, so that cellshift.invalidate_global_plans affects no other table.
type trigger struct {
	name, events, level, source string
}

// getFunctionName depends on the source alone, so a trigger is current if it has this function.
func (expected trigger) getFunctionName() string {
	return fmt.Sprintf("global_trigger_%.16x", sha256.Sum256([]byte(expected.source)))
}

// formatTriggerName appends the table's OID, so that the table can become a partition of another with such a trigger.
func formatTriggerName(name string, table *tenancy.Table) string {
	return fmt.Sprintf("%s_%d", name, table.OID)
}

func (expected trigger) isDeferred() bool {
	return strings.HasSuffix(expected.name, deferredTriggerSuffix)
}

// getMode returns the value of pg_trigger.tgenabled. Like a foreign key, a trigger on a referencing table does not fire in replica role.
func (expected trigger) getMode() string {
	if strings.HasPrefix(expected.name, referenceTriggerName) || strings.HasPrefix(expected.name, exemptionTriggerName) || isScopeTrigger(expected.name) {
		return "O"
	}
	return "A"
}

// homeSource refuses what the replicas could not repeat, and logs the keys. If a migration has renamed a key column, it logs the whole table,
// except for the insertions and deletions of referenced rows, for which it follows the new name.
// Only the triggers of cellshift.create_home_triggers have arguments: whether the table is referenced, and the
// transaction in which it has replaced another. That transaction's writes need no log, because every replica compares such a table.
const homeSource = `
-- @oid@
DECLARE
    root regclass := coalesce(pg_partition_root(TG_RELID), TG_RELID);
    is_referenced CONSTANT boolean := @is_referenced@ OR coalesce(TG_ARGV[0] = 'true', false);
    deletion_blocker CONSTANT text := @deletion_blocker@;
    old_key text[];
    new_key text[];
    changes_referenced_key boolean;
    key_hashes bigint[];
    deletion_number bigint := nullif(current_setting('cellshift.global_deletion_number', true), '');
BEGIN
    IF split_part(current_setting('cellshift.migration', true), '` + fence.MigrationCellSeparator + `', 2) NOT IN ('', @home@) THEN
        RAISE EXCEPTION 'the migration of another cell cannot write global table % on the home, which has a run of its own', root USING ERRCODE = 'object_not_in_prerequisite_state',
            HINT = 'While CELLSHIFT_CELL is set, let every connection of the migrator use PGHOST, PGPORT and PGDATABASE, or DATABASE_URL.';
    END IF;
    IF TG_NARGS > 0 AND TG_ARGV[1] = pg_current_xact_id()::text THEN
        RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END;
    END IF;
    -- A restored server can be a former home: see DemoteFormerHome.
    IF cellshift.require_confirmed_server() THEN
        PERFORM cellshift.admit_replica_write(root, home_cell) FROM cellshift.global_state WHERE home_cell <> @home@;
    END IF;
    IF TG_OP = 'TRUNCATE' AND is_referenced THEN
        RAISE EXCEPTION 'global table % cannot be truncated, because rows on other cells can reference it', root USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF TG_OP = 'TRUNCATE' THEN
        UPDATE cellshift.global_table SET has_unlogged_deletions = true WHERE relation = root AND NOT has_unlogged_deletions;
        INSERT INTO cellshift.global_change (relation, operation) VALUES (root, 'T');
        RETURN NULL;
    ELSIF TG_WHEN = 'BEFORE' AND TG_OP = 'DELETE' THEN
        IF current_setting('session_replication_role') = 'replica' THEN
            RAISE EXCEPTION 'rows of global table % cannot be deleted in replica role, because the other cells would run the referential actions that this cell skips', root USING
                ERRCODE = 'object_not_in_prerequisite_state', HINT = 'Update the rows instead, or delete them with session_replication_role = origin.';
        ELSIF deletion_blocker IS NOT NULL THEN
            RAISE EXCEPTION 'rows of global table % cannot be deleted, because the % could keep or need them on another cell', root, deletion_blocker USING
                ERRCODE = 'object_not_in_prerequisite_state', HINT = @deletion_remedy@;
        END IF;
        IF (strpos(current_setting('cellshift.global_checked_tables', true), format('(%s)', root::oid)) > 0) IS NOT TRUE THEN
            PERFORM cellshift.check_deletion_effects(root), cellshift.check_unobserved_triggers(root, @deleted_local_tables@, @updated_local_tables@),
                cellshift.check_unattributed_triggers(root, @deleted_owned_tables@, @updated_owned_tables@, @child_tables@),
                set_config('cellshift.global_checked_tables', format('%s(%s)', current_setting('cellshift.global_checked_tables', true), root::oid), true);
        END IF;
        PERFORM ` + markDeletionSQL + `;
        -- The AFTER triggers of a statement follow all of its BEFORE triggers, so they log one number.
        -- nextval would change the session's lastval. The clock separates concurrent statements, and the sequence keeps the order if the clock steps back.
        IF pg_trigger_depth() = 1 OR deletion_number IS NULL THEN
            PERFORM set_config('cellshift.global_deletion_number', setval('cellshift.global_deletion_number',
                greatest(pg_sequence_last_value('cellshift.global_deletion_number') + 1, (extract(epoch FROM clock_timestamp()) * 1000000)::bigint))::text, true);
        END IF;
        RETURN OLD;
    END IF;
    BEGIN
        old_key := CASE WHEN TG_OP <> 'INSERT' THEN @old_key@ END;
        new_key := CASE WHEN TG_OP <> 'DELETE' THEN @new_key@ END;
        changes_referenced_key := is_referenced AND TG_OP = 'UPDATE' AND (old_key <> new_key OR @old_referenced@ <> @new_referenced@);
        IF is_referenced THEN
            key_hashes := CASE TG_OP WHEN 'DELETE' THEN @old_hashes@ WHEN 'INSERT' THEN @new_hashes@ END;
        END IF;
    EXCEPTION WHEN undefined_function THEN
        key_hashes := CASE TG_OP WHEN 'DELETE' THEN @old_text_hashes@ WHEN 'INSERT' THEN @new_text_hashes@ END; -- A type has no hash function.
    WHEN undefined_column THEN
        old_key := NULL;
        new_key := NULL;
        IF is_referenced AND TG_OP = 'INSERT' THEN
            SELECT * INTO new_key, key_hashes FROM cellshift.evaluate_renamed_key(root, @key_sql@, @hashes_sql@, NEW);
        ELSIF is_referenced AND TG_OP = 'DELETE' THEN
            SELECT * INTO old_key, key_hashes FROM cellshift.evaluate_renamed_key(root, @key_sql@, @hashes_sql@, OLD);
            IF old_key IS NULL THEN
                RAISE;
            END IF;
        END IF;
    END;
    IF changes_referenced_key THEN
        RAISE EXCEPTION 'the key of a row of global table % cannot change, because rows on other cells can reference it', root USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF TG_WHEN = 'BEFORE' THEN
        RETURN NEW;
    ELSIF old_key IS NULL AND new_key IS NULL THEN
        INSERT INTO cellshift.global_change (relation, operation) VALUES (root, 'T');
    ELSIF old_key = new_key THEN
        INSERT INTO cellshift.global_change (relation, key, operation) VALUES (root, new_key, CASE WHEN current_setting('cellshift.migration', true) <> '' THEN '` + migratedUpdate + `' ELSE 'U' END);
    ELSIF is_referenced AND TG_OP = 'DELETE' THEN
        INSERT INTO cellshift.global_change (relation, key, operation, is_tombstone, deletion_number, old_columns, old_row, settings)
        VALUES (root, old_key, CASE WHEN current_setting('cellshift.migration', true) <> '' THEN 'D` + migrationMark + `' ELSE 'D' END, true, deletion_number,
            ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0 AND NOT attisdropped ORDER BY attnum), cellshift.format_value(OLD),
            (SELECT jsonb_object_agg(name, current_setting(name, true)) FROM unnest(nullif(current_setting('cellshift.global_setting_names', true), '')::text[]) AS name));
        INSERT INTO cellshift.global_deleted_key SELECT DISTINCT root, unnest(key_hashes) ON CONFLICT (relation, key_hash)
        DO UPDATE SET transaction_id = excluded.transaction_id, deleted_at = excluded.deleted_at;
    ELSE
        IF is_referenced AND NOT cellshift.is_global_replicator() THEN
            PERFORM cellshift.admit_global_insertion(root, key_hashes);
        END IF;
        INSERT INTO cellshift.global_change (relation, key, operation)
        SELECT root, old_key, CASE WHEN TG_OP = 'DELETE' AND (current_setting('cellshift.migration', true) <> '') IS NOT TRUE THEN '` + plainDeletion + `' ELSE 'D' END WHERE old_key IS NOT NULL
        UNION ALL
        SELECT root, new_key, CASE WHEN cellshift.is_global_replicator() THEN 'M' ELSE 'I' END WHERE new_key IS NOT NULL;
    END IF;
    RETURN NULL;
END`

// replicaSource skips the writes that a replicated deletion causes in global tables: the home has logged those itself.
const replicaSource = `
DECLARE
    root regclass := coalesce(pg_partition_root(TG_RELID), TG_RELID);
BEGIN
    IF NOT cellshift.is_global_replicator() THEN
        PERFORM cellshift.admit_replica_write(root, @home@);
        IF current_setting('cellshift.migration', true) <> '' THEN
            PERFORM cellshift.check_migrated_write(root, TG_LEVEL);
            IF TG_OP = 'TRUNCATE' THEN
                PERFORM cellshift.check_migrated_truncation(root);
            ELSIF TG_LEVEL = 'ROW' AND TG_OP <> 'INSERT' THEN
                PERFORM cellshift.check_migrated_actions(TG_RELID, TG_OP = 'DELETE', OLD, NEW);
            ELSIF TG_LEVEL = 'ROW' THEN
                PERFORM cellshift.record_generated_keys(root, NEW);
            END IF;
        END IF;
        PERFORM cellshift.advance_global_sequences(root) WHERE TG_OP = 'INSERT' AND TG_LEVEL = 'STATEMENT';
    ELSIF pg_trigger_depth() > 1 AND TG_LEVEL = 'ROW' THEN
        ` + closeScopeSQL + `
        RETURN NULL;
    END IF;
    IF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    RETURN NEW;
END`

const referenceSource = `
-- @oid@
DECLARE
    start_cycle bigint;
    start_time timestamptz;
    needs_parent boolean;
    is_current boolean;
BEGIN
    @waits@
    RETURN NULL;
END`

// referenceWait locks the referenced row as soon as it has arrived. It also finds a row that the replicator has deleted
// and inserted again, which the foreign key's own check would miss. If a migration has renamed what it reads, the foreign
// key alone decides. The lock is taken outside that block, where it would assign a subtransaction ID for each row.
const referenceWait = `
    BEGIN
        needs_parent := @names_parent@ AND (TG_OP = 'INSERT' OR @old_columns@ <> @new_columns@);
        IF needs_parent THEN
            PERFORM FROM @parent@ AS cellshift_parent WHERE @join@ AND false;
        END IF;
    EXCEPTION WHEN undefined_column OR undefined_table OR undefined_function OR datatype_mismatch THEN
        needs_parent := false;
    END;
    IF needs_parent AND current_setting('cellshift.has_generated_keys', true) = 'on' THEN
        PERFORM @generated_key_checks@;
    END IF;
    start_cycle := NULL;
    is_current := false;
    WHILE needs_parent LOOP
        PERFORM FROM @parent@ AS cellshift_parent WHERE @join@ FOR KEY SHARE;
        EXIT WHEN FOUND OR is_current;
        start_time := coalesce(start_time, clock_timestamp());
        start_cycle := coalesce(start_cycle, cellshift.get_global_cycle());
        is_current := cellshift.poll_global_cycle(start_cycle, start_time);
    END LOOP;`

func listHomeTriggers(table *tenancy.Table, home domain.CellName, strict strictColumns) []trigger {
	referrers := listReferrers(table)
	var referenced []tenancy.Column
	for _, origin := range referrers {
		referenced = sliceutil.AppendDistinct(referenced, origin.ParentColumns...)
	}
	blocker, remedy := "NULL", "''"
	if blockers := strict.listDeletionBlockers(referrers); len(blockers) > 0 {
		blocker, remedy = pg.QuoteLiteral(blockers[0].String()), strict.formatDeletionRemedy(blockers)
	}
	key := listKeyColumns(table)
	source := pg.FormatSQL(homeSource, pg.Operands{
		"oid": formatOID(table.OID), "home": pg.QuoteLiteral(home), "is_referenced": strconv.FormatBool(len(referrers) > 0), "deletion_blocker": blocker, "deletion_remedy": remedy,
		"old_key": formatValues(key, "OLD"), "new_key": formatValues(key, "NEW"),
		"key_sql": pg.QuoteLiteral(formatValues(key, parentAlias)), "hashes_sql": pg.QuoteLiteral(formatHashes(table, parentAlias, formatRow)),
		"old_referenced": formatValues(referenced, "OLD"), "new_referenced": formatValues(referenced, "NEW"),
		"old_hashes": formatHashes(table, "OLD", formatRow), "new_hashes": formatHashes(table, "NEW", formatRow),
		"old_text_hashes": formatHashes(table, "OLD", formatValues), "new_text_hashes": formatHashes(table, "NEW", formatValues),
		"deleted_local_tables": formatReachedTables(referrers, tenancy.ActionCascade, tenancy.KindLocal), "updated_local_tables": formatReachedTables(referrers, tenancy.ActionSetNull, tenancy.KindLocal),
		"deleted_owned_tables": formatReachedTables(referrers, tenancy.ActionCascade, tenancy.KindOwned), "updated_owned_tables": formatReachedTables(referrers, tenancy.ActionSetNull, tenancy.KindOwned),
		"child_tables": pg.QuoteArray(listCascadedChildren(referrers)),
	})
	triggers := []trigger{
		{logTriggerName, "AFTER INSERT OR UPDATE OR DELETE", "ROW", source},
		{"cellshift_global_truncate", "BEFORE TRUNCATE", "STATEMENT", source},
	}
	if len(referrers) > 0 {
		triggers = append(triggers, trigger{"cellshift_global_key", "BEFORE UPDATE OR DELETE", "ROW", source})
	}
	return triggers
}

// listReplicaTriggers has a statement trigger for a write that matches no row, and a row trigger for one that names a partition.
func listReplicaTriggers(table *tenancy.Table, home domain.CellName) []trigger {
	source := pg.FormatSQL(replicaSource, pg.Operands{"home": pg.QuoteLiteral(home)})
	return []trigger{
		{"cellshift_global_row", "BEFORE INSERT OR UPDATE OR DELETE", "ROW", source},
		{"cellshift_global_statement", "BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE", "STATEMENT", source},
		newRecordingTrigger(table),
	}
}

// listReferenceTriggers returns what a table that is not global needs on a replica.
func listReferenceTriggers(table *tenancy.Table) []trigger {
	var waits string
	for _, origin := range table.References {
		if origin.Parent.Kind == tenancy.KindGlobal && origin.ForeignKey != nil {
			waits += pg.FormatSQL(referenceWait, pg.Operands{
				"names_parent": origin.GetNamingPredicate("NEW"), "parent": origin.Parent.GetRelation(), "join": origin.GetJoinCondition("NEW", parentAlias),
				"old_columns": formatValues(origin.Columns, "OLD"), "new_columns": formatValues(origin.Columns, "NEW"), "generated_key_checks": formatGeneratedKeyChecks(origin),
			})
		}
	}
	if waits == "" {
		return nil
	}
	return []trigger{{formatTriggerName(referenceTriggerName, table), "AFTER INSERT OR UPDATE", "ROW", pg.FormatSQL(referenceSource, pg.Operands{"oid": formatOID(table.OID), "waits": waits})}}
}

// formatGeneratedKeyChecks returns a call of check_generated_reference for each column of origin in the row NEW.
func formatGeneratedKeyChecks(origin *tenancy.Reference) string {
	var calls []string
	for index, column := range origin.Columns {
		calls = append(calls, fmt.Sprintf("cellshift.check_generated_reference(to_regclass(%s), %s, %s::text)",
			pg.QuoteLiteral(origin.Parent.Name.Quote()), pg.QuoteLiteral(origin.ParentColumns[index].Name), column.Qualify("NEW")))
	}
	return strings.Join(calls, ", ")
}

// formatHashes returns an array with a hash of each value by which other tables can name the row called alias.
// formatKey is formatRow, with which values that compare as equal have one hash, or formatValues, which every type supports.
func formatHashes(table *tenancy.Table, alias string, formatKey func([]tenancy.Column, string) string) string {
	keys := sliceutil.Map(listReferrers(table), func(origin *tenancy.Reference) []tenancy.Column { return origin.ParentColumns })
	if len(keys) == 0 {
		keys = append(keys, table.Key) // A migration can add the first reference.
	}
	var hashes []string
	for _, columns := range keys {
		// The seed keeps a deleted ID from reserving the same number in another column.
		seed := 1
		if slices.EqualFunc(columns, table.Key, func(left, right tenancy.Column) bool { return left.Name == right.Name }) {
			seed = 0
		}
		hashes = sliceutil.AppendDistinct(hashes, fmt.Sprintf("CASE WHEN num_nulls(%s) = 0 THEN hash_record_extended(ROW(%s), %d) END",
			formatRow(columns, alias), formatKey(columns, alias), seed))
	}
	return "array_remove(ARRAY[" + strings.Join(hashes, ", ") + "]::bigint[], NULL)"
}

// formatRow returns the list of the columns of the row called alias.
func formatRow(columns []tenancy.Column, alias string) string {
	return joinItems(columns, ", ", func(column tenancy.Column) string { return column.Qualify(alias) })
}

// formatValues returns a text array of the columns' values in the row called alias, which does not depend on the session's settings.
func formatValues(columns []tenancy.Column, alias string) string {
	return "ARRAY[" + joinItems(columns, ", ", func(column tenancy.Column) string {
		if column.IsInteger() {
			return column.Qualify(alias) + "::text"
		}
		return "cellshift.format_value(" + column.Qualify(alias) + `) COLLATE "C"`
	}) + "]::text[]"
}
