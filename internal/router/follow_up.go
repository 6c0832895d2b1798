package router

import (
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// restoreTenantSQL repeats the assignments of the guard.
	restoreTenantSQL = "SELECT pg_catalog.set_config('cellshift.checked_tenant', pg_catalog.set_config('" + sqlscan.TenantSetting + "', @key@, true), true)"
	// checkTenantSQL fails if the setting names another tenant than the router knows. Plain SQL has no RAISE, so a cast does.
	checkTenantSQL = `SELECT (CASE WHEN pg_catalog.current_setting('` + sqlscan.TenantSetting + `', true) OPERATOR(pg_catalog.<>) ALL (ARRAY['', @key@@other_spellings@])
		THEN 'Cellshift: a statement has assigned the tenant under a computed name' ELSE '0' END)::pg_catalog.int4`
	checkOwnerSQL       = "SELECT cellshift.check_owner(@key@)"
	checkGlobalReadsSQL = "SELECT cellshift.check_global_reads()"
	// cachedGlobalReadCheckSQL is empty once planned, unless the cell's generation has changed, which precedes every seal. The domain makes that plan current.
	cachedGlobalReadCheckSQL = checkGlobalReadsSQL + " WHERE CASE WHEN @is_current THEN false ELSE $1::cellshift.checked_generation IS NOT NULL END"
)

// followUp is a statement of the router that runs directly after one of the client, in the same transaction.
type followUp struct {
	sql    string
	source origin
	// isCheck means that the statement is useless once the transaction has ended.
	isCheck bool
}

// listFollowUps returns the statements that correct or check the settings, or check the reads, after info. recordProgress must have seen info.
func (tr *translator) listFollowUps(info *sqlscan.Statement, sql string) (followUps []followUp) {
	for _, assignment := range tr.settings.formatStartupAssignments(tr.group, info, sql) {
		followUps = append(followUps, followUp{assignment, originRouter, false})
	}
	if tr.needsGlobalReadCheck(info) && !info.IsChannelCommand(sql) {
		followUps = append(followUps, followUp{checkGlobalReadsSQL, originRouter, true})
	}
	if tr.needsSequencePositionCheck(info) || tr.needsLockCheck(info) && !info.IsChannelCommand(sql) {
		followUps = append(followUps, followUp{tr.transaction.formatTenantSQL(checkOwnerSQL), originRouter, true})
	}
	if isPossible, isNamed := tr.guard.findHiddenRoleReset(info, sql); isPossible {
		tr.transaction.mayResetRole = tr.transaction.mayResetRole || isNamed
		// A statement that commits by itself has the restricted role for the session, so the check also works after its commit.
		followUps = append(followUps, followUp{checkRestrictionSQL, originRestrictionCheck, false})
	}
	tr.requestAttempt.hasDataStatement = tr.requestAttempt.hasDataStatement || info.Kind.AccessesData()
	switch t := &tr.transaction; {
	case info.Kind == sqlscan.KindSetup && info.Flags.Has(sqlscan.FlagDefault) && t.hasSnapshot() && t.tenant != nil:
		// No guard precedes the deferred triggers and held cursors of the statements before RESET ALL.
		return append(followUps, followUp{t.formatTenantSQL(restoreTenantSQL), originRouter, true})
	case !t.isStandalone && tr.mayComputeTenantSetting(info, sql):
		return append(followUps, followUp{t.formatTenantSQL(checkTenantSQL), originTenantCheck, true})
	default:
		return followUps
	}
}

// mayComputeTenantSetting reports whether info can assign a setting under a computed name. checkCalls must have seen info.
func (tr *translator) mayComputeTenantSetting(info *sqlscan.Statement, sql string) bool {
	return tr.transaction.effects.Has(sqlscan.FlagComputesSettingName) && info.Kind.AccessesData() &&
		(info.Flags | findCallEffects(tr.group, info, tr.settings.maskText(sql), tr.settings.parameters.HasBackslashEscapes).Flags).Has(sqlscan.FlagComputesSettingName)
}

// needsGlobalReadCheck reports whether info can read a global table. Any statement can take its snapshot after a seal that follows its guard, as after a wait for a lock.
func (tr *translator) needsGlobalReadCheck(info *sqlscan.Statement) bool {
	t := &tr.transaction
	return t.tenant != nil && !t.isStandalone && info.Kind.AccessesData() && info.Kind != sqlscan.KindCopyIn && tr.group.Catalog.HasGlobalTables()
}

// needsSequencePositionCheck reports whether info can see a sequence that a seal after the guard has exhausted.
func (tr *translator) needsSequencePositionCheck(info *sqlscan.Statement) bool {
	return tr.transaction.effects.Has(sqlscan.FlagReadsSequencePosition) && tr.canCheckOwnerAfter(info)
}

// needsLockCheck reports whether info can be granted a session-level advisory lock. After a seal, that lock excludes no client of the new owner.
func (tr *translator) needsLockCheck(info *sqlscan.Statement) bool {
	return tr.transaction.effects.Has(sqlscan.FlagTakesSessionLock) && tr.canCheckOwnerAfter(info)
}

// canCheckOwnerAfter is false on a standby, whose results are always checked.
func (tr *translator) canCheckOwnerAfter(info *sqlscan.Statement) bool {
	t := &tr.transaction
	return t.tenant != nil && tr.standby == nil && !t.isStandalone && info.Kind.AccessesData() && info.Kind != sqlscan.KindCopyIn
}

func (tr *translator) sendFollowUps(followUps []followUp) {
	for _, next := range followUps {
		if next.sql != checkGlobalReadsSQL || !tr.guard.trySendCachedGlobalReadCheck() {
			tr.sendInternal(pool.NewInternalStatement(next.sql), noArguments, next.source)
		}
	}
}

// trySendCachedGlobalReadCheck does nothing unless the transaction's admission rests on a generation.
func (g readGuard) trySendCachedGlobalReadCheck() bool {
	form := guardForm{kind: g.findCachedOwnership().Kind, sql: cachedGlobalReadCheckSQL}
	if !form.testsGeneration() {
		return false
	}
	var anyGeneration [8]byte
	g.guardArguments = wire.AppendBinaryArguments(g.guardArguments[:0], anyGeneration[:])
	g.sendInternal(g.prepareGuard(form), g.guardArguments, originRouter)
	return true
}

// formatTenantSQL gives template the tenant's key, which is empty without a tenant, and tenantSpellings, each after a comma.
func (t *transaction) formatTenantSQL(template string) string {
	key := ""
	if t.tenant != nil {
		key = string(t.tenant.Key)
	}
	var otherSpellings strings.Builder
	for _, spelling := range t.tenantSpellings {
		otherSpellings.WriteString(", " + pool.EncodeText(spelling))
	}
	return pg.FormatSQL(template, pg.Operands{"key": pool.EncodeText(key), "other_spellings": otherSpellings.String()})
}

func newComputedTenantError() *pgconn.PgError {
	return addHint(newError(pgerrcode.FeatureNotSupported, "the statement has assigned %s under a computed name, which the router cannot follow", sqlscan.TenantSetting),
		"Name the tenant in an earlier statement, with SET or with set_config and a constant name.")
}
