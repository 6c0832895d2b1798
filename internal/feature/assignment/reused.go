package assignment

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Assignments and requests name a key, which another tenant's row can get once the tenant's is gone. The fence releases an exporting
// tenant's assignment when that happens. This file covers the two periods in which the fence cannot: from a request to its assignment,
// and from an assignment of preflight to the export.

// listConfirmationStatements returns the statements that release each unconfirmed row of batches, unless the tenant has created it or needs it.
// Unconfirmed rows do not confirm each other. A row that is released for that reason is requested again when the other one is due.
func (assigner Assigner) listConfirmationStatements(batches map[string]*batch) (statements []string) {
	tenant := pg.QuoteLiteral(assigner.Tenant)
	listUnconfirmedKeys := func(table *tenancy.Table) []Key {
		if table == nil || !table.KeyIsUnique || batches[table.Name.Quote()] == nil {
			return nil
		}
		return batches[table.Name.Quote()].unconfirmed
	}
	isConfirmed := func(table *tenancy.Table, alias string) string {
		predicate := assigner.getOwnershipPredicate(table, alias)
		if keys := listUnconfirmedKeys(table.GetAssignedRoot()); len(keys) > 0 {
			// The server hashes a constant array, whatever work_mem is.
			predicate += fmt.Sprintf(` AND (%s::text COLLATE "C") <> ALL (%s::text[])`, table.GetAssignedRootKey(alias), quoteKeys(keys))
		}
		return predicate
	}
	for _, table := range ListTables(assigner.Schema) {
		keys := listUnconfirmedKeys(table)
		if len(keys) == 0 {
			continue
		}
		filter := matchKeysQuery(table, "TABLE cellshift_unconfirmed")
		// The key of an absent row stays assigned, since a reference without a foreign key can precede its row.
		existingQuery := "SELECT " + table.GetAssignmentKey(parentAlias) + " " + selectRows(table, filter, parentAlias)
		statements = append(statements, pg.FormatSQL(`WITH cellshift_unconfirmed AS MATERIALIZED (SELECT key FROM (@keys@) AS assigned WHERE @creator@ IS DISTINCT FROM @tenant@),
			released AS (DELETE FROM cellshift.row_assignment WHERE tenant || '' = @tenant@ AND relation = @relation@ AND key IN (SELECT key FROM (@unneeded@) AS unneeded(key)) RETURNING key)
			DELETE FROM cellshift.assignment_request WHERE EXISTS (TABLE released) AND tenant = @tenant@ AND relation = @relation@ AND stage = 'assigned' AND key IN (TABLE released)`, pg.Operands{
			"keys": GetKeysQuery(keys), "creator": table.GetCreatorExpression("assigned.key", ""), "tenant": tenant, "relation": table.GetAssignmentRelation(),
			"unneeded": strings.Join(append([]string{existingQuery}, assigner.listNeededKeyQueries(table, filter, isConfirmed)...), " EXCEPT "),
		}))
	}
	return statements
}

// getOwnershipPredicate is true if the row of table that is called alias is the tenant's.
func (assigner Assigner) getOwnershipPredicate(table *tenancy.Table, alias string) string {
	return table.GetOwnerExpression(alias) + " = " + pg.QuoteLiteral(assigner.Tenant)
}

// listNeededKeyQueries returns the queries for the assignment keys of the selected rows that a reference ties to a row which satisfies isOwned.
func (assigner Assigner) listNeededKeyQueries(table *tenancy.Table, filter tenancy.RowFilter, isOwned func(table *tenancy.Table, alias string) string) (queries []string) {
	for _, path := range assigner.Schema.ListAssignmentPathsTo(table) {
		child := path.Reference.Child
		fromItems, condition := path.GetJoinSQL(childAlias, parentAlias)
		queries = append(queries, fmt.Sprintf("SELECT %s FROM %s, %s AS %s WHERE %s AND %s AND %s",
			table.GetAssignmentKey(parentAlias), fromItems, child.GetRelation(), childAlias, filter(parentAlias), condition, isOwned(child, childAlias)))
	}
	// A row that stays must not reference one that leaves.
	for _, reference := range table.References {
		if parent := reference.Parent; !reference.AllowsDangling && parent.Kind == tenancy.KindOwned {
			queries = append(queries, fmt.Sprintf("SELECT %s %s AND EXISTS (SELECT FROM %s AS %s WHERE %s AND %s)", table.GetAssignmentKey(childAlias),
				selectRows(table, filter, childAlias), parent.GetRelation(), parentAlias, reference.GetJoinCondition(childAlias, parentAlias), isOwned(parent, parentAlias)))
		}
	}
	return queries
}

// releaseOutdatedPreflightRows precedes the first scan of an export, and so its copy. It deletes preflight's assignments of the rows that have
// been written since. The scan requests those again that the tenant needs.
func (assigner Assigner) releaseOutdatedPreflightRows(ctx context.Context, conn *pgx.Conn) error {
	if assigner.Lease == nil {
		return nil
	}
	if signature, err := assigner.GetScanSignature(ctx, conn); err != nil || signature != "" {
		return err
	}
	for _, table := range ListTables(assigner.Schema) {
		isOwned := func(alias string) string { return table.GetOwnedPredicate(alias, assigner.Tenant) }
		statement := pg.FormatSQL(`DELETE FROM cellshift.row_assignment AS assigned USING (SELECT @key@, @alias@.xmin @rows@ OFFSET 0) AS stored(key, row_xmin)
			WHERE assigned.tenant || '' = @tenant@ AND assigned.relation = @relation@ AND assigned.key = stored.key COLLATE "C"
				AND cellshift.widen_xid(stored.row_xmin) >= assigned.preflight_xmin`, pg.Operands{
			"key": table.GetAssignmentKey(parentAlias), "alias": parentAlias, "rows": selectRows(table, isOwned, parentAlias),
			"tenant": pg.QuoteLiteral(assigner.Tenant), "relation": table.GetAssignmentRelation(),
		})
		if err := assigner.runTransaction(ctx, conn, statement, func(fence.State, [][][]byte) error { return nil }); err != nil {
			return fmt.Errorf("table %s: %w", table.Name, err)
		}
	}
	return nil
}
