package closure

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const childAlias = transfer.ReferrerAlias

// Referrers finds the rows that stay on a cell and reference a row of the tenant.
type Referrers struct {
	Tenant domain.TenantKey
	Cell   Cell
	Event  Event
}

// Event is what is about to happen to the tenant's rows on a cell.
type Event int

const (
	// EventPurge deletes rows that the cell has served. No row may reference them.
	EventPurge Event = iota
	// EventAbort deletes an import. That restores the cell's previous state, so only a foreign key can prevent it.
	EventAbort
	// EventActivation serves an import. A resident's reference that dangles must not start to name one of its rows.
	// A foreign key excludes such a reference, and the key claims exclude it for a parent rule.
	EventActivation
)

// ListReferences returns the references to parent that can prevent the event.
func (referrers Referrers) ListReferences(parent *tenancy.Table) []*tenancy.Reference {
	return slices.DeleteFunc(slices.Clone(parent.ReferencedBy), referrers.isExempt)
}

func (referrers Referrers) isExempt(reference *tenancy.Reference) bool {
	return reference.AllowsDangling || reference.PassesOwnerToChild() || referrers.Event == EventAbort && !reference.IsValidated() ||
		referrers.Event == EventActivation && (reference.IsValidated() || reference.Link != nil)
}

// CheckTenant reads all of the tenant's rows that can have such a referrer.
func (referrers Referrers) CheckTenant(ctx context.Context, limiter Limiter) ([]Violation, error) {
	scan := &scan{cell: referrers.Cell, tenant: referrers.Tenant, limiter: limiter, findings: &findings{}}
	ranges, err := scan.planRanges(ctx, referrers.needsRanges)
	if err != nil {
		return nil, err
	}
	tasks, err := referrers.listTasks(ctx, scan, ranges)
	if err == nil {
		err = runTasks(ctx, limiter, tasks)
	}
	return scan.findings.listViolations(referrers.Cell.Name, ""), err
}

// listStatements returns, for each selection of referenced rows, a query for the referrers by owner: the owner, their number and two samples.
func (referrers Referrers) listStatements(selections []selection) []string {
	return sliceutil.Map(selections, referrers.getSearchSQL)
}

// The planner would evaluate {stays}, and its lookups, for every row of the child table unless it depended on the join.
const (
	searchSQL = `SELECT owner, sum(row_count), min(first_sample), max(last_sample)
		FROM (SELECT {owner}, {totals} FROM (SELECT {outputs} FROM (SELECT {alias}.* {from}) referenced JOIN {child} {referrer} ON {join} {grouping} OFFSET 0) {referrer}
			WHERE {stays}) staying(owner, row_count, first_sample, last_sample) GROUP BY 1 ORDER BY 1`
	groupTotals = "cellshift_row_count, cellshift_first_sample, cellshift_last_sample"
)

func (referrers Referrers) getSearchSQL(current selection) string {
	child, sample, owner, stays := current.reference.Child, transfer.GetReferrerSampleSQL(current.reference), "NULL::text", "true"
	relation, filter := child.GetRelation(), "true"
	if child.Kind == tenancy.KindOwned {
		// A purge deletes parents before some of their children, which then resolve through cellshift.detached_parent.
		owner, stays = child.GetOwnerExpression(childAlias), "("+child.GetImportedPredicate(childAlias, referrers.Tenant)+") IS NOT TRUE"
		if len(child.Parents) == 0 && !child.IsAssigned { // The condition has no lookup, and keeps the tenant's own rows out of the join.
			filter = stays
		}
	}
	if current.referrerRange != nil { // OFFSET keeps the planner from reading all referrers for each range.
		relation, filter = fmt.Sprintf("(SELECT * FROM %s %s WHERE %s AND %s OFFSET 0)", relation, childAlias, current.referrerRange.GetPredicate(transfer.Side{Table: child}, childAlias), filter), "true"
	}
	join := current.reference.GetJoinCondition(childAlias, "referenced") + " AND " + filter
	if referrers.Event != EventPurge {
		stays = transfer.GetResidentPredicate(child, referrers.Tenant)
	}
	outputs, grouping, totals := childAlias+".*", "", "1, "+sample+", "+sample
	if isOwnedByParentKey(child) { // Siblings share the lookups of their ancestors.
		columns := transfer.JoinColumns(child.OwnerColumns, func(column tenancy.Column) string { return column.Qualify(childAlias) })
		outputs = columns + ", count(*) AS cellshift_row_count, min(" + sample + ") AS cellshift_first_sample, max(" + sample + ") AS cellshift_last_sample"
		grouping, totals = "GROUP BY "+columns, groupTotals
	}
	return strings.NewReplacer("{owner}", owner, "{totals}", totals, "{outputs}", outputs, "{alias}", alias, "{from}", current.fromSQL, "{child}", relation,
		"{referrer}", childAlias, "{join}", join, "{grouping}", grouping, "{stays}", stays).Replace(searchSQL)
}

