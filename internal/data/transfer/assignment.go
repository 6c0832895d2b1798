package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// getUnsettledKeysSQL returns one source query for each of the table's assignment paths. Each
// yields the keys of the referenced rows whose assignment contradicts the owner of a selected row.
func (item item) getUnsettledKeysSQL() string {
	side, tenant := item.table.Source, pg.QuoteLiteral(item.table.Source.Tenant)
	var script strings.Builder
	for _, path := range item.table.assignmentPaths {
		assignee := path.Assigned.GetAssigneeExpression("key")
		query := fmt.Sprintf("%s AND %s IS DISTINCT FROM %s", path.GetKeysQuery(Alias, item.getSourceSQL()), assignee, tenant)
		if item.keys != nil {
			// A row that has passed to another tenant with its parent has fired no trigger.
			departedSQL := side.getFromSQL(fmt.Sprintf("%s AND %s IS DISTINCT FROM %s", side.getKeyPredicate(side.Key, item.keys), side.GetOwnerExpression(Alias), tenant))
			query += fmt.Sprintf(" UNION ALL %s AND %s = %s", path.GetKeysQuery(Alias, departedSQL), assignee, tenant)
		}
		fmt.Fprintf(&script, "SELECT key::text FROM (%s) unsettled;", query)
	}
	return script.String()
}

// requestAssignments records the results of getUnsettledKeysSQL on the source. It must precede the transfer's commit.
func (applier *Applier) requestAssignments(ctx context.Context, source *pgx.Conn, items []item, sent []copyOutput) error {
	var statements []string
	for itemIndex, item := range items {
		for index, path := range item.table.assignmentPaths {
			var keys []assignment.Key
			for _, key := range sent[itemIndex].results[len(item.table.references)+index] {
				keys = append(keys, assignment.Key(key))
			}
			if len(keys) > 0 {
				statements = append(statements, assignment.GetRequestSQL(path.Assigned, applier.Lease.Tenant, assignment.GetKeysQuery(keys)))
			}
		}
	}
	if len(statements) == 0 {
		return nil
	}
	defer applier.HasAssignmentRequests.Store(true)
	return assignment.Write(ctx, source, statements...)
}

// getAssignmentScript assigns the shared rows that the target's transaction has inserted to the tenant.
// The script fails if that would give the tenant another row, or a reference from another tenant.
func getAssignmentScript(items []item) (script checkScript) {
	isOlder := newOlderRowPredicate(items)
	for _, item := range items {
		table, side := item.table, item.table.Target
		if !side.IsAssigned {
			continue
		}
		newSQL := side.getFromSQL(fmt.Sprintf("%s AND %s IS DISTINCT FROM %s", item.getInsertedPredicate(), side.GetOwnerExpression(Alias), pg.QuoteLiteral(side.Tenant)))
		addCheck := func(condition, format string) {
			script.addStatement(fmt.Sprintf("SELECT min(%s::text) %s AND %s HAVING count(*) > 0", side.GetAssignmentKey(Alias), newSQL, condition), func(row [][]byte) error {
				return fmt.Errorf("%w: %s; change or delete that row, or start again with --on-collision isolate", ErrUnmovable, fmt.Sprintf(format, table.GetName(), row[0]))
			})
		}
		if !side.KeyIsUnique {
			addCheck(fmt.Sprintf("EXISTS (SELECT FROM %s o WHERE %s AND %s)", side.GetRelation(), side.GetAssignmentKeyMatch("o", side.GetAssignmentKey(Alias)), isOlder(side.Table, "o")),
				"collision in shared table %s, which has no unique key: the target has another row with the values %s")
		}
		for _, reference := range table.listUnenforcedReferences() {
			addCheck(side.getOtherReferrerPredicate(reference, isOlder(reference.Child, "r")),
				"dangling reference: a row of "+strings.ReplaceAll(reference.Child.Name.String(), "%", "%%")+" on the target names the missing row of %s with the key %s, which the tenant uses")
		}
		script.addStatement(side.GetRecordCreatorSQL(side.Tenant, Alias, side.getFromSQL(item.getInsertedPredicate())), nil)
		script.addStatement(side.getAssignSQL(newSQL, "false"), nil)
	}
	return script
}

// listUnenforcedReferences returns the assigning references, other than parent links, by which a target row can name a missing row of the table.
func (table *Table) listUnenforcedReferences() (references []*tenancy.Reference) {
	for _, reference := range tenancy.ListAssigningReferences(table.Target.ReferencedBy) {
		if table.isUnenforced(reference) && reference.Link == nil {
			references = append(references, reference)
		}
	}
	return references
}

// isUnenforced reports whether no foreign key of the target guarantees that reference names a row.
func (table *Table) isUnenforced(reference *tenancy.Reference) bool {
	return reference.ForeignKey == nil || !reference.ForeignKey.Validated || table.mayHaveOrphans
}

// getAssignSQL returns a statement that assigns the rows of fromSQL to the tenant. An older assignment of such a key has no row.
func (side Side) getAssignSQL(fromSQL, isAdopted string) string {
	return fmt.Sprintf(`INSERT INTO cellshift.row_assignment (relation, key, tenant, is_adopted, transaction_id) SELECT DISTINCT %s, %s, %s, %s, pg_current_xact_id() %s
		ON CONFLICT (relation, key) DO UPDATE SET tenant = excluded.tenant, is_adopted = excluded.is_adopted, transaction_id = excluded.transaction_id`,
		side.GetAssignmentRelation(), side.GetAssignmentKey(Alias), pg.QuoteLiteral(side.Tenant), isAdopted, fromSQL)
}

