package cells

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/cell/replorigin"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/mover/standby"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
)

const (
	// unboundedPoolSize is never reached: a job holds a few such connections, for a short time.
	unboundedPoolSize = 512
	// originIdleTime exceeds the time after which a pool closes an unused connection.
	originIdleTime = 15 * time.Second
	// LockCheckInterval bounds how long the throttle delays a migration.
	LockCheckInterval = 250 * time.Millisecond
)

// Pools are the connections to one primary. A task that holds several takes them in
// the order Snapshots, Reads, Writes, so that tasks cannot deadlock.
type Pools struct {
	DSN      domain.DSN
	Identity pg.Identity
	Capacity Capacity
	// JobSlots limits the jobs of each class that are connected to the cell.
	JobSlots                 [jobClassCount]*semaphore.Weighted
	Snapshots, Reads, Writes *pg.Pool
	// Standbys serve the copy's reads instead of Reads. The first usable one is selected.
	Standbys standby.Servers
	// The checks in a cutover's pause have their own connections, whose caches are warm.
	catalogChecks, SequenceChecks, DefinitionChecks *pg.Pool
	// Preflights keeps the servers' table caches warm from one move's checks to the next.
	Preflights *pg.Pool
	Limiter    *throttle.CellLimiter
	// VacuumedAt is when a move into this cell last began to vacuum its tables, in Unix nanoseconds.
	VacuumedAt atomic.Int64
	// CutoverSlots orders the cutovers into this cell.
	CutoverSlots cutover.Slots
	// Comparisons has those in which this cell is the target.
	Comparisons schemadiff.Cache
	FenceCheck  preflight.FenceCheck

	catalogs     catalog.Cache[loadedCatalog]
	lockCheck    lockCheck
	idleControls idleControls
	// sequenceStates maps the DSN of each source to its *SequenceState.
	sequenceStates         sync.Map
	originTimer, idleTimer *time.Timer
	registry               *Registry
	// userCount is guarded by registry.mutex.
	userCount int
}

func openPools(registry *Registry, name domain.CellName, dsn domain.DSN, identity pg.Identity, capacity Capacity) (_ *Pools, err error) {
	pools := &Pools{DSN: dsn, Identity: identity, Capacity: capacity, registry: registry}
	pools.CutoverSlots = cutover.NewSlots()
	for class := range pools.JobSlots {
		pools.JobSlots[class] = semaphore.NewWeighted(capacity.GetJobCount())
	}
	openPool := func(size int32, setUp func(context.Context, *pgx.Conn) error, adjustments ...func(*pgx.ConnConfig)) *pg.Pool {
		pool, poolErr := pg.NewPool(dsn, identity, size, setUp, adjustments...)
		err = errors.Join(err, poolErr)
		return pool
	}
	pools.Snapshots, pools.catalogChecks = openPool(unboundedPoolSize, nil), openPool(capacity.getCheckerCount(), nil)
	pools.SequenceChecks = pools.Snapshots
	if !capacity.isScarce() {
		pools.SequenceChecks = openPool(unboundedPoolSize, nil)
	}
	pools.DefinitionChecks = openPool(capacity.getCheckerCount(), nil)
	pools.Preflights = openPool(unboundedPoolSize, nil, preflight.ConfigureSession)
	pools.Reads, pools.Writes = openPool(capacity.getReaderCount(), transfer.SetUpReadSession), openPool(capacity.getWriterCount(), transfer.SetUpWriteSession)
	if err != nil {
		return nil, err
	}
	gate := &connectionGate{checks: pools.catalogChecks}
	pools.Reads.LimitGrowth(minPoolSize, gate.admitConnection)
	pools.Writes.LimitGrowth(minPoolSize, gate.admitConnection)
	pools.Standbys, err = standby.OpenServers(dsn, capacity.getReaderCount(), capacity.hasSynchronousStandbys)
	if err != nil {
		return nil, err
	}
	pools.Limiter = throttle.NewCellLimiter(name, pools.Snapshots, capacity.getStreamCount())
	pools.Limiter.ShareYields(pools.catalogChecks)
	pools.originTimer = time.AfterFunc(originIdleTime, pools.dropIdleOrigins)
	pools.originTimer.Stop()
	pools.idleTimer = time.AfterFunc(registry.idleTimeout, func() { registry.removeIdlePools(pools) })
	return pools, nil
}

// ReleaseOrigins schedules the removal of the origins that a finished job has used.
func (pools *Pools) ReleaseOrigins() { pools.originTimer.Reset(originIdleTime) }

func (pools *Pools) dropIdleOrigins() {
	ctx, cancel := context.WithTimeout(context.Background(), HealthTimeout)
	defer cancel()
	if err := pools.Reads.Use(ctx, func(conn *pgx.Conn) error { return replorigin.DropIdleOrigins(ctx, conn) }); err != nil {
		slog.Debug("idle replication origins were not dropped", "error", err)
	}
}

func (pools *Pools) close() {
	pools.originTimer.Stop()
	pools.idleTimer.Stop()
	pools.idleControls.close()
	pools.Writes.Close()
	pools.Reads.Close()
	pools.Standbys.Close()
	pools.Preflights.Close()
	pools.Snapshots.Close()
	pools.catalogChecks.Close()
	pools.SequenceChecks.Close()
	pools.DefinitionChecks.Close()
}

// SequenceState records when a target's sequences were last put above one source's.
// All jobs between the two cells share it, under Lock.
type SequenceState struct {
	Lock                  *semaphore.Weighted
	StartedAt, PreparedAt time.Time
}

// GetSequenceState returns the state of this cell's sequences as the target of source.
func (pools *Pools) GetSequenceState(source domain.DSN) *SequenceState {
	state, _ := pools.sequenceStates.LoadOrStore(source, &SequenceState{Lock: semaphore.NewWeighted(1)})
	return state.(*SequenceState)
}

// lockCheck is the latest result of HasTableLockWaiter, which all streams on a cell share.
type lockCheck struct {
	// checkedAt is in Unix nanoseconds.
	checkedAt atomic.Int64
	hasWaiter atomic.Bool
}

// HasTableLockWaiter reports whether a session waits for a table lock. It returns false after an error; WatchCatalog detects a failed cell.
func (pools *Pools) HasTableLockWaiter(ctx context.Context) (hasWaiter bool) {
	latest := &pools.lockCheck
	if time.Since(time.Unix(0, latest.checkedAt.Load())).Abs() >= LockCheckInterval/2 {
		latest.checkedAt.Store(time.Now().UnixNano())
		err := pools.catalogChecks.Use(ctx, func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'relation' AND datname = current_database())`).Scan(&hasWaiter)
		})
		latest.hasWaiter.Store(err == nil && hasWaiter)
	}
	return latest.hasWaiter.Load()
}
