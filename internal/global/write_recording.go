package global

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// A deletion's trigger can derive a write to a departed tenant from rows that the tenant's owner lacks, and the fence sees no reads.
// So the cells that a tenant has left, and its owner, record such writes in cellshift.global_trigger_write, and CompareTriggerWrites pairs them.

// recordingTriggerName precedes exemptionTriggerName, so a write is recorded before it is skipped.
const recordingTriggerName = "Cellshift_global_comparison"

// recordingSource omits the writes that an old copy's own rows cause. If a migration has renamed what it reads, it records nothing.
const recordingSource = `
-- @events@
DECLARE
    scope text := cellshift.get_writer_scope();
    tenant_key text;
BEGIN
    IF scope IS NOT NULL THEN
        BEGIN
            tenant_key := CASE WHEN @is_action@ THEN NULL WHEN TG_OP = 'INSERT' THEN @new_tenant@ ELSE @old_tenant@ END;
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
            tenant_key := NULL;
        END;
        INSERT INTO cellshift.global_trigger_write (tenant, is_owner, table_name, column_names, numeric_column_names, old_row, new_row)
        SELECT tenant, state IN ('active', 'exporting'), cellshift.quote_table(coalesce(pg_partition_root(TG_RELID), TG_RELID)),
            ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
            ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0 AND (SELECT typcategory = 'N' FROM pg_type WHERE oid = atttypid)
                AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = TG_RELID AND contype = 'f' AND attnum = ANY (conkey))),
            CASE WHEN TG_OP <> 'INSERT' THEN cellshift.format_value(OLD) END, CASE WHEN TG_OP <> 'DELETE' THEN cellshift.format_value(NEW) END
        FROM cellshift.ownership WHERE tenant = tenant_key COLLATE "C"
            AND CASE WHEN state IN ('active', 'exporting') THEN epoch > 1 ELSE has_departed AND scope COLLATE "C" <> 'tenant ' || tenant END;
    END IF;
    IF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    RETURN NEW;
END`

// hasDeletionTrigger reports whether the deletion of a row of the global table can fire one of the application's triggers on every cell.
func (application applicationTriggers) hasDeletionTrigger(table *tenancy.Table) bool {
	referrers := listReferrers(table)
	hasTrigger := func(event string, tables []*tenancy.Table) bool {
		return slices.ContainsFunc(application.groups, func(group triggerGroup) bool {
			return slices.Contains(group.Events, event) && slices.ContainsFunc(tables, func(reached *tenancy.Table) bool { return reached.OID == group.OID })
		})
	}
	return len(referrers) > 0 && (hasTrigger("DELETE", append(listReachedTables(referrers, tenancy.ActionCascade), table)) ||
		hasTrigger("UPDATE", listReachedTables(referrers, tenancy.ActionSetNull)))
}

// listRecordingTriggers returns what an owned table needs on every cell. Only the events that an exempt copy can skip have a BEFORE trigger, which locks each row.
func (application applicationTriggers) listRecordingTriggers(table *tenancy.Table) (triggers []trigger) {
	if table.Kind != tenancy.KindOwned || !application.firesOnGlobalDeletion {
		return nil
	}
	addTrigger := func(timing string, events []string) {
		if len(events) == 0 {
			return
		}
		clause := timing + " " + strings.Join(events, " OR ")
		source := pg.FormatSQL(recordingSource, pg.Operands{
			"events": clause, "is_action": formatActionCondition(table), "old_tenant": table.GetOwnerExpression("OLD"), "new_tenant": table.GetOwnerExpression("NEW"),
		})
		triggers = append(triggers, trigger{formatTriggerName(recordingTriggerName+"_"+strings.ToLower(timing), table), clause, "ROW WHEN (" + hasScopesSQL + ")", source})
	}
	skippedEvents := application.listExemptEvents(table)
	addTrigger("BEFORE", skippedEvents)
	addTrigger("AFTER", slices.DeleteFunc(listRowEvents(), func(event string) bool { return slices.Contains(skippedEvents, event) }))
	return triggers
}
