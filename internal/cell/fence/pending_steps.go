package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// FormatPendingSteps returns a statement for MarkDrainedAfter, which records that the target is incomplete until ClearPendingSteps.
func FormatPendingSteps(tenant domain.TenantKey, attempt domain.Attempt) string {
	return fmt.Sprintf("UPDATE cellshift.lease SET incomplete_attempt = greatest(incomplete_attempt, %d) WHERE tenant = %s", attempt, pg.QuoteLiteral(tenant))
}

// ClearPendingSteps records durably on the target that the steps after attempt's seal have finished.
func ClearPendingSteps(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, attempt domain.Attempt) error {
	return wrapError("record the steps after the seal", tenant, executeSQL(ctx, conn, fmt.Sprintf(
		"SET LOCAL synchronous_commit = on; UPDATE cellshift.lease SET incomplete_attempt = NULL WHERE tenant = %s AND incomplete_attempt = %d", pg.QuoteLiteral(tenant), attempt)))
}

// HasPendingSteps reports whether the target lacks a step after attempt's seal. It is false for a schema of an earlier format version.
func HasPendingSteps(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, attempt domain.Attempt) (isPending bool, err error) {
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM cellshift.lease WHERE tenant = $1 AND incomplete_attempt = $2)", tenant, attempt).Scan(&isPending)
	if pg.HasCode(err, pgerrcode.UndefinedColumn) {
		return false, nil
	}
	return isPending, wrapError("read the steps after the seal", tenant, err)
}
