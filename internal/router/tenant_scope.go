package router

import (
	"strings"

	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// tenantScope follows the value of the tenant's setting through the statements that undo an assignment.
type tenantScope struct {
	// namedTenant is the value that a direct connection would have. A statement that accesses data runs only as that tenant.
	namedTenant *routes.Tenant
	// committedTenant is the session's after the last COMMIT that has been translated, which need not have run yet.
	committedTenant *routes.Tenant
	lastSavepoint   *savepoint
	// isPendingTenantInvalid means that an error has followed the last end of a transaction, so that pendingTenant takes no effect.
	isPendingTenantInvalid bool
}

// savepoint is immutable, because a retry restores an earlier copy of the transaction.
type savepoint struct {
	name                       string
	namedTenant, pendingTenant *routes.Tenant
	previous                   *savepoint
}

// trackTenant applies what a statement that is about to run does to earlier assignments of the tenant.
// isFailed means that the transaction has failed before the statement.
func (s *tenantSelector) trackTenant(info *sqlscan.Statement, sql string, isFailed bool) {
	switch t := &s.transaction; {
	case info.Flags.Has(sqlscan.FlagDefault) && info.Kind != sqlscan.KindSetTenant:
		t.namedTenant, t.pendingTenant = s.startupTenant, s.startupTenant
		if isDiscardAll(info) {
			s.expectCommit()
		}
	case info.Kind == sqlscan.KindCommit && !isFailed:
		s.expectCommit()
	case info.Kind == sqlscan.KindCommit || info.Kind == sqlscan.KindRollback:
		t.namedTenant, t.pendingTenant = t.committedTenant, t.committedTenant
	case info.Kind == sqlscan.KindSetup:
		t.applySavepointCommand(sqlscan.ParseSavepoint(sql))
	}
}

// isDiscardAll reports whether info is DISCARD ALL, which commits at once, also in a pipeline.
func isDiscardAll(info *sqlscan.Statement) bool {
	return info.Kind == sqlscan.KindSession && info.Flags.Has(sqlscan.FlagDefault)
}

func (s *tenantSelector) expectCommit() {
	t := &s.transaction
	t.namedTenant, t.committedTenant = t.pendingTenant, t.pendingTenant
	s.requestAttempt.committingTenants = append(s.requestAttempt.committingTenants, t.pendingTenant)
}

// recordCommit handles the completion of a COMMIT, after which no rollback undoes an earlier assignment.
func (r responseReader) recordCommit() {
	r.transaction.isAborted, r.transaction.isPendingTenantInvalid = false, false
	r.transaction.guard.recordCommit()
	if tenants := r.requestAttempt.committingTenants; len(tenants) > 0 {
		r.transaction.previousTenant, r.requestAttempt.committingTenants = tenants[0], tenants[1:]
	}
}

func (t *transaction) applySavepointCommand(command sqlscan.SavepointCommand, name string) {
	if command == sqlscan.SavepointNone {
		return
	}
	if command == sqlscan.SavepointCreate {
		t.lastSavepoint = &savepoint{name: strings.Clone(name), namedTenant: t.namedTenant, pendingTenant: t.pendingTenant, previous: t.lastSavepoint}
		return
	}
	found := t.lastSavepoint
	for found != nil && found.name != name {
		found = found.previous
	}
	switch {
	case found == nil:
		// The server reports the error.
	case command == sqlscan.SavepointRelease:
		t.lastSavepoint = found.previous
	default:
		t.lastSavepoint, t.namedTenant, t.pendingTenant = found, found.namedTenant, found.pendingTenant
	}
}

// forgetSessionTenant keeps a client that ignores a failed change from continuing as the previous tenant.
func (t *transaction) forgetSessionTenant() {
	t.pendingTenant, t.previousTenant, t.committedTenant, t.lastSavepoint = nil, nil, nil, nil
}

// enterNamedTenant moves the transaction to the tenant that a rollback or reset has restored, or fails the statement.
func (s *tenantSelector) enterNamedTenant(info *sqlscan.Statement, isLate bool) error {
	t := &s.transaction
	if t.namedTenant == t.tenant || !info.Kind.AccessesData() && info.Kind != sqlscan.KindLock {
		return nil
	}
	return s.changeTenant(tenantChange{tenant: t.namedTenant, isLocal: true, isLate: isLate})
}
