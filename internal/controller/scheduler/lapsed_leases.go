package scheduler

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

const lapsedLeaseInterval = time.Second

// endLapsedTransactions ends, until ctx ends, the transactions that a mover has left on the target of a job which no other
// has taken over. They can hold locks that a resident needs. An attempt's recovery does that for a cutover.
func (s *Scheduler) endLapsedTransactions(ctx context.Context) {
	endedGenerations := map[domain.TenantKey]int64{}
	for authority.Sleep(ctx, lapsedLeaseInterval) {
		maps.DeleteFunc(endedGenerations, func(key domain.TenantKey, generation int64) bool {
			tenant := s.store.GetTenant(key)
			return tenant.GetJob() == nil || tenant.GetGeneration() != generation
		})
		for _, tenant := range s.fleet.Tenants.ListTenantsWithJob() {
			job := tenant.GetJob()
			if _, hasEnded := endedGenerations[tenant.Key]; hasEnded || job.GetMover() != nil || job.GetNeedsAdmission() || tenant.GetCutover() != nil || s.fleet.Cells.IsUnreachable(job.GetTarget()) {
				continue
			}
			if err := s.fleet.Recovery.EndMoverTransactions(ctx, tenant); err != nil {
				slog.Debug("cannot end the transactions of a lapsed lease yet", "tenant", tenant.Key, "error", err)
				continue
			}
			endedGenerations[tenant.Key] = tenant.GetGeneration()
		}
	}
}
