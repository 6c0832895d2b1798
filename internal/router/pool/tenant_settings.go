package pool

import (
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// tenantSettings hold the key of the transaction's tenant.
var tenantSettings = []string{sqlscan.TenantSetting, "cellshift.checked_tenant"}

// tenantAssignment describes the session-level values of tenantSettings. The zero value means that they have none.
type tenantAssignment struct {
	exists bool
	// tenant is empty unless both settings certainly have this value. It is empty while a transaction is open.
	tenant domain.TenantKey
}

// RecordTenantAssignment notes that a transaction has ended that has assigned a tenant's setting for the session.
// tenant is empty if the values are unknown. The guard of any other tenant overrides them.
func (s *sessionState) RecordTenantAssignment(tenant domain.TenantKey) {
	s.tenantAssignment = tenantAssignment{exists: true, tenant: tenant}
}

// TakeSessionTenant returns the last argument of RecordTenantAssignment, and makes it unknown. exists is false if the next statement will see no value.
func (s *sessionState) TakeSessionTenant() (tenant domain.TenantKey, exists bool) {
	taken := s.tenantAssignment
	s.tenantAssignment.tenant = ""
	if s.needsHandOver {
		return "", false
	}
	return taken.tenant, taken.exists
}

// ResetTenantAssignment removes the values from an idle backend, before a transaction that can lack a guard.
func (s *sessionState) ResetTenantAssignment() error {
	if !s.tenantAssignment.exists {
		return nil
	}
	_, err := s.Query("SET LOCAL statement_timeout = 0; RESET " + strings.Join(tenantSettings, "; RESET "))
	s.tenantAssignment = tenantAssignment{exists: err != nil}
	return err
}
