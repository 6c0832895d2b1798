package replicate

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/preflight"
)

// invalidateVerificationUnderReplicaTriggers handles a trigger or a rule that fires for the mover's writes, and so can change any row of the copy.
// It can have fired before this run. The result, a suffix for the run's signatures, keeps a later run from using this one's verification.
func (run *run) invalidateVerificationUnderReplicaTriggers(ctx context.Context) (suffix chunk.Signature, err error) {
	err = run.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		hasTriggers, err := preflight.HasReplicaTriggers(ctx, conn, run.target.Catalog.Schema)
		if err != nil || !hasTriggers {
			return err
		}
		suffix = chunk.Signature(rand.Text())
		_, err = conn.Exec(ctx, `UPDATE cellshift.chunk SET planned_signature = '', sweep = NULL,
			verified_signature = CASE WHEN verified_signature IN ('', 'void') THEN verified_signature ELSE 'replica trigger' END WHERE tenant = $1`, run.Lease.Tenant)
		return err
	})
	if err != nil {
		return "", fmt.Errorf("check the triggers that fire in replica role on %s: %w", run.target.Name, err)
	}
	return suffix, nil
}
