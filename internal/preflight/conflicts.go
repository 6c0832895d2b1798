package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// smallRowCount is the most rows of one table that the first pass reads.
	smallRowCount = 4000
	// tablesPerBatch is the number of tables that share one round trip.
	tablesPerBatch = 8
	// largeTableBytes is the size above which the first pass consults the planner.
	largeTableBytes = 128 << 20
	// maxFirstPassCost, in planner units, keeps the first pass from scanning a large table.
	maxFirstPassCost = 50_000
)

// tableWork is the comparisons whose source keys come from one table.
type tableWork struct {
	table       *tenancy.Table
	size        *tenantSize
	comparisons []*comparison
	// deferred are the comparisons that the first pass did not decide.
	deferred []*comparison
}

// checkConflicts sizes the tenant and runs the collision and adoption comparisons. The first pass
// reads each table once, for all of its comparisons, and completes those in which the tenant has few rows.
func (r *run) checkConflicts(ctx context.Context) ([]*problem, error) {
	var owned []*tableWork
	var all, deferred []*comparison
	r.sizes = map[*tenancy.Table]*tenantSize{}
	for _, table := range listTables(r.SourceSchema, tenancy.KindOwned) {
		work := &tableWork{table: table, size: &tenantSize{},
			comparisons: slices.Concat(r.listCollisionComparisons(table), r.listAdoptionComparisons(table))}
		for _, current := range work.comparisons {
			r.applyMapping(current)
		}
		r.sizes[table], owned, all = work.size, append(owned, work), append(all, work.comparisons...)
		// The first pass reads many tables at once, so it cannot run as their owners.
		work.comparisons = slices.DeleteFunc(work.comparisons, func(current *comparison) bool {
			if current.callsApplicationCode {
				deferred = append(deferred, current)
			}
			return current.callsApplicationCode
		})
	}
	for _, table := range listTables(r.SourceSchema, tenancy.KindShared) {
		comparisons := r.listSharedComparisons(table)
		all, deferred = append(all, comparisons...), append(deferred, comparisons...)
	}

	batches := batchByLocks(owned, tablesPerBatch, func(work *tableWork) *tenancy.Table { return work.table })
	err := runConcurrently(ctx, batches, func(ctx context.Context, _ int, works []*tableWork) error {
		return r.sessions.useSession(ctx, func(current session) error { return r.runFirstPass(ctx, current, works) })
	})
	if err != nil {
		return nil, err
	}
	for _, work := range owned {
		deferred = append(deferred, work.deferred...)
	}
	// The small tables come first, so that reserveScan admits as many as it can.
	slices.SortStableFunc(deferred, func(left, right *comparison) int {
		return int(r.getSourceRowCount(left) - r.getSourceRowCount(right))
	})
	if err := runConcurrently(ctx, deferred, func(ctx context.Context, _ int, current *comparison) error {
		return r.compareLargeSets(ctx, current)
	}); err != nil {
		return nil, err
	}

	var problems []*problem
	for _, current := range all {
		if err := r.excludeAdoptableRows(ctx, current); err != nil {
			return nil, err
		}
		if current.matches.count > 0 {
			problems = append(problems, current.report(&current.matches))
		}
	}
	slices.SortStableFunc(problems, func(left, right *problem) int { return strings.Compare(left.Remedy, right.Remedy) })
	return problems, nil
}

func (r *run) runFirstPass(ctx context.Context, current session, works []*tableWork) error {
	reads, probes := &pgx.Batch{}, &pgx.Batch{}
	for _, work := range works {
		sql := r.getFirstPassSQL(work)
		if work.table.GetEstimatedBytes() > largeTableBytes {
			plan, err := explainQuery(ctx, current.source, sql)
			if err != nil {
				return err
			}
			if plan.TotalCost > maxFirstPassCost {
				continue
			}
		}
		for _, pending := range work.comparisons {
			if err := pending.describeTypes(ctx, current.source); err != nil {
				return err
			}
		}
		reads.Queue(sql).Query(func(rows pgx.Rows) error { return work.readFirstPass(rows, probes) })
	}
	if err := current.source.SendBatch(ctx, reads).Close(); err != nil {
		return err
	}
	if err := current.target.SendBatch(ctx, probes).Close(); err != nil {
		return err
	}
	for _, work := range works {
		if !work.size.isExact {
			work.deferred = work.comparisons
			if err := r.estimateSize(ctx, current.source, work.table, work.size); err != nil {
				return err
			}
		}
	}
	return nil
}

// getFirstPassSQL selects, for each comparison, its predicate and then its expressions.
func (r *run) getFirstPassSQL(work *tableWork) string {
	var outputs []string
	for _, current := range work.comparisons {
		predicate := joinConditions(current.source.predicate)
		outputs = append(outputs, predicate)
		for _, expression := range current.source.expressions {
			// The expression of a partial index can fail for rows outside it.
			outputs = append(outputs, fmt.Sprintf("CASE WHEN %s THEN %s END", predicate, expression))
		}
	}
	return fmt.Sprintf("SELECT %s FROM %s AS %s WHERE %s LIMIT %d", strings.Join(outputs, ", "),
		work.table.GetRelation(), rowAlias, work.table.GetOwnedPredicate(rowAlias, r.Tenant), smallRowCount+1)
}

func (work *tableWork) readFirstPass(rows pgx.Rows, probes *pgx.Batch) error {
	keys := make([][]key, len(work.comparisons))
	for rows.Next() {
		work.size.rowCount++
		values := rows.RawValues()
		for index, current := range work.comparisons {
			width := 1 + len(current.source.expressions)
			if string(values[0]) == "t" {
				keys[index] = append(keys[index], copyKey(values[1:width]))
			}
			values = values[width:]
		}
	}
	if rows.Err() != nil {
		return fmt.Errorf("read the tenant's keys from %s: %w", work.table.Name, rows.Err())
	}
	work.size.isExact = work.size.rowCount <= smallRowCount
	if !work.size.isExact {
		return nil
	}
	for index, current := range work.comparisons {
		if current.target.isIndexed {
			current.queueProbes(probes, current.target, keys[index])
		} else if len(keys[index]) > 0 {
			work.deferred = append(work.deferred, current)
		}
	}
	return nil
}
