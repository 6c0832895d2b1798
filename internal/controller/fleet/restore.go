package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// evidence is what the cells record about one tenant.
type evidence struct {
	// rows holds the rows that are not foreign, by cell.
	rows                       map[string]fence.Status
	epoch, generation, attempt int64
}

// restoration brings a backup up to date with the cells, before any of it is stored.
type restoration struct {
	// claim is nil when a `cell add` finishes the cutovers of tenants without a route.
	claim    *authority.RestoreClaim
	backup   *authorityv1.Backup
	evidence map[domain.TenantKey]*evidence
	// omittedCells can still exist, but are not read.
	omittedCells []domain.CellName
	// restartedCells own a tenant, and have restarted since their last confirmation.
	restartedCells []string
	warnings       []string
}

// Restore stores backup in an authority that has no cells. Every cell of the backup must be
// reachable, because any of them may have become a tenant's owner since. omittedCells count as newer than the backup.
func (a *Admin) Restore(ctx context.Context, requestID string, backup *authorityv1.Backup, trustsRestartedCells bool, omittedCells []domain.CellName) (*cellshiftv1.RestoreResponse, error) {
	if count := len(a.store.Cells.List()); count > 0 {
		return nil, authority.NewError(authority.ErrInvalidState, "the authority has %d cells, expected none: restore into controllers with empty data directories", count)
	}
	for _, name := range omittedCells {
		if backup.GetCells()[string(name)] == nil {
			return nil, authority.NewError(authority.ErrInvalidArgument, "the backup has no cell %q, only %q", name, slices.Sorted(maps.Keys(backup.GetCells())))
		}
	}
	claim, err := a.store.ClaimRestore(ctx, cmp.Or(requestID, authority.NewID()))
	if err != nil {
		return nil, err
	}
	r := &restoration{claim: claim, backup: backup, evidence: map[domain.TenantKey]*evidence{}, omittedCells: omittedCells}
	if err := r.collectEvidence(ctx); errors.Is(err, authority.ErrSuperseded) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("read every cell's fence (for a cell that is gone or has another DSN, pass --without-cell NAME): %w", err)
	}
	// A restored cell equals a restarted one, and neither it nor the backup need know the cell to which a tenant has moved.
	if len(r.restartedCells) > 0 && !trustsRestartedCells {
		return nil, authority.NewError(authority.ErrInvalidState, "cells %q have restarted, and can have missed a move to a cell that the backup lacks: "+
			"if none was restored to an earlier time, or the backup has every cell, pass --trust-restarted-cells; otherwise recover without the backup",
			slices.Sorted(slices.Values(r.restartedCells)))
	}
	applied, err := a.store.Tenancy.Read(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.selectTenancyFile(ctx, applied.Value.GetContent()); err != nil {
		return nil, err
	}
	if err := r.recordIDRanges(ctx); err != nil {
		return nil, fmt.Errorf("read every cell's sequence shares: %w", err)
	}
	if err := r.useReadyCells(ctx, func(s session) error { return a.adoptOpenMigration(ctx, s, claim.ListGuards()...) }); err != nil {
		return nil, err
	}
	if backup.Tenants == nil {
		backup.Tenants = map[string]*authorityv1.Tenant{}
	}
	originalTenants := maps.Clone(backup.Tenants)
	response := &cellshiftv1.RestoreResponse{CellCount: int64(len(backup.GetCells())), Warnings: r.warnings}
	for _, key := range slices.Sorted(maps.Keys(r.evidence)) {
		previous := authority.Tenant{Key: key, Tenant: backup.Tenants[string(key)]}
		tenant := previous.Clone()
		if err := r.reconcileTenant(ctx, tenant); err != nil {
			return nil, fmt.Errorf("reconcile tenant %q: %w", key, err)
		}
		backup.Tenants[string(key)] = tenant.Tenant
		if tenant.Cell != "" {
			response.TenantCount++
		}
		if tenant.Cell != "" && tenant.Epoch > previous.GetEpoch() {
			response.AdvancedRoutes = append(response.AdvancedRoutes, tenant.GetRoute())
		} else if tenant.Cell == "" && previous.GetCell() != "" {
			response.Warnings = append(response.Warnings, fmt.Sprintf(
				"tenant %q has left cell %s for a cell that the backup does not know, and has no route until `cellshift cell add` registers that cell", key, previous.GetCell()))
		}
	}
	failpoint.Reach("controller/before-restore-write")
	return response, claim.WriteBackup(ctx, backup, originalTenants)
}

// useCell runs work only under the claim. The evidence of a stalled restore could otherwise be that of a running cutover.
func (r *restoration) useCell(ctx context.Context, name string, work func(session) error) error {
	return useRecord(ctx, name, r.backup.GetCells()[name], func(s session) error {
		if r.claim != nil {
			if err := r.claim.CheckHeld(ctx); err != nil {
				return err
			}
		}
		return work(s)
	})
}

