package router

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// isUnrestrictedSQL is true if the session has the login's own role, and has not called cellshift.check_owner.
	isUnrestrictedSQL = "pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) 'none'" +
		" AND pg_catalog.concat(pg_catalog.current_setting('cellshift.checked_tenant', true)) OPERATOR(pg_catalog.=) ''"
	// checkRestrictionSQL fails if code has undone the restriction. Plain SQL has no RAISE, so a cast does.
	checkRestrictionSQL = "SELECT (CASE WHEN " + isUnrestrictedSQL + " THEN 'Cellshift: a statement has reset the restricted role' ELSE '0' END)::pg_catalog.int4"
)

// tableUsePattern matches each statement or code block that can read or write a table without calling a function.
var tableUsePattern = regexp.MustCompile(`(?i)\b(from|table|insert|update|merge|truncate|copy|execute)\b`)

// runDeferredTriggersStatement is a block, because the server warns of SET CONSTRAINTS in an implicit transaction.
var runDeferredTriggersStatement = pool.NewInternalStatement("DO 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END'")

var roleSettingPattern = regexp.MustCompile(`(?i)\b(role|session.authorization)\b`)

// needsRestriction reports whether the transaction must run in its login's restricted role, as it would on a direct connection.
// A backend has the login's own role, so a tenant's request needs no statement for this.
func (g readGuard) needsRestriction() bool {
	return g.transaction.tenant == nil && g.backend.RestrictedRole != "" && g.settings.startup.Values["role"] == ""
}

// formatRestriction returns the statement that assigns the restricted role, unless the client has run SET ROLE or cellshift.check_owner.
func (g readGuard) formatRestriction(isLocal bool) string {
	return "SELECT pg_catalog.set_config('role', " + pool.EncodeText(g.backend.RestrictedRole) + ", " + strconv.FormatBool(isLocal) + ") WHERE " + isUnrestrictedSQL
}

// sendRestriction takes the place of a tenant's guard. A statement that can end transactions needs the role for the session.
func (g readGuard) sendRestriction(info *sqlscan.Statement, isIrreversible bool) error {
	t, canCommit := &g.transaction, isIrreversible && info.Kind == sqlscan.KindStandalone
	if g.requestAttempt.isGuarded && !canCommit {
		return nil
	}
	if canCommit && !t.startsTransaction() && !t.guard.hasCommittedRestriction && g.allowsPipelinedTransactionControl() {
		// The assignment could only commit together with the earlier statements of the pipeline.
		failure := newError(pgerrcode.FeatureNotSupported, "without a tenant, a guarded role's statement that can end transactions must be the first of its pipeline")
		return g.failStatement(addHint(failure, "Send it in a request of its own, or inside BEGIN and COMMIT if it does not end transactions."))
	}
	g.sendRoleAssignment(!canCommit)
	if !canCommit || !t.startsTransaction() {
		return nil
	}
	g.sendSync()
	err := g.receiveResponses()
	t.guard.hasCommittedRestriction = err == nil
	return err
}

// allowsPipelinedTransactionControl reports whether the server lets a routine end a transaction that an earlier statement of its pipeline has begun.
func (g readGuard) allowsPipelinedTransactionControl() bool {
	const firstRefusingVersion = 18
	var majorVersion int
	_, err := fmt.Sscanf(g.backend.Parameters.Values["server_version"], "%d", &majorVersion)
	return err != nil || majorVersion < firstRefusingVersion
}

// checkRoleReset fails a restricted statement that can use a table after a reset of the role, which leads to the backend's own role.
// effects are those of findCallEffects. The router does not know which statements reach a trigger or a view, so checkRestrictionSQL finds their resets.
func (g readGuard) checkRoleReset(info *sqlscan.Statement, sql string, effects cellcode.CallEffects) error {
	if !slices.ContainsFunc(effects.ResetSettings, isRoleSetting) || !g.needsRestriction() {
		return nil
	}
	catalog, hasOwnReset := &g.group.Catalog, slices.ContainsFunc(info.ResetSettings, isRoleSetting)
	callsUnrestrictedCode := slices.ContainsFunc(sqlscan.ListCalledFunctions(sql, g.settings.parameters.HasBackslashEscapes), func(name string) bool {
		return hasOwnReset && catalog.HasFunction(name) || slices.ContainsFunc(catalog.GetCallEffects()[name].ResetSettings, isRoleSetting)
	})
	if !callsUnrestrictedCode && (!hasOwnReset || !tableUsePattern.MatchString(sql)) {
		return nil
	}
	return g.failStatement(newRoleResetError())
}

