package chunk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// See journal/statistics.md for the limits.
const (
	// minAnalyzedRowCount is the number of rows below which a wrong estimate costs a query less than an analysis costs the move.
	minAnalyzedRowCount = 200
	// sampledRowCount is the size of ANALYZE's sample at the default statistics target.
	sampledRowCount = 30_000
	// An analysis samples at most maxSampledRowsPerRow rows for each of the tenant's.
	maxSampledRowsPerRow = 10
	// In a table with over maxTableRowsPerRow rows for each of the tenant's, the sample has too few of those to change a statistic.
	maxTableRowsPerRow = 1000
)

// changedPartitionsSQL lists the leaves of table $1 in which a tenth of the rows have changed since their last analysis.
const changedPartitionsSQL = `SELECT oid::regclass::text FROM pg_class
	WHERE relkind = 'r' AND relispartition AND pg_partition_root(oid) = $1::oid AND pg_stat_get_mod_since_analyze(oid) > greatest(reltuples, 0) / 10`

// isAnalyzedSQL is true if an analysis of all columns of table $1 has seen nine tenths of the $2 copied rows. A crash resets both counters.
const isAnalyzedSQL = `SELECT pg_stat_get_mod_since_analyze($1::oid) * 10 < $2 AND pg_stat_get_analyze_count($1::oid) + pg_stat_get_autoanalyze_count($1::oid) > 0`

// needsStatistics reports whether verification can take quadratic time unless the target's planner knows the tenant's rows in a copied
// table. It would start at a parent and read all of its descendants for each of their chunks, or join by a nested loop over a table that
// a vacuum has recorded as empty. It requires tracker.mutex.
func (tracker *Tracker) needsStatistics(state *tableState) bool {
	joinsManyRows := changesStatistics(state.table.Target.Table, state.volume.RowCount)
	return len(state.chunks) > 1 || joinsManyRows && len(state.ancestors) > 0 || slices.ContainsFunc(tracker.tables, func(other *tableState) bool {
		return (joinsManyRows || len(other.chunks) > 1) && slices.Contains(other.ancestors, state)
	})
}

// AnalyzeBeforeVerification analyzes the copied tables that need statistics and lack them on the target.
// The copy leaves such a table if it restarts before the analysis, or divides a descendant later.
func (tracker *Tracker) AnalyzeBeforeVerification(ctx context.Context) error {
	tracker.mutex.Lock()
	states := slices.DeleteFunc(slices.Clone(tracker.tables), func(state *tableState) bool {
		return !state.isCopied || state.isAnalyzed || state.volume.RowCount == 0 || !tracker.needsStatistics(state)
	})
	rowCounts := sliceutil.Map(states, func(state *tableState) int64 { return state.volume.RowCount })
	tracker.mutex.Unlock()
	for index, state := range states {
		var isAnalyzed bool
		err := tracker.applier.Target.Use(ctx, func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, isAnalyzedSQL, state.table.Target.OID, rowCounts[index]).Scan(&isAnalyzed)
		})
		if err == nil && !isAnalyzed {
			err = tracker.analyzeTable(ctx, state.table.Target)
		}
		if err != nil {
			return fmt.Errorf("analyze %s: %w", state.name, err)
		}
		tracker.updateState(func() { state.isAnalyzed = true })
	}
	return nil
}

// changesStatistics reports whether rowCount copied rows justify an analysis of the whole of table.
func changesStatistics(table *tenancy.Table, rowCount int64) bool {
	tableRowCount := max(table.GetEstimatedRows(), rowCount)
	// The analysis of a partitioned table also samples each partition.
	sampleRowCount := min(tableRowCount, sampledRowCount*int64(1+len(table.Partitions)))
	return rowCount >= minAnalyzedRowCount && rowCount*maxSampledRowsPerRow >= sampleRowCount && rowCount*maxTableRowsPerRow >= tableRowCount
}

// analyzeTable makes the target's planner aware of the tenant. Otherwise verification would read a large tenant as if it had no rows.
// Until the table is copied, that needs only the columns by which it searches.
func (tracker *Tracker) analyzeTable(ctx context.Context, table transfer.Side) error {
	tracker.mutex.Lock()
	state := tracker.tables[slices.IndexFunc(tracker.tables, func(state *tableState) bool { return state.table.Target.Table == table.Table })]
	isFinal := state.getCopiedChunkCount() == len(state.chunks) && changesStatistics(table.Table, state.volume.RowCount)
	tracker.mutex.Unlock()
	if isFinal {
		if isComplete, err := tracker.completeStatistics(ctx, state); err != nil || isComplete {
			return err
		}
	}
	columns := slices.Clone(table.Key)
	for _, column := range table.OwnerColumns {
		if !slices.ContainsFunc(columns, func(other tenancy.Column) bool { return other.Name == column.Name }) {
			columns = append(columns, column)
		}
	}
	err := tracker.applier.Target.Use(ctx, func(conn *pgx.Conn) (err error) {
		relations := []string{table.Name.Quote()}
		if table.HasManyPartitions() { // An analysis of the root samples all of them.
			if relations, err = listChangedPartitions(ctx, conn, table.Table); err != nil {
				return err
			}
		}
		return analyzeRelations(ctx, conn, appendColumnList(relations, columns))
	})
	if isRejection(ctx, err) {
		return nil // A migration holds the table, or an expression fails for a row. Statistics affect only speed.
	}
	return err
}

