package routes

// ListMovedTenants returns the tenants that a cell can show at an outdated epoch.
func (c *Cache) ListMovedTenants() []*Tenant {
	return c.filterTenants(func(route *Route) bool { return route.minimumEpoch > 1 })
}
