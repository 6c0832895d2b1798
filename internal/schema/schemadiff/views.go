package schemadiff

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// materializedViewsSQL lists each view after those that it reads. The catalog does not show
// which tables a function reads, so a view that calls one of the application's counts as reading $1.
const materializedViewsSQL = `
	WITH RECURSIVE dependency(view, relation, is_function, path) AS (
		SELECT oid, oid, false, ARRAY[oid] FROM pg_class WHERE relkind = 'm'
		UNION
		SELECT view, refobjid, refclassid = 'pg_proc'::regclass, path || refobjid FROM dependency
		JOIN pg_rewrite w ON ev_class = relation AND ev_type = '1' AND NOT is_function
		JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = w.oid AND refclassid IN ('pg_class'::regclass, 'pg_proc'::regclass) AND refobjid <> ALL (path)
	)
	SELECT c.oid, format('%s.%I', relnamespace::regnamespace, relname), relispopulated, EXISTS (
			SELECT FROM pg_index WHERE indrelid = c.oid AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL AND indexprs IS NULL),
		bool_or(is_function OR coalesce(pg_partition_root(relation)::oid, relation) = ANY ($1::oid[])),
		bool_or(NOT is_function AND EXISTS (SELECT FROM pg_class t, pg_roles r WHERE t.oid = relation AND r.oid = c.relowner AND t.relrowsecurity AND NOT (rolsuper OR rolbypassrls)
			AND (t.relforcerowsecurity OR NOT pg_has_role(r.oid, t.relowner, 'USAGE'))
			AND EXISTS (SELECT FROM pg_policy WHERE polrelid = t.oid AND NOT starts_with(polname, 'cellshift_')))),
		bool_or(EXISTS (SELECT FROM pg_policy WHERE starts_with(polname, 'cellshift_') AND (is_function OR polrelid = relation))), c.xmin::text
	FROM pg_class c JOIN dependency ON view = c.oid
	GROUP BY c.oid, relnamespace, relname, relispopulated ORDER BY max(cardinality(path)), 2`

// MaterializedView is a materialized view of one cell.
type MaterializedView struct {
	OID uint32
	// Name is qualified and quoted.
	Name                                         string
	IsPopulated, HasUniqueIndex, ReadsTenantRows bool
	// HasRowSecurity is true if the application's policies decide which rows a refresh reads. They can depend on any setting of its session.
	HasRowSecurity bool
	// ReadsHiddenRows is true if the cell's own refresh can omit an importing tenant.
	ReadsHiddenRows bool
	// Version changes with every refresh, since a concurrent one updates the view's row in pg_class too. ListStaleViews returns the source's.
	Version Version
	// TargetVersion is set by ListStaleViews.
	TargetVersion Version `db:"-"`
}

// GetContentName returns the name under allowed_differences that disables the view's refresh.
func (view MaterializedView) GetContentName() string {
	return "materialized view " + view.Name + ": content"
}

// IsConcurrent reports whether a refresh lets readers continue.
func (view MaterializedView) IsConcurrent() bool { return view.IsPopulated && view.HasUniqueIndex }

// GetRefreshSQL returns the statement that refreshes the view.
func (view MaterializedView) GetRefreshSQL() string {
	return view.getRefreshCommand() + " " + view.Name
}

func (view MaterializedView) getRefreshCommand() string {
	if view.IsConcurrent() {
		return "REFRESH MATERIALIZED VIEW CONCURRENTLY"
	}
	return "REFRESH MATERIALIZED VIEW"
}

// ListStaleViews returns the target's views that need a refresh before they show the tenant what the source's show, in the order for that.
func ListStaleViews(ctx context.Context, source, target Cell) ([]MaterializedView, error) {
	sourceViews, err := listMaterializedViews(ctx, source)
	if err != nil || len(sourceViews) == 0 {
		return nil, err
	}
	targetViews, err := listMaterializedViews(ctx, target)
	var staleViews []MaterializedView
	for _, view := range targetViews {
		index := slices.IndexFunc(sourceViews, func(other MaterializedView) bool { return other.Name == view.Name && other.IsPopulated })
		if index >= 0 && (view.ReadsTenantRows || !view.IsPopulated) && !source.Schema.AllowedDifferences.Matches(view.GetContentName()) {
			view.Version, view.TargetVersion = sourceViews[index].Version, view.Version
			staleViews = append(staleViews, view)
		}
	}
	return staleViews, err
}

// ListUnpopulatedViews returns the versions of the cell's views that await their first refresh, by name.
func ListUnpopulatedViews(ctx context.Context, cell Cell) (map[string]Version, error) {
	views, err := listMaterializedViews(ctx, cell)
	versions := map[string]Version{}
	for _, view := range views {
		if !view.IsPopulated && !cell.Schema.AllowedDifferences.Matches(view.GetContentName()) {
			versions[view.Name] = view.Version
		}
	}
	return versions, err
}

