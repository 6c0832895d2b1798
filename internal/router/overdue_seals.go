package router

import (
	"context"

	"github.com/cellshift/cellshift/internal/pg"
)

// endOverdueSeals ends, until ctx ends, the attempts that were open when the controllers fell silent. Their tenants can have only direct
// clients, whose refusals no router sees. One user at a time tries, which leaves the router's connections to its clients.
func (r *Router) endOverdueSeals(ctx context.Context) {
	for passIndex := 0; pg.Sleep(ctx, tieBreakDelay) == nil; passIndex++ {
		if r.routes.IsCurrent() {
			continue
		}
		for _, tenant := range r.routes.ListBufferingTenants() {
			if users := r.config.Users.ListUsers(); len(users) > 0 {
				r.pools.BreakTieAs(tenant, users[passIndex%len(users)])
			}
		}
	}
}
