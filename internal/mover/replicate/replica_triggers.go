package replicate

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/preflight"
)

// voidVerificationUnderReplicaTriggers handles a trigger or a rule that fires for the mover's writes, and so can change any row of the copy.
// It can have fired before this run. The result, a suffix for the run's signatures, keeps a later run from using this one's verification.
func (run *run) voidVerificationUnderReplicaTriggers(ctx context.Context) (suffix chunk.Signature, err error) {
	err = run.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		hasTriggers, err := preflight.HasReplicaTriggers(ctx, conn, run.target.Catalog.Schema)
		if err != nil || !hasTriggers {
			return err
		}
		suffix = chunk.Signature(rand.Text())
		_, err = conn.Exec(ctx, `UPDATE cellshift.chunk SET verified_signature = 'replica trigger' WHERE tenant = $1 AND verified_signature NOT IN ('', 'void')`, run.Lease.Tenant)
		return err
	})
	if err != nil {
		return "", fmt.Errorf("check the triggers that fire in replica role on %s: %w", run.target.Name, err)
	}
	return suffix, nil
}
