package fence

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// VoidAttempt makes every later Activate of attempt fail on the target. It needs no decision of the authority,
// and after it succeeds the caller may Unseal the source. It returns ErrSuperseded if the attempt
// has not begun there, if it is activated, or if the target has restarted or failed over since it began.
func VoidAttempt(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, epoch domain.Epoch, attempt domain.Attempt, source domain.CellName) error {
	return wrapError("void attempt", tenant, executeSQL(ctx, conn,
		formatCall("void_attempt", tenant, formatInteger(epoch), formatInteger(attempt), pg.QuoteLiteral(source))))
}

// ForceActivation is Activate without ErrVoid. The caller must know that the source can never be unsealed:
// the authority has recorded an earlier activation of attempt, or the source has a later epoch.
func ForceActivation(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, oldEpoch domain.Epoch, attempt domain.Attempt, exporting bool) error {
	return wrapError("activation", tenant, executeSQL(ctx, conn, formatActivation(tenant, oldEpoch, attempt, exporting, true)))
}

// Reinstate makes the source the owner at oldEpoch+2, after the authority has rolled back the commit
// of attempt. It succeeds if that was done before.
func Reinstate(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, oldEpoch domain.Epoch, attempt domain.Attempt) error {
	return wrapError("reinstatement", tenant, executeSQL(ctx, conn, formatCall("reinstate", tenant, formatInteger(oldEpoch), formatInteger(attempt))))
}