// isOwnedByParentKey reports whether the table's rule reads only columns that hold a parent's key, in that key's type and collation.
func isOwnedByParentKey(table *tenancy.Table) bool {
	return table.Kind == tenancy.KindOwned && !table.IsAssigned && len(table.Parents) > 0 && !slices.ContainsFunc(table.OwnerColumns, func(column tenancy.Column) bool {
		return !slices.ContainsFunc(table.Parents, func(link *tenancy.ParentLink) bool {
			return link.Column == column && column.Type == link.ParentColumn.Type && column.Collation == link.ParentColumn.Collation
		})
	})
}

// DeleteUnreferenced deletes the rows of a FROM clause, in conn's READ COMMITTED transaction. If a row that stays references one of
// them, it returns violations, and the caller must roll back. getDeleteSQL returns the statement that deletes the rows and yields resultSQL.
//
// A transaction that adds a reference under a foreign key locks the referenced row. The deletion waits for that transaction, and the
// search that follows, under a new snapshot, sees its row. A later transaction waits for the deletion, and its foreign key fails.
func (referrers Referrers) DeleteUnreferenced(ctx context.Context, conn *pgx.Conn, table *tenancy.Table, getDeleteSQL func(resultSQL string) string) (rowCount int64, violations []Violation, err error) {
	references := referrers.ListReferences(table)
	var columns []tenancy.Column
	resultSQL := "count(*)"
	for _, reference := range references {
		columns = appendNewColumns(columns, reference.ParentColumns)
	}
	for _, column := range columns {
		resultSQL += fmt.Sprintf(", array_agg(%s.%s::text)", alias, column.Quote())
	}
	results, err := conn.PgConn().Exec(ctx, getDeleteSQL(resultSQL)).ReadAll()
	if err != nil {
		return 0, nil, err
	}
	deleted := results[len(results)-1].Rows[0]
	rowCount, err = strconv.ParseInt(string(deleted[0]), 10, 64)
	if err != nil || rowCount == 0 || len(references) == 0 {
		return rowCount, nil, err
	}
	selections := make([]selection, len(references))
	for index, reference := range references {
		selections[index] = selection{reference: reference, fromSQL: transfer.FormatRows(reference.ParentColumns, func(column tenancy.Column) string {
			return pg.QuoteLiteral(string(deleted[1+slices.Index(columns, column)]))
		})}
	}
	found := &findings{}
	// Each statement repeats the keys, so a table with many references is searched in several round trips.
	for group := range slices.Chunk(selections, statementsPerScript) {
		results, err = conn.PgConn().Exec(ctx, strings.Join(referrers.listStatements(group), ";")).ReadAll()
		if err != nil {
			return 0, nil, fmt.Errorf("search for references to deleted rows: %w", err)
		}
		for index, result := range results {
			found.addReferrers(group[index].reference, referrers.Event, result.Rows)
		}
	}
	return rowCount, found.listViolations(referrers.Cell.Name, ""), nil
}