// Analysis gives one table of the target the statistics that the application's queries need after the cutover.
type Analysis func(context.Context) error

// ListDueAnalyses returns those that the copy has omitted, or that a lock or a restart has prevented.
func (tracker *Tracker) ListDueAnalyses() (analyses []Analysis) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, state := range tracker.tables {
		table, rowCount := state.table.Target.Table, state.volume.RowCount
		canSucceed := state.analysisError == nil || isLockError(state.analysisError)
		if !state.hasCompleteStatistics && canSucceed && (changesStatistics(table, rowCount) || table.Partitioned && rowCount >= minAnalyzedRowCount) {
			analyses = append(analyses, func(ctx context.Context) error {
				_, err := tracker.completeStatistics(ctx, state)
				return err
			})
		}
	}
	return analyses
}

// maxReportedAnalysisFailures bounds the size of a progress report. The log has all of them.
const maxReportedAnalysisFailures = 5

// AnalysisFailure is the latest analysis of a table, which the server has rejected.
type AnalysisFailure struct {
	// Description has the table's name and the error.
	Description string
	// IsLocked is true if the cause is another session's lock, so that a retry can succeed.
	IsLocked bool
}

// ListAnalysisFailures returns one entry for each table whose statistics are incomplete because of an error.
func (tracker *Tracker) ListAnalysisFailures() []AnalysisFailure {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.listAnalysisFailures()
}

// listAnalysisFailures requires tracker.mutex.
func (tracker *Tracker) listAnalysisFailures() (failures []AnalysisFailure) {
	for _, state := range tracker.tables {
		if state.analysisError != nil {
			failures = append(failures, AnalysisFailure{
				Description: fmt.Sprintf("%s (%.200s)", state.name, state.analysisError.Error()), IsLocked: isLockError(state.analysisError),
			})
		}
	}
	return failures
}

func isLockError(err error) bool {
	return pg.HasCode(err, pgerrcode.LockNotAvailable, pgerrcode.DeadlockDetected)
}

func isRejection(ctx context.Context, err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.SeverityUnlocalized == "ERROR" && ctx.Err() == nil
}

// completeStatistics analyzes all columns, expressions and extended statistics of a copied table. It only records a statement that the
// server rejects, since that affects only speed: a lock can be held for hours, and an expression can need the application's search_path.
func (tracker *Tracker) completeStatistics(ctx context.Context, state *tableState) (isComplete bool, err error) {
	tracker.mutex.Lock()
	table, rowCount, hasFailed := state.table.Target.Table, state.volume.RowCount, state.analysisError != nil
	tracker.mutex.Unlock()
	err = tracker.applier.Target.Use(ctx, func(conn *pgx.Conn) (err error) {
		relations := []string{table.Name.Quote()}
		var isAnalyzed bool
		// The server also counts an analysis with a column list, which follows a failed one.
		if !table.Partitioned && !hasFailed { // Autovacuum analyzes no partitioned table, and the server counts no changes for one.
			err = conn.QueryRow(ctx, isAnalyzedSQL, table.OID, rowCount).Scan(&isAnalyzed)
		} else if table.Partitioned && !changesStatistics(table, rowCount) {
			relations, err = listChangedPartitions(ctx, conn, table)
		}
		if err != nil || isAnalyzed {
			return err
		}
		err = analyzeRelations(ctx, conn, relations)
		if isRejection(ctx, err) && !isLockError(err) {
			// With a column list, ANALYZE evaluates no index expression.
			return cmp.Or(analyzeRelations(ctx, conn, appendColumnList(relations, table.Columns)), err)
		}
		return err
	})
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	state.hasCompleteStatistics, state.analysisError = err == nil, nil
	if isRejection(ctx, err) {
		slog.Warn("a table was not analyzed", "table", state.name, "error", err)
		state.analysisError = err
		return false, nil
	}
	return err == nil, err
}

func appendColumnList(relations []string, columns []tenancy.Column) []string {
	return sliceutil.Map(relations, func(relation string) string {
		return relation + " (" + transfer.JoinColumns(columns, tenancy.Column.Quote) + ")"
	})
}

func listChangedPartitions(ctx context.Context, conn *pgx.Conn, table *tenancy.Table) ([]string, error) {
	rows, _ := conn.Query(ctx, changedPartitionsSQL, table.OID) // CollectRows reports the error.
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// analyzeRelations keeps the cell's statistics target, because the result replaces the statistics of the residents too.
// Outside a transaction, ANALYZE releases each partition's locks before it takes the next one's.
func analyzeRelations(ctx context.Context, conn *pgx.Conn, relations []string) error {
	_, err := conn.Exec(ctx, "SET synchronous_commit = off; SET lock_timeout = '3s'")
	for index := 0; index < len(relations) && err == nil; index++ {
		_, err = conn.Exec(ctx, "ANALYZE "+relations[index])
	}
	if _, resetErr := conn.Exec(ctx, "RESET synchronous_commit; RESET lock_timeout"); resetErr != nil {
		pg.Close(conn) // No later write may inherit the settings.
		return fmt.Errorf("end an analysis: %w", cmp.Or(err, resetErr))
	}
	return err
}
