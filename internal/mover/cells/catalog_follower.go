package cells

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ErrOutdatedRevision means that DDL has run since a Revision was read. Only CatalogFollower.Refresh can tell whether that affects the job.
var ErrOutdatedRevision = errors.New("DDL has run since the cells were compared")

// Revision is a cell's catalog at some time of a run, with which the run need not restart.
type Revision struct {
	// Endpoint is the run's, except for its Catalog.
	*Endpoint
	// changes are those since the run's catalog.
	changes catalog.Changes
}

// CatalogFollower lets a run continue through the DDL that does not affect it. It is safe for concurrent use.
type CatalogFollower struct {
	endpoint        *Endpoint
	areTablesUnused UnusedTableTest
	latest          atomic.Pointer[Revision]
	// peer follows the job's other cell.
	peer *CatalogFollower
}

// UnusedTableTest reports whether a job is unaffected by any change of the rows of some tables of schema.
type UnusedTableTest func(ctx context.Context, schema *tenancy.Schema, tableOIDs []uint32) bool

// NewCatalogFollowers returns the followers of a job's cells.
func NewCatalogFollowers(source, target *Endpoint, areTablesUnused UnusedTableTest) (sourceFollower, targetFollower *CatalogFollower) {
	sourceFollower = &CatalogFollower{endpoint: source, areTablesUnused: areTablesUnused}
	targetFollower = &CatalogFollower{endpoint: target, areTablesUnused: areTablesUnused, peer: sourceFollower}
	sourceFollower.peer = targetFollower
	sourceFollower.latest.Store(&Revision{Endpoint: source})
	targetFollower.latest.Store(&Revision{Endpoint: target})
	return sourceFollower, targetFollower
}

// Watch runs Refresh until it fails.
func (follower *CatalogFollower) Watch(ctx context.Context) error {
	for {
		if err := pg.Sleep(ctx, healthInterval); err != nil {
			return err
		}
		if failpoint.IsEnabled("catalog/skip-periodic-check") {
			continue
		}
		if _, err := follower.refresh(ctx, (*Endpoint).checkCatalogUnlessRecent); err != nil {
			return err
		}
		failpoint.Reach(failpoint.Name("catalog/after-periodic-check-" + follower.endpoint.Name))
	}
}

// Refresh returns the current revision. It fails with catalog.ErrChanged if the run must restart, and also if the cell does not answer.
func (follower *CatalogFollower) Refresh(ctx context.Context) (*Revision, error) {
	return follower.refresh(ctx, (*Endpoint).CheckCatalog)
}

// CheckRevision fails with ErrOutdatedRevision, or with an error of Refresh, unless revision lacks only the returned partitions.
// It loads no catalog, so it can run in the pause.
func (follower *CatalogFollower) CheckRevision(ctx context.Context, revision *Revision) (added catalog.NewPartitions, err error) {
	if len(revision.changes.NewTables) > 0 {
		return "", newTableError(revision, revision.changes.NewTables[0])
	}
	err = revision.runCatalogCheck(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
		added, err = revision.Catalog.CheckUnchangedExceptPartitions(ctx, conn)
		return err
	})
	return added, follower.interpretCheck(ctx, revision, err)
}

func (follower *CatalogFollower) refresh(ctx context.Context, checkCatalog func(*Endpoint, context.Context) error) (*Revision, error) {
	previous := follower.latest.Load()
	if err := follower.interpretCheck(ctx, previous, checkCatalog(previous.Endpoint, ctx)); !errors.Is(err, ErrOutdatedRevision) {
		return previous, err
	}
	revision, err := follower.loadRevision(ctx)
	if err != nil {
		return nil, fmt.Errorf("cell %s: %w", previous.Name, err)
	}
	follower.latest.Store(revision)
	return revision, follower.interpretCheck(ctx, revision, nil)
}

// interpretCheck takes the result of revision.CheckCatalog.
func (follower *CatalogFollower) interpretCheck(ctx context.Context, revision *Revision, checkErr error) error {
	// A restart while only one cell has a new table would stop the copy.
	for _, name := range revision.changes.NewTables {
		if follower.peer.latest.Load().Catalog.Schema.GetTable(name) != nil {
			return newTableError(revision, name)
		}
	}
	tableOIDs := revision.changes.RewrittenOIDs
	if rewritten, isRewritten := errors.AsType[*catalog.RewrittenError](checkErr); isRewritten {
		isNew := func(oid uint32) bool {
			return slices.ContainsFunc(revision.changes.NewTables, func(name tenancy.TableName) bool { return revision.Catalog.Schema.GetTable(name).OID == oid })
		}
		tableOIDs = sliceutil.AppendDistinct(slices.Clone(tableOIDs), slices.DeleteFunc(slices.Clone(rewritten.TableOIDs), isNew)...)
	} else if errors.Is(checkErr, catalog.ErrChanged) {
		return fmt.Errorf("cell %s: %w", revision.Name, ErrOutdatedRevision)
	} else if checkErr != nil {
		return checkErr
	}
	// The test is repeated at every check, since a transfer that has read a row before the DDL can commit later.
	if len(tableOIDs) > 0 && !follower.areTablesUnused(ctx, follower.endpoint.Catalog.Schema, tableOIDs) {
		return fmt.Errorf("cell %s: %w", revision.Name, &catalog.RewrittenError{TableOIDs: tableOIDs})
	}
	return nil
}

func newTableError(revision *Revision, name tenancy.TableName) error {
	return fmt.Errorf("cell %s: %w: table %s is new", revision.Name, catalog.ErrChanged, name)
}

// loadRevision compares the cell's catalog with the run's, and not with the previous revision, so that no change is forgotten.
func (follower *CatalogFollower) loadRevision(ctx context.Context) (_ *Revision, err error) {
	ctx, cancel := context.WithTimeout(ctx, HealthTimeout)
	defer cancel()
	later, tenancyFile := *follower.endpoint, follower.endpoint.loaded.tenancyFile
	isCurrent := func(cached *loadedCatalog) bool {
		later.Catalog = cached.Catalog
		return bytes.Equal(cached.tenancyFile, tenancyFile) && later.CheckCatalog(ctx) == nil
	}
	later.loaded, err = later.catalogs.Get(ctx, isCurrent, func() (loaded *loadedCatalog, err error) {
		err = later.Snapshots.Use(ctx, func(conn *pgx.Conn) (err error) {
			loaded, err = readCatalog(ctx, conn, tenancyFile)
			return err
		})
		return loaded, err
	})
	if err != nil {
		// The next run reads the catalog again, and reports a lasting error.
		return nil, fmt.Errorf("%w, and was not read again: %s", catalog.ErrChanged, err.Error())
	}
	later.Catalog = later.loaded.Catalog
	revision := &Revision{Endpoint: &later}
	revision.changes, err = follower.endpoint.Catalog.ListChanges(later.Catalog)
	return revision, err
}
