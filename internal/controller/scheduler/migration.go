package scheduler

import (
	"cmp"
	"context"
	"errors"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

// IsMigrating reports whether `cellshift migrate` has paused every replication.
func (s *Scheduler) IsMigrating() bool {
	return s.store.Migration.Get().GetId() != ""
}

// FindUnpausedTenant returns a tenant that is in a cutover, whose isolated cell is being created, or whose mover has not reported a pause. A silent mover soon loses its job.
func (s *Scheduler) FindUnpausedTenant() (key domain.TenantKey, isFound bool) {
	for _, tenant := range s.fleet.Tenants.ListTenantsWithJob() {
		job := tenant.GetJob()
		if tenant.GetCutover() != nil || job.GetNeedsAdmission() && job.GetIsIsolating() ||
			authority.IsReplication(job) && job.GetMover() != nil && !s.store.GetReportedProgress(job).GetIsPaused() {
			return tenant.Key, true
		}
	}
	return "", false
}

// errMigrating postpones an admission.
var errMigrating = errors.New("a migration is in progress")

// beginIsolation excludes migrations until the job's admission ends, since a cell that is copied during one would miss it.
// Each side stores its own record before it reads the other's.
func (s *Scheduler) beginIsolation(ctx context.Context, tenant authority.Tenant) error {
	setIsolating := func(isIsolating bool) error {
		_, err := s.store.UpdateTenant(ctx, tenant.Key, func(current authority.Tenant) error {
			if current.GetJob().GetId() == tenant.GetJob().GetId() {
				current.Job.IsIsolating = isIsolating
			}
			return nil
		})
		return err
	}
	if err := cmp.Or(setIsolating(true), s.store.Synchronize(ctx)); err != nil {
		return err
	}
	if s.IsMigrating() {
		return errors.Join(errMigrating, setIsolating(false))
	}
	return nil
}
