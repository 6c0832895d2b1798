package routes

import (
	"strings"
	"unique"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
)

// compactRoute is the route of a tenant that is not moving, and that nothing has asked for or changed. It takes an eighth of the memory of a Tenant.
type compactRoute struct {
	cell                unique.Handle[string]
	epoch, minimumEpoch domain.Epoch
}

// newCompactRoute returns false if route has more than a compactRoute can hold.
func newCompactRoute(route *cellshiftv1.Route) (compactRoute, bool) {
	isMoving := route.GetBuffering() || route.GetNextCell() != "" || route.GetLoginCheck() != "" || route.GetChangesIds() ||
		route.GetLongTransactionHold() != nil || route.GetCacheWarming() != nil
	return compactRoute{cell: unique.Make(route.GetCell()), epoch: domain.Epoch(route.GetEpoch()), minimumEpoch: domain.Epoch(route.GetMinimumEpoch())}, !isMoving
}

func (r compactRoute) expandRoute() Route {
	return Route{Cell: domain.CellName(r.cell.Value()), Epoch: r.epoch, minimumEpoch: r.minimumEpoch}
}

// tenantTable has each tenant in one of its maps.
type tenantTable struct {
	used   map[domain.TenantKey]*Tenant
	unused map[domain.TenantKey]compactRoute
}

// storeUnused returns false if route needs a Tenant.
func (t *tenantTable) storeUnused(route *cellshiftv1.Route) bool {
	key := domain.TenantKey(route.GetTenant())
	compact, isCompact := newCompactRoute(route)
	if previous, exists := t.unused[key]; !isCompact || exists && previous != compact || t.used[key] != nil {
		return false
	}
	t.unused[key] = compact
	return true
}

// useTenant returns nil for an unknown key, which it does not retain.
func (t *tenantTable) useTenant(key domain.TenantKey) *Tenant {
	compact, isUnused := t.unused[key]
	if !isUnused {
		return t.used[key]
	}
	tenant := &Tenant{Key: domain.TenantKey(strings.Clone(string(key)))}
	tenant.replaceRoute(new(compact.expandRoute()))
	delete(t.unused, key)
	t.used[tenant.Key] = tenant
	return tenant
}

func (t *tenantTable) filterTenants(isMatch func(*Route) bool) (tenants []*Tenant) {
	var route Route
	for key, compact := range t.unused {
		if route = compact.expandRoute(); isMatch(&route) {
			t.useTenant(key)
		}
	}
	for _, tenant := range t.used {
		if isMatch(tenant.GetRoute()) {
			tenants = append(tenants, tenant)
		}
	}
	return tenants
}