func (r *restoration) collectEvidence(ctx context.Context) error {
	for key, tenant := range r.backup.GetTenants() {
		r.evidence[domain.TenantKey(key)] = &evidence{epoch: tenant.GetEpoch(), generation: tenant.GetGeneration(), attempt: tenant.GetAttempt()}
	}
	var mutex sync.Mutex
	var removed []string
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cellConcurrency)
	for name, record := range r.backup.GetCells() {
		group.Go(func() (err error) {
			var rows []fence.Status
			var hasRestarted bool
			isOmitted := slices.Contains(r.omittedCells, domain.CellName(name))
			if !isOmitted {
				rows, hasRestarted, err = r.readFenceRows(ctx, name, record)
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case isOmitted, errors.Is(err, errCellReplaced):
				r.warnings = append(r.warnings, fmt.Sprintf("cell %s is not restored: if it exists, its tenants have no route until `cellshift cell add` registers it", name))
			case pg.HasCode(err, pgerrcode.UndefinedTable): // The cell was removed after the backup.
			default:
				for _, row := range rows {
					r.addRow(name, row)
				}
				if hasRestarted && slices.ContainsFunc(rows, isOwning) {
					r.restartedCells = append(r.restartedCells, name)
				}
				return err
			}
			removed = append(removed, name)
			return nil
		})
	}
	err := group.Wait()
	for _, name := range removed {
		delete(r.backup.Cells, name)
	}
	return err
}

func (r *restoration) readFenceRows(ctx context.Context, name string, record *authorityv1.Cell) (rows []fence.Status, hasRestarted bool, err error) {
	if err := r.claim.CheckHeld(ctx); err != nil {
		return nil, false, err
	}
	if err := restoreRole(ctx, name, record); err != nil {
		return nil, false, err
	}
	err = useRecord(ctx, name, record, func(s session) (err error) {
		if rows, err = fence.ListStatuses(ctx, s); err == nil {
			hasRestarted, err = fence.HasOutdatedConfirmation(ctx, s.Conn)
		}
		return err
	})
	return rows, hasRestarted, err
}

// recordIDRanges adds the ranges granted since the backup to its ledger, so that none is granted again.
func (r *restoration) recordIDRanges(ctx context.Context) error {
	return r.useReadyCells(ctx, func(s session) error {
		schema, err := loadFileSchema(ctx, s, r.backup.GetTenancy().GetContent())
		if err != nil {
			return err
		}
		return idrange.RecordIDRanges(ctx, r, domain.CellName(s.name), GetSessionDSN(r.backup.GetCells()[s.name]), schema)
	})
}

// useReadyCells runs work on one ready cell of the backup after another, until it fails.
func (r *restoration) useReadyCells(ctx context.Context, work func(session) error) error {
	for name, record := range r.backup.GetCells() {
		if record.GetState() != authorityv1.CellState_CELL_STATE_READY {
			continue
		}
		if err := r.useCell(ctx, name, work); err != nil {
			return err
		}
	}
	return nil
}

// Update implements idrange.Store on the backup's ledger.
func (r *restoration) Update(_ context.Context, compute func(current []byte) ([]byte, error)) error {
	content, err := compute(r.backup.GetLedger().GetContent())
	if err == nil {
		r.backup.Ledger = &authorityv1.Document{Content: content}
	}
	return err
}

func (r *restoration) addRow(name string, row fence.Status) {
	known := r.evidence[row.Tenant]
	if known == nil {
		known = &evidence{}
		r.evidence[row.Tenant] = known
	}
	known.epoch = max(known.epoch, int64(row.Epoch))
	known.generation, known.attempt = max(known.generation, int64(row.Generation)), max(known.attempt, int64(row.Attempt))
	if row.State != fence.StateForeign {
		if known.rows == nil {
			known.rows = map[string]fence.Status{}
		}
		known.rows[name] = row
	}
}

func (r *restoration) reconcileTenant(ctx context.Context, tenant authority.Tenant) error {
	known := r.evidence[tenant.Key]
	tenant.RaiseCounters(known.generation, known.attempt)
	for name, row := range known.rows {
		if isOwning(row) {
			tenant.Adopt(name, int64(row.Epoch), int64(row.Attempt))
		}
	}
	if err := r.finishRollback(ctx, tenant, known); err != nil {
		return err
	}
	if !isOwning(known.rows[tenant.Cell]) || tenant.Epoch < known.epoch {
		if err := r.finishCutover(ctx, tenant, known); err != nil {
			return err
		}
	}
	owner := known.rows[tenant.Cell]
	hasLeft := owner.State == fence.StateSealed && int64(owner.Attempt) > tenant.AbortedAttempt
	if tenant.Epoch < known.epoch || hasLeft || r.backup.GetCells()[tenant.Cell] == nil {
		tenant.Cell, tenant.Epoch, tenant.Arrival = "", max(tenant.Epoch, known.epoch), nil
	}
	tenant.RetainedCells = slices.DeleteFunc(tenant.RetainedCells, func(name string) bool { return known.rows[name].State == "" })
	// No lease survives, and a move that an operator may have aborted since the backup must not continue.
	tenant.DropJob("the authority was restored from a backup: check the route, and start the move again if it is still needed")
	for name, row := range known.rows {
		tenant.RemoveObsoleteCopyAudit(name, int64(row.Epoch))
	}
	tenant.OutdateCopyAudits("the authority was restored from a backup")
	return nil
}

