package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	recoveryTimeout    = 5 * time.Second
	recoveryRetryDelay = 100 * time.Millisecond
)

// Recovery finishes the cutover attempts that a mover has left, and returns a tenant to a cell that still has its rows.
type Recovery struct {
	store      *authority.Store
	tenants    *TenantIndex
	cells      *Connector
	installer  *Installer
	reconciler *Reconciler
}

// RunRecovery finishes every attempt that is not completed cutoverTimeout, or its own longer pause timeout,
// after this process learned of it. Every controller runs it, so it depends on no election. It returns when ctx ends.
func (r *Recovery) RunRecovery(ctx context.Context, cutoverTimeout time.Duration, onRecovered func(isCommitted bool)) {
	type attemptKey struct {
		tenant  domain.TenantKey
		attempt int64
	}
	ctx = withStandingSessions(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { r.cells.keepStandingSessions(ctx) })
	cancels := map[attemptKey]context.CancelFunc{}
	for {
		changed := r.store.Tenants.Changed.GetChannel()
		pending := map[attemptKey]context.CancelFunc{}
		for _, tenant := range r.tenants.ListTenantsWithJob() {
			if tenant.GetCutover() == nil {
				continue
			}
			key := attemptKey{tenant.Key, tenant.GetCutover().GetAttempt()}
			pending[key] = cancels[key]
			if pending[key] == nil {
				timerContext, cancel := context.WithCancel(ctx)
				pending[key] = cancel
				pauseTimeout := min(tenant.GetCutover().GetPauseTimeout().AsDuration(), domain.MaxWriteWait)
				workers.Go(func() {
					if !authority.Sleep(timerContext, max(cutoverTimeout, pauseTimeout)) {
						return
					}
					workers.Go(func() { r.serveWithoutAuthority(timerContext, key.tenant, key.attempt) })
					for ; timerContext.Err() == nil; authority.Sleep(timerContext, recoveryRetryDelay) {
						r.tryRecovery(ctx, key.tenant, key.attempt, onRecovered)
					}
				})
			}
			delete(cancels, key)
		}
		for _, cancel := range cancels {
			cancel()
		}
		cancels = pending
		if !authority.Wait(ctx, changed, time.Second) {
			return
		}
	}
}

// tryRecovery records a failure in the job, where operators see it.
func (r *Recovery) tryRecovery(ctx context.Context, key domain.TenantKey, attempt int64, onRecovered func(isCommitted bool)) {
	tryContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	failure := r.recoverAttempt(tryContext, key, attempt, onRecovered)
	if failure == nil || ctx.Err() != nil {
		return
	}
	isLost := isImportLost(failure)
	if isLost {
		failure = fmt.Errorf("the target has lost the final round, and `cellshift move abort` returns the tenant to the source: %w", failure)
	}
	_, _ = r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error { // The next try reports again.
		if tenant.GetCutover().GetAttempt() == attempt && (tenant.Job.GetFailure() == "" || isLost) {
			if tenant.Job.GetFailure() != failure.Error() {
				slog.Warn("cannot recover a cutover yet", "tenant", key, "attempt", attempt, "error", failure)
			}
			tenant.Job.Failure = failure.Error()
		}
		return nil
	})
}

func (r *Recovery) recoverAttempt(ctx context.Context, key domain.TenantKey, attempt int64, onRecovered func(isCommitted bool)) error {
	failpoint.Reach("controller/before-recovery-decide")
	tenant, err := r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
		tenant.AbortCutover(attempt)
		return nil
	})
	if err != nil || tenant.GetCutover().GetAttempt() != attempt {
		return err
	}
	failpoint.Reach("controller/after-recovery-decide")
	err = r.applyDecision(ctx, tenant)
	if errors.Is(err, fence.ErrAttemptAborted) {
		slog.Warn("rolling back a cutover", "tenant", key, "attempt", attempt, "cause", err)
		failpoint.Reach("controller/before-rollback")
		tenant, err = r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
			tenant.RollBackCutover(attempt)
			return nil
		})
		if err != nil || tenant.GetCutover().GetAttempt() != attempt {
			return err
		}
		failpoint.Reach("controller/after-rollback")
		err = r.applyDecision(ctx, tenant)
	}
	if err != nil {
		return err
	}
	decision := tenant.GetCutover().GetDecision()
	isCommitted := decision == authorityv1.Decision_DECISION_COMMIT
	failpoint.Reach("controller/after-recovery-apply")
	if _, err := r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
		if tenant.GetCutover().GetDecision() != decision {
			return nil // Another controller has rolled the commit back.
		}
		tenant.CompleteCutover(attempt, authority.Completion{
			Cause: "the mover did not finish the attempt in time", ReverseDuration: r.store.GetSettings().GetReverseDuration().AsDuration(),
		})
		return nil
	}); err != nil {
		return err
	}
	failpoint.Reach("controller/after-recovery-complete")
	slog.Warn("recovered a cutover", "tenant", key, "attempt", attempt, "committed", isCommitted)
	onRecovered(isCommitted)
	return nil
}

// applyDecision opens the cell that the decision on the tenant's attempt has made the owner.
func (r *Recovery) applyDecision(ctx context.Context, tenant authority.Tenant) error {
	cutover := tenant.GetCutover()
	epoch, attempt := domain.Epoch(tenant.GetJob().GetEpoch()), domain.Attempt(cutover.GetAttempt())
	return r.cells.useCell(ctx, tenant.GetCell(), func(owner session) error {
		switch cutover.GetDecision() {
		case authorityv1.Decision_DECISION_COMMIT:
			if err := r.repeatLostAbortRecord(ctx, tenant, owner); err != nil {
				return err
			}
			return fence.Activate(ctx, owner.Conn, tenant.Key, epoch, attempt, cutover.GetReverse())
		case authorityv1.Decision_DECISION_ROLLBACK:
			return fence.Reinstate(ctx, owner.Conn, tenant.Key, epoch, attempt)
		case authorityv1.Decision_DECISION_ABORT:
			return fence.Unseal(ctx, owner.Conn, tenant.Key, epoch, attempt)
		default:
			return fmt.Errorf("attempt %d of tenant %q is undecided", attempt, tenant.Key)
		}
	})
}
