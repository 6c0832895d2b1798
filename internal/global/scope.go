package global

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Scope triggers tell the fence for which row an application's trigger runs during the deletion of a global row. See global_scope.sql in package fence.

// Triggers fire in the order of their names, so these enclose the application's.
const (
	openingTriggerPrefix = "!cellshift_global_"
	closingTriggerPrefix = "~cellshift_global_"
)

// applicationTriggersSQL selects the events of the application's triggers for each table, timing and level, and the tables that the deletion triggers of $1 write.
const applicationTriggersSQL = `
	WITH application AS (
		SELECT coalesce(pg_partition_root(tgrelid), tgrelid)::oid AS root, tgname, tgtype, tginitdeferred, tgfoid FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
		WHERE NOT tgisinternal AND tgparentid = 0 AND pronamespace <> ALL ('{pg_catalog, cellshift}'::regnamespace[]))
	SELECT (SELECT json_agg(groups) FROM (
			SELECT root::bigint AS oid, tgtype & 2 <> 0 AS isBefore, tgtype & 1 <> 0 AS isRow, tginitdeferred AS isDeferred,
				array_agg(DISTINCT event ORDER BY event) AS events
			FROM application JOIN (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) AS events(mask, event) ON tgtype & mask <> 0
			GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4) groups),
		ARRAY(SELECT table_name::text FROM application, cellshift.list_named_tables(tgfoid) WHERE root = ANY ($1::oid[]) AND tgtype & 8 <> 0 AND is_written),
		getdatabaseencoding() = 'UTF8' AND EXISTS (SELECT FROM application WHERE tgname >= '~')`

// applicationTriggers has the result of applicationTriggersSQL.
type applicationTriggers struct {
	groups            []triggerGroup
	writtenTableNames []string
	// hasUnicodeName is true if a trigger's name can follow closingTriggerPrefix, and the database has a later character.
	hasUnicodeName bool
	// firesOnGlobalDeletion is true if hasDeletionTrigger is for any global table.
	firesOnGlobalDeletion bool
}

func (application applicationTriggers) getClosingPrefix() string {
	if application.hasUnicodeName {
		return string(unicode.MaxRune) + closingTriggerPrefix
	}
	return closingTriggerPrefix
}

// triggerGroup stands for the application's triggers of one table that fire in succession.
type triggerGroup struct {
	OID                         uint32
	IsBefore, IsRow, IsDeferred bool
	Events                      []string
}

// scopeSource names its trigger, so that no other trigger has the same function.
const scopeSource = `
-- @identity@
DECLARE
    tenant_key text;
BEGIN
    @statements@
    IF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    RETURN NEW;
END`

const (
	closeScopeSQL = `PERFORM cellshift.close_trigger_scope();`
	// resetScopeSQL follows a statement, because a BEFORE trigger that skips its row also skips the closing trigger.
	resetScopeSQL = `PERFORM cellshift.open_trigger_scope(NULL);`
	// The lock of deletions must precede that of an exemption, for which a cutover's barrier waits.
	openGlobalScopeSQL = `PERFORM pg_advisory_xact_lock_shared(cellshift.get_global_deletion_lock()),
        cellshift.open_trigger_scope(CASE WHEN TG_WHEN = 'BEFORE' AND TG_LEVEL = 'ROW' THEN 'tentative' ELSE 'global' END), cellshift.save_local_scans();`
	closeGlobalScopeSQL = closeScopeSQL + ` PERFORM cellshift.check_local_scans(coalesce(pg_partition_root(TG_RELID), TG_RELID));`
	openOwnedScopeSQL   = `IF TG_LEVEL = 'ROW' AND cellshift.has_fenced_rows() THEN
        BEGIN
            tenant_key := CASE TG_OP WHEN 'INSERT' THEN @new_tenant@ ELSE @old_tenant@ END;
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
            tenant_key := NULL;
        END;
    END IF;
    PERFORM cellshift.open_trigger_scope(coalesce('tenant ' || tenant_key,
        CASE WHEN cellshift.is_global_replicator() AND (TG_WHEN = 'BEFORE' OR TG_LEVEL = 'STATEMENT') THEN 'any' ELSE 'changed' END));`
	// isDeletingSQL is true from a transaction's first deletion of a referenced global row, or from the first of its triggers.
	isDeletingSQL = `(pg_catalog.current_setting('cellshift.deletes_global_rows', true) = 'on' OR ` + hasScopesSQL + `)`
	hasScopesSQL  = `pg_catalog.current_setting('cellshift.trigger_scopes', true) <> ''`
)

// listScopeTriggers returns what table needs on every cell. A trigger of any other table or event has no scope, and cannot write a fenced copy.
func (application applicationTriggers) listScopeTriggers(table *tenancy.Table) (triggers []trigger) {
	for _, group := range application.groups {
		var openSQL string
		closeSQL := closeScopeSQL
		switch {
		case group.OID != table.OID:
			continue
		case table.Kind == tenancy.KindOwned:
			openSQL = pg.FormatSQL(openOwnedScopeSQL, pg.Operands{"old_tenant": formatTenant(table, "OLD"), "new_tenant": formatTenant(table, "NEW")})
		case table.Kind == tenancy.KindGlobal && len(listReferrers(table)) > 0 && slices.Contains(group.Events, "DELETE"):
			openSQL, closeSQL, group.Events = openGlobalScopeSQL, closeGlobalScopeSQL, []string{"DELETE"}
		default:
			continue
		}
		triggers = append(triggers, group.newTrigger(table, openingTriggerPrefix, openSQL), group.newTrigger(table, application.getClosingPrefix(), closeSQL))
		if group.IsBefore && group.IsRow {
			triggers = append(triggers, triggerGroup{Events: group.Events}.newTrigger(table, application.getClosingPrefix()+"reset_", resetScopeSQL))
		}
	}
	return triggers
}

// newTrigger returns a trigger that runs statements whenever the group fires.
func (group triggerGroup) newTrigger(table *tenancy.Table, namePrefix, statements string) trigger {
	timing, level := "AFTER", "STATEMENT"
	if group.IsBefore {
		timing = "BEFORE"
	}
	if group.IsRow {
		level = "ROW"
	}
	name, events := formatTriggerName(namePrefix+strings.ToLower(timing+"_"+level), table), timing+" "+strings.Join(group.Events, " OR ")
	if group.IsDeferred {
		name += deferredTriggerSuffix
	}
	if table.Kind == tenancy.KindOwned {
		level += " WHEN " + isDeletingSQL
	}
	return trigger{name, events, level, pg.FormatSQL(scopeSource, pg.Operands{"identity": name + " " + events, "statements": statements})}
}

// formatTenant returns the tenant of the row called alias, also if that is an imported row whose parent has not arrived.
func formatTenant(table *tenancy.Table, alias string) string {
	return fmt.Sprintf("coalesce(%s, %s)", table.GetOwnerExpression(alias), table.GetClaimantExpression(alias))
}

func isScopeTrigger(name string) bool {
	return strings.HasPrefix(name, openingTriggerPrefix) || strings.Contains(name, closingTriggerPrefix)
}
