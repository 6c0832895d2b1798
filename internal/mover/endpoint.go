package mover

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/throttle"
	"github.com/cellshift/cellshift/internal/mover/verify"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	healthInterval = time.Second
	// catalogLifetime bounds the age of the table sizes in a shared schema. It grows with
	// the number of jobs, up to maxCatalogLifetime.
	catalogLifetime    = 5 * time.Second
	maxCatalogLifetime = time.Minute
	// plannedCatalogLifetime applies once a job's chunks are planned, after which it needs no table sizes.
	plannedCatalogLifetime = time.Hour
	// healthTimeout is how long a cell may be silent before a job reconnects.
	healthTimeout = 10 * time.Second
)

// endpoint is one try's view of a cell: one primary, and one version of its schema.
type endpoint struct {
	*cellPools
	name domain.CellName
	dsn  domain.DSN
	// control changes the fence's state. It is never replaced, so it cannot follow a failover.
	control *pgx.Conn
	catalog *verify.Catalog
}

func (job *job) openEndpoint(ctx context.Context, access *cellshiftv1.CellAccess, tenancyFile []byte) (_ *endpoint, err error) {
	opened := &endpoint{name: domain.CellName(access.GetName()), dsn: domain.DSN(access.GetDsn())}
	defer func() {
		if err != nil {
			opened.close()
			err = fmt.Errorf("cell %s: %w", opened.name, err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	if opened.control, err = pg.Connect(ctx, opened.dsn); err != nil {
		return nil, err
	}
	if opened.cellPools, err = job.mover.cells.getPools(ctx, opened.name, opened.dsn, opened.control); err != nil {
		return nil, err
	}
	maxAge := min(maxCatalogLifetime, catalogLifetime*time.Duration(job.mover.getJobCount()))
	if job.assignment.Load().GetReplication().GetPhase() >= cellshiftv1.Phase_PHASE_COPYING {
		maxAge = plannedCatalogLifetime
	}
	opened.catalog, err = opened.readCatalog(ctx, tenancyFile, maxAge)
	return opened, err
}

// cachedCatalog lets jobs that start together share one schema.
type cachedCatalog struct {
	*verify.Catalog
	tenancyFile []byte
	readAt      time.Time
}

func (endpoint *endpoint) readCatalog(ctx context.Context, tenancyFile []byte, maxAge time.Duration) (catalog *verify.Catalog, err error) {
	cached := endpoint.latestCatalog.Load()
	if cached != nil && time.Since(cached.readAt) < maxAge && bytes.Equal(cached.tenancyFile, tenancyFile) {
		if endpoint.catalog = cached.Catalog; endpoint.checkCatalog(ctx) == nil {
			return cached.Catalog, nil
		}
	}
	if err := endpoint.catalogLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if endpoint.latestCatalog.Load() != cached {
		endpoint.catalogLock.Release(1)
		return endpoint.readCatalog(ctx, tenancyFile, maxAge)
	}
	defer endpoint.catalogLock.Release(1)
	config, err := tenancy.Parse(tenancyFile)
	if err != nil {
		return nil, err
	}
	err = pgx.BeginTxFunc(ctx, endpoint.control, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(transaction pgx.Tx) (err error) {
		catalog, err = verify.ReadCatalog(ctx, transaction, config)
		return err
	})
	if err == nil {
		endpoint.latestCatalog.Store(&cachedCatalog{Catalog: catalog, tenancyFile: tenancyFile, readAt: time.Now()})
	}
	return catalog, err
}

// openEndpoints opens the source and the target. Close both unless it fails.
func (job *job) openEndpoints(ctx context.Context, current *assignment) (source, target *endpoint, err error) {
	var group errgroup.Group
	group.Go(func() (err error) {
		source, err = job.openEndpoint(ctx, current.GetSource(), current.tenancyFile)
		return err
	})
	group.Go(func() (err error) {
		target, err = job.openEndpoint(ctx, current.GetTarget(), current.tenancyFile)
		return err
	})
	if err := group.Wait(); err != nil {
		source.close()
		target.close()
		return nil, nil, err
	}
	return source, target, nil
}

func (endpoint *endpoint) close() {
	if endpoint != nil && endpoint.control != nil {
		pg.Close(endpoint.control)
	}
}

// checkCatalog fails if the schema has changed or the cell does not answer.
func (endpoint *endpoint) checkCatalog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	if err := endpoint.catalogChecks.Use(ctx, func(conn *pgx.Conn) error { return endpoint.catalog.CheckUnchanged(ctx, conn) }); err != nil {
		return fmt.Errorf("cell %s: %w", endpoint.name, err)
	}
	return nil
}

// watchCatalog runs checkCatalog until it fails.
func (endpoint *endpoint) watchCatalog(ctx context.Context) error {
	for {
		if err := pg.Sleep(ctx, healthInterval); err != nil {
			return err
		}
		if err := endpoint.checkCatalog(ctx); err != nil {
			return err
		}
	}
}

// startThrottle returns a throttle for bulk work on the endpoints that follows the job's limits.
func (job *job) startThrottle(endpoints ...*endpoint) *throttle.Throttle {
	var governors []*throttle.Governor
	for _, endpoint := range endpoints {
		governors = append(governors, endpoint.governor)
	}
	job.mutex.Lock()
	defer job.mutex.Unlock()
	started := throttle.New(job.assignment.Load().GetLimits(), governors...)
	job.applyLimits = started.SetLimits
	job.status.updateFields(func() { job.status.throttle = started })
	return started
}
