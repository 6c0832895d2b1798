package local

import "github.com/cellshift/cellshift/internal/domain"

// GetUnguardedDSN is GetAppDSN for a session that uses tenants' tables without naming a tenant, also if the ordinary role is guarded.
func (c *Cluster) GetUnguardedDSN(cellNumber int) domain.DSN {
	return c.GetAppDSN(cellNumber) + "&options=-c%20role%3Dnone%20-c%20cellshift.without_tenant%3Don"
}
