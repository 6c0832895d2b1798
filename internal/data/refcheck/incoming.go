package refcheck

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// noMergeJoinSQL precedes a search. The planner expects a merge join to end early, but that reads all tenants' referrers, each by index.
const noMergeJoinSQL = "SET LOCAL enable_mergejoin = off"

// For each range of a purge, the planner would scan a referencing table of up to a gigabyte, since its statistics
// count the referrers that are already deleted. Lookups read each row at most once in all ranges together. See journal/sequences-and-purge-searches.md.
const (
	// minLookupKeyCount is the number of deleted rows below which the planner's choice costs little.
	minLookupKeyCount = 500
	forcedLookupSQL   = "SET LOCAL enable_hashjoin = off; SET LOCAL enable_seqscan = off; %s; SET LOCAL enable_hashjoin TO DEFAULT; SET LOCAL enable_seqscan TO DEFAULT"
	// lookupColumnsSQL lists the columns of the tables $1 for which an index certainly finds a value.
	lookupColumnsSQL = `SELECT concat(indrelid, ' ', attname) FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
		JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0] JOIN pg_opclass ON pg_opclass.oid = indclass[0] JOIN pg_am ON pg_am.oid = opcmethod
		WHERE indrelid = ANY ($1::oid[]) AND indisvalid AND indpred IS NULL AND amname = 'btree' AND opcdefault AND attcollation = 0 AND (relkind = 'p' OR NOT relhassubclass)`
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
	if len(queries) == 0 {
		return nil
	}
	results, err := referrers.Cell.runScript(ctx, snapshot, append([]string{noMergeJoinSQL}, sliceutil.Map(queries, referrerQuery.getSQL)...))
	for index := 1; index < len(results); index++ {
		findings.addReferrers(queries[index-1].search.Reference, referrers.Event, results[index])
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
	results, err := conn.PgConn().Exec(ctx, noMergeJoinSQL+";"+getDeleteSQL(resultSQL)).ReadAll()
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
	isIndexed := map[string]bool{}
	if rowCount >= minLookupKeyCount {
		if isIndexed, err = listLookupColumns(ctx, conn, references); err != nil {
			return 0, nil, fmt.Errorf("list the indexes of the references to table %s: %w", table.Name, err)
		}
	}
	findings := &Findings{}
	// Each statement repeats the keys, so a table with many references is searched in several round trips.
	for group := range slices.Chunk(queries, statementsPerScript) {
		results, err = conn.PgConn().Exec(ctx, strings.Join(sliceutil.Map(group, func(query referrerQuery) string {
			if reference := query.search.Reference; reference.HasSimpleKey() && isIndexed[fmt.Sprint(reference.Child.OID, " ", reference.Columns[0].Name)] {
				return fmt.Sprintf(forcedLookupSQL, query.getSQL())
			}
			return query.getSQL()
		}), ";")).ReadAll()
		if err != nil {
			return 0, nil, fmt.Errorf("search for references to deleted rows: %w", err)
		}
		results = slices.DeleteFunc(results, func(result *pgconn.Result) bool { return !result.CommandTag.Select() })
		for index, query := range group {
			findings.addReferrers(query.search.Reference, referrers.Event, results[index].Rows)
		}
	}
	return rowCount, findings.ListViolations(referrers.Cell.Name, ""), nil
}

// listLookupColumns returns the results of lookupColumnsSQL for the children of references.
func listLookupColumns(ctx context.Context, conn *pgx.Conn, references []*tenancy.Reference) (isIndexed map[string]bool, err error) {
	rows, _ := conn.Query(ctx, lookupColumnsSQL, pgx.QueryExecModeExec, sliceutil.Map(references, func(reference *tenancy.Reference) uint32 { return reference.Child.OID }))
	isIndexed = map[string]bool{}
	var column string
	_, err = pgx.ForEachRow(rows, []any{&column}, func() error {
		isIndexed[column] = true
		return nil
	})
	return isIndexed, err
}
