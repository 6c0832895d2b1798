package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// RecordEarlierReaders stores, for WaitForTenantReaders, the open transactions that can have passed
// the read guard before the export began. Call it after BeginExport.
func RecordEarlierReaders(ctx context.Context, conn *pgx.Conn, lease Lease) error {
	_, err := conn.Exec(ctx, `INSERT INTO cellshift.export_reader
		SELECT $1, $2, cellshift.get_timeline(), ARRAY(SELECT identifier FROM `+openTransactions+` WHERE NOT is_cellshift) WHERE `+GetExportPredicate(lease)+`
		ON CONFLICT (tenant) DO UPDATE SET epoch = excluded.epoch, timeline = excluded.timeline, identifiers = excluded.identifiers`, lease.Tenant, lease.Epoch)
	return wrapError("record earlier readers", lease.Tenant, err)
}

// WaitForTenantReaders returns when every transaction that can have passed the read guard of the importing tenant
// has ended. Unless the tenant left this server with the cutover that began lease.Epoch, that is any application transaction.
// report is as for WaitForWriters.
func WaitForTenantReaders(ctx context.Context, conn *pgx.Conn, lease Lease, report func(description string)) error {
	return waitForSelection(ctx, conn, fmt.Sprintf(`%s AND (
		identifier IN (SELECT virtualtransaction FROM pg_locks WHERE relation = 'cellshift.export_reader'::regclass)
		OR NOT EXISTS (SELECT FROM cellshift.export_reader
			WHERE tenant = %s AND epoch = %d AND timeline = cellshift.get_timeline() AND identifier <> ALL (identifiers)))`,
		applicationTransactions, pg.QuoteLiteral(lease.Tenant), lease.Epoch-1), openTransactions, report)
}
