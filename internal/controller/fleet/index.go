package fleet

import (
	"maps"
	"slices"
	"sync"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

// TenantIndex holds the subsets of the mirrored tenants that loops read, so that none of them scans every tenant.
type TenantIndex struct {
	// claimed is notified when a tenant gets a route.
	claimed authority.Signal

	mutex sync.Mutex
	// claims lists the tenants in the order in which they got a route or a reserved key. It only grows.
	claims                                       []domain.TenantKey
	withJob, queued, duplicate, pending, deleted map[domain.TenantKey]authority.Tenant
	withOldCopy, moved                           map[domain.TenantKey]authority.Tenant
	countByCell                                  map[string]int64
}

func newTenantIndex(store *authority.Store) *TenantIndex {
	index := &TenantIndex{
		withJob: map[domain.TenantKey]authority.Tenant{}, queued: map[domain.TenantKey]authority.Tenant{},
		duplicate: map[domain.TenantKey]authority.Tenant{}, pending: map[domain.TenantKey]authority.Tenant{}, countByCell: map[string]int64{},
		deleted: map[domain.TenantKey]authority.Tenant{}, withOldCopy: map[domain.TenantKey]authority.Tenant{}, moved: map[domain.TenantKey]authority.Tenant{},
	}
	store.Tenants.Observe(index.applyChanges)
	return index
}

func (i *TenantIndex) applyChanges(changes []authority.Change[*authorityv1.Tenant]) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, change := range changes {
		tenant := authority.Tenant{Key: domain.TenantKey(change.Key), Tenant: change.Current.Value}
		previous := authority.Tenant{Key: tenant.Key, Tenant: change.Previous.Value}
		i.countByCell[previous.GetRoutedCell()]--
		i.countByCell[tenant.GetRoutedCell()]++
		if previous.GetCell() == "" && tenant.GetCell() != "" || !previous.IsKeyReserved() && tenant.IsKeyReserved() {
			i.claims = append(i.claims, tenant.Key)
			i.claimed.Notify()
		}
		setMembership(i.withJob, tenant, tenant.GetJob() != nil)
		setMembership(i.queued, tenant, tenant.GetMove().GetPhase() == cellshiftv1.Phase_PHASE_QUEUED)
		setMembership(i.pending, tenant, tenant.GetIsClaimPending())
		setMembership(i.withOldCopy, tenant, len(tenant.GetRetainedCells()) > 0)
		setMembership(i.moved, tenant, tenant.GetEpoch() > 1 && tenant.GetRoutedCell() != "")
		setMembership(i.deleted, tenant, tenant.GetIsDeleted())
		setMembership(i.duplicate, tenant, len(tenant.GetDuplicateCells()) > 0)
	}
}

func setMembership(set map[domain.TenantKey]authority.Tenant, tenant authority.Tenant, isMember bool) {
	if isMember {
		set[tenant.Key] = tenant
	} else {
		delete(set, tenant.Key)
	}
}

func (i *TenantIndex) listTenants(set map[domain.TenantKey]authority.Tenant) []authority.Tenant {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Collect(maps.Values(set))
}

func (i *TenantIndex) listClaims() []domain.TenantKey {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.claims
}

// ListTenantsWithJob returns the mirrored tenants that have a job, in no order.
func (i *TenantIndex) ListTenantsWithJob() []authority.Tenant {
	return i.listTenants(i.withJob)
}

// ListQueuedTenants returns the mirrored tenants whose move is queued, in no order.
func (i *TenantIndex) ListQueuedTenants() []authority.Tenant {
	return i.listTenants(i.queued)
}

// ListDuplicateTenants returns the mirrored tenants whose key was found on two cells, in no order.
func (i *TenantIndex) ListDuplicateTenants() []authority.Tenant {
	return i.listTenants(i.duplicate)
}

// ListTenantsWithOldCopy returns the mirrored tenants of which a previous owner holds a copy, in no order.
func (i *TenantIndex) ListTenantsWithOldCopy() []authority.Tenant {
	return i.listTenants(i.withOldCopy)
}

// CountTenants returns the number of tenants that a cell owns.
func (i *TenantIndex) CountTenants(name string) int64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.countByCell[name]
}
