package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// RecordPurge must precede the deletion of an old copy, which is incomplete from then on.
func RecordPurge(ctx context.Context, conn *pgx.Conn, lease Lease) error {
	return wrapError("record the purge", lease.Tenant, executeSQL(ctx, conn, fmt.Sprintf(
		"%s; UPDATE cellshift.lease SET purged_epoch = %d WHERE tenant = %s", GetLeaseCheckSQL(lease), lease.Epoch, pg.QuoteLiteral(lease.Tenant))))
}

// ReadPurgedEpoch returns the epoch of the latest RecordPurge, or 0.
func ReadPurgedEpoch(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) (epoch domain.Epoch, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(max(purged_epoch), 0) FROM cellshift.lease WHERE tenant = $1", tenant).Scan(&epoch)
	return epoch, wrapError("read the epoch of the last purge", tenant, err)
}