// getOtherReferrerPredicate is true if a target row, called r, that satisfies condition and is not the move's own references the selected row.
func (side Side) getOtherReferrerPredicate(reference *tenancy.Reference, condition string) string {
	return tenancy.ReferrerSearch{Reference: reference, Tenant: side.Tenant, Alias: "r", Condition: condition}.GetExistsPredicate(Alias)
}

// adoptEqualRows assigns to the tenant the target's rows that equal a staged row, that a move in format version 2 has copied, or that
// the tenant has left behind (assignment.Departure), unless another row of the target references them. Any other row with a staged key is a collision.
func (table *Table) adoptEqualRows(ctx context.Context, target *pgx.Conn, staging string) error {
	side := table.Target
	if !side.canAdoptRows() {
		return nil
	}
	departure, err := assignment.ReadDeparture(ctx, target, side.Tenant)
	if err != nil {
		return err
	}
	isStaged := func(alias, condition string) string {
		return fmt.Sprintf("EXISTS (SELECT FROM %s s WHERE %s AND (%s))", staging, side.GetAssignmentKeyMatch(alias, side.GetAssignmentKey("s")), condition)
	}
	isCurrent := func(alias string) string {
		getImage := func(alias string) string {
			return "ROW(" + JoinColumns(table.copyColumns, func(column tenancy.Column) string { return alias + "." + column.Quote() }) + ")"
		}
		return fmt.Sprintf("record_image_eq(%s, %s) OR %s", getImage("s"), getImage(alias), side.getCopiedPredicate(alias))
	}
	isCopy := func(alias string) string {
		return isStaged(alias, isCurrent(alias)+" OR "+departure.GetUnchangedPredicate(alias))
	}
	candidates := fmt.Sprintf("%s AND coalesce(cellshift.get_state(%s), 'active') = 'active'", isCopy(Alias), side.GetOwnerExpression(Alias))
	// A row that a resident has created is that tenant's, also before it references the row.
	adopted := fmt.Sprintf("%s AND (%s OR NOT EXISTS (SELECT FROM (SELECT %s) latest(creator) WHERE creator <> %s AND coalesce(cellshift.get_state(creator), 'active') IN ('active', 'exporting')))",
		candidates, side.getCopiedPredicate(Alias), side.GetCreatorExpression(side.GetAssignmentKey(Alias), ""), pg.QuoteLiteral(side.Tenant))
	for _, reference := range slices.DeleteFunc(slices.Clone(side.ReferencedBy), func(reference *tenancy.Reference) bool { return reference.AllowsDangling }) {
		isOther := "true"
		if child := (Side{Table: reference.Child, Tenant: side.Tenant}); child.Table == side.Table {
			isOther = "NOT " + isCopy("r") + " AND NOT " + child.getCopiedPredicate("r")
		} else if child.IsAssigned {
			isOther = "NOT " + child.getCopiedPredicate("r") + " AND NOT " + departure.GetUnusedPredicate(child.Table, "r", side.Table)
		}
		adopted += " AND NOT " + side.getOtherReferrerPredicate(reference, isOther)
	}
	// The row locks wait for, and then exclude, transactions that change a row or add a reference.
	script := "SELECT count(*) FROM (SELECT " + side.getFromSQL(candidates) + " FOR UPDATE OF " + Alias + ") locked;"
	if departure.HasOccurred() {
		script += side.getPreserveSQL(side.getFromSQL(adopted + " AND NOT " + isStaged(Alias, isCurrent(Alias))))
	}
	if _, err := target.Exec(ctx, script+side.getAssignSQL(side.getFromSQL(adopted), "NOT "+side.getCopiedPredicate(Alias))); err != nil {
		return fmt.Errorf("adopt the equal rows of %s: %w", table.GetName(), err)
	}
	return nil
}

// getPreserveSQL returns a statement that stores the rows of fromSQL as a copy audit stores an explained difference, which survives a purge.
func (side Side) getPreserveSQL(fromSQL string) string {
	return `INSERT INTO cellshift.copy_audit_difference AS stored (tenant, epoch, relation, key_digest, key, request, description, is_explained, is_missing, old_rows, old_layout)
		SELECT tenant, epoch, ` + pg.QuoteLiteral(side.Name.String()) + `, sha256(convert_to(key::text, 'SQL_ASCII')), key, 0, 'has other values on the owner', true, false, ARRAY[image],
			` + side.GetLayoutSQL() + `
		FROM cellshift.ownership, (SELECT ` + side.GetKeySQL(side.Key) + `, ` + side.GetStoredRowSQL(Alias) + `::text ` + fromSQL + `) AS replaced(key, image)
		WHERE tenant = ` + pg.QuoteLiteral(side.Tenant) + `
		ON CONFLICT (tenant, epoch, relation, key_digest) DO UPDATE SET old_rows = coalesce(stored.old_rows, excluded.old_rows), ` + KeepFirstLayoutSQL + ";"
}
