package fence

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// A transaction that was open when an export or an import began can have missed the change of the fence. Each cell
// records those transactions once, so that no later run of a job, and no reverse job, waits for any other.
// sql/earlier.sql has the rules by which a record stays valid.

// TriggerVersion changes whenever the fence's triggers, or the tables that they are on, do.
type TriggerVersion string

// RecordEarlierExportTransactions must follow BeginExport, and precede WaitForWriters.
func RecordEarlierExportTransactions(ctx context.Context, conn *pgx.Conn, lease Lease, version TriggerVersion) error {
	return recordEarlierTransactions(ctx, conn, lease, false, version)
}

// RecordEarlierImportTransactions must follow BeginImport, and precede WaitForLinkWriters.
func RecordEarlierImportTransactions(ctx context.Context, conn *pgx.Conn, lease Lease, version TriggerVersion) error {
	return recordEarlierTransactions(ctx, conn, lease, true, version)
}

// ExpectReverseImport makes the source's new transactions respect the claims of the import that follows the cutover.
// That import then need not wait for them.
func ExpectReverseImport(ctx context.Context, conn *pgx.Conn, lease Lease, version TriggerVersion) error {
	if _, err := conn.Exec(ctx, "SELECT cellshift.expect_import($1, $2) WHERE "+GetExportPredicate(lease), lease.Tenant, lease.Epoch+1); err != nil {
		return wrapError("expect the reverse import", lease.Tenant, err)
	}
	lease.Epoch++
	return recordEarlierTransactions(ctx, conn, lease, true, version)
}

func recordEarlierTransactions(ctx context.Context, conn *pgx.Conn, lease Lease, isImport bool, version TriggerVersion) error {
	_, err := conn.Exec(ctx, "SELECT cellshift.record_earlier_transactions($1, $2, $3, $4)", lease.Tenant, isImport, lease.Epoch, version)
	return wrapError("record earlier transactions", lease.Tenant, err)
}

// getEarlierPredicate is true for a row of openTransactions unless a record says that it began later.
// A prepared transaction gets another identifier when the server restarts, so no record covers it.
func getEarlierPredicate(lease Lease, isImport bool) string {
	return fmt.Sprintf(`(pid IS NULL OR NOT EXISTS (SELECT FROM cellshift.earlier_transaction
		WHERE tenant = %s AND is_import = %t AND epoch = %d AND timeline = cellshift.get_timeline() AND identifier <> ALL (identifiers)))`,
		pg.QuoteLiteral(lease.Tenant), isImport, lease.Epoch)
}

func listRelations(schema *tenancy.Schema, isSelected func(*tenancy.Table) bool) (relations []uint32) {
	for _, table := range schema.Tables {
		if isSelected(table) {
			relations = append(relations, table.OID)
		}
	}
	return relations
}

// WaitForWriters returns when every transaction that may have written to this database without
// logging has ended. It blocks nobody, and does not wait for readers.
// report, which may be nil, receives the oldest remaining transaction on each poll.
func WaitForWriters(ctx context.Context, conn *pgx.Conn, lease Lease, schema *tenancy.Schema, report func(description string)) error {
	// A change of these tables is logged for the tenants that are exporting at that time, which an importing one was not.
	sharedRelations := listRelations(schema, func(table *tenancy.Table) bool {
		return table.Kind == tenancy.KindShared || table.Kind == tenancy.KindOwned && !areLinksEnforced(table)
	})
	return waitForTransactions(ctx, conn, "cellshift.unlogged_writer", getEarlierPredicate(lease, false)+" OR "+getWriterPredicate(sharedRelations), report)
}

// WaitForLinkWriters returns when every transaction that may write a parent or a child without
// respecting an import's rows and keys has ended. report is as for WaitForWriters.
func WaitForLinkWriters(ctx context.Context, conn *pgx.Conn, lease Lease, schema *tenancy.Schema, report func(description string)) error {
	linkTables := listRelations(schema, func(table *tenancy.Table) bool {
		return len(table.Children) > 0 || readsAssignments(table) || schema.ListRootLinks(table) != nil ||
			len(tenancy.ListCrossingReferences(table.References)) > 0 || table.Kind == tenancy.KindReference && len(table.ReferencedBy) > 0
	})
	// The check of these depends on the tenant's state, which ExpectReverseImport does not change.
	unenforcedTables := listRelations(schema, func(table *tenancy.Table) bool {
		return table.GetParentOwnersTemplate() != "" || len(tenancy.ListUnenforcedReferences(table.References)) > 0
	})
	if len(slices.Concat(linkTables, unenforcedTables)) == 0 {
		return nil
	}
	return waitForTransactions(ctx, conn, openTransactions, fmt.Sprintf("NOT is_cellshift AND (%s AND %s OR %s)",
		getEarlierPredicate(lease, true), getWriterPredicate(linkTables), getWriterPredicate(unenforcedTables)), report)
}

// WaitForTenantReaders returns when every transaction that can have passed the read guard of the importing tenant
// has ended. Unless the tenant left this server with the cutover that began lease.Epoch, that is any application transaction.
// report is as for WaitForWriters.
func WaitForTenantReaders(ctx context.Context, conn *pgx.Conn, lease Lease, report func(description string)) error {
	lease.Epoch--
	return waitForTransactions(ctx, conn, openTransactions, fmt.Sprintf(`%s AND pid IS NOT NULL AND (%s
		OR identifier IN (SELECT virtualtransaction FROM pg_locks WHERE relation = 'cellshift.export_reader'::regclass))`,
		isApplicationSQL, getEarlierPredicate(lease, false)), report)
}
