package router

import (
	"strconv"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// needsRestriction reports whether the transaction must run in its login's restricted role, as it would on a direct connection.
// A backend has the login's own role, so a tenant's request needs no statement for this.
func (g readGuard) needsRestriction() bool {
	return g.transaction.tenant == nil && g.backend.RestrictedRole != "" && g.settings.startup.Values["role"] == ""
}

// formatRestriction returns the statement that assigns the restricted role, unless the client has run SET ROLE or cellshift.check_owner.
func (g readGuard) formatRestriction(isLocal bool) string {
	return "SELECT pg_catalog.set_config('role', " + pool.EncodeText(g.backend.RestrictedRole) + ", " + strconv.FormatBool(isLocal) + ")" +
		" WHERE pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) 'none'" +
		" AND pg_catalog.concat(pg_catalog.current_setting('cellshift.checked_tenant', true)) OPERATOR(pg_catalog.=) ''"
}

// sendRestriction takes the place of a tenant's guard. A statement that can end transactions needs the role for the session.
func (g readGuard) sendRestriction(info *sqlscan.Statement, isIrreversible bool) error {
	t, canCommit := &g.transaction, isIrreversible && info.Kind == sqlscan.KindStandalone
	if g.requestAttempt.isGuarded && !canCommit {
		return nil
	}
	g.sendRoleAssignment(!canCommit)
	if !canCommit || !t.startsTransaction() {
		return nil
	}
	g.sendSync()
	return g.receiveResponses()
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
