package replicate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/data/chunk"
)

const (
	// minVacuumedTableCount is the number of tables from which one autovacuum pass disturbs the sessions.
	minVacuumedTableCount = 32
	// maxVacuumedTableBytes keeps each statement short, since a migration waits for it. Autovacuum finishes larger tables one by one.
	maxVacuumedTableBytes = chunk.SmallTableBytes
	// The moves of tenants below minVacuumedRowCount vacuum one target at most once in vacuumInterval, which is autovacuum's default.
	minVacuumedRowCount = 100_000
	vacuumInterval      = time.Minute
	// analysisRetryTimeout is bounded because statistics affect only speed, and a vacuum against wraparound can hold its lock for hours.
	analysisRetryTimeout = time.Minute
)

// dueVacuumsSQL lists a statement for each table of $1, or partition of one, that the target's autovacuum would process.
// It uses the server's thresholds, and leaves a table with options of its own to autovacuum.
const dueVacuumsSQL = `
	SELECT CASE WHEN needs_vacuum THEN 'VACUUM (ANALYZE ' || needs_analyze || ', SKIP_LOCKED, TRUNCATE false, PARALLEL 0) ' ELSE 'ANALYZE (SKIP_LOCKED) ' END || oid::regclass::text
	FROM pg_class, greatest(reltuples, 0) AS row_count, LATERAL (SELECT
		pg_stat_get_ins_since_vacuum(oid) > nullif(current_setting('autovacuum_vacuum_insert_threshold')::integer, -1)
			+ row_count * current_setting('autovacuum_vacuum_insert_scale_factor')::real AS needs_vacuum,
		pg_stat_get_mod_since_analyze(oid) > current_setting('autovacuum_analyze_threshold')::integer
			+ row_count * current_setting('autovacuum_analyze_scale_factor')::real AS needs_analyze) AS due
	WHERE current_setting('autovacuum')::boolean AND relkind = 'r' AND coalesce(pg_partition_root(oid), oid) = ANY ($1::oid[])
		AND coalesce(reloptions::text, '') NOT LIKE '%autovacuum%' AND CASE WHEN needs_vacuum OR needs_analyze THEN pg_relation_size(oid) <= $2 END`

// vacuumTarget prepares the target's tables for the application, once per run. The old copy of a revert has served it.
func (maintainer *targetMaintainer) vacuumTarget(ctx context.Context) (*waitReason, error) {
	if maintainer.GetSpecification().GetIsRevert() || maintainer.isTargetVacuumed.Swap(true) {
		return nil, nil
	}
	if err := maintainer.vacuumSmallTables(ctx); err != nil {
		return nil, fmt.Errorf("vacuum %s: %w", maintainer.target.Name, err)
	}
	return nil, maintainer.runDueAnalyses(ctx)
}

func (maintainer *targetMaintainer) runDueAnalyses(ctx context.Context) error {
	analyses := maintainer.tracker.ListDueAnalyses()
	if len(analyses) == 0 {
		return nil
	}
	maintainer.Status.SetWaitingFor(fmt.Sprintf("%d tables of %s to be analyzed", len(analyses), maintainer.target.Name))
	if err := maintainer.runWithKeepalive(ctx, func() error {
		return runOnTarget(ctx, maintainer.run, analyses, func(ctx context.Context, analyze chunk.Analysis) error {
			defer maintainer.Status.RecordProgress()
			return analyze(ctx)
		})
	}); err != nil {
		return fmt.Errorf("analyze the tables of %s: %w", maintainer.target.Name, err)
	}
	return nil
}

// vacuumSmallTables does the work that the copy has left for the target's next autovacuum pass. Each table of that pass
// invalidates plans in every session, which after the cutover would include the tenant's. See journal/after-the-flip.md.
func (maintainer *targetMaintainer) vacuumSmallTables(ctx context.Context) error {
	if maintainer.GetProgress().GetRowsCopied() < minVacuumedRowCount && time.Since(time.Unix(0, maintainer.target.VacuumedAt.Load())) < vacuumInterval {
		return nil
	}
	var relations []uint32
	for _, table := range maintainer.applier.Catalog.Owned {
		relations = append(relations, table.Target.OID)
	}
	statements, err := maintainer.listDueVacuums(ctx, relations)
	if err == nil && len(statements) >= minVacuumedTableCount {
		maintainer.target.VacuumedAt.Store(time.Now().UnixNano())
		maintainer.Status.SetWaitingFor(fmt.Sprintf("%d tables of %s to be vacuumed or analyzed", len(statements), maintainer.target.Name))
		maintainer.Status.SetPendingVacuums(len(statements), true)
		err = runOnTarget(ctx, maintainer.run, statements, maintainer.executeVacuum)
	}
	return err
}

func (maintainer *targetMaintainer) listDueVacuums(ctx context.Context, relations []uint32) (statements []string, err error) {
	err = maintainer.target.Reads.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, dueVacuumsSQL, pgx.QueryExecModeDescribeExec, relations, maxVacuumedTableBytes) // CollectRows reports the error.
		statements, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	return statements, err
}

// executeVacuum ignores a statement that the server rejects, since it affects only speed. ANALYZE
// evaluates index expressions, whose functions can need the application's search_path.
func (maintainer *targetMaintainer) executeVacuum(ctx context.Context, sql string) error {
	start := time.Now()
	err := maintainer.target.Reads.Use(ctx, func(conn *pgx.Conn) error { return conn.PgConn().Exec(ctx, sql).Close() })
	if serverError, isRejected := errors.AsType[*pgconn.PgError](err); isRejected && serverError.SeverityUnlocalized == "ERROR" && ctx.Err() == nil {
		maintainer.Logger.Warn("a table was not vacuumed", "statement", sql, "error", err)
		err = nil
	}
	if err == nil {
		maintainer.Status.RecordProgress()
		maintainer.Status.RecordVacuum(time.Since(start))
	}
	return err
}

// runOnTarget executes tasks as throttled streams.
func runOnTarget[Task string | chunk.Analysis](ctx context.Context, run *run, tasks []Task, execute func(context.Context, Task) error) error {
	streams, ctx := run.throttle.NewGroup(ctx)
	for _, task := range tasks {
		if err := streams.Acquire(ctx); err != nil {
			return streams.Abort(err)
		}
		streams.Go(func() error {
			start := time.Now()
			if err := execute(ctx, task); err != nil {
				return err
			}
			return run.throttle.PaceRead(ctx, start)
		})
	}
	return streams.Wait()
}
