package pool

import (
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// sessionTenantUseCount is the number of consecutive transactions of one tenant after which the backend gets
// its key for the session. That, and the reset for another tenant, each cost a round trip.
const sessionTenantUseCount = 32

// tenantSettings hold the key of the transaction's tenant.
var tenantSettings = []string{sqlscan.TenantSetting, "cellshift.checked_tenant"}

// sessionTenant is the tenant of a backend's latest transactions, since its last hand-over.
type sessionTenant struct {
	key      domain.TenantKey
	useCount int
	// isAssigned means that tenantSettings have key at session level, so that no guard need assign them.
	isAssigned bool
}

// HasSessionTenant reports whether tenantSettings have key, unless the client's transaction has reset them.
func (b *Backend) HasSessionTenant(key domain.TenantKey) bool {
	return b.sessionTenant.isAssigned && b.sessionTenant.key == key && !b.needsHandOver
}

// PrepareSessionTenant precedes a transaction of the tenant key, which can be empty, on an idle backend
// that needs no hand-over. Afterwards the session has that tenant or none.
func (b *Backend) PrepareSessionTenant(key domain.TenantKey) error {
	current := &b.sessionTenant
	if current.key != key {
		if current.isAssigned {
			if err := b.ResetSessionTenant(); err != nil {
				return err
			}
		}
		*current = sessionTenant{key: key}
	}
	current.useCount++
	if key == "" || current.useCount != sessionTenantUseCount {
		return nil
	}
	values := map[string]string{}
	for _, name := range tenantSettings {
		values[name] = string(key)
	}
	_, err := b.Query(FormatAssignment(values, false))
	current.isAssigned = err == nil
	if IsStatementError(err) {
		// The client's statement_timeout can cancel the query. Guards then go on assigning the settings.
		return nil
	}
	return err
}

// ResetSessionTenant removes any session-level value of tenantSettings from an idle backend.
func (b *Backend) ResetSessionTenant() error {
	_, err := b.Query("SET LOCAL statement_timeout = 0; RESET " + strings.Join(tenantSettings, "; RESET "))
	if err == nil {
		b.sessionTenant = sessionTenant{}
	}
	return err
}
