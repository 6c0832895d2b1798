package pool

import (
	"strings"

	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// tenantSettings hold the key of the transaction's tenant.
var tenantSettings = []string{sqlscan.TenantSetting, "cellshift.checked_tenant"}

// RecordTenantAssignment notes that the client has assigned the tenant's setting for the session. Every guard overrides that value.
func (b *Backend) RecordTenantAssignment() { b.hasTenantAssignment = true }

// ResetTenantAssignment removes that value from an idle backend, before a transaction that can lack a guard.
func (b *Backend) ResetTenantAssignment() error {
	if !b.hasTenantAssignment {
		return nil
	}
	_, err := b.Query("SET LOCAL statement_timeout = 0; RESET " + strings.Join(tenantSettings, "; RESET "))
	b.hasTenantAssignment = err != nil
	return err
}
