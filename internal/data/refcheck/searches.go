package refcheck

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// maxReadAmplification bounds the ratio of a referencing table's rows to the tenant's part of them, if a search reads all of the table.
	maxReadAmplification = 8
	// smallTableRowCount is the size up to which reading a table costs less than planning a search for each of its references.
	smallTableRowCount = 2000
	// sampledChildRowCount bounds the rows that a sample reads of a referencing table without an index.
	sampledChildRowCount = 50_000
)

// searchPlan divides the search for one reference's referrers into statements. Most referrers are the tenant's own rows, so
// ranges of the referenced table alone bound no statement. See journal/reference-scan.md.
type searchPlan struct {
	isIndexed bool
	// readsChildRanges makes the search a part of each range of the referencing table, which is then read for all tenants.
	readsChildRanges bool
	// partCount is otherwise the number of statements for each range of the referenced table.
	// If it is 0, the first range has the search for all of them.
	partCount int
}

// leadingColumnsSQL lists the columns that start an index of the tables in @tables@.
const leadingColumnsSQL = `SELECT concat(i.indrelid, ' ', a.attname) FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = i.indkey[0]
	WHERE i.indisvalid AND i.indrelid = ANY (@tables@::oid[]) GROUP BY 1`

// listSearchedReferences returns the references from child that can prevent the event.
func (referrers Referrers) listSearchedReferences(child *tenancy.Table) []*tenancy.Reference {
	return slices.DeleteFunc(slices.Clone(child.References), func(reference *tenancy.Reference) bool {
		return reference.Parent.Kind != tenancy.KindOwned || referrers.isExempt(reference)
	})
}

// planSearches sets scan.sizes and scan.searches.
func (scan *cellScan) planSearches(ctx context.Context, sizes map[tenancy.TableName]chunk.TableSize) error {
	scan.sizes, scan.searches = sizes, map[*tenancy.Reference]searchPlan{}
	var references []*tenancy.Reference
	for _, table := range scan.Cell.Schema.Tables {
		if table.Kind == tenancy.KindOwned {
			references = append(references, scan.ListReferences(table)...)
		}
	}
	if len(references) == 0 {
		return nil
	}
	tables := sliceutil.Map(references, func(reference *tenancy.Reference) string { return fmt.Sprint(reference.Child.OID) })
	results, err := scan.Cell.runScript(ctx, "", []string{pg.FormatSQL(leadingColumnsSQL, pg.Operands{"tables": pg.QuoteArray(tables)})})
	if err != nil {
		return err
	}
	isLeading := map[string]bool{}
	for _, row := range results[0] {
		isLeading[string(row[0])] = true
	}
	for _, reference := range references {
		child, childSize, parentChunkCount := reference.Child, sizes[reference.Child.Name], max(1, sizes[reference.Parent.Name].ChunkCount)
		plan := searchPlan{isIndexed: slices.ContainsFunc(reference.Columns, func(column tenancy.Column) bool { return isLeading[fmt.Sprint(child.OID, " ", column.Name)] })}
		switch hasLargeFraction := childSize.RowCount > 0 && child.GetEstimatedRows() <= maxReadAmplification*childSize.RowCount; {
		case child.Kind == tenancy.KindOwned && !child.HasManyPartitions() && child.GetEstimatedRows() <= smallTableRowCount:
			plan.readsChildRanges = true
		case scan.isSampled:
			plan.partCount = 1
		case child.Kind == tenancy.KindOwned && (!plan.isIndexed || hasLargeFraction):
			plan.readsChildRanges = true
		case plan.isIndexed:
			plan.partCount = (max(1, childSize.ChunkCount) + parentChunkCount - 1) / parentChunkCount
		}
		scan.searches[reference] = plan
	}
	return nil
}

// listChildSearches returns the references whose search is a part of each range of child.
func (scan *cellScan) listChildSearches(child *tenancy.Table) []*tenancy.Reference {
	return slices.DeleteFunc(slices.Clone(child.References), func(reference *tenancy.Reference) bool { return !scan.searches[reference].readsChildRanges })
}

// listParentSearches returns the references whose search starts from the rows of parent.
func (scan *cellScan) listParentSearches(parent *tenancy.Table) []*tenancy.Reference {
	return slices.DeleteFunc(scan.ListReferences(parent), func(reference *tenancy.Reference) bool { return scan.searches[reference].readsChildRanges })
}

// describeSearches identifies the searches that the ranges of table have.
func (scan *cellScan) describeSearches(table *tenancy.Table) string {
	return fmt.Sprintln(sliceutil.Map(slices.Concat(scan.listChildSearches(table), scan.listParentSearches(table)), func(reference *tenancy.Reference) string {
		return fmt.Sprint(reference, reference.GetJoinCondition("c", "p"), scan.searches[reference].readsChildRanges, scan.searches[reference].partCount == 0)
	}))
}

// selectOwnedRows returns the FROM and WHERE clauses of the tenant's rows, for a join that finds them by key.
func (scan *cellScan) selectOwnedRows(table *tenancy.Table) string {
	if len(table.Parents) == 0 {
		return transfer.Side{Table: table, Tenant: scan.Tenant}.GetRangeSQL(transfer.Range{})
	}
	// The predicate of a range can list all of the tenant's rows before it joins them.
	return fmt.Sprintf("FROM %s %s WHERE %s = %s", table.GetRelation(), alias, table.GetOwnerExpression(alias), pg.QuoteLiteral(scan.Tenant))
}

// newChildQuery searches one range of the referencing table.
func (scan *cellScan) newChildQuery(reference *tenancy.Reference, child part) referrerQuery {
	query := scan.newQuery(reference, scan.selectOwnedRows(reference.Parent))
	query.search.RowsSQL = "SELECT " + alias + ".* " + child.side.GetTableRangeSQL(child.keyRange)
	return query
}

// listParentQueries returns the searches for the referrers of the rows of parent.
func (scan *cellScan) listParentQueries(ctx context.Context, reference *tenancy.Reference, parent part) (queries []referrerQuery, err error) {
	plan, fromSQL := scan.searches[reference], scan.selectRows(parent)
	switch child := reference.Child; {
	case scan.isSampled:
		query := scan.newQuery(reference, fromSQL)
		query.search.MaxJoinedCount = sampledRowCount
		if !plan.isIndexed {
			query.search.RowsSQL = fmt.Sprintf("SELECT * FROM %s LIMIT %d", child.GetRelation(), sampledChildRowCount)
		}
		return []referrerQuery{query}, nil
	case plan.partCount == 1:
		return []referrerQuery{scan.newQuery(reference, fromSQL)}, nil
	case plan.partCount > 1:
		key := transfer.JoinColumns(reference.ParentColumns, func(column tenancy.Column) string { return column.Qualify(alias) + `::text COLLATE "C"` })
		for remainder := range plan.partCount {
			queries = append(queries, scan.newQuery(reference, fmt.Sprintf("%s AND abs(hashtextextended(concat(%s), 0) %% %d) = %d", fromSQL, key, plan.partCount, remainder)))
		}
	case parent.keyRange.IsFirst():
		parts, err := scan.dividePart(ctx, part{side: transfer.Side{Table: child}})
		return sliceutil.Map(parts, func(current part) referrerQuery { return scan.newChildQuery(reference, current) }), err
	}
	return queries, nil
}
