package schemadiff

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Version identifies one state of an object's definition or content.
type Version string

// CellVersion changes with every compared definition that catalog.Catalog does not watch, except for the server's configuration
// files and the columns of views and of foreign and local tables. Temporary objects, the fence's functions and the shares of sequences do not change it.
// The first large object does, which a move refuses.
type CellVersion struct {
	digest string
	// highestOID is that of the cell's partitions. Only catalog.Catalog watches a later partition.
	highestOID uint32
}

const (
	versionSQL = `
		WITH namespace AS MATERIALIZED (SELECT oid FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_') AND nspname <> 'cellshift')
		SELECT concat(count(*), '/', sum(hashtextextended(version COLLATE "C", 0))) FROM (
			SELECT xmin::text FROM pg_policy
			UNION ALL SELECT xmin::text FROM pg_namespace WHERE oid IN (TABLE namespace)
			UNION ALL SELECT xmin::text FROM pg_rewrite WHERE oid >= 16384
			UNION ALL SELECT xmin::text FROM pg_proc WHERE oid >= 16384 AND pronamespace IN (TABLE namespace)
			UNION ALL SELECT xmin::text FROM pg_constraint WHERE contype = 'c' AND conislocal AND connamespace IN (TABLE namespace)
			UNION ALL SELECT xmin::text FROM pg_type WHERE typtype IN ('d', 'e', 'r') AND typnamespace IN (TABLE namespace)
			UNION ALL SELECT concat(oid, relname, relowner, hash_array(relacl), reloptions, relrowsecurity, relforcerowsecurity) FROM pg_class
				WHERE (relkind IN ('v', 'm', 'S', 'f') OR relrowsecurity OR relacl IS NOT NULL) AND oid >= 16384 AND relnamespace IN (TABLE namespace)
					AND NOT (relispartition AND relkind = 'r' AND oid > $1)
			UNION ALL SELECT xmin::text FROM pg_collation WHERE oid >= 16384
			UNION ALL SELECT xmin::text FROM pg_operator WHERE oid >= 16384
			UNION ALL SELECT xmin::text FROM pg_cast WHERE oid >= 16384
			UNION ALL SELECT xmin::text FROM pg_ts_dict WHERE oid >= 16384
			UNION ALL SELECT xmin::text FROM pg_ts_config WHERE oid >= 16384
			UNION ALL SELECT xmin::text FROM pg_ts_config_map WHERE mapcfg >= 16384
			UNION ALL SELECT xmin::text FROM pg_extension
			UNION ALL SELECT xmin::text FROM pg_db_role_setting
			UNION ALL SELECT 'large objects' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
			UNION ALL SELECT xmin::text FROM pg_auth_members
			UNION ALL SELECT concat(oid, rolname, rolsuper, rolbypassrls, rolcanlogin, rolinherit) FROM pg_roles
			UNION ALL SELECT concat(datdba, datacl) FROM pg_database WHERE datname = current_database()
		) AS versions(version)`
	// sessionSQL changes with what a snapshot reads outside the catalogs, and at the end of a concurrent index build, which no cutover needs to notice.
	sessionSQL = `concat_ws('/', ` + pg.IdentitySQL + `, current_database(), current_user, pg_conf_load_time(),
		(SELECT sum(indexrelid::bigint) FROM pg_index WHERE NOT indisvalid))`
)

// IsOutdated takes one round trip on a connection that has called it before.
func (version CellVersion) IsOutdated(ctx context.Context, pool *pg.Pool) (isOutdated bool, err error) {
	var digest string
	err = pool.Use(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, versionSQL, version.highestOID).Scan(&digest) })
	return digest != version.digest, err
}

// Result is the outcome of a comparison.
type Result struct {
	// Differences has those that the tenancy file does not allow, in the order of their names.
	Differences []Difference
	// SourceVersion and TargetVersion were read before the definitions.
	SourceVersion, TargetVersion CellVersion
}

// ListBlocking returns the differences that block a move.
func (result Result) ListBlocking() []Difference {
	return slices.DeleteFunc(slices.Clone(result.Differences), func(difference Difference) bool { return !difference.IsBlocking })
}

// Cache keeps the latest comparison of one target with each source. The zero value is empty. It is safe for concurrent use.
type Cache struct {
	bySource catalog.Caches[domain.CellName, cacheEntry]
}

// cellState is equal for two moments only if the cell's snapshot is.
type cellState struct {
	version     CellVersion
	digest      catalog.Digest
	session     string
	localTables string
}

type cacheEntry struct {
	source, target cellState
	differences    []Difference
}

// Compare reads the definitions only if a cell has changed since the last call. It fails with
// SQLSTATE 55P03 while a migration holds a table's lock. tenancy.CompareSchemas must have found no difference.
func (cache *Cache) Compare(ctx context.Context, source, target Cell) (Result, error) {
	current := &cacheEntry{}
	var group errgroup.Group
	group.Go(func() error { return current.source.readState(ctx, source) })
	group.Go(func() error { return current.target.readState(ctx, target) })
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	isCurrent := func(latest *cacheEntry) bool {
		return latest.source == current.source && latest.target == current.target
	}
	compared, err := cache.bySource.GetCache(source.Name).Get(ctx, isCurrent, func() (_ *cacheEntry, err error) {
		current.differences, err = findDifferences(ctx, source, target)
		return current, err
	})
	if err != nil {
		return Result{}, err
	}
	isAllowed := func(difference Difference) bool {
		// A tenant's sequence exists only where the tenant has been, and a move defines it on the target.
		sequence, isSequence := difference.getSequence()
		return isSequence && source.Schema.Sequences.GetKind(sequence) == tenancy.SequenceTenant || source.Schema.AllowedDifferences.Matches(difference.Name)
	}
	return Result{
		Differences: slices.DeleteFunc(slices.Clone(compared.differences), isAllowed), SourceVersion: current.source.version, TargetVersion: current.target.version,
	}, nil
}

func (state *cellState) readState(ctx context.Context, cell Cell) error {
	state.localTables = fmt.Sprint(listLocalOIDs(cell.Schema))
	err := cell.Pool.Use(ctx, func(conn *pgx.Conn) error {
		err := conn.QueryRow(ctx, "SELECT ("+versionSQL+"), (SELECT coalesce(max(oid), 0) FROM pg_class WHERE relispartition), "+sessionSQL, uint32(math.MaxUint32)).
			Scan(&state.version.digest, &state.version.highestOID, &state.session)
		if err == nil {
			state.digest, err = catalog.ReadDigest(ctx, conn)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read the version of the definitions of cell %s: %w", cell.Name, err)
	}
	return nil
}
