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
	return slices.DeleteFunc(slices.Clone(parent.ReferencedBy), func(reference *tenancy.Reference) bool {
		return reference.AllowsDangling || reference.PassesOwnerToChild() || referrers.Event == EventAbort && !reference.IsValidated() ||
			referrers.Event == EventActivation && (reference.IsValidated() || reference.Link != nil)
	})
}

// CheckTenant reads all of the tenant's rows that can have such a referrer.
func (referrers Referrers) CheckTenant(ctx context.Context, limiter Limiter) ([]Violation, error) {
	scan := &scan{cell: referrers.Cell, tenant: referrers.Tenant, limiter: limiter, findings: &findings{}}
	ranges, err := scan.planRanges(ctx, func(table *tenancy.Table) bool { return len(referrers.ListReferences(table)) > 0 })
	if err != nil {
		return nil, err
	}
	tasks, err := referrers.listTasks(ctx, scan, ranges)
	if err == nil {
		err = runTasks(ctx, limiter, tasks)
	}
	return scan.findings.listViolations(referrers.Cell.Name, ""), err
}

// listTasks reads a large table in ranges. Without an index on the referencing columns each range would scan their table, so one statement covers all.
func (referrers Referrers) listTasks(ctx context.Context, scan *scan, planned []tableRanges) (tasks []task, err error) {
	unindexed := map[*tenancy.Reference]bool{}
	for _, current := range planned {
		if len(current.ranges) > 1 && err == nil {
			err = referrers.Cell.markUnindexed(ctx, referrers.ListReferences(current.table), unindexed)
		}
	}
	groups := groupSelections(planned, func(table *tenancy.Table, keyRange transfer.Range) (selections []selection) {
		side := transfer.Side{Table: table, Tenant: referrers.Tenant}
		for _, reference := range referrers.ListReferences(table) {
			if !unindexed[reference] {
				selections = append(selections, selection{reference, side.GetRangeSQL(keyRange)})
			} else if keyRange.IsFirst() {
				selections = append(selections, selection{reference, side.GetRangeSQL(transfer.Range{})})
			}
		}
		return selections
	})
	for _, group := range groups {
		tasks = append(tasks, func(ctx context.Context) error {
			results, err := referrers.Cell.runScript(ctx, "", referrers.listStatements(group))
			for index, rows := range results {
				scan.findings.addReferrers(group[index].reference, referrers.Event, rows)
			}
			return err
		})
	}
	return tasks, err
}

// markUnindexed sets unindexed for the references whose columns start no index.
func (cell Cell) markUnindexed(ctx context.Context, references []*tenancy.Reference, unindexed map[*tenancy.Reference]bool) error {
	statements := make([]string, len(references))
	for index, reference := range references {
		statements[index] = fmt.Sprintf(`SELECT 1 FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = i.indkey[0]
			WHERE i.indrelid = %d AND i.indisvalid AND a.attname IN (%s)`,
			reference.Child.OID, transfer.JoinColumns(reference.Columns, func(column tenancy.Column) string { return pg.QuoteLiteral(column.Name) }))
	}
	results, err := cell.runScript(ctx, "", statements)
	for index, rows := range results {
		unindexed[references[index]] = len(rows) == 0
	}
	return err
}

// listStatements returns, for each selection of referenced rows, a query for the referrers by owner: the owner, their number and two samples.
func (referrers Referrers) listStatements(selections []selection) []string {
	statements := make([]string, len(selections))
	for index, current := range selections {
		child, owner, stays := current.reference.Child, "NULL::text", "true"
		if child.Kind == tenancy.KindOwned {
			// A purge deletes parents before some of their children, which then resolve through cellshift.detached_parent.
			owner, stays = child.GetOwnerExpression(childAlias), "("+child.GetImportedPredicate(childAlias, referrers.Tenant)+") IS NOT TRUE"
		}
		if referrers.Event != EventPurge {
			stays = transfer.GetResidentPredicate(child, referrers.Tenant)
		}
		// The planner would evaluate stays, and its lookups, for every row of the child table unless it depended on the join.
		statements[index] = fmt.Sprintf(`SELECT owner, count(*), min(sample), max(sample) FROM (SELECT %s AS owner, %s AS sample
			FROM (SELECT %[3]s.* FROM (SELECT %[4]s.* %[5]s) referenced JOIN %[6]s %[3]s ON %[7]s OFFSET 0) %[3]s WHERE %[8]s) staying GROUP BY 1 ORDER BY 1`,
			owner, transfer.GetReferrerSampleSQL(current.reference), childAlias, alias, current.fromSQL, child.GetRelation(), current.reference.GetJoinCondition(childAlias, "referenced"), stays)
	}
	return statements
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
		selections[index] = selection{reference, transfer.FormatRows(reference.ParentColumns, func(column tenancy.Column) string {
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