// FindRefreshedView returns the name of a view whose version is no longer that in versions, or "". With includesOpen, an uncommitted refresh counts too.
func FindRefreshedView(ctx context.Context, pool *pg.Pool, versions map[string]Version, includesOpen bool) (name string, err error) {
	if len(versions) == 0 {
		return "", nil
	}
	var names, expected []string
	for name, version := range versions {
		names, expected = append(names, name), append(expected, string(version))
	}
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		if includesOpen { // The locks are read first, so that a refresh cannot commit unnoticed in between.
			err := conn.QueryRow(ctx, `SELECT coalesce(min(name), '') FROM unnest($1::text[]) AS name JOIN pg_locks ON relation = to_regclass(name)
				AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND mode IN ('ExclusiveLock', 'AccessExclusiveLock')`, names).Scan(&name)
			if err != nil || name != "" {
				return err
			}
		}
		return conn.QueryRow(ctx, `SELECT coalesce(min(name), '') FROM unnest($1::text[], $2::text[]) AS expected(name, version)
			WHERE version IS DISTINCT FROM (SELECT xmin::text FROM pg_class WHERE oid = to_regclass(name))`, names, expected).Scan(&name)
	})
	return name, err
}

// DescribeRowSecurity returns the problem of a view with HasRowSecurity, and its remedy.
func (view MaterializedView) DescribeRowSecurity() (description, remedy string) {
	return fmt.Sprintf("materialized view %s reads a table whose row security applies to the view's owner, so the move's refresh could omit rows", view.Name),
		fmt.Sprintf("give the view an owner with BYPASSRLS; or add %q to allowed_differences in the tenancy file, and refresh it yourself", view.GetContentName())
}

func listMaterializedViews(ctx context.Context, cell Cell) (views []MaterializedView, err error) {
	movedOIDs := []uint32{}
	for _, table := range cell.Schema.Tables {
		if table.Kind == tenancy.KindOwned || table.Kind == tenancy.KindShared {
			movedOIDs = append(movedOIDs, table.OID)
		}
	}
	err = cell.Pool.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, materializedViewsSQL, movedOIDs)
		views, err = pgx.CollectRows(rows, pgx.RowToStructByPos[MaterializedView])
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the materialized views of cell %s: %w", cell.Name, err)
	}
	return views, nil
}

// maxBlockingDuration bounds a refresh that blocks the view's readers, on a cell that owns tenants.
const maxBlockingDuration = 2 * time.Second

// ErrBlockingRefresh means that a refresh was cancelled after maxBlockingDuration.
var ErrBlockingRefresh = fmt.Errorf("it would block the readers of the cell's tenants for more than %s, unless the view gets a unique index", maxBlockingDuration)

func (view MaterializedView) getTimeoutSQL(ctx context.Context, conn *pgx.Conn) (string, error) {
	if !view.IsPopulated || view.IsConcurrent() {
		return "", nil
	}
	var hasResidents bool
	if err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM cellshift.ownership WHERE state IN ('active', 'exporting'))").Scan(&hasResidents); err != nil || !hasResidents {
		return "", err
	}
	return fmt.Sprintf("SET LOCAL statement_timeout = %d; ", maxBlockingDuration.Milliseconds()), nil
}

// ListDerivedViews returns the cell's views that can hold a tenant's rows and that a mover may refresh, in the order for that.
func ListDerivedViews(ctx context.Context, cell Cell) ([]MaterializedView, error) {
	views, err := listMaterializedViews(ctx, cell)
	return slices.DeleteFunc(views, func(view MaterializedView) bool {
		return !view.IsPopulated || !view.ReadsTenantRows || view.HasRowSecurity || cell.Schema.AllowedDifferences.Matches(view.GetContentName())
	}), err
}

// Refresh runs with the settings of the view's owner, on which the result can depend. It fails with
// SQLSTATE 55P03 instead of making other readers queue behind its lock request. It returns the view's new version.
func (view MaterializedView) Refresh(ctx context.Context, pool *pg.Pool, tenant domain.TenantKey) (version Version, err error) {
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		contexts, err := pg.ReadExpressionContexts(ctx, conn)
		if err != nil {
			return err
		}
		timeoutSQL, err := view.getTimeoutSQL(ctx, conn)
		if err != nil {
			return err
		}
		// The server itself runs the view's query as its owner. One query string is one transaction. The tenant's name exempts its rows from hide_unowned.
		// With cellshift.ddl_tenant, the event trigger does not take the refresh for that tenant's write.
		results, err := conn.PgConn().Exec(ctx, timeoutSQL+"SET LOCAL cellshift.checked_tenant = "+pg.QuoteLiteral(tenant)+"; SET LOCAL cellshift.ddl_tenant = "+pg.QuoteLiteral(tenant)+
			"; SET LOCAL lock_timeout = '50ms'; SET LOCAL row_security = on; "+contexts[view.OID].GetEnterSQL()+
			pg.GetOwnerCommandSQL(view.Name, view.GetRefreshSQL(), view.getRefreshCommand())+
			fmt.Sprintf("; SELECT xmin FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) %d", view.OID)).ReadAll()
		if timeoutSQL != "" && pg.HasCode(err, pgerrcode.QueryCanceled) && ctx.Err() == nil {
			return ErrBlockingRefresh
		}
		if err == nil {
			version = Version(results[len(results)-1].Rows[0][0])
		}
		return err
	})
	return version, err
}
