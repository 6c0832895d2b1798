package fence

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// RecordAbort makes every later Activate of attempt fail on the target. It needs no decision of the authority,
// and after it succeeds the caller may Unseal the source. It returns ErrSuperseded if the attempt
// has not begun there, if it is activated, or if the target has restarted or failed over since it began.
func RecordAbort(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, epoch domain.Epoch, attempt domain.Attempt, source domain.CellName) error {
	return wrapError("void attempt", tenant, executeSQL(ctx, conn,
		formatCall("void_attempt", tenant, formatInteger(epoch), formatInteger(attempt), pg.QuoteLiteral(source))))
}

// HasAbortRecord reports whether RecordAbort, or a router, has voided attempt on the target. Its source can then have accepted further writes.
func HasAbortRecord(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, attempt domain.Attempt) (isVoided bool, err error) {
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM cellshift.lease WHERE tenant = $1 AND voided_attempt = $2)", tenant, attempt).Scan(&isVoided)
	if pg.HasCode(err, pgerrcode.UndefinedColumn) { // Format version 2 has no voids.
		return false, nil
	}
	return isVoided, wrapError("read the void of an attempt", tenant, err)
}

// AbortToken is the secret of one attempt, with which a router proves to the source that the target has voided it.
type AbortToken struct {
	tenant  domain.TenantKey
	attempt domain.Attempt
	secret  string
}

// NewAbortToken returns a random token.
func NewAbortToken(tenant domain.TenantKey, attempt domain.Attempt) AbortToken {
	return AbortToken{tenant: tenant, attempt: attempt, secret: rand.Text()}
}

// FormatTargetSQL returns a statement for the transaction of BeginAttempt.
func (token AbortToken) FormatTargetSQL(source domain.CellName) string {
	return fmt.Sprintf("UPDATE cellshift.lease SET void_token = '%s', token_attempt = %d, token_source = %s WHERE tenant = %s",
		token.secret, token.attempt, pg.QuoteLiteral(source), pg.QuoteLiteral(token.tenant))
}

// FormatSourceSQL returns a statement for the transaction of the seal. The source never receives the secret.
func (token AbortToken) FormatSourceSQL() string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", token.attempt, token.secret))
	return fmt.Sprintf("UPDATE cellshift.lease SET void_token = NULL, token_attempt = %d, token_digest = '%x', seal_time = clock_timestamp() WHERE tenant = %s",
		token.attempt, digest, pg.QuoteLiteral(token.tenant))
}

// ForceActivation is Activate without ErrAttemptAborted. The caller must know that the source can never be unsealed:
// the authority has recorded an earlier activation of attempt, or the source has a later epoch.
func ForceActivation(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, oldEpoch domain.Epoch, attempt domain.Attempt, exporting bool) error {
	return wrapError("activation", tenant, executeSQL(ctx, conn, formatActivation(tenant, oldEpoch, attempt, exporting, true)))
}

// Reinstate makes the source the owner at oldEpoch+2, after the authority has rolled back the commit
// of attempt. It succeeds if that was done before.
func Reinstate(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, oldEpoch domain.Epoch, attempt domain.Attempt) error {
	return wrapError("reinstatement", tenant, executeSQL(ctx, conn, formatCall("reinstate", tenant, formatInteger(oldEpoch), formatInteger(attempt))))
}
