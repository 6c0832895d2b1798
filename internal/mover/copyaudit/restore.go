package copyaudit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	restorePageSize = 500
	// maxPendingTryCount bounds the tries that end because the old copy may still lack a change. The keys then need a confirmation.
	maxPendingTryCount = 3
	// restoreBeginSQL skips the application's triggers, which fired when the rows were first written. The fence still checks and logs each
	// write. The timeouts bound how long the application waits for the transaction, and keep it from being a deadlock's victim.
	restoreBeginSQL = `BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL session_replication_role = replica; SET LOCAL synchronous_commit = on;
		SET LOCAL lock_timeout = '500ms'; SET LOCAL idle_in_transaction_session_timeout = '10s'`
)

// errDecisionOutdated rolls a try back. The next one has more refusals, or fewer keys with a proof.
var errDecisionOutdated = errors.New("a decision of the restoration is outdated")

// Restoration writes preserved rows to the owner, in one transaction. It deletes nothing.
//
// The old copy proves that a key has no later write only up to the latest round. So the transaction first
// writes the rows, which locks their keys, and commits if the proof still holds after a round that began later.
type Restoration struct {
	*Audit
	// Confirmed has IDs, table names or ConfirmAll, which select among the keys that an earlier restoration has left unconfirmed, and ConfirmSequences.
	Confirmed []string
	// TenantSequences has the names that the tenancy file declares for the tenant.
	TenantSequences []tenancy.TableName
	// RootTable is that of the old copy. The tenant's row in it is presumed never to be deleted and inserted again.
	RootTable *tenancy.Table
	// WaitForRound returns after a complete round that began after the call. hasPendingChanges is true if the old copy can still lack an earlier change.
	WaitForRound func(context.Context) (hasPendingChanges bool, err error)

	// refusals has, by ID, the keys that a try has failed to write.
	refusals        map[string]string
	pendingTryCount int
}

// page holds candidates of one table.
type page struct {
	table      *transfer.Table
	candidates []*candidate
}

func (page page) filterCandidates(isSelected func(*candidate) bool) page {
	page.candidates = slices.DeleteFunc(slices.Clone(page.candidates), func(candidate *candidate) bool { return !isSelected(candidate) })
	return page
}

// RestoreRows decides each key that the audit's request has not decided yet.
func (restoration *Restoration) RestoreRows(ctx context.Context) error {
	restoration.refusals = map[string]string{}
	err := errDecisionOutdated
	for errors.Is(err, errDecisionOutdated) {
		err = restoration.tryRestoration(ctx)
	}
	if err == nil {
		_, err = restoration.WaitForRound(ctx) // No comparison may use an earlier snapshot.
	}
	if err != nil {
		return fmt.Errorf("restore preserved rows: %w", err)
	}
	return nil
}

func (restoration *Restoration) tryRestoration(ctx context.Context) error {
	if _, err := restoration.WaitForRound(ctx); err != nil {
		return err
	}
	pages, err := restoration.readCandidates(ctx)
	if err != nil {
		return err
	}
	var writes []page
	for _, current := range pages {
		for _, candidate := range current.candidates {
			candidate.State, candidate.Reason = candidate.decideRestoration()
			restoration.requireAdvancedSequences(candidate)
		}
		if writable := current.filterCandidates(func(candidate *candidate) bool { return candidate.State == stateWritable }); len(writable.candidates) > 0 {
			writes = append(writes, writable)
		}
	}
	if len(writes) == 0 {
		return restoration.recordDecisions(ctx, pages)
	}
	if err := WaitWhileHeld(ctx, "restore/hold"); err != nil {
		return err
	}
	err = restoration.Applier.Source.Use(ctx, func(owner *pgx.Conn) error {
		contexts, err := pg.ReadExpressionContexts(ctx, owner)
		if err != nil {
			return err
		}
		return pgx.BeginTxFunc(ctx, owner, pgx.TxOptions{BeginQuery: restoreBeginSQL}, func(pgx.Tx) error {
			if err := restoration.writePages(ctx, owner, writes, contexts); err != nil {
				return err
			}
			if err := restoration.checkProofs(ctx, writes); err != nil {
				return err
			}
			// This spends the confirmations, which must not be applied again if the commit's outcome is lost.
			return restoration.recordDecisions(ctx, pages)
		})
	})
	if err != nil {
		return err
	}
	failpoint.Reach("restore/after-commit")
	for _, current := range writes {
		for _, candidate := range current.candidates {
			candidate.State = StateRestored
		}
	}
	return restoration.recordDecisions(ctx, writes)
}

// checkProofs returns errDecisionOutdated unless the decisions hold for every write that has committed before the keys were locked.
func (restoration *Restoration) checkProofs(ctx context.Context, writes []page) error {
	hasPendingChanges, err := restoration.WaitForRound(ctx)
	if err != nil {
		return err
	}
	if err := restoration.checkContinuity(ctx); err != nil {
		return err
	}
	for _, current := range writes {
		if err := restoration.readOldCopy(ctx, current); err != nil {
			return err
		}
		for _, candidate := range current.candidates {
			if hasPendingChanges && !candidate.isConfirmed {
				restoration.pendingTryCount++
				return errDecisionOutdated
			}
			if state, _ := candidate.decideRestoration(); state != stateWritable {
				return errDecisionOutdated
			}
		}
	}
	return nil
}

func (restoration *Restoration) recordDecisions(ctx context.Context, pages []page) error {
	lease := restoration.Applier.Lease
	return restoration.Applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		for _, current := range pages {
			batch := &pgx.Batch{}
			for _, candidate := range current.candidates {
				// A later write explains why the key differs.
				batch.Queue(`UPDATE cellshift.copy_audit_difference SET restore_state = $5, restore_reason = $6, owner_rows = $7, restore_request = $8, is_explained = is_explained OR $9
					WHERE tenant = $1 AND epoch = $2 AND relation = $3 AND key_digest = sha256(convert_to($4::text[]::text, 'SQL_ASCII'))`,
					lease.Tenant, lease.Epoch, candidate.Table, candidate.Key, candidate.State, candidate.Reason, candidate.OwnerRows, restoration.Request, candidate.State == StateSuperseded)
			}
			if err := conn.SendBatch(ctx, batch).Close(); err != nil {
				return fmt.Errorf("record the decisions on %s: %w", current.table.GetName(), err)
			}
		}
		return nil
	})
}
