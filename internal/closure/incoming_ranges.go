package closure

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxReadAmplification bounds the ratio of a referencing table's size to the tenant's part of it, if the search reads all of the table.
const maxReadAmplification = 8

// searchPlan divides the search for one reference's referrers into statements. Most referrers are the tenant's own rows, so
// ranges of the referenced table alone bound no statement. See journal/reference-scan.md.
type searchPlan struct {
	// readsChildRanges selects one statement for each range of the referencing table.
	readsChildRanges bool
	// partCount is otherwise the number of statements for each range of the referenced table. Zero selects one for all of them.
	partCount int
	// hasLargeParent is true if the referenced table has several ranges.
	hasLargeParent bool
}

// needsRanges reports whether the table is at either end of a reference that can prevent the event.
func (referrers Referrers) needsRanges(table *tenancy.Table) bool {
	return slices.ContainsFunc(slices.Concat(table.ReferencedBy, table.References), func(reference *tenancy.Reference) bool {
		return reference.Parent.Kind == tenancy.KindOwned && !referrers.isExempt(reference)
	})
}

// planSearches has an entry for each reference to one of planned.
func (referrers Referrers) planSearches(ctx context.Context, planned []tableRanges) (map[*tenancy.Reference]searchPlan, error) {
	byTable := map[*tenancy.Table]tableRanges{}
	for _, current := range planned {
		byTable[current.table] = current
	}
	plans := map[*tenancy.Reference]searchPlan{}
	var divided []*tenancy.Reference
	for _, parent := range planned {
		for _, reference := range referrers.ListReferences(parent.table) {
			plans[reference] = searchPlan{partCount: 1}
			if len(parent.ranges) > 1 || byTable[reference.Child].countChunks() > 1 {
				divided = append(divided, reference)
			}
		}
	}
	results, err := referrers.Cell.runScript(ctx, "", sliceutil.Map(divided, getColumnFactsSQL))
	for index, rows := range results {
		reference, isIndexed, hasFrequentKey := divided[index], string(rows[0][0]) == "t", string(rows[0][1]) == "t"
		child, parent := reference.Child, byTable[reference.Parent]
		childChunkCount, parentChunkCount := byTable[child].countChunks(), parent.countChunks()
		plan := searchPlan{hasLargeParent: len(parent.ranges) > 1}
		switch {
		case !isIndexed: // Each range of the referenced table would scan the referencing one.
			plan.readsChildRanges = child.KeyIsUnique
		case childChunkCount > 1 && (parentChunkCount == 1 || hasFrequentKey) && child.KeyIsUnique &&
			child.GetEstimatedBytes() <= maxReadAmplification*int64(childChunkCount)*chunk.DefaultChunkBytes:
			plan.readsChildRanges = true
		default:
			plan.partCount = (childChunkCount + parentChunkCount - 1) / parentChunkCount
		}
		plans[reference] = plan
	}
	return plans, err
}

// columnFactsSQL yields whether a referencing column starts an index, and whether each has a value whose rows exceed a chunk.
const columnFactsSQL = `
	SELECT EXISTS (SELECT FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = i.indkey[0]
			WHERE i.indrelid = {table} AND i.indisvalid AND a.attname IN ({columns})),
		(SELECT min(coalesce(s.most_common_freqs[1], 0)) > {frequency} FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
			JOIN pg_stats s ON s.schemaname = n.nspname AND s.tablename = c.relname WHERE c.oid = {table} AND s.attname IN ({columns}))`

func getColumnFactsSQL(reference *tenancy.Reference) string {
	return strings.NewReplacer("{table}", fmt.Sprint(reference.Child.OID),
		"{columns}", transfer.JoinColumns(reference.Columns, func(column tenancy.Column) string { return pg.QuoteLiteral(column.Name) }),
		"{frequency}", fmt.Sprint(chunk.DefaultChunkBytes/float64(max(1, reference.Child.GetEstimatedBytes())))).Replace(columnFactsSQL)
}

