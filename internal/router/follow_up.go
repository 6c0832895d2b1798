package router

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

const (
	// restoreTenantSQL repeats the assignments of the guard.
	restoreTenantSQL = "SELECT pg_catalog.set_config('cellshift.checked_tenant', pg_catalog.set_config('" + sqlscan.TenantSetting + "', @key@, true), true)"
	// checkTenantSQL fails if the setting names another tenant than the router knows. Plain SQL has no RAISE, so a cast does.
	checkTenantSQL = `SELECT (CASE WHEN pg_catalog.current_setting('` + sqlscan.TenantSetting + `', true) OPERATOR(pg_catalog.<>) ALL (ARRAY['', @key@@other_spellings@])
		THEN 'Cellshift: a statement has assigned the tenant under a computed name' ELSE '0' END)::pg_catalog.int4`
	checkOwnerSQL       = "SELECT cellshift.check_owner(@key@)"
	checkGlobalReadsSQL = "SELECT cellshift.check_global_reads()"
)

// followUp is a statement of the router that runs directly after one of the client, in the same transaction.
type followUp struct {
	sql    string
	source origin
}

// listFollowUps returns the statements that correct or check the settings, or check the reads, after info. recordProgress must have seen info.
func (tr *translator) listFollowUps(info *sqlscan.Statement, sql string) (followUps []followUp) {
	for _, assignment := range tr.settings.formatStartupAssignments(tr.group, info, sql) {
		followUps = append(followUps, followUp{assignment, originRouter})
	}
	if tr.needsGlobalReadCheck(info, sql) {
		followUps = append(followUps, followUp{checkGlobalReadsSQL, originRouter})
	}
	if tr.needsSequencePositionCheck(info) {
		followUps = append(followUps, followUp{tr.transaction.formatTenantSQL(checkOwnerSQL), originRouter})
	}
	tr.round.hasDataStatement = tr.round.hasDataStatement || info.Kind.AccessesData()
	switch t := &tr.transaction; {
	case info.Kind == sqlscan.KindSetup && info.Flags.Has(sqlscan.FlagDefault) && t.hasSnapshot && t.tenant != nil:
		// No guard precedes the deferred triggers and held cursors of the statements before RESET ALL.
		return append(followUps, followUp{t.formatTenantSQL(restoreTenantSQL), originRouter})
	case t.effects.Has(sqlscan.FlagComputesSettingName) && info.Kind.AccessesData() && !t.isStandalone &&
		(info.Flags | findCallEffects(tr.group, info, tr.settings.maskText(sql), tr.settings.parameters.HasBackslashEscapes).Flags).Has(sqlscan.FlagComputesSettingName):
		return append(followUps, followUp{t.formatTenantSQL(checkTenantSQL), originTenantCheck})
	default:
		return followUps
	}
}

// needsGlobalReadCheck reports whether info can read a global table in a snapshot that does not directly follow the guard: that of a later statement, or of a function.
func (tr *translator) needsGlobalReadCheck(info *sqlscan.Statement, sql string) bool {
	if t := &tr.transaction; t.tenant == nil || t.isStandalone || !info.Kind.AccessesData() || info.Kind == sqlscan.KindCopyIn || !tr.group.Catalog.HasGlobalTables() {
		return false
	}
	return tr.round.hasDataStatement ||
		slices.ContainsFunc(sqlscan.ListCalledFunctions(tr.settings.maskText(sql), tr.settings.parameters.HasBackslashEscapes), tr.group.Catalog.HasFunction)
}

// needsSequencePositionCheck reports whether info can see a sequence that a seal after the guard has exhausted. A standby's results are always checked.
func (tr *translator) needsSequencePositionCheck(info *sqlscan.Statement) bool {
	t := &tr.transaction
	return t.effects.Has(sqlscan.FlagReadsSequencePosition) && t.tenant != nil && tr.standby == nil && !t.isStandalone && info.Kind.AccessesData() && info.Kind != sqlscan.KindCopyIn
}

func (tr *translator) sendFollowUps(followUps []followUp) {
	for _, next := range followUps {
		tr.sendInternal(pool.NewInternalStatement(next.sql), noArguments, next.source)
	}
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
