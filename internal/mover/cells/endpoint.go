package cells

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	healthInterval = time.Second
	// HealthTimeout is how long a cell may be silent before a job reconnects.
	HealthTimeout = 10 * time.Second
)

// Endpoint is one try's view of a cell: one primary, and one version of its schema.
type Endpoint struct {
	*Pools
	Name domain.CellName
	// Control changes the fence's state. It is never replaced, so it cannot follow a failover.
	Control *pgx.Conn
	Catalog *catalog.Catalog
	// TenancyDigest is the SHA-256 of the tenancy file to which Catalog is bound.
	TenancyDigest []byte
	// WALBudgetBytes is the most WAL that the job may retain on the cell.
	WALBudgetBytes int64

	loaded *loadedCatalog
}

// OpenEndpoint connects to the cell. It reuses an unchanged catalog, and its table sizes if they are younger than maxSizeAge.
func (registry *Registry) OpenEndpoint(ctx context.Context, access *cellshiftv1.CellAccess, tenancyFile []byte, maxSizeAge time.Duration) (_ *Endpoint, err error) {
	digest := sha256.Sum256(tenancyFile)
	opened, dsn := &Endpoint{Name: domain.CellName(access.GetName()), TenancyDigest: digest[:]}, domain.DSN(access.GetDsn())
	defer func() {
		if err != nil {
			opened.Close()
			err = fmt.Errorf("cell %s: %w", opened.Name, err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, HealthTimeout)
	defer cancel()
	if err := registry.openControl(ctx, opened, dsn); err != nil {
		return nil, err
	}
	return opened, opened.loadCatalog(ctx, tenancyFile, maxSizeAge)
}

// Close closes the control connection and releases the pools. The endpoint may be nil.
func (endpoint *Endpoint) Close() {
	if endpoint != nil && endpoint.Control != nil {
		pg.Close(endpoint.Control)
	}
	if endpoint != nil && endpoint.Pools != nil {
		endpoint.Release()
	}
}

// CheckCatalog fails if the schema has changed or the cell does not answer.
func (endpoint *Endpoint) CheckCatalog(ctx context.Context) error {
	return endpoint.runCatalogCheck(ctx, endpoint.Catalog.CheckUnchanged)
}

func (endpoint *Endpoint) runCatalogCheck(ctx context.Context, check func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, HealthTimeout)
	defer cancel()
	err := endpoint.catalogChecks.Use(ctx, func(conn *pgx.Conn) error { return check(ctx, conn) })
	if err == nil || errors.Is(err, catalog.ErrChanged) {
		endpoint.registry.Connectivity.recordContact(endpoint.Name)
	}
	if err != nil {
		return fmt.Errorf("cell %s: %w", endpoint.Name, err)
	}
	return nil
}

// checkCatalogUnlessRecent lets the jobs on one cell share the periodic checks.
func (endpoint *Endpoint) checkCatalogUnlessRecent(ctx context.Context) error {
	return runUnlessRecent(ctx, &endpoint.loaded.checkedAt, healthInterval/2, func() error { return endpoint.CheckCatalog(ctx) })
}

// CheckDefinitions is CheckCatalog for a cleanup. That finds its rows by key in the end, so no TRUNCATE or VACUUM FULL affects it.
func (endpoint *Endpoint) CheckDefinitions(ctx context.Context) error {
	return ignoreRewrite(endpoint.CheckCatalog(ctx))
}

func ignoreRewrite(checkErr error) error {
	if _, isRewritten := errors.AsType[*catalog.RewrittenError](checkErr); isRewritten {
		return nil
	}
	return checkErr
}

// WatchCatalog runs CheckDefinitions until it fails.
func (endpoint *Endpoint) WatchCatalog(ctx context.Context) error {
	for {
		if err := pg.Sleep(ctx, healthInterval); err != nil {
			return err
		}
		if err := ignoreRewrite(endpoint.checkCatalogUnlessRecent(ctx)); err != nil {
			return err
		}
		failpoint.Reach("cleanup/after-catalog-check")
	}
}

// WaitForOldReaders must precede the deletion of a former owner's rows: a transaction that
// began before the seal may still be reading them, with or without the read guard.
func (endpoint *Endpoint) WaitForOldReaders(ctx context.Context, tenant domain.TenantKey, setWaitingFor func(description string)) error {
	defer setWaitingFor("")
	if err := fence.WaitForProcedures(ctx, endpoint.Control, tenant, endpoint.NewOldReaderReport(setWaitingFor)); err != nil {
		return err
	}
	return fence.WaitForSnapshots(ctx, endpoint.Control, endpoint.NewOldReaderReport(setWaitingFor))
}

// NewOldReaderReport returns the argument report of a wait for a former owner's readers.
func (endpoint *Endpoint) NewOldReaderReport(setWaitingFor func(description string)) func(description string) {
	return func(description string) {
		setWaitingFor(fmt.Sprintf("a transaction on %s that may still read the tenant's rows: %s", endpoint.Name, description))
	}
}

// NewPreflightRequest describes the checks of a move from source to target.
func NewPreflightRequest(tenant domain.TenantKey, source, target *Endpoint, policy cellshiftv1.CollisionPolicy) preflight.Request {
	maxSessions := min(source.Capacity.getPreflightCount(), target.Capacity.getPreflightCount(), getTransactionLimit((*tenancy.Table).GetScanLockCount, source, target))
	return preflight.Request{
		Tenant: tenant, OnCollision: policy, MaxSessions: maxSessions, WALBudgetBytes: source.WALBudgetBytes,
		SourceName: source.Name, Source: source.Preflights, SourceSchema: source.Catalog.Schema,
		TargetName: target.Name, Target: target.Preflights, TargetSchema: target.Catalog.Schema, Comparisons: &target.Comparisons,
		SourceFenceCheck: &source.FenceCheck, TargetFenceCheck: &target.FenceCheck,
	}
}
