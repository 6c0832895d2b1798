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

func formatDeparture(lease Lease) string {
	return fmt.Sprintf("UPDATE cellshift.lease SET departed_epoch = %d WHERE tenant = %s", lease.Epoch, pg.QuoteLiteral(lease.Tenant))
}

// CopyHistory has the route's epochs at the cell's latest seal and RecordPurge of a tenant. Each is 0 if there is none, or if an earlier release has made it.
type CopyHistory struct{ DepartedEpoch, PurgedEpoch domain.Epoch }

// ReadCopyHistory returns the zero value for a tenant without a fence row.
func ReadCopyHistory(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) (history CopyHistory, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(max(departed_epoch), 0), coalesce(max(purged_epoch), 0) FROM cellshift.lease WHERE tenant = $1", tenant).
		Scan(&history.DepartedEpoch, &history.PurgedEpoch)
	return history, wrapError("read the history of the copy", tenant, err)
}
