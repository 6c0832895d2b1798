package mover

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/cells"
)

func getJobClass(current *assignment) cells.JobClass {
	switch replication := current.GetReplication(); {
	case replication == nil:
		return cells.ClassMaintenance
	case replication.GetIsReverse() && replication.GetCopyAudit().GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING:
		return cells.ClassCopyAudit
	case replication.GetIsReverse():
		return cells.ClassReverse
	}
	return cells.ClassMove
}

// waitForCapacity returns when the job may connect to the cells. It holds no connection
// meanwhile, and a replication job's changes are spooled as if it were paused.
func (job *job) waitForCapacity(ctx context.Context, current *assignment, accesses ...*cellshiftv1.CellAccess) (release func(), err error) {
	class := getJobClass(current)
	held := &jobSlots{class: class}
	release = func() {
		job.mutex.Lock()
		job.slots = nil
		job.mutex.Unlock()
		for _, pools := range held.pools {
			pools.JobSlots[held.class].Release(1)
			pools.Release()
		}
	}
	// One order for all jobs prevents a deadlock between moves in opposite directions.
	slices.SortFunc(accesses, func(left, right *cellshiftv1.CellAccess) int { return cmp.Compare(left.GetName(), right.GetName()) })
	for _, access := range accesses {
		pools, err := job.acquirePools(ctx, class, access)
		if err != nil {
			release()
			return nil, fmt.Errorf("cell %s: %w", access.GetName(), err)
		}
		held.pools = append(held.pools, pools)
		if class == cells.ClassMove && !current.GetLimits().GetUnthrottled() {
			pools.Limiter.StartControlLoop() // The routers start to report while the job reads the catalogs.
		}
	}
	job.mutex.Lock()
	defer job.mutex.Unlock()
	job.slots = held
	job.releaseAuditSlots()
	return release, nil
}

// jobSlots is one slot of class in each of pools.
type jobSlots struct {
	class cells.JobClass
	pools []*cells.Pools
}

// releaseAuditSlots exchanges the slots of a finished copy audit for those of a reverse job. It restarts the
// job only if those are taken, because a new run waits for both cells' open transactions. It requires job.mutex.
func (job *job) releaseAuditSlots() {
	held := job.slots
	if held == nil || held.class != cells.ClassCopyAudit || getJobClass(job.assignment.Load()) != cells.ClassReverse {
		return
	}
	for index, pools := range held.pools {
		if !pools.JobSlots[cells.ClassReverse].TryAcquire(1) {
			for _, acquired := range held.pools[:index] {
				acquired.JobSlots[cells.ClassReverse].Release(1)
			}
			job.interrupt(errReassigned)
			return
		}
	}
	for _, pools := range held.pools {
		pools.JobSlots[cells.ClassCopyAudit].Release(1)
	}
	held.class = cells.ClassReverse
}

// acquirePools retains the cell's pools and takes one of their job slots.
func (job *job) acquirePools(ctx context.Context, class cells.JobClass, access *cellshiftv1.CellAccess) (*cells.Pools, error) {
	pools, err := job.mover.cells.RetainPools(ctx, domain.CellName(access.GetName()), domain.DSN(access.GetDsn()))
	if err != nil {
		return nil, err
	}
	if err := job.acquireSlot(ctx, class, access, pools); err != nil {
		pools.Release()
		return nil, err
	}
	return pools, nil
}

func (job *job) acquireSlot(ctx context.Context, class cells.JobClass, access *cellshiftv1.CellAccess, pools *cells.Pools) error {
	slots, limit := pools.JobSlots[class], pools.Capacity
	if slots.TryAcquire(1) {
		return nil
	}
	job.status.SetWaitingFor(fmt.Sprintf("another job on %s to end: max_connections = %d allows %d at once, with %d connections available", access.GetName(), limit.MaxConnections, limit.GetJobCount(), limit.AvailableCount))
	job.isQueued.Store(true)
	defer job.isQueued.Store(false)
	defer job.status.SetWaitingFor("")
	// A revert changes the job's class. setAssignment interrupts the wait, unless it ran just before.
	if getJobClass(job.assignment.Load()) != class {
		return errReassigned
	}
	return slots.Acquire(ctx, 1)
}
