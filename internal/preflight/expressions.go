package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// inlinedIndexTablesSQL lists those of the tables in $1 with an index that calls an SQL function which the planner parses again.
const inlinedIndexTablesSQL = `
	SELECT DISTINCT i.indrelid::regclass::text, p.oid::regprocedure::text FROM pg_depend d JOIN pg_index i ON i.indexrelid = d.objid JOIN pg_proc p ON p.oid = d.refobjid
	WHERE d.classid = 'pg_class'::regclass AND d.refclassid = 'pg_proc'::regclass AND d.refobjid >= 16384 AND p.prosqlbody IS NULL AND p.proconfig IS NULL
		AND p.prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql') AND COALESCE(pg_partition_root(i.indrelid), i.indrelid) = ANY ($1::oid[])`

// checkExpressions loads the contexts of the application's expressions, and requires that both cells can evaluate them.
func (r *run) checkExpressions(ctx context.Context) (problems []*problem, err error) {
	err = r.sessions.useSession(ctx, func(current session) error {
		sourceProblems, err := findUnusableExpressions(ctx, current.source, r.SourceName, r.SourceSchema, &r.sourceContexts)
		if err != nil {
			return err
		}
		problems, err = findUnusableExpressions(ctx, current.target, r.TargetName, r.TargetSchema, &r.targetContexts)
		problems = append(sourceProblems, problems...)
		return err
	})
	return problems, err
}

func findUnusableExpressions(ctx context.Context, conn *pgx.Conn, name domain.CellName, schema *tenancy.Schema, contexts *map[uint32]pg.ExpressionContext) (problems []*problem, err error) {
	*contexts, err = pg.ReadExpressionContexts(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("cell %s: %w", name, err)
	}
	rows, _ := conn.Query(ctx, inlinedIndexTablesSQL, listMovedOIDs(schema))
	calls, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Table, Function string }])
	if err != nil {
		return nil, fmt.Errorf("list the functions of indexes on cell %s: %w", name, err)
	}
	for _, call := range calls {
		_, err := conn.Exec(ctx, "EXPLAIN SELECT FROM "+call.Table)
		if pg.HasCode(err, pgerrcode.UndefinedFunction, pgerrcode.UndefinedObject, pgerrcode.UndefinedTable) {
			problems = append(problems, newBlocker("unsupported",
				fmt.Sprintf("an index of table %s on cell %s calls %s, and no query on the table can be planned without the application's search_path: %v", call.Table, name, call.Function, err),
				fmt.Sprintf("run ALTER FUNCTION %s SET search_path FROM CURRENT in a session of the application, as pg_restore and PostgreSQL 17 also require", call.Function)))
		} else if err != nil {
			return nil, fmt.Errorf("plan a query on %s on cell %s: %w", call.Table, name, err)
		}
	}
	return problems, nil
}

// useOwnerSession is useSession with both connections in the expression context of the table called name. It skips work that
// the owner may not run, such as ownership SQL that uses the schema cellshift: the copy finds what that work would have found.
func (r *run) useOwnerSession(ctx context.Context, name tenancy.TableName, work func(session) error) error {
	useContext := func(conn *pgx.Conn, scope pg.ExpressionContext, work func() error) error {
		return pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
			return pg.UseExpressionContext(ctx, conn, scope.WithApplicationCode().WithCatalogFirst(), work)
		})
	}
	err := r.sessions.useSession(ctx, func(current session) error {
		return useContext(current.source, r.sourceContexts[r.SourceSchema.GetTable(name).OID], func() error {
			return useContext(current.target, r.targetContexts[r.TargetSchema.GetTable(name).OID], func() error { return work(current) })
		})
	})
	if pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
		return nil
	}
	return err
}

// useComparisonSession runs work in a session that can evaluate the expressions of c.
func (r *run) useComparisonSession(ctx context.Context, c *comparison, work func(session) error) error {
	if c.callsApplicationCode {
		return r.useOwnerSession(ctx, c.source.table.Name, work)
	}
	return r.sessions.useSession(ctx, work)
}
