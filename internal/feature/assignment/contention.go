package assignment

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	childAlias  = "cellshift_child"
	parentAlias = "cellshift_row"
	// maxReferrerCount ends a check early, since a row that every tenant references has as many referrers as the cell.
	maxReferrerCount = 10_000
	maxSampleCount   = 5
)

// Conflict lists rows that the tenant needs, and that must also stay on the cell.
type Conflict struct {
	Table *tenancy.Table
	// Reference is that of the other rows. It is nil if the rows are assigned to another tenant.
	Reference *tenancy.Reference
	// Owners has, for each row, the other tenants. An empty key stands for referrers without a tenant.
	Owners map[Key][]domain.TenantKey
	keys   []Key
}

// ContentionError means that the tenant cannot take all the shared rows that it references.
type ContentionError struct {
	Conflicts []Conflict
}

func (err *ContentionError) Error() string {
	var lines []string
	for _, conflict := range err.Conflicts {
		lines = append(lines, conflict.Describe(), "  remedy: "+conflict.GetRemedy())
	}
	return strings.Join(lines, "\n")
}

// hasSharedReferrer reports whether a conflict is with a shared row that a neighbour has created.
func (err *ContentionError) hasSharedReferrer() bool {
	return slices.ContainsFunc(err.Conflicts, func(conflict Conflict) bool { return conflict.Reference != nil && conflict.Reference.Child.IsAssigned })
}

// Describe names the first rows and their other tenants.
func (conflict Conflict) Describe() string {
	var samples []string
	for _, key := range conflict.keys[:min(len(conflict.keys), maxSampleCount)] {
		var owners []string
		for _, owner := range conflict.Owners[key][:min(len(conflict.Owners[key]), maxSampleCount)] {
			if owner == "" {
				owners = append(owners, "a row of no tenant")
			} else {
				owners = append(owners, "tenant "+string(owner))
			}
		}
		samples = append(samples, fmt.Sprintf("(%s) by %s", key[1:len(key)-1], strings.Join(owners, " and ")))
	}
	cause := "are already assigned"
	if conflict.Reference != nil {
		cause = "are also referenced through the " + conflict.Reference.String()
	}
	return fmt.Sprintf("rows of shared table %s that the tenant needs %s, so they cannot leave the cell; found %d, such as %s",
		conflict.Table.Name, cause, len(conflict.keys), strings.Join(samples, ", "))
}

// GetRemedy returns the ways to resolve the conflict, with the lines for the tenancy file.
func (conflict Conflict) GetRemedy() string {
	return fmt.Sprintf("remove one side's references to these rows; or, %s; or, if the rows never change, write under tables: `%s: {kind: shared, immutable: true}`",
		conflict.Table.FormatGlobalRemedy(), conflict.Table.Name)
}

// selectReferrers returns the FROM and WHERE clauses for the child rows that reference the parent rows which satisfy filter.
func selectReferrers(reference *tenancy.Reference, filter tenancy.RowFilter) string {
	return tenancy.ReferrerSearch{Reference: reference, Alias: childAlias}.GetJoinSQL("SELECT * "+selectRows(reference.Parent, filter, parentAlias), parentAlias)
}

// contentionCheck is a query for the keys and owners of a Conflict, with one row for each referrer.
type contentionCheck struct {
	conflict Conflict
	sql      string
}

func (assigner Assigner) newCheck(conflict Conflict, owner, fromSQL string) contentionCheck {
	return contentionCheck{conflict, fmt.Sprintf("SELECT %s AS key, %s AS owner %s AND %s", conflict.Table.GetAssignmentKey(parentAlias), owner, fromSQL, assigner.isOther(owner))}
}

// getSampleQuery ends the check early. MATERIALIZED keeps the limit from selecting a plan that expects an early match.
func (check contentionCheck) getSampleQuery() string {
	return fmt.Sprintf("WITH other AS MATERIALIZED (%s) SELECT DISTINCT key, owner FROM (TABLE other LIMIT %d) AS sample", check.sql, maxReferrerCount)
}

// getAssigneeCheck finds the selected rows that are assigned to another tenant.
func (assigner Assigner) getAssigneeCheck(table *tenancy.Table, filter tenancy.RowFilter) contentionCheck {
	owner := table.GetOwnerExpression(parentAlias)
	return assigner.newCheck(Conflict{Table: table}, "coalesce("+owner+", "+pg.QuoteLiteral(assigner.Tenant)+")", selectRows(table, filter, parentAlias))
}

