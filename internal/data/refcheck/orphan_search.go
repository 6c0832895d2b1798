package refcheck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	defaultOrphanRangeRowCount = 200_000
	// maxOrphanKeyCount bounds the absent parents that one query returns.
	maxOrphanKeyCount = 1000
)

// OrphanSearch finds the rows of all tenants whose parent is absent, under a rule without a foreign key that is known to hold. Nothing says
// whose they are, and the moving tenant can insert that parent on the target.
type OrphanSearch struct {
	Cell    Cell
	Limiter Limiter
	// RangeRowCount is the number of rows that one statement reads, if their link has an index. Zero selects the default.
	RangeRowCount int64
}

// ListReferences returns the parent rules under which a cutover must leave no orphan. SelectUnproven tells which of them need a search.
func (search OrphanSearch) ListReferences() []*tenancy.Reference {
	return search.listLinks(func(link *tenancy.ParentLink) bool { return link.CanAwaitParent() && !link.Child.IsOwnedByAssignment() })
}

func (search OrphanSearch) listLinks(isSelected func(*tenancy.ParentLink) bool) (references []*tenancy.Reference) {
	for _, table := range search.Cell.Schema.Tables {
		for _, reference := range table.References {
			if reference.Link != nil && isSelected(reference.Link) {
				references = append(references, reference)
			}
		}
	}
	return references
}

// SearchReference calls report after each search of a range of reference's column, with nil if that has no orphans. It repeats the search
// until then, or until report fails.
func (search OrphanSearch) SearchReference(ctx context.Context, reference *tenancy.Reference, report func(*Violation) error) error {
	children := childRows{link: reference.Link, relation: reference.Child.GetRelation(), condition: reference.GetCondition(alias), rowCount: reference.Child.GetEstimatedRows()}
	return search.visitRanges(ctx, children, func(condition string, isLast bool) error {
		return search.searchRange(ctx, reference, condition, isLast, report)
	})
}

// childRows is the rows of relation, a table or a partition of link's child, that satisfy condition. rowCount is an estimate.
type childRows struct {
	link                *tenancy.ParentLink
	relation, condition string
	rowCount            int64
}

// visitRanges divides children by the link's column. An UPDATE can move a row in the heap and in its key, but it changes these ranges only with a new parent.
func (search OrphanSearch) visitRanges(ctx context.Context, children childRows, visit func(condition string, isLast bool) error) error {
	isDivided, err := search.canDivide(ctx, children)
	for lowerCondition := "true"; err == nil; {
		var upperBound string
		if isDivided {
			if upperBound, err = search.findUpperBound(ctx, children, lowerCondition); err != nil {
				break
			}
		}
		if upperBound == "" {
			return visit(lowerCondition, true)
		}
		column := children.link.Column
		err = visit(lowerCondition+" AND "+column.GetComparison(alias, "<=", upperBound), false)
		lowerCondition = column.GetComparison(alias, ">", upperBound)
	}
	return err
}

// runQuery returns the rows of the last of statements.
func (search OrphanSearch) runQuery(ctx context.Context, statements ...string) (rows []resultRow, err error) {
	err = search.Limiter(ctx, func() error {
		results, err := search.Cell.runScript(ctx, "", statements)
		if err == nil {
			rows = results[len(results)-1]
		}
		return err
	})
	return rows, err
}

func (search OrphanSearch) getRangeRowCount() int64 {
	return cmp.Or(search.RangeRowCount, defaultOrphanRangeRowCount)
}

const preferIndexOrderSQL = "SET LOCAL enable_sort = off"

func (search OrphanSearch) formatBoundQuery(children childRows, lowerCondition string) string {
	return pg.FormatSQL("SELECT @value@::text FROM @child@ @alias@ WHERE @condition@ AND @value@ IS NOT NULL AND @lower@ ORDER BY @value@ OFFSET @count@ LIMIT 1", pg.Operands{
		"value": children.link.Column.GetBaseValue(alias), "child": children.relation, "alias": alias,
		"condition": children.condition, "lower": lowerCondition, "count": fmt.Sprint(search.getRangeRowCount()),
	})
}

