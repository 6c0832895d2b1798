// Package cells holds a mover's connections to the cells: the pools, cached catalogs and change
// log readers that its jobs share, and the Endpoint through which one job uses them.
package cells

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// poolsIdleTimeout is how long the pools of a DSN stay open without a user. It exceeds originIdleTime.
const poolsIdleTimeout = time.Minute

// Registry shares pools and change log readers between a mover's jobs.
type Registry struct {
	Connectivity Connectivity

	idleTimeout time.Duration
	creations   singleflight.Group
	// closing has the goroutines that close pools and readers.
	closing sync.WaitGroup

	mutex   sync.Mutex
	pools   map[domain.DSN]*Pools
	readers map[domain.DSN]*SharedReader
}

// NewRegistry returns a registry without connections.
func NewRegistry() *Registry {
	return &Registry{idleTimeout: poolsIdleTimeout, pools: map[domain.DSN]*Pools{}, readers: map[domain.DSN]*SharedReader{}}
}

// Close closes all pools. Every user must have released its pools and readers.
func (registry *Registry) Close() {
	registry.mutex.Lock()
	for _, pools := range registry.pools {
		registry.removePools(pools)
	}
	registry.mutex.Unlock()
	registry.closing.Wait()
}

// RetainPools returns the cell's latest pools, which the caller must release. Only the first of many jobs connects to create them.
func (registry *Registry) RetainPools(ctx context.Context, name domain.CellName, dsn domain.DSN) (*Pools, error) {
	for {
		if pools := registry.retainExistingPools(dsn); pools != nil {
			return pools, nil
		}
		_, err, _ := registry.creations.Do(string(dsn), func() (any, error) { return nil, registry.createPools(ctx, name, dsn) })
		if err != nil {
			return nil, err
		}
	}
}

func (registry *Registry) retainExistingPools(dsn domain.DSN) *Pools {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	pools := registry.pools[dsn]
	if pools != nil {
		pools.userCount++
	}
	return pools
}

func (registry *Registry) createPools(ctx context.Context, name domain.CellName, dsn domain.DSN) error {
	ctx, cancel := context.WithTimeout(ctx, HealthTimeout)
	defer cancel()
	conn, err := pg.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	pools, err := registry.retainPrimaryPools(ctx, name, dsn, conn)
	if err == nil {
		pools.Release()
	}
	return err
}

// retainPrimaryPools returns the pools of the primary that conn is connected to.
func (registry *Registry) retainPrimaryPools(ctx context.Context, name domain.CellName, dsn domain.DSN, conn *pgx.Conn) (*Pools, error) {
	identity, err := pg.GetIdentity(ctx, conn)
	if err != nil {
		return nil, err
	}
	capacity, err := readCapacity(ctx, conn)
	if err != nil {
		return nil, err
	}
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	pools := registry.pools[dsn]
	if pools != nil && (pools.Identity != identity || pools.Capacity.MaxConnections != capacity.MaxConnections) {
		registry.removePools(pools)
	}
	if registry.pools[dsn] == nil {
		pools, err = openPools(registry, name, dsn, identity, capacity)
		if err != nil {
			return nil, err
		}
		registry.pools[dsn] = pools
	}
	pools.userCount++
	pools.idleControls.confirmPrimary()
	return pools, nil
}

// Release ends one use of the pools. They are closed when they have had no user for a minute,
// so that those of a replaced DSN or a removed cell do not accumulate.
func (pools *Pools) Release() {
	registry := pools.registry
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	pools.userCount--
	if pools.userCount == 0 && registry.pools[pools.DSN] == pools {
		pools.idleTimer.Reset(registry.idleTimeout)
	}
}

func (registry *Registry) removeIdlePools(pools *Pools) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if pools.userCount == 0 && registry.pools[pools.DSN] == pools {
		registry.removePools(pools)
	}
}

// removePools requires registry.mutex. The jobs that still use the pools fail, and retry.
func (registry *Registry) removePools(pools *Pools) {
	delete(registry.pools, pools.DSN)
	registry.closing.Go(pools.close)
}
