package mover

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	maxPoolSize = 32
	// maxCellStreams bounds the bulk streams of all jobs on one cell.
	maxCellStreams = 24
	// reservedSessions are the pooled sessions that bulk streams leave to the apply rounds.
	reservedSessions = 2
)

// capacity is what a server's settings let a mover use. The shares keep the mover below
// about half of max_connections, so that it does not lock out the cell's other clients.
type capacity struct {
	maxConnections, originCount int32
}

func readCapacity(ctx context.Context, conn *pgx.Conn) (result capacity, err error) {
	if result.originCount, err = transfer.GetOriginCapacity(ctx, conn); err != nil {
		return capacity{}, err
	}
	err = conn.QueryRow(ctx, `SELECT current_setting('max_connections')::int`).Scan(&result.maxConnections)
	return result, err
}

func (capacity capacity) getReaderCount() int32 {
	return min(max(capacity.maxConnections/10, 6), maxPoolSize)
}
func (capacity capacity) getWriterCount() int32 {
	return min(capacity.getReaderCount(), capacity.originCount)
}
func (capacity capacity) getCheckerCount() int32 { return min(max(capacity.maxConnections/50, 2), 8) }
func (capacity capacity) getJobCount() int64     { return int64(max(capacity.maxConnections/30, 2)) }

func (capacity capacity) getStreamCount() int64 {
	return int64(min(max(capacity.getWriterCount()-reservedSessions, 1), maxCellStreams))
}

// jobClass selects a limit on the jobs that are connected to a cell. The limits are separate
// because reverse jobs last for hours, and a cleanup must not wait for a move to finish.
type jobClass int

const (
	classMove jobClass = iota
	classReverse
	classMaintenance
	classCount
)

func getJobClass(current *assignment) jobClass {
	switch replication := current.GetReplication(); {
	case replication == nil:
		return classMaintenance
	case replication.GetIsReverse():
		return classReverse
	}
	return classMove
}

// waitForCapacity returns when the job may connect to the cells. It holds no connection
// meanwhile, and a replication job's changes are spooled as if it were paused.
func (job *job) waitForCapacity(ctx context.Context, current *assignment, cells ...*cellshiftv1.CellAccess) (release func(), err error) {
	class := getJobClass(current)
	var held []*semaphore.Weighted
	release = func() {
		for _, slots := range held {
			slots.Release(1)
		}
	}
	// One order for all jobs prevents a deadlock between moves in opposite directions.
	slices.SortFunc(cells, func(left, right *cellshiftv1.CellAccess) int { return cmp.Compare(left.GetName(), right.GetName()) })
	for _, access := range cells {
		pools, err := job.mover.cells.findPools(ctx, domain.CellName(access.GetName()), domain.DSN(access.GetDsn()))
		if err == nil {
			if err = job.acquireSlot(ctx, class, access, pools); err == nil {
				held = append(held, pools.jobSlots[class])
				if class == classMove && !current.GetLimits().GetUnthrottled() {
					pools.governor.StartControlLoop() // It measures a baseline while the job reads the catalogs.
				}
				continue
			}
		}
		release()
		return nil, fmt.Errorf("cell %s: %w", access.GetName(), err)
	}
	return release, nil
}

func (job *job) acquireSlot(ctx context.Context, class jobClass, access *cellshiftv1.CellAccess, pools *cellPools) error {
	slots, limit := pools.jobSlots[class], pools.capacity
	if slots.TryAcquire(1) {
		return nil
	}
	job.status.setWaitingFor(fmt.Sprintf("another job on %s to end: max_connections = %d allows %d at once", access.GetName(), limit.maxConnections, limit.getJobCount()))
	job.isQueued.Store(true)
	defer job.isQueued.Store(false)
	defer job.status.setWaitingFor("")
	// A revert changes the job's class. update interrupts the wait, unless it ran just before.
	if getJobClass(job.assignment.Load()) != class {
		return errReassigned
	}
	return slots.Acquire(ctx, 1)
}

// findPools returns the cell's latest pools. Only the first of many jobs connects to create them.
func (resources *cellResources) findPools(ctx context.Context, name domain.CellName, dsn domain.DSN) (*cellPools, error) {
	resources.mutex.Lock()
	pools := resources.pools[dsn]
	resources.mutex.Unlock()
	if pools != nil {
		return pools, nil
	}
	created, err, _ := resources.creations.Do(string(dsn), func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, healthTimeout)
		defer cancel()
		conn, err := pg.Connect(ctx, dsn)
		if err != nil {
			return nil, err
		}
		defer pg.Close(conn)
		return resources.getPools(ctx, name, dsn, conn)
	})
	pools, _ = created.(*cellPools)
	return pools, err
}
