package fleet

import (
	"context"
	"errors"
	"log/slog"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// tieBreakDelay is the time that recovery has to record a decision, before the attempt is voided without one.
const tieBreakDelay = 400 * time.Millisecond

// serveWithoutAuthority makes one of the attempt's cells serve the tenant, from the mirror alone. It runs
// beside the recovery, which blocks without a quorum. It returns when it has succeeded or ctx ends.
func (r *Recovery) serveWithoutAuthority(ctx context.Context, key domain.TenantKey, attempt int64) {
	for start := time.Now(); ; {
		tenant := r.store.GetTenant(key)
		isDecided := tenant.GetCutover().GetDecision() != authorityv1.Decision_DECISION_UNSPECIFIED
		if tenant.GetCutover().GetAttempt() != attempt {
			return
		}
		if isDecided && !r.store.IsAvailable() || !isDecided && time.Since(start) >= tieBreakDelay {
			isServed, err := r.applyMirroredDecision(ctx, tenant)
			if isServed {
				slog.Warn("ended a cutover's pause without the authority", "tenant", key, "attempt", attempt)
				return
			}
			slog.Debug("the attempt has not ended", "tenant", key, "attempt", attempt, "error", err)
		}
		if !authority.Sleep(ctx, recoveryRetryDelay) {
			return
		}
	}
}

// applyMirroredDecision is safe with any stale record: an abort and a rollback are final,
// and a commit is rolled back only if its activation can no longer succeed.
func (r *Recovery) applyMirroredDecision(ctx context.Context, tenant authority.Tenant) (isServed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if tenant.GetCutover().GetDecision() != authorityv1.Decision_DECISION_UNSPECIFIED {
		if err := r.applyDecision(ctx, tenant); !errors.Is(err, fence.ErrAttemptAborted) {
			return err == nil, err
		}
	}
	job, attempt := tenant.GetJob(), domain.Attempt(tenant.GetCutover().GetAttempt())
	epoch := domain.Epoch(job.GetEpoch())
	err = r.cells.useCell(ctx, job.GetSource(), func(source session) error {
		row, err := fence.GetStatus(ctx, source, tenant.Key)
		if err != nil || row.State != fence.StateSealed {
			// Until the source has recorded the attempt's end, a delayed mover can still seal it.
			isServed = err == nil && row.Attempt >= attempt
			return err
		}
		failpoint.Reach("controller/before-void")
		if err := r.cells.useCell(ctx, job.GetTarget(), func(target session) error {
			return fence.RecordAbort(ctx, target.Conn, tenant.Key, epoch, attempt, domain.CellName(source.name))
		}); err != nil {
			return err
		}
		failpoint.Reach("controller/after-void")
		err = fence.Unseal(ctx, source.Conn, tenant.Key, epoch, attempt)
		isServed = err == nil
		return err
	})
	return isServed, err
}

// sourceQueryTimeout bounds the delay that a source which does not answer adds to the recovery of a commit.
const sourceQueryTimeout = 400 * time.Millisecond

// repeatLostAbortRecord voids a committed attempt whose source says that it has been unsealed. A target that was restored together
// with its memory has no trace of the first void, nor of the restore. A source that does not answer must not block the activation.
func (r *Recovery) repeatLostAbortRecord(ctx context.Context, tenant authority.Tenant, target session) error {
	job, attempt := tenant.GetJob(), domain.Attempt(tenant.GetCutover().GetAttempt())
	queryContext, cancel := context.WithTimeout(ctx, sourceQueryTimeout)
	defer cancel()
	var row fence.Status
	if err := r.cells.useCell(queryContext, job.GetSource(), func(source session) (err error) {
		row, err = fence.GetStatus(queryContext, source, tenant.Key)
		return err
	}); err != nil {
		slog.Debug("the source of a committed attempt does not answer", "tenant", tenant.Key, "attempt", attempt, "error", err)
	}
	if !isOwning(row) || row.Attempt < attempt {
		return nil
	}
	err := fence.RecordAbort(ctx, target.Conn, tenant.Key, domain.Epoch(job.GetEpoch()), attempt, domain.CellName(job.GetSource()))
	if fence.IsSuperseded(err) {
		return nil // Activate reports why the attempt cannot be voided.
	}
	return err
}
