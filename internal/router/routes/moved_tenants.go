package routes

// ListMovedTenants returns the tenants that a cell can show at an outdated epoch.
func (c *Cache) ListMovedTenants() []*Tenant {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var tenants []*Tenant
	for _, tenant := range c.tenants {
		if tenant.GetRoute().minimumEpoch > 1 {
			tenants = append(tenants, tenant)
		}
	}
	return tenants
}
