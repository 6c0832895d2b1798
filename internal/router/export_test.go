package router

import "github.com/cellshift/cellshift/internal/domain"

// GetRouteEpoch returns the epoch in the router's route of a tenant that it has received.
func (r *Router) GetRouteEpoch(key domain.TenantKey) domain.Epoch {
	return r.routes.GetTenant(key).GetRoute().Epoch
}