// finishRollback rolls back the backup's open commit if its source has been unsealed since, and applies a rollback that the source lacks.
func (r *restoration) finishRollback(ctx context.Context, tenant authority.Tenant, known *evidence) error {
	job := tenant.GetJob()
	source, target := known.rows[job.GetSource()], known.rows[job.GetTarget()]
	if tenant.GetCutover().GetDecision() == authorityv1.Decision_DECISION_COMMIT && known.epoch <= tenant.Epoch &&
		isOwning(source) && int64(source.Epoch) == job.GetEpoch() && !isOwning(target) {
		// This fails if a delayed activation has arrived, and makes any later one fail.
		lease := fence.Lease{Tenant: tenant.Key, Epoch: source.Epoch, Generation: domain.Generation(tenant.Generation)}
		if slices.Contains(r.omittedCells, domain.CellName(job.GetTarget())) {
			return authority.NewError(authority.ErrInvalidState, "the backup has an open cutover to cell %s, which cannot be omitted: use another backup, or recover without one", job.GetTarget())
		}
		if r.backup.GetCells()[job.GetTarget()] != nil {
			if err := r.useCell(ctx, job.GetTarget(), func(s session) error { return endImport(ctx, s, lease) }); err != nil {
				return err
			}
		}
		tenant.RollBackCutover(tenant.GetCutover().GetAttempt())
	}
	for needsReinstatement(known.rows[tenant.Cell], tenant) {
		if err := r.useCell(ctx, tenant.Cell, func(s session) (err error) {
			err = fence.Reinstate(ctx, s.Conn, tenant.Key, known.rows[tenant.Cell].Epoch, domain.Attempt(tenant.RolledBackAttempt))
			if err == nil {
				known.rows[tenant.Cell], err = fence.GetStatus(ctx, s, tenant.Key)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// rollBackIncompleteAttempt reinstates the sealed source of an attempt whose target lacks the drain, or the steps that follow it.
func (r *restoration) rollBackIncompleteAttempt(ctx context.Context, tenant authority.Tenant, known *evidence, sourceName string) (isIncomplete bool, err error) {
	source := known.rows[sourceName]
	if err := r.useCell(ctx, string(source.Owner), func(s session) (err error) {
		isIncomplete, err = fence.HasPendingSteps(ctx, s.Conn, tenant.Key, source.Attempt)
		isIncomplete = isIncomplete || known.rows[s.name].Attempt < source.Attempt
		return err
	}); err != nil || !isIncomplete {
		return false, err
	}
	return true, r.useCell(ctx, sourceName, func(s session) (err error) {
		// The epoch exceeds that of a commit, because a failover of the target can have lost the end of the steps.
		if err := fence.Reinstate(ctx, s.Conn, tenant.Key, source.Epoch, source.Attempt); err != nil {
			return err
		}
		tenant.Adopt(sourceName, int64(source.Epoch)+2, int64(source.Attempt))
		known.rows[sourceName], err = fence.GetStatus(ctx, s, tenant.Key)
		return err
	})
}

// finishCutover commits an attempt whose source is sealed and whose target is complete. The lost
// authority may have committed it, and routers may have seen that, so it must not be aborted.
func (r *restoration) finishCutover(ctx context.Context, tenant authority.Tenant, known *evidence) error {
	for sourceName, source := range known.rows {
		targetName := string(source.Owner)
		target := known.rows[targetName]
		if isOwning(source) || target.State != fence.StateImporting || int64(target.Epoch)+1 < known.epoch {
			continue
		}
		// A cleanup would have given the target another generation.
		isUndecided := source.State == fence.StateSealed && source.Epoch == target.Epoch &&
			source.Attempt >= target.Attempt && source.Generation == target.Generation
		if !isUndecided && source.Epoch != target.Epoch+1 {
			continue
		}
		if isUndecided {
			if isIncomplete, err := r.rollBackIncompleteAttempt(ctx, tenant, known, sourceName); err != nil || isIncomplete {
				return err
			}
		}
		// This fails if a delayed Unseal has arrived, and makes any later one fail.
		lease := fence.Lease{Tenant: tenant.Key, Epoch: target.Epoch + 1, Generation: domain.Generation(tenant.Generation)}
		if err := r.useCell(ctx, sourceName, func(s session) error { return endImport(ctx, s, lease) }); err != nil {
			return err
		}
		failpoint.Reach("controller/after-restore-seal")
		if err := r.useCell(ctx, targetName, func(s session) error {
			return fence.ForceActivation(ctx, s.Conn, tenant.Key, target.Epoch, target.Attempt, false)
		}); err != nil {
			return err
		}
		tenant.Adopt(targetName, int64(lease.Epoch), int64(target.Attempt))
		return nil
	}
	return nil
}
