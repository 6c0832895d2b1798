package schemadiff

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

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
		bool_or(is_function OR coalesce(pg_partition_root(relation)::oid, relation) = ANY ($1::oid[]))
	FROM pg_class c JOIN dependency ON view = c.oid
	GROUP BY c.oid, relnamespace, relname, relispopulated ORDER BY max(cardinality(path)), 2`

// MaterializedView is a materialized view of one cell.
type MaterializedView struct {
	OID uint32
	// Name is qualified and quoted.
	Name                                         string
	IsPopulated, HasUniqueIndex, ReadsTenantRows bool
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
	return slices.DeleteFunc(targetViews, func(view MaterializedView) bool {
		isReadable := slices.ContainsFunc(sourceViews, func(other MaterializedView) bool { return other.Name == view.Name && other.IsPopulated })
		return !isReadable || view.IsPopulated && !view.ReadsTenantRows || IsAllowed(source.Schema.AllowedDifferences, view.GetContentName())
	}), err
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

// Refresh runs with the settings of the view's owner, on which the result can depend. It fails with
// SQLSTATE 55P03 instead of making other readers queue behind its lock request.
func (view MaterializedView) Refresh(ctx context.Context, pool *pg.Pool) error {
	return pool.Use(ctx, func(conn *pgx.Conn) error {
		contexts, err := pg.ReadExpressionContexts(ctx, conn)
		if err != nil {
			return err
		}
		// The server itself runs the view's query as its owner. One query string is one transaction.
		_, err = conn.Exec(ctx, "SET LOCAL lock_timeout = '50ms'; SET LOCAL row_security = on; "+contexts[view.OID].GetEnterSQL()+
			pg.GetOwnerCommandSQL(view.Name, view.GetRefreshSQL(), view.getRefreshCommand()))
		return err
	})
}
