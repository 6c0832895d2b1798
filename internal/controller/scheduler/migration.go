package scheduler

import (
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

// IsMigrating reports whether `cellshift migrate` has paused every replication.
func (s *Scheduler) IsMigrating() bool {
	return s.store.Migration.Get().GetId() != ""
}

// FindUnpausedTenant returns a tenant that is in a cutover, or whose mover has not reported a pause. A silent mover soon loses its job.
func (s *Scheduler) FindUnpausedTenant() (key domain.TenantKey, isFound bool) {
	for _, tenant := range s.fleet.ListTenantsWithJob() {
		job := tenant.GetJob()
		if tenant.GetCutover() != nil || authority.IsReplication(job) && job.GetMover() != nil && !s.store.GetReportedProgress(job).GetIsPaused() {
			return tenant.Key, true
		}
	}
	return "", false
}
