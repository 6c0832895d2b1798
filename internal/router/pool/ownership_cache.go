package pool

import (
	"bytes"
	"strconv"
	"sync"

	"github.com/cellshift/cellshift/internal/domain"
)

// maxCachedOwnershipCount bounds the tenants that one pool remembers.
const maxCachedOwnershipCount = 1 << 16

// OwnershipKind selects the test that confirms an admission.
type OwnershipKind uint8

// Kinds of admission.
const (
	// OwnershipNone requires the full check.
	OwnershipNone OwnershipKind = iota
	// OwnershipActive holds while the cell's generation is unchanged.
	OwnershipActive
	// OwnershipExporting does too. Its guards also limit the wait for a freeze, and mark the transaction as a reader of the export.
	OwnershipExporting
	// OwnershipBeforeCutover holds while the tenant's row has the state exporting.
	OwnershipBeforeCutover
)

// CachedOwnership is a result of cellshift.admit_tenant. It is valid only until its server restarts,
// because the next connection can reach a server that has failed over or has been restored.
type CachedOwnership struct {
	Kind OwnershipKind
	// Generation is nil for OwnershipNone and OwnershipBeforeCutover.
	Generation *Generation
	// MinimumEpoch is the one that the cell has checked.
	MinimumEpoch domain.Epoch
}

// Generation is a value of a cell's counter of revocations.
type Generation struct {
	Number int64
	// Guards caches the statements that have Number as a constant.
	Guards sync.Map
}

// ownershipCache has the admissions of the latest generation, for all backends of a pool to one run of its server.
type ownershipCache struct {
	mutex            sync.RWMutex
	generation       *Generation
	cachedOwnerships map[domain.TenantKey]CachedOwnership
}

// FindCachedOwnership returns the tenant's last admission on the backend's server. A backend's first check
// is always a full one, since that also tests the server, whose memory can have been restored.
func (b *Backend) FindCachedOwnership(tenant domain.TenantKey) CachedOwnership {
	if !b.hasPassedFullCheck {
		return CachedOwnership{}
	}
	b.cachedOwnerships.mutex.RLock()
	defer b.cachedOwnerships.mutex.RUnlock()
	return b.cachedOwnerships.cachedOwnerships[tenant]
}

// RecordCachedOwnership returns the admission in result, the text of cellshift.admit_tenant. A standby's is ignored: its timeline can change.
// Other transactions get it too if isRecent, which means that the transaction has just begun, and so cannot see an obsolete generation.
func (b *Backend) RecordCachedOwnership(tenant domain.TenantKey, minimumEpoch domain.Epoch, result []byte, isRecent bool) CachedOwnership {
	if b.IsStandby {
		return CachedOwnership{}
	}
	b.hasPassedFullCheck = true
	kind, number := parseCachedOwnership(result)
	cachedOwnership, cache := CachedOwnership{Kind: kind, MinimumEpoch: minimumEpoch}, b.cachedOwnerships
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if kind == OwnershipActive || kind == OwnershipExporting {
		cachedOwnership.Generation = cache.generation
		if cache.generation == nil || cache.generation.Number != number {
			cachedOwnership.Generation = &Generation{Number: number}
		}
	}
	if isRecent {
		cache.storeCachedOwnership(tenant, cachedOwnership)
	}
	return cachedOwnership
}

func (c *ownershipCache) storeCachedOwnership(tenant domain.TenantKey, cachedOwnership CachedOwnership) {
	if cachedOwnership.Generation != nil && cachedOwnership.Generation != c.generation {
		c.generation, c.cachedOwnerships = cachedOwnership.Generation, nil
	}
	if c.cachedOwnerships == nil {
		c.cachedOwnerships = map[domain.TenantKey]CachedOwnership{}
	}
	// The order of a map is random, so this evicts a random tenant.
	for other := range c.cachedOwnerships {
		if len(c.cachedOwnerships) < maxCachedOwnershipCount {
			break
		}
		delete(c.cachedOwnerships, other)
	}
	c.cachedOwnerships[tenant] = cachedOwnership
}

// ForgetCachedOwnership makes the tenant's next transaction begin with a full check.
func (b *Backend) ForgetCachedOwnership(tenant domain.TenantKey) {
	b.cachedOwnerships.mutex.Lock()
	defer b.cachedOwnerships.mutex.Unlock()
	delete(b.cachedOwnerships.cachedOwnerships, tenant)
}

func parseCachedOwnership(result []byte) (kind OwnershipKind, generation int64) {
	if string(result) == "cutover" {
		return OwnershipBeforeCutover, 0
	}
	kind = OwnershipActive
	result, isExporting := bytes.CutSuffix(result, []byte(" exporting"))
	if isExporting {
		kind = OwnershipExporting
	}
	generationText, hasPrefix := bytes.CutPrefix(result, []byte("0 "))
	generation, err := strconv.ParseInt(string(generationText), 10, 64)
	if !hasPrefix || err != nil {
		return OwnershipNone, 0
	}
	return kind, generation
}
