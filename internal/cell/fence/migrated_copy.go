package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// IsCopyMigrated reports whether `cellshift migrate` has written the cell's copy of tenant, which can then have rows that its owner never had.
func IsCopyMigrated(ctx context.Context, querier pg.Querier, tenant domain.TenantKey) (isMigrated bool, err error) {
	if err := querier.QueryRow(ctx, "SELECT EXISTS (SELECT FROM cellshift.migrated_copy WHERE tenant = $1)", tenant).Scan(&isMigrated); err != nil {
		return false, fmt.Errorf("read whether a migration has written the copy of tenant %s: %w", tenant, err)
	}
	return isMigrated, nil
}

// ReportMigratedCopies calls report for each tenant whose copy a migration has written since report last succeeded for it.
// No migration may be open on the cell.
func ReportMigratedCopies(ctx context.Context, conn *pgx.Conn, report func(domain.TenantKey) error) error {
	rows, _ := conn.Query(ctx, "SELECT tenant, array_agg(id::text) FROM cellshift.migrated_copy WHERE NOT is_reported GROUP BY tenant")
	copies, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Tenant domain.TenantKey
		IDs    []string
	}])
	if err != nil {
		return fmt.Errorf("list the copies that a migration has written: %w", err)
	}
	for _, migrated := range copies {
		if err := report(migrated.Tenant); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, "UPDATE cellshift.migrated_copy SET is_reported = true WHERE tenant = $1 AND id = ANY ($2::text[]::uuid[])", migrated.Tenant, migrated.IDs); err != nil {
			return fmt.Errorf("record the report of the migrated copy of tenant %s: %w", migrated.Tenant, err)
		}
	}
	return nil
}

// MigrationWrite is a transaction of a migration that has written a tenant's copy.
type MigrationWrite struct {
	ID string
	// IsReported is true once the authority has outdated the copy's audit.
	IsReported bool
}

// ListUnauditedMigrationWrites returns the writes to the copy of tenant that no comparison with the owner has followed.
func ListUnauditedMigrationWrites(ctx context.Context, querier pg.Querier, tenant domain.TenantKey) ([]MigrationWrite, error) {
	rows, _ := querier.Query(ctx, "SELECT id::text, is_reported FROM cellshift.migrated_copy WHERE tenant = $1 AND NOT is_audited", tenant)
	writes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[MigrationWrite])
	if err != nil {
		return nil, fmt.Errorf("list the migrations' writes to the copy of tenant %s: %w", tenant, err)
	}
	return writes, nil
}

// MarkMigrationWritesAudited follows a comparison with the owner that began after writes were listed.
func MarkMigrationWritesAudited(ctx context.Context, querier pg.Querier, tenant domain.TenantKey, writes []MigrationWrite) error {
	ids := sliceutil.Map(writes, func(write MigrationWrite) string { return write.ID })
	if _, err := querier.Exec(ctx, "UPDATE cellshift.migrated_copy SET is_audited = true WHERE tenant = $1 AND id = ANY ($2::text[]::uuid[])", tenant, ids); err != nil {
		return fmt.Errorf("record the audit of the migrated copy of tenant %s: %w", tenant, err)
	}
	return nil
}

// RecordUnfencedTables counts each owned table of schema that has accepted writes without a fence as a migration's write to the cell's old copies.
func RecordUnfencedTables(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) error {
	var tableOIDs []uint32
	for _, table := range schema.Tables {
		if table.Kind == tenancy.KindOwned {
			tableOIDs = append(tableOIDs, table.OID)
		}
	}
	if _, err := querier.Exec(ctx, "SELECT cellshift.record_unfenced_table(root) FROM unnest($1::oid[]) AS root", tableOIDs); err != nil {
		return fmt.Errorf("record the tables without a fence: %w", err)
	}
	return nil
}