// listTasks returns the searches for the referrers of the rows of planned.
func (referrers Referrers) listTasks(ctx context.Context, scan *scan, planned []tableRanges) (tasks []task, err error) {
	plans, err := referrers.planSearches(ctx, planned)
	if err != nil {
		return nil, err
	}
	children, err := scan.planChildRanges(ctx, plans)
	if err != nil {
		return nil, err
	}
	selectParents := func(reference *tenancy.Reference, keyRange transfer.Range) selection {
		return selection{reference: reference, fromSQL: transfer.Side{Table: reference.Parent, Tenant: referrers.Tenant}.GetRangeSQL(keyRange)}
	}
	byParent := scan.groupSelections(planned, func(parent *tenancy.Table, keyRange transfer.Range) (selections []selection) {
		for _, reference := range referrers.ListReferences(parent) {
			switch plan := plans[reference]; {
			case plan.readsChildRanges:
			case plan.partCount > 0:
				selections = append(selections, scan.divideSelection(selectParents(reference, keyRange), plan.partCount)...)
			case keyRange.IsFirst():
				selections = append(selections, selectParents(reference, transfer.Range{}))
			}
		}
		return selections
	})
	byChild := scan.groupSelections(children, func(child *tenancy.Table, keyRange transfer.Range) (selections []selection) {
		for _, reference := range child.References {
			if plans[reference].readsChildRanges {
				selected := selectParents(reference, transfer.Range{})
				selected.referrerRange = &keyRange
				if parent := reference.Parent; len(parent.Parents) > 0 && plans[reference].hasLargeParent {
					// The predicate of a range can list all of the tenant's rows before it joins them.
					selected.fromSQL = fmt.Sprintf("FROM %s %s WHERE %s = %s", parent.GetRelation(), alias, parent.GetOwnerExpression(alias), pg.QuoteLiteral(referrers.Tenant))
				}
				selections = append(selections, selected)
			}
		}
		return selections
	})
	for _, group := range slices.Concat(byChild, byParent) {
		tasks = append(tasks, func(ctx context.Context) error {
			results, err := referrers.Cell.runScript(ctx, "", referrers.listStatements(group))
			for index, rows := range results {
				scan.findings.addReferrers(group[index].reference, referrers.Event, rows)
			}
			return err
		})
	}
	return tasks, nil
}

// planChildRanges divides the rows of all tenants in the referencing tables that plans read by range.
func (scan *scan) planChildRanges(ctx context.Context, plans map[*tenancy.Reference]searchPlan) ([]tableRanges, error) {
	var children []tableRanges
	var tasks []task
	for _, table := range scan.cell.Schema.Tables {
		if index := len(children); slices.ContainsFunc(table.References, func(reference *tenancy.Reference) bool { return plans[reference].readsChildRanges }) {
			children = append(children, tableRanges{table: table})
			tasks = append(tasks, func(ctx context.Context) (err error) {
				children[index].ranges, err = chunk.PlanTableRanges(ctx, scan.cell.Pool, table, chunk.DefaultChunkBytes)
				return err
			})
		}
	}
	err := runTasks(ctx, scan.limiter, tasks)
	return children, err
}

// divideSelection divides referenced rows into partCount parts, by a hash of the referenced columns.
func (scan *scan) divideSelection(whole selection, partCount int) (parts []selection) {
	if partCount == 1 {
		return []selection{whole}
	}
	key := transfer.JoinColumns(whole.reference.ParentColumns, func(column tenancy.Column) string { return column.Qualify(alias) + `::text COLLATE "C"` })
	for remainder := range partCount {
		part := whole
		part.fromSQL += fmt.Sprintf(" AND abs(hashtextextended(concat(%s), 0) %% %d) = %d", key, partCount, remainder)
		parts = append(parts, part)
		if scan.isSampled {
			break
		}
	}
	return parts
}
