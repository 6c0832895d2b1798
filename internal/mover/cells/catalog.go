package cells

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// minCatalogLifetime bounds the age of what no digest covers, such as the version of a collation library.
const minCatalogLifetime = time.Minute

// loadedCatalog is a primary's catalog under one tenancy file.
type loadedCatalog struct {
	*catalog.Catalog
	tenancyFile []byte
	readAt      time.Time
	// digest also covers the local tables, whose changes do not end a running move.
	digest catalog.Digest
	// refreshedAt has the time of the last refreshSizes, and checkedAt that of the last watcher's check.
	refreshedAt, checkedAt catalog.Cache[time.Time]
}

// loadCatalog sets endpoint.Catalog. Unless the schema or tenancyFile has changed, it reads only the table sizes, if they are older than maxSizeAge.
func (endpoint *Endpoint) loadCatalog(ctx context.Context, tenancyFile []byte, maxSizeAge time.Duration) (err error) {
	isCurrent := func(cached *loadedCatalog) bool {
		endpoint.Catalog = cached.Catalog
		age := time.Since(cached.readAt)
		if !bytes.Equal(cached.tenancyFile, tenancyFile) || age > max(minCatalogLifetime, maxSizeAge) || endpoint.CheckCatalog(ctx) != nil {
			return false
		}
		return age < maxSizeAge || runUnlessRecent(ctx, &cached.refreshedAt, maxSizeAge, func() error { return endpoint.refreshSizes(ctx, cached) }) == nil
	}
	endpoint.loaded, err = endpoint.catalogs.Get(ctx, isCurrent, func() (*loadedCatalog, error) { return readCatalog(ctx, endpoint.Control, tenancyFile) })
	if err == nil {
		endpoint.Catalog = endpoint.loaded.Catalog
	}
	return err
}

// refreshSizes fails with catalog.ErrChanged after any DDL. It uses a connection that has the tables in its caches.
func (endpoint *Endpoint) refreshSizes(ctx context.Context, loaded *loadedCatalog) error {
	return endpoint.Preflights.Use(ctx, func(conn *pgx.Conn) error {
		digest, err := catalog.ReadDigest(ctx, conn)
		if err != nil || digest != loaded.digest {
			return cmp.Or(err, catalog.ErrChanged)
		}
		return loaded.Schema.ReadSizes(ctx, conn)
	})
}

func readCatalog(ctx context.Context, conn *pgx.Conn, tenancyFile []byte) (*loadedCatalog, error) {
	config, err := tenancy.Parse(tenancyFile)
	if err != nil {
		return nil, err
	}
	loaded := &loadedCatalog{tenancyFile: tenancyFile, readAt: time.Now()}
	return loaded, pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(transaction pgx.Tx) (err error) {
		loaded.digest, err = catalog.ReadDigest(ctx, transaction)
		if err == nil {
			loaded.Catalog, err = catalog.ReadCatalog(ctx, transaction, config)
		}
		return err
	})
}

// runUnlessRecent calls work, unless a call that began at most maxAge before this one has succeeded.
func runUnlessRecent(ctx context.Context, startedAt *catalog.Cache[time.Time], maxAge time.Duration, work func() error) error {
	oldest := time.Now().Add(-maxAge)
	_, err := startedAt.Get(ctx, func(start *time.Time) bool { return start.After(oldest) }, func() (*time.Time, error) {
		start := time.Now()
		return &start, work()
	})
	return err
}