// getDepartureCheck finds the selected rows that another tenant has taken to its cell before a restore of this one.
func (assigner Assigner) getDepartureCheck(table *tenancy.Table, filter tenancy.RowFilter) contentionCheck {
	// The first condition skips the scan on a cell without such rows.
	return assigner.newCheck(Conflict{Table: table}, "cellshift_departed.tenant", pg.FormatSQL(`FROM cellshift.departed_row AS cellshift_departed, @table@ AS @alias@
		WHERE EXISTS (SELECT FROM cellshift.departed_row) AND cellshift_departed.relation = @oid@::oid AND cellshift_departed.key = (@key@ COLLATE "C")
			AND cellshift.get_state(cellshift_departed.tenant) <> 'active' AND @filter@`, pg.Operands{
		"table": table.GetRelation(), "alias": parentAlias, "oid": fmt.Sprint(table.OID), "key": table.GetAssignmentKey(parentAlias), "filter": filter(parentAlias),
	}))
}

// listReferrerChecks find the selected rows that a row which stays on the cell references, or that are outdated copies.
func (assigner Assigner) listReferrerChecks(table *tenancy.Table, filter tenancy.RowFilter) (checks []contentionCheck) {
	if table.IsAssigned {
		checks = append(checks, assigner.getDepartureCheck(table, filter))
	}
	for _, reference := range tenancy.ListAssigningReferences(table.ReferencedBy) {
		child := reference.Child
		owner, fromSQL := child.GetOwnerExpression(childAlias), selectReferrers(reference, filter)
		if child.IsAssigned { // Any other shared referrer travels too.
			owner, fromSQL = child.GetCreatorExpression(child.GetAssignmentKey(childAlias), ""), fromSQL+" AND "+assigner.getNeighbourRowPredicate(child, childAlias)
		}
		checks = append(checks, assigner.newCheck(Conflict{Table: table, Reference: reference}, owner, fromSQL))
	}
	return checks
}

// runChecks runs checks and then statements, in one round trip.
func (assigner Assigner) runChecks(ctx context.Context, conn *pgx.Conn, checks []contentionCheck, statements []string) error {
	var script []string
	for _, check := range checks {
		script = append(script, check.getSampleQuery()+" ORDER BY 1, 2")
	}
	if len(script)+len(statements) == 0 {
		return nil
	}
	results, err := conn.PgConn().Exec(ctx, strings.Join(append(script, statements...), ";")).ReadAll()
	if err != nil {
		return err
	}
	var contention ContentionError
	for index, check := range checks {
		conflict := check.conflict
		conflict.Owners = map[Key][]domain.TenantKey{}
		for _, row := range results[index].Rows {
			key := Key(row[0])
			if conflict.Owners[key] == nil {
				conflict.keys = append(conflict.keys, key)
			}
			conflict.Owners[key] = append(conflict.Owners[key], domain.TenantKey(row[1]))
		}
		if len(conflict.keys) > 0 {
			contention.Conflicts = append(contention.Conflicts, conflict)
		}
	}
	if len(contention.Conflicts) > 0 {
		return &contention
	}
	return nil
}

// releaseUnreferencedRows gives up the rows of contention, and logs them, if none of the tenant's rows references them
// any more. Otherwise it returns contention. laterStatements commit with the release.
func (assigner Assigner) releaseUnreferencedRows(ctx context.Context, conn *pgx.Conn, contention *ContentionError, laterStatements ...string) error {
	tenant := pg.QuoteLiteral(assigner.Tenant)
	isNeeded := []string{"false"}
	var statements []string
	for _, conflict := range contention.Conflicts {
		table, keys := conflict.Table, conflict.keys
		for _, query := range assigner.listNeededKeyQueries(table, matchKeys(table, keys), assigner.getOwnershipPredicate) {
			isNeeded = append(isNeeded, "EXISTS ("+query+")")
		}
		for _, records := range []string{"row_assignment", "assignment_request"} {
			statements = append(statements, fmt.Sprintf("DELETE FROM cellshift.%s WHERE tenant = %s AND relation = %s AND key IN (%s)", records, tenant, table.GetAssignmentRelation(), GetKeysQuery(keys)))
		}
		statements = append(statements, assigner.getLogSQL(table, keys))
	}
	return assigner.runTransaction(ctx, conn, "SELECT "+strings.Join(isNeeded, " OR "), func(_ fence.State, rows [][][]byte) error {
		if string(rows[0][0]) == "t" {
			return contention
		}
		return executeSQL(ctx, conn, append(statements, laterStatements...)...)
	})
}
