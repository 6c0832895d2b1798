package catalog

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// Cache holds the latest Catalog of one primary. It is safe for concurrent use.
type Cache struct {
	latest atomic.Pointer[cacheEntry]
	// lock makes callers that miss together wait for one read.
	lock *semaphore.Weighted
}

type cacheEntry struct {
	catalog     *Catalog
	tenancyFile []byte
	readAt      time.Time
}

// NewCache returns an empty cache.
func NewCache() *Cache { return &Cache{lock: semaphore.NewWeighted(1)} }

// GetCatalog returns the cached catalog if it was read with tenancyFile less than maxAge ago, which bounds
// the age of its table sizes, and checkUnchanged accepts it. Otherwise it reads a new one on conn.
func (cache *Cache) GetCatalog(ctx context.Context, conn *pgx.Conn, tenancyFile []byte, maxAge time.Duration, checkUnchanged func(*Catalog) error) (*Catalog, error) {
	for {
		cached := cache.latest.Load()
		if cached != nil && time.Since(cached.readAt) < maxAge && bytes.Equal(cached.tenancyFile, tenancyFile) && checkUnchanged(cached.catalog) == nil {
			return cached.catalog, nil
		}
		if catalog, err := cache.replaceEntry(ctx, conn, tenancyFile, cached); catalog != nil || err != nil {
			return catalog, err
		}
	}
}

// replaceEntry returns nil if another caller has replaced outdated.
func (cache *Cache) replaceEntry(ctx context.Context, conn *pgx.Conn, tenancyFile []byte, outdated *cacheEntry) (catalog *Catalog, err error) {
	if err := cache.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer cache.lock.Release(1)
	if cache.latest.Load() != outdated {
		return nil, nil
	}
	config, err := tenancy.Parse(tenancyFile)
	if err != nil {
		return nil, err
	}
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(transaction pgx.Tx) (err error) {
		catalog, err = ReadCatalog(ctx, transaction, config)
		return err
	})
	if err != nil {
		return nil, err
	}
	cache.latest.Store(&cacheEntry{catalog: catalog, tenancyFile: tenancyFile, readAt: time.Now()})
	return catalog, nil
}
