package pool

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/cellshift/cellshift/internal/domain"
)

// maxAdmissionCount bounds the tenants that one backend remembers.
const maxAdmissionCount = 2048

// AdmissionKind selects the test that confirms an admission.
type AdmissionKind uint8

// Kinds of admission.
const (
	// AdmissionNone requires the full check.
	AdmissionNone AdmissionKind = iota
	// AdmissionActive holds while the generation of the tenant's bucket is unchanged.
	AdmissionActive
	// AdmissionExporting does too. Its guards also limit the wait for a freeze, and mark the transaction as a reader of the export.
	AdmissionExporting
	// AdmissionBeforeCutover holds while the tenant's row has the state exporting.
	AdmissionBeforeCutover
)

// HasGeneration reports whether the guards of the kind take the admission's bucket and generation.
func (k AdmissionKind) HasGeneration() bool { return k == AdmissionActive || k == AdmissionExporting }

// Admission is a result of cellshift.admit_tenant. It is valid only on its own backend, because
// the next connection can reach a server that has failed over or has been restored.
type Admission struct {
	Kind       AdmissionKind
	Bucket     int32
	Generation int64
	// boundGuard is nil until GetBoundGuard has been called.
	boundGuard *Statement
	// minimumEpoch is the one that the cell has checked.
	minimumEpoch domain.Epoch
}

// FindAdmission returns the tenant's last admission, if that was checked against at least minimumEpoch.
func (b *Backend) FindAdmission(tenant domain.TenantKey, minimumEpoch domain.Epoch) Admission {
	if admission := b.admissions[tenant]; admission.minimumEpoch >= minimumEpoch {
		return admission
	}
	return Admission{}
}

// RecordAdmission stores the text that cellshift.admit_tenant has returned. A standby's is ignored: its timeline can change.
func (b *Backend) RecordAdmission(tenant domain.TenantKey, minimumEpoch domain.Epoch, result []byte) {
	if b.IsStandby {
		return
	}
	if b.admissions == nil {
		b.admissions = map[domain.TenantKey]Admission{}
	}
	delete(b.admissions, tenant)
	// The order of a map is random, so this evicts a random tenant.
	for other := range b.admissions {
		if len(b.admissions) < maxAdmissionCount {
			break
		}
		delete(b.admissions, other)
	}
	admission := parseAdmission(result)
	admission.minimumEpoch = minimumEpoch
	b.admissions[tenant] = admission
}

// GetBoundGuard returns a statement whose Bind fails if the active tenant's admission has ended. It need not be executed.
func (b *Backend) GetBoundGuard(tenant domain.TenantKey) *Statement {
	admission := b.admissions[tenant]
	if admission.boundGuard == nil {
		admission.boundGuard = NewInternalStatement(fmt.Sprintf("SELECT WHERE cellshift.require_admission(cellshift.is_admission_current(%d, %d))", admission.Bucket, admission.Generation))
		b.admissions[tenant] = admission
	}
	return admission.boundGuard
}

// ForgetAdmission makes the tenant's next guard a full check.
func (b *Backend) ForgetAdmission(tenant domain.TenantKey) { delete(b.admissions, tenant) }

func parseAdmission(result []byte) Admission {
	if string(result) == "cutover" {
		return Admission{Kind: AdmissionBeforeCutover}
	}
	kind := AdmissionActive
	result, isExporting := bytes.CutSuffix(result, []byte(" exporting"))
	if isExporting {
		kind = AdmissionExporting
	}
	bucketText, generationText, _ := bytes.Cut(result, []byte(" "))
	bucket, bucketErr := strconv.ParseInt(string(bucketText), 10, 32)
	generation, generationErr := strconv.ParseInt(string(generationText), 10, 64)
	if bucketErr != nil || generationErr != nil {
		return Admission{}
	}
	return Admission{Kind: kind, Bucket: int32(bucket), Generation: generation}
}
