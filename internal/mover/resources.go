package mover

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/throttle"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
)

const (
	// unboundedPoolSize is never reached: a job holds a few such connections, for a short time.
	unboundedPoolSize = 512
	// originIdleTime exceeds the time after which a pool closes an unused connection.
	originIdleTime = 15 * time.Second
)

// cellResources shares pools and change log readers between a mover's jobs.
type cellResources struct {
	mutex     sync.Mutex
	pools     map[domain.DSN]*cellPools
	readers   map[domain.DSN]*sharedReader
	creations singleflight.Group
}

func newCellResources() *cellResources {
	return &cellResources{pools: map[domain.DSN]*cellPools{}, readers: map[domain.DSN]*sharedReader{}}
}

// cellPools are the connections to one primary. A task that holds several takes them in
// the order snapshots, reads, writes, so that tasks cannot deadlock.
type cellPools struct {
	identity                 pg.Identity
	capacity                 capacity
	jobSlots                 [classCount]*semaphore.Weighted
	snapshots, reads, writes *pg.Pool
	// The checks in a cutover's pause have their own connections, whose caches are warm.
	catalogChecks, sequenceChecks *pg.Pool
	// preflights keeps the servers' table caches warm from one move's checks to the next.
	preflights    *pg.Pool
	governor      *throttle.Governor
	latestCatalog atomic.Pointer[cachedCatalog]
	// catalogLock makes jobs that start together wait for one read of the catalog.
	catalogLock *semaphore.Weighted
	lockCheck   lockCheck
	// sequenceStates maps the DSN of each source to its *sequenceState.
	sequenceStates sync.Map
	originTimer    *time.Timer
}

// getPools returns the pools of the primary that conn is connected to.
func (resources *cellResources) getPools(ctx context.Context, name domain.CellName, dsn domain.DSN, conn *pgx.Conn) (*cellPools, error) {
	identity, err := pg.GetIdentity(ctx, conn)
	if err != nil {
		return nil, err
	}
	limit, err := readCapacity(ctx, conn)
	if err != nil {
		return nil, err
	}
	resources.mutex.Lock()
	defer resources.mutex.Unlock()
	previous := resources.pools[dsn]
	if previous != nil && previous.identity == identity && previous.capacity.maxConnections == limit.maxConnections {
		return previous, nil
	}
	if previous != nil {
		go previous.close()
	}
	pools := &cellPools{identity: identity, capacity: limit, catalogLock: semaphore.NewWeighted(1)}
	for class := range pools.jobSlots {
		pools.jobSlots[class] = semaphore.NewWeighted(limit.getJobCount())
	}
	openPool := func(size int32, setUp func(context.Context, *pgx.Conn) error, adjustments ...func(*pgx.ConnConfig)) *pg.Pool {
		pool, poolErr := pg.NewPool(dsn, identity, size, setUp, adjustments...)
		err = errors.Join(err, poolErr)
		return pool
	}
	pools.snapshots, pools.catalogChecks, pools.sequenceChecks = openPool(unboundedPoolSize, nil), openPool(limit.getCheckerCount(), nil), openPool(unboundedPoolSize, nil)
	pools.preflights = openPool(unboundedPoolSize, nil, preflight.ConfigureSession)
	pools.reads, pools.writes = openPool(limit.getReaderCount(), transfer.SetUpReadSession), openPool(limit.getWriterCount(), transfer.SetUpWriteSession)
	if err != nil {
		return nil, err
	}
	pools.governor = throttle.NewGovernor(name, pools.snapshots, limit.getStreamCount())
	pools.originTimer = time.AfterFunc(originIdleTime, pools.dropIdleOrigins)
	pools.originTimer.Stop()
	resources.pools[dsn] = pools
	return pools, nil
}

// releaseOrigins schedules the removal of the origins that a finished job has used.
func (pools *cellPools) releaseOrigins() { pools.originTimer.Reset(originIdleTime) }

func (pools *cellPools) dropIdleOrigins() {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	if err := pools.reads.Use(ctx, func(conn *pgx.Conn) error { return transfer.DropIdleOrigins(ctx, conn) }); err != nil {
		slog.Debug("idle replication origins were not dropped", "error", err)
	}
}

func (pools *cellPools) close() {
	pools.originTimer.Stop()
	pools.writes.Close()
	pools.reads.Close()
	pools.preflights.Close()
	pools.snapshots.Close()
	pools.catalogChecks.Close()
	pools.sequenceChecks.Close()
}

func (resources *cellResources) close() {
	for _, pools := range resources.pools {
		pools.close()
	}
}

// sharedReader is the change log reader of one source, open while any job uses it.
type sharedReader struct {
	dsn domain.DSN
	// userCount is guarded by cellResources.mutex, and reader by lock.
	userCount int
	lock      *semaphore.Weighted
	reader    *changelog.Reader
}

// retainReader registers a user of the source's reader, until release is called.
func (resources *cellResources) retainReader(dsn domain.DSN) (shared *sharedReader, release func()) {
	resources.mutex.Lock()
	defer resources.mutex.Unlock()
	if shared = resources.readers[dsn]; shared == nil {
		shared = &sharedReader{dsn: dsn, lock: semaphore.NewWeighted(1)}
		resources.readers[dsn] = shared
	}
	shared.userCount++
	return shared, func() {
		resources.mutex.Lock()
		shared.userCount--
		isUnused := shared.userCount == 0
		if isUnused {
			delete(resources.readers, dsn)
		}
		resources.mutex.Unlock()
		if isUnused && shared.reader != nil {
			shared.reader.Close()
		}
	}
}

// getReader returns the reader, opening a new one if there is none or it has failed.
func (shared *sharedReader) getReader(ctx context.Context) (_ *changelog.Reader, err error) {
	if err := shared.lock.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer shared.lock.Release(1)
	if shared.reader != nil && shared.reader.GetLifetime().Err() != nil {
		go shared.reader.Close()
		shared.reader = nil
	}
	if shared.reader == nil {
		shared.reader, err = changelog.OpenReader(ctx, shared.dsn)
	}
	return shared.reader, err
}
