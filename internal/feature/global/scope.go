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
	// These two enclose PostgreSQL's triggers for foreign keys, whose names start with RI_ConstraintTrigger.
	beforeActionsTriggerPrefix = "RI_Cellshift_global_"
	afterActionsTriggerPrefix  = "RI_cellshift_global_"
	// accessTriggerInfix follows the prefix on a global table. cellshift.check_unobserved_triggers counts these names.
	accessTriggerInfix = "access_"
)

// applicationTriggersSQL selects the events of the application's triggers for each table, timing and level.
const applicationTriggersSQL = `
	WITH application AS (
		SELECT coalesce(pg_partition_root(tgrelid), tgrelid)::oid AS root, tgname, tgtype, tginitdeferred FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
		WHERE NOT tgisinternal AND tgparentid = 0 AND pronamespace <> ALL ('{pg_catalog, cellshift}'::regnamespace[]))
	SELECT (SELECT json_agg(groups) FROM (
			SELECT root::bigint AS oid, tgtype & 2 <> 0 AS isBefore, tgtype & 1 <> 0 AS isRow, tginitdeferred AS isDeferred,
				array_agg(DISTINCT event ORDER BY event) AS events,
				bool_or(event = 'DELETE' AND tgname < 'RI_Con') AS precedesActions, bool_or(event = 'DELETE' AND tgname > 'RI_Con') AS followsActions
			FROM application JOIN (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) AS events(mask, event) ON tgtype & mask <> 0
			GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4) groups),
		getdatabaseencoding() = 'UTF8' AND EXISTS (SELECT FROM application WHERE tgname >= '~')`

// applicationTriggers has the result of applicationTriggersSQL.
type applicationTriggers struct {
	groups []triggerGroup
	// hasUnicodeName is true if a trigger's name can follow closingTriggerPrefix, and the database has a later character.
	hasUnicodeName bool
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
	// PrecedesActions and FollowsActions tell whether a DELETE trigger's name sorts before, and after, those of the foreign keys.
	PrecedesActions, FollowsActions bool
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
	resetScopeSQL       = `PERFORM cellshift.open_trigger_scope(NULL);`
	openGlobalScopeSQL  = `PERFORM cellshift.open_trigger_scope(cellshift.format_global_scope(TG_RELID));`
	closeGlobalScopeSQL = `PERFORM cellshift.check_global_scope(TG_RELID); ` + closeScopeSQL
	openOwnedScopeSQL   = `IF TG_LEVEL = 'ROW' AND cellshift.has_fenced_rows() THEN
        BEGIN
            tenant_key := CASE TG_OP WHEN 'INSERT' THEN @new_tenant@ ELSE @old_tenant@ END;
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
            tenant_key := NULL;
        END;
    END IF;
    PERFORM cellshift.open_trigger_scope(coalesce(CASE TG_LEVEL WHEN 'ROW' THEN 'tenant ' || tenant_key ELSE cellshift.get_writer_scope() END, 'none'));`
	// isDeletingSQL is true from a transaction's first deletion of a referenced global row.
	isDeletingSQL = `(pg_catalog.current_setting('cellshift.deletes_global_rows', true) = 'on')`
)

// listScopeTriggers returns what table needs on every cell. A trigger of any other table or event has no scope, and cannot write a fenced copy.
func (application applicationTriggers) listScopeTriggers(table *tenancy.Table) (triggers []trigger) {
	for _, group := range application.groups {
		switch {
		case group.OID != table.OID:
			continue
		case table.Kind == tenancy.KindOwned:
			openSQL := pg.FormatSQL(openOwnedScopeSQL, pg.Operands{"old_tenant": formatTenant(table, "OLD"), "new_tenant": formatTenant(table, "NEW")})
			triggers = append(triggers, group.newTrigger(table, openingTriggerPrefix, openSQL), group.newTrigger(table, application.getClosingPrefix(), closeScopeSQL))
		case table.Kind == tenancy.KindGlobal && len(listReferrers(table)) > 0 && slices.Contains(group.Events, "DELETE") && !group.IsDeferred:
			group.Events = []string{"DELETE"}
			triggers = append(triggers, group.listAccessTriggers(table, application.getClosingPrefix())...)
		default:
			continue
		}
		if group.IsBefore && group.IsRow {
			triggers = append(triggers, triggerGroup{Events: group.Events}.newTrigger(table, application.getClosingPrefix()+"reset_", resetScopeSQL))
		}
	}
	return triggers
}

// listAccessTriggers encloses the application's triggers of a global table, but not the referential actions that fire among them, which do use tenants' tables.
func (group triggerGroup) listAccessTriggers(table *tenancy.Table, closingPrefix string) (triggers []trigger) {
	addPair := func(openingPrefix, closingPrefix string) {
		triggers = append(triggers, group.newTrigger(table, openingPrefix+accessTriggerInfix, openGlobalScopeSQL), group.newTrigger(table, closingPrefix+accessTriggerInfix, closeGlobalScopeSQL))
	}
	if group.IsBefore || !group.IsRow {
		addPair(openingTriggerPrefix, closingPrefix)
		return triggers
	}
	if group.PrecedesActions {
		addPair(openingTriggerPrefix, beforeActionsTriggerPrefix)
	}
	if group.FollowsActions {
		addPair(afterActionsTriggerPrefix, closingPrefix)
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

// getVolatility makes the function that opens a tenant's scope STABLE. It then has the snapshot of the statement that fires it,
// which for an AFTER trigger of a cascade is the outermost deletion. That snapshot still shows the row's deleted parents.
func (expected trigger) getVolatility(table *tenancy.Table) string {
	if table.Kind == tenancy.KindOwned && strings.HasPrefix(expected.name, openingTriggerPrefix) {
		return "STABLE"
	}
	return "VOLATILE"
}

// formatTenant returns the tenant of the row called alias, also if that is an imported row whose parent has not arrived.
func formatTenant(table *tenancy.Table, alias string) string {
	return fmt.Sprintf("coalesce(%s, %s)", table.GetOwnerExpression(alias), table.GetClaimantExpression(alias))
}

func isScopeTrigger(name string) bool {
	return strings.HasPrefix(name, openingTriggerPrefix) || strings.Contains(name, closingTriggerPrefix) ||
		strings.HasPrefix(name, beforeActionsTriggerPrefix) || strings.HasPrefix(name, afterActionsTriggerPrefix)
}
