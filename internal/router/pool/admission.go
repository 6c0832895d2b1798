package pool

import (
	"bytes"
	"strconv"
	"sync"

	"github.com/cellshift/cellshift/internal/domain"
)

// maxAdmissionCount bounds the tenants that one pool remembers.
const maxAdmissionCount = 1 << 16

// AdmissionKind selects the test that confirms an admission.
type AdmissionKind uint8

// Kinds of admission.
const (
	// AdmissionNone requires the full check.
	AdmissionNone AdmissionKind = iota
	// AdmissionActive holds while the cell's generation is unchanged.
	AdmissionActive
	// AdmissionExporting does too. Its guards also limit the wait for a freeze, and mark the transaction as a reader of the export.
	AdmissionExporting
	// AdmissionBeforeCutover holds while the tenant's row has the state exporting.
	AdmissionBeforeCutover
)

// Admission is a result of cellshift.admit_tenant. It is valid only until its server restarts,
// because the next connection can reach a server that has failed over or has been restored.
type Admission struct {
	Kind AdmissionKind
	// Generation is nil for AdmissionNone and AdmissionBeforeCutover.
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

// admissionCache has the admissions of the latest generation, for all backends of a pool to one run of its server.
type admissionCache struct {
	mutex      sync.RWMutex
	generation *Generation
	admissions map[domain.TenantKey]Admission
}

// FindAdmission returns the tenant's last admission on the backend's server. A backend's first check
// is always a full one, since that also tests the server, whose memory can have been restored.
func (b *Backend) FindAdmission(tenant domain.TenantKey) Admission {
	if !b.hasPassedFullCheck {
		return Admission{}
	}
	b.admissions.mutex.RLock()
	defer b.admissions.mutex.RUnlock()
	return b.admissions.admissions[tenant]
}

// RecordAdmission returns the admission in result, the text of cellshift.admit_tenant. A standby's is ignored: its timeline can change.
// Other transactions get it too if isRecent, which means that the transaction has just begun, and so cannot see an obsolete generation.
func (b *Backend) RecordAdmission(tenant domain.TenantKey, minimumEpoch domain.Epoch, result []byte, isRecent bool) Admission {
	if b.IsStandby {
		return Admission{}
	}
	b.hasPassedFullCheck = true
	kind, number := parseAdmission(result)
	admission, cache := Admission{Kind: kind, MinimumEpoch: minimumEpoch}, b.admissions
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if kind == AdmissionActive || kind == AdmissionExporting {
		admission.Generation = cache.generation
		if cache.generation == nil || cache.generation.Number != number {
			admission.Generation = &Generation{Number: number}
		}
	}
	if isRecent {
		cache.storeAdmission(tenant, admission)
	}
	return admission
}

func (c *admissionCache) storeAdmission(tenant domain.TenantKey, admission Admission) {
	if admission.Generation != nil && admission.Generation != c.generation {
		c.generation, c.admissions = admission.Generation, nil
	}
	if c.admissions == nil {
		c.admissions = map[domain.TenantKey]Admission{}
	}
	// The order of a map is random, so this evicts a random tenant.
	for other := range c.admissions {
		if len(c.admissions) < maxAdmissionCount {
			break
		}
		delete(c.admissions, other)
	}
	c.admissions[tenant] = admission
}

// ForgetAdmission makes the tenant's next transaction begin with a full check.
func (b *Backend) ForgetAdmission(tenant domain.TenantKey) {
	b.admissions.mutex.Lock()
	defer b.admissions.mutex.Unlock()
	delete(b.admissions.admissions, tenant)
}

func parseAdmission(result []byte) (kind AdmissionKind, generation int64) {
	if string(result) == "cutover" {
		return AdmissionBeforeCutover, 0
	}
	kind = AdmissionActive
	result, isExporting := bytes.CutSuffix(result, []byte(" exporting"))
	if isExporting {
		kind = AdmissionExporting
	}
	generationText, hasPrefix := bytes.CutPrefix(result, []byte("0 "))
	generation, err := strconv.ParseInt(string(generationText), 10, 64)
	if !hasPrefix || err != nil {
		return AdmissionNone, 0
	}
	return kind, generation
}
