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

// Referrers finds the rows that stay on a cell and reference a row of the tenant.
type Referrers struct {
	Tenant domain.TenantKey
	Cell   Cell
	Event  Event

	// selection, if not nil, restricts the searches to the references with these results of describeReference.
	selection map[string]bool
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
		referrers.Event == EventActivation && (reference.IsValidated() || reference.Link != nil) ||
		referrers.selection != nil && !referrers.selection[describeReference(reference)]
}

// CheckTenant reads all of the tenant's rows that can have such a referrer.
func (referrers Referrers) CheckTenant(ctx context.Context, limiter Limiter) ([]Violation, error) {
	scan, findings := &cellScan{Referrers: referrers, limiter: limiter}, &Findings{}
	err := scan.checkTenant(ctx, findings)
	return findings.ListViolations(referrers.Cell.Name, ""), err
}

func (referrers Referrers) newSearch(reference *tenancy.Reference) tenancy.ReferrerSearch {
	if referrers.Event == EventPurge {
		return tenancy.ReferrerSearch{Reference: reference, Tenant: referrers.Tenant}
	}
	return transfer.NewResidentSearch(reference, referrers.Tenant)
}

// referrerQuery is a search with the query for its referenced rows.
type referrerQuery struct {
	search        tenancy.ReferrerSearch
	referencedSQL string
}

// newQuery searches for the referrers of the rows of fromSQL, called alias.
func (referrers Referrers) newQuery(reference *tenancy.Reference, fromSQL string) referrerQuery {
	return referrerQuery{search: referrers.newSearch(reference), referencedSQL: "SELECT " + alias + ".* " + fromSQL}
}

func (query referrerQuery) getSQL() string { return query.search.GetSummarySQL(query.referencedSQL) }

// runQueries takes one round trip.
func (referrers Referrers) runQueries(ctx context.Context, snapshot pg.SnapshotID, queries []referrerQuery, findings *Findings) error {
	results, err := referrers.Cell.runScript(ctx, snapshot, sliceutil.Map(queries, referrerQuery.getSQL))
	for index, rows := range results {
		findings.addReferrers(queries[index].search.Reference, referrers.Event, rows)
	}
	return err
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
		columns = sliceutil.AppendDistinct(columns, reference.ParentColumns...)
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
	queries := sliceutil.Map(references, func(reference *tenancy.Reference) referrerQuery {
		return referrers.newQuery(reference, transfer.FormatRows(reference.ParentColumns, func(column tenancy.Column) string {
			return pg.QuoteLiteral(string(deleted[1+slices.Index(columns, column)]))
		}))
	})
	findings := &Findings{}
	// Each statement repeats the keys, so a table with many references is searched in several round trips.
	for group := range slices.Chunk(queries, statementsPerScript) {
		results, err = conn.PgConn().Exec(ctx, strings.Join(sliceutil.Map(group, referrerQuery.getSQL), ";")).ReadAll()
		if err != nil {
			return 0, nil, fmt.Errorf("search for references to deleted rows: %w", err)
		}
		for index, result := range results {
			findings.addReferrers(group[index].search.Reference, referrers.Event, result.Rows)
		}
	}
	return rowCount, findings.ListViolations(referrers.Cell.Name, ""), nil
}
