package scheduler

import (
	"maps"
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// listReachableCells returns the cells of the tenants' jobs, in order, except those that the coordinator cannot reach either.
func (s *Scheduler) listReachableCells(tenants ...authority.Tenant) (cells []string) {
	for _, tenant := range tenants {
		cells = append(cells, tenant.GetJob().GetSource(), tenant.GetJob().GetTarget())
	}
	slices.Sort(cells)
	return slices.DeleteFunc(slices.Compact(cells), s.fleet.Cells.IsUnreachable)
}

// listGlobalCells returns the home and the replicas of the global tables, except those that the coordinator cannot reach either.
func (s *Scheduler) listGlobalCells() (cells []string) {
	if replication := s.fleet.Installer.DescribeGlobalReplication(); len(replication.GetReplicas()) > 0 {
		cells = append(sliceutil.Map(replication.GetReplicas(), (*cellshiftv1.CellAccess).GetName), replication.GetHome().GetName())
	}
	return slices.DeleteFunc(cells, s.fleet.Cells.IsUnreachable)
}

// ListProbedCells returns the cells of jobs and of global tables that the coordinator reaches, and some mover does not.
func (s *Scheduler) ListProbedCells() []string {
	var reported []string
	for _, mover := range s.listLiveMovers(nil) {
		reported = append(reported, mover.connectivity.GetUnreachableCells()...)
	}
	if len(reported) == 0 {
		return nil
	}
	usedCells := slices.Concat(s.listReachableCells(s.fleet.Tenants.ListTenantsWithJob()...), s.listGlobalCells())
	slices.Sort(usedCells)
	return intersectCells(slices.Compact(usedCells), reported)
}

// selectConnected returns preferred, which may be nil, unless another mover has shown that it reaches one of cells
// that preferred does not, and misses fewer of them. So jobs stay where they are while no mover is better.
func (movers moverSet) selectConnected(preferred *moverState, cells []string) *moverState {
	if preferred == nil {
		return nil
	}
	missedCells := intersectCells(cells, preferred.connectivity.GetUnreachableCells())
	best, leastMissedCount := preferred, len(missedCells)
	for _, name := range slices.Sorted(maps.Keys(movers)) {
		mover := movers[name]
		missedCount := len(intersectCells(cells, mover.connectivity.GetUnreachableCells()))
		if !mover.isDraining && missedCount < leastMissedCount && len(intersectCells(missedCells, mover.connectivity.GetReachableCells())) > 0 {
			best, leastMissedCount = mover, missedCount
		}
	}
	return best
}

func intersectCells(left, right []string) []string {
	return slices.DeleteFunc(slices.Clone(left), func(name string) bool { return !slices.Contains(right, name) })
}