func newRoleResetError() *pgconn.PgError {
	failure := newError(pgerrcode.FeatureNotSupported, "without a tenant, a guarded role cannot run code that resets the role, because the router cannot restore the restricted role")
	return addHint(failure, "Name a tenant, or connect with options='-c role=none' to bypass the guard.")
}

// findHiddenRoleReset reports whether a restricted statement can reset the role without showing that in its text.
// isNamed means that the text of the cell's code shows the reset.
func (g readGuard) findHiddenRoleReset(info *sqlscan.Statement, sql string) (isPossible, isNamed bool) {
	if !info.Kind.AccessesData() || !g.needsRestriction() || info.IsChannelCommand(sql) || assignsRole(info, sql) || g.requestAttempt.hasLeftRestrictedRole {
		return false, false
	}
	effects := findCallEffects(g.group, info, g.settings.maskText(sql), g.settings.parameters.HasBackslashEscapes)
	isNamed = slices.ContainsFunc(effects.ResetSettings, isRoleSetting)
	return isNamed || effects.MayDefineSetting || info.Flags.Has(sqlscan.FlagRunsDynamicSQL), isNamed
}

// assignsRole reports whether sql, which accesses data, can itself change the role.
func assignsRole(info *sqlscan.Statement, sql string) bool {
	return info.Flags.Has(sqlscan.FlagLocal|sqlscan.FlagChangesSettings) && !info.Flags.Has(sqlscan.FlagRunsDynamicSQL) && roleSettingPattern.MatchString(sql)
}

// recordOwnRoleAssignment notes a statement with which the client itself can assign the role none. arguments are those of Bind, or nil.
func (g readGuard) recordOwnRoleAssignment(info *sqlscan.Statement, sql string, arguments []byte) {
	if !info.Kind.AccessesData() || !g.needsRestriction() || !assignsRole(info, sql) && !slices.ContainsFunc(listParameterSettings(info, arguments), isRoleSetting) {
		return
	}
	if slices.Contains(sqlscan.ListStrings(sql, g.settings.parameters.HasBackslashEscapes), "none") ||
		slices.ContainsFunc(listParameters(arguments), func(value []byte) bool { return string(value) == "none" }) {
		g.requestAttempt.hasLeftRestrictedRole = true
	}
}

// sendDeferredRestrictionCheck precedes the commit of a transaction with mayResetRole. It runs the deferred triggers, which no check could follow otherwise.
func (g readGuard) sendDeferredRestrictionCheck() {
	if t := &g.transaction; !t.mayResetRole || !t.hasSnapshot() || t.isFailed() || t.isSkipping || !g.needsRestriction() || !g.group.Catalog.HasRuleOrDeferrableTrigger() {
		return
	}
	g.sendInternal(pool.NewInternalStatement(g.formatRestriction(true)), noArguments, originCommitGuard)
	g.sendInternal(runDeferredTriggersStatement, noArguments, originCommitGuard)
	g.sendInternal(pool.NewInternalStatement(checkRestrictionSQL), noArguments, originDeferredRestrictionCheck)
}

func (g readGuard) sendRoleAssignment(isLocal bool) {
	g.sendInternal(pool.NewInternalStatement(g.formatRestriction(isLocal)), noArguments, originRouter)
	g.requestAttempt.isGuarded = true
	if !isLocal {
		g.backend.RecordRestriction()
	}
}

// startsTransaction reports whether the next statement is the first of its transaction on the server.
func (t *transaction) startsTransaction() bool {
	return !t.isStarted() && len(t.prelude) == 0 || t.isAfterTransactionEnd
}