// canDivide is false for a small table, and for one in which each range would take a scan.
func (search OrphanSearch) canDivide(ctx context.Context, children childRows) (bool, error) {
	if children.rowCount <= search.getRangeRowCount() {
		return false, nil
	}
	plan, err := search.runQuery(ctx, preferIndexOrderSQL, "EXPLAIN (FORMAT JSON) "+search.formatBoundQuery(children, "true"))
	return err == nil && !strings.Contains(string(plan[0][0]), `"Node Type": "Sort"`), err
}

// findUpperBound returns an SQL constant, or "" for the last range.
func (search OrphanSearch) findUpperBound(ctx context.Context, children childRows, lowerCondition string) (string, error) {
	rows, err := search.runQuery(ctx, preferIndexOrderSQL, search.formatBoundQuery(children, lowerCondition))
	if err != nil || len(rows) == 0 {
		return "", err
	}
	return pg.QuoteLiteral(string(rows[0][0])) + "::" + children.link.Column.GetBaseType(), nil
}

// searchRange ignores the absent parents that an earlier complete result has lacked, so that a series of transient orphans cannot delay it forever.
func (search OrphanSearch) searchRange(ctx context.Context, reference *tenancy.Reference, condition string, isLast bool, report func(*Violation) error) error {
	var earlierKeys []string
	for {
		rows, err := search.runQuery(ctx, formatOrphanCountQuery(reference, condition))
		if err != nil {
			return err
		}
		isComplete := len(rows) <= maxOrphanKeyCount
		if isComplete {
			rows = slices.DeleteFunc(rows, func(row resultRow) bool { return earlierKeys != nil && !slices.Contains(earlierKeys, string(row[0])) })
			earlierKeys = sliceutil.Map(rows, func(row resultRow) string { return string(row[0]) })
		}
		if len(rows) == 0 {
			return report(nil)
		}
		if err := report(search.describeOrphans(reference, rows, isComplete && isLast)); err != nil {
			return err
		}
	}
}

// formatOrphanCountQuery selects each absent parent's key, and the number of its children. The rows of an import can precede their parent.
func formatOrphanCountQuery(reference *tenancy.Reference, condition string) string {
	child, outputs, grouping := reference.Child, "*, 1", ""
	if child.IsOwnedByParentKey() && len(child.ListExemptionColumns()) == 0 { // Siblings share the lookup of their parent.
		columns := strings.Join(sliceutil.Map(child.OwnerColumns, func(column tenancy.Column) string { return column.Qualify(alias) }), ", ")
		outputs, grouping = columns+", count(*)", "GROUP BY "+columns
	}
	return pg.FormatSQL(`SELECT @value@::text, sum(cellshift_row_count)
		FROM (SELECT @outputs@ AS cellshift_row_count FROM @child@ @alias@ WHERE @names_parent@ AND @condition@ @grouping@ OFFSET 0) @alias@
		WHERE CASE WHEN @is_orphaned@ THEN @claimant@ IS NULL END GROUP BY 1 ORDER BY 1 LIMIT @limit@`, pg.Operands{
		"value": reference.Link.Column.Qualify(alias), "outputs": outputs, "child": child.GetRelation(), "alias": alias, "grouping": grouping,
		"names_parent": reference.GetNamingPredicate(alias), "condition": condition, "is_orphaned": reference.Link.GetOrphanedPredicate(alias),
		"claimant": child.GetClaimantExpression(alias), "limit": fmt.Sprint(maxOrphanKeyCount + 1),
	})
}

func (search OrphanSearch) describeOrphans(reference *tenancy.Reference, rows []resultRow, isExact bool) *Violation {
	var rowCount int64
	for _, row := range rows {
		childCount, _ := strconv.ParseInt(string(row[1]), 10, 64) // It is a sum of the server's counts.
		rowCount += childCount
	}
	countText := textformat.FormatCount(rowCount) + " rows"
	if rowCount == 1 {
		countText = "1 row"
	}
	if !isExact {
		countText = "at least " + countText
	}
	return &Violation{
		Reference: reference, Remedy: describeOrphanRemedy(reference),
		Description: fmt.Sprintf("table %s has %s whose parent in %s is absent, such as %s; such a row has no tenant, and would stay on cell %s even if the tenant inserts its parent later",
			reference.Child.Name, countText, reference.Parent.Name, formatOrphanSamples(reference, rows[:min(len(rows), maxSampleCount)]), search.Cell.Name),
	}
}
