package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/transfer"
)

// settleReferences is Applier.SettleReferences, except that a colliding row only counts as missing while a reverse job's copy audit needs the rounds.
func (run *run) settleReferences(ctx context.Context) (missing string, err error) {
	missing, err = run.applier.SettleReferences(ctx)
	if specification := run.GetSpecification(); transfer.IsCollision(err) && specification.GetIsReverse() && specification.GetCopyAudit() != nil {
		return "the end of the copy audit, after which reverse replication fails: " + err.Error(), nil
	}
	return missing, err
}
