package replicate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/mover/chunk"
)

const (
	// minVacuumedTableCount is the number of tables from which one autovacuum pass disturbs the sessions.
	minVacuumedTableCount = 32
	// maxVacuumedTableBytes keeps each statement short, since a migration waits for it. Autovacuum finishes larger tables one by one.
	maxVacuumedTableBytes = chunk.SmallTableBytes
	// The moves of tenants below minVacuumedRowCount vacuum one target at most once in vacuumInterval, which is autovacuum's default.
	minVacuumedRowCount = 100_000
	vacuumInterval      = time.Minute
)

// dueVacuumsSQL lists a statement for each table of $1, or partition of one, that the target's autovacuum would process.
// It uses the server's thresholds, and leaves a table with options of its own to autovacuum.
const dueVacuumsSQL = `
	SELECT CASE WHEN needs_vacuum THEN 'VACUUM (ANALYZE, SKIP_LOCKED, TRUNCATE false, PARALLEL 0) ' ELSE 'ANALYZE (SKIP_LOCKED) ' END || oid::regclass
	FROM pg_class, greatest(reltuples, 0) AS row_count, LATERAL (SELECT
		pg_stat_get_ins_since_vacuum(oid) > nullif(current_setting('autovacuum_vacuum_insert_threshold')::integer, -1)
			+ row_count * current_setting('autovacuum_vacuum_insert_scale_factor')::real AS needs_vacuum,
		pg_stat_get_mod_since_analyze(oid) > current_setting('autovacuum_analyze_threshold')::integer
			+ row_count * current_setting('autovacuum_analyze_scale_factor')::real AS needs_analyze) AS due
	WHERE current_setting('autovacuum')::boolean AND relkind = 'r' AND coalesce(pg_partition_root(oid), oid) = ANY ($1::oid[])
		AND coalesce(reloptions::text, '') NOT LIKE '%autovacuum%' AND CASE WHEN needs_vacuum OR needs_analyze THEN pg_relation_size(oid) <= $2 END`

// vacuumTarget does, once per run, the work that the copy has left for the target's next autovacuum pass. Each table of that pass
// invalidates plans in every session, which after the cutover would include the tenant's. See journal/after-the-flip.md.
func (run *run) vacuumTarget(ctx context.Context) (*waitReason, error) {
	if run.GetSpecification().GetIsRevert() || run.isTargetVacuumed.Swap(true) {
		return nil, nil
	}
	if run.GetProgress().GetRowsCopied() < minVacuumedRowCount && time.Since(time.Unix(0, run.target.VacuumedAt.Load())) < vacuumInterval {
		return nil, nil
	}
	var relations []uint32
	for _, table := range run.applier.Catalog.Owned {
		relations = append(relations, table.Target.OID)
	}
	statements, err := run.listDueVacuums(ctx, relations)
	if err == nil && len(statements) >= minVacuumedTableCount {
		run.target.VacuumedAt.Store(time.Now().UnixNano())
		run.Status.SetWaitingFor(fmt.Sprintf("%d tables of %s to be vacuumed or analyzed", len(statements), run.target.Name))
		run.Status.SetPendingVacuums(len(statements), true)
		err = run.runOnTarget(ctx, statements)
	}
	if err != nil {
		return nil, fmt.Errorf("vacuum %s: %w", run.target.Name, err)
	}
	return nil, nil
}

func (run *run) listDueVacuums(ctx context.Context, relations []uint32) (statements []string, err error) {
	err = run.target.Reads.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, dueVacuumsSQL, pgx.QueryExecModeDescribeExec, relations, maxVacuumedTableBytes) // CollectRows reports the error.
		statements, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	return statements, err
}

// executeVacuum ignores a statement that the server rejects, since it affects only speed. ANALYZE
// evaluates index expressions, whose functions can need the application's search_path.
func (run *run) executeVacuum(ctx context.Context, sql string) error {
	start := time.Now()
	err := run.target.Reads.Use(ctx, func(conn *pgx.Conn) error { return conn.PgConn().Exec(ctx, sql).Close() })
	if serverError, isRejected := errors.AsType[*pgconn.PgError](err); isRejected && serverError.SeverityUnlocalized == "ERROR" && ctx.Err() == nil {
		run.Logger.Warn("a table was not vacuumed", "statement", sql, "error", err)
		err = nil
	}
	if err == nil {
		run.Status.RecordProgress()
		run.Status.RecordVacuum(time.Since(start))
	}
	return err
}

// runOnTarget runs statements as throttled streams.
func (run *run) runOnTarget(ctx context.Context, statements []string) error {
	streams, ctx := run.throttle.NewGroup(ctx)
	for _, sql := range statements {
		if err := streams.Acquire(ctx); err != nil {
			return streams.Abort(err)
		}
		streams.Go(func() error {
			start := time.Now()
			if err := run.executeVacuum(ctx, sql); err != nil {
				return err
			}
			return run.throttle.PaceRead(ctx, start)
		})
	}
	return streams.Wait()
}
