package router

import "github.com/cellshift/cellshift/internal/schema/sqlscan"

// findFreezeGuard returns the template of a guard that makes a freeze wait for a transaction that has not written yet. It yields no row, and must follow
// the transaction's guard. It is empty unless the tenant is moving, and info is a COPY FROM, writes past the fence, or can take row locks that a later request relies on.
func (e *exchange) findFreezeGuard(info *sqlscan.Statement, sql string) string {
	switch t := &e.transaction; {
	case t.isReadOnly, t.isFailed(), t.tenant == nil, t.tenant.GetRoute().NextCell == "", !info.Kind.AccessesData(), info.Kind == sqlscan.KindStandalone:
		return ""
	case info.Kind == sqlscan.KindCopyIn,
		(info.Flags | findCallEffects(e.group, info, e.settings.maskText(sql), e.settings.parameters.HasBackslashEscapes).Flags).Has(sqlscan.FlagWritesUnfenced):
		return writerGuardSQL
	case info.Kind == sqlscan.KindSelect && info.Flags.Has(sqlscan.FlagNeedsPrimary):
		return lockingReadGuardSQL
	default:
		return ""
	}
}
