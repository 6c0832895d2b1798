// Package indexcheck finds the rows for which the target would compute other index entries than the source has.
//
// An index's function runs under the settings of the session that writes a row. Nothing records those, so the
// target uses the table owner's. A client's index scan would miss a row whose entry differs.
package indexcheck

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// sampledPageCount is the approximate size of the sample of CheckSample.
	sampledPageCount = 32
	// BatchRowCount bounds the rows of a RowBatch.
	BatchRowCount = 5000
	// shortLookupEntryCount entries take about 100 ms.
	shortLookupEntryCount = 500_000
)

// Violation is an index whose entries depend on a session's state, and are not known to be those of the table owner's.
type Violation struct{ Description, Remedy string }

// Checker has the indexes of a cell's moved tables that call the application's functions. It is safe for concurrent use.
type Checker struct {
	cellName domain.CellName
	indexes  []applicationIndex
	contexts map[uint32]pg.ExpressionContext
	// maxEntryCount, unless zero, bounds the entries that one lookup reads.
	maxEntryCount int
}

// WithShortLookups returns a checker for a cutover's pause. A lookup reads every entry with a row's value, so a frequent value counts as a violation.
func (checker *Checker) WithShortLookups() *Checker {
	limited := *checker
	limited.maxEntryCount = shortLookupEntryCount
	return &limited
}

// LoadChecker reads the indexes of the cell that conn is connected to.
func LoadChecker(ctx context.Context, conn *pgx.Conn, cellName domain.CellName, schema *tenancy.Schema) (*Checker, error) {
	indexes, err := listApplicationIndexes(ctx, conn, schema)
	checker := &Checker{cellName: cellName, indexes: indexes}
	if err == nil && len(indexes) > 0 {
		checker.contexts, err = pg.ReadExpressionContexts(ctx, conn)
	}
	return checker, err
}

// HasIndex reports whether table's rows need a check.
func (checker *Checker) HasIndex(table *tenancy.Table) bool {
	return slices.ContainsFunc(checker.indexes, func(index applicationIndex) bool { return index.RootTableOID == table.OID })
}

// IsEquivalent reports whether other has the same indexes, functions and owners' settings.
func (checker *Checker) IsEquivalent(other *Checker) bool {
	return slices.EqualFunc(checker.indexes, other.indexes, func(left, right applicationIndex) bool {
		return left.Version == right.Version && checker.getEnterSQL(left) == other.getEnterSQL(right)
	})
}

func (checker *Checker) getEnterSQL(index applicationIndex) string {
	return checker.contexts[index.TableOID].WithApplicationCode().WithCatalogFirst().GetEnterSQL()
}

// CheckSample checks a few pages of each table, or of its largest partition, whoever owns their rows.
func (checker *Checker) CheckSample(ctx context.Context, conn *pgx.Conn) (violations []*Violation, err error) {
	for _, index := range checker.indexes {
		if !index.IsLargestPart {
			continue
		}
		var sampleSQL string
		if err := conn.QueryRow(ctx, `SELECT format('FROM ONLY %s TABLESAMPLE pg_catalog.system (%s) REPEATABLE (0) WHERE true', $1::text,
			least(100, 100.0 * $2::int * current_setting('block_size')::int / greatest(1, pg_relation_size($3::oid))))`,
			index.Table, sampledPageCount, index.TableOID).Scan(&sampleSQL); err != nil {
			return nil, fmt.Errorf("read the size of %s: %w", index.Table, err)
		}
		violation, err := checker.checkIndex(ctx, conn, index, sampleSQL)
		if err != nil {
			return nil, err
		}
		if violation != nil {
			violations = append(violations, violation)
		}
	}
	return violations, nil
}

// RowBatch names row versions of one table or partition. It needs no snapshot, because a round checks each later version.
type RowBatch struct {
	TableOID uint32
	// Locations is the text of an array of tid.
	Locations string
}

// ListBatches divides the rows of fromSQL, which are the FROM and WHERE clauses for a table called transfer.Alias.
func ListBatches(ctx context.Context, conn *pgx.Conn, fromSQL string) ([]RowBatch, error) {
	rows, _ := conn.Query(ctx, pg.FormatSQL(`SELECT table_oid, array_agg(location)::text
		FROM (SELECT @alias@.tableoid, @alias@.ctid, row_number() OVER () / @row_count@ @from@) selected(table_oid, location, batch_index) GROUP BY batch_index, table_oid`,
		pg.Operands{"alias": transfer.Alias, "row_count": fmt.Sprint(BatchRowCount), "from": fromSQL}), pgx.QueryExecModeExec) // CollectRows reports the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[RowBatch])
}

// CheckBatch returns the first violation among the rows of batch, or nil.
func (checker *Checker) CheckBatch(ctx context.Context, conn *pgx.Conn, batch RowBatch) (*Violation, error) {
	for _, index := range checker.indexes {
		if index.TableOID != batch.TableOID {
			continue
		}
		fromSQL := fmt.Sprintf("FROM ONLY %s WHERE ctid = ANY (%s::pg_catalog.tid[])", index.Table, pg.QuoteLiteral(batch.Locations))
		if violation, err := checker.checkIndex(ctx, conn, index, fromSQL); violation != nil || err != nil {
			return violation, err
		}
	}
	return nil, nil
}

func (checker *Checker) checkIndex(ctx context.Context, conn *pgx.Conn, index applicationIndex, fromSQL string) (*Violation, error) {
	// The CASE keeps the planner from reading the rows through a partial index, instead of evaluating its predicate.
	rowsSQL := fmt.Sprintf("%s AND CASE WHEN %s THEN true END", fromSQL, index.Predicate)
	dependency, err := indexProbe{index, checker, conn, rowsSQL}.findUnsafeDependency(ctx)
	if err != nil {
		return nil, fmt.Errorf("evaluate index %s on cell %s: %w", index.QualifiedName, checker.cellName, err)
	}
	if dependency == "" {
		return nil, nil
	}
	remedy := fmt.Sprintf("run ALTER FUNCTION ... SET %s with the value that the application's sessions use", dependency)
	if dependency == unnamedDependency {
		remedy = "make the function depend only on its arguments"
	}
	return &Violation{
		Description: fmt.Sprintf("index %s of table %s on cell %s calls a function whose result depends on %s, and its entries are not known to be those of the table owner's value",
			index.QualifiedName, index.Table, checker.cellName, dependency),
		Remedy: "on every cell, " + remedy + ", and then REINDEX the index",
	}, nil
}
