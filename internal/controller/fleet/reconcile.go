package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// errInconsistent means that the owner has lost a move that nothing can repeat.
var errInconsistent = errors.New("the cell has lost a committed move")

// Reconciler brings the fence rows of a cell up to the routes, as after a failover or a restore.
type Reconciler struct {
	store     *authority.Store
	tenants   *TenantIndex
	cells     *Connector
	installer *Installer
	// ownerTimeouts maps the name of a cell to the time.Time at which it has last failed to answer useOwner.
	ownerTimeouts sync.Map
}

// correction is the step that brings a fence row and the tenant's record closer together.
type correction string

const (
	correctionNone correction = ""
	// correctionWait defers to the recovery of the attempt in progress.
	correctionWait correction = "wait"
	// correctionAdopt brings the record up to the row: the authority was restored, or is newer than the cell.
	correctionAdopt correction = "adopt"
	// These repeat what a promoted standby has missed.
	correctionConfirmTimeline correction = "confirm timeline"
	correctionSeal            correction = "seal"
	correctionUnseal          correction = "unseal"
	correctionActivate        correction = "activate"
	correctionReinstate       correction = "reinstate"
	// These end what a job has left behind.
	correctionEndExport correction = "end export"
	correctionEndImport correction = "end import"
	// correctionReleaseCopy creates the cleanup job for which an ended import has waited.
	correctionReleaseCopy correction = "release copy"
	// correctionFenceDuplicate ends the writes on a cell that has registered the owner's key without a move.
	// It records a duplicate only if the cell has a root row.
	correctionFenceDuplicate correction = "fence duplicate"
	// correctionSealOutdated stops an owner that was restored to a time before the tenant last left it.
	correctionSealOutdated correction = "seal outdated"
	// correctionAssignKey opens an owner that had fenced the key for a claim which it has since won.
	correctionAssignKey correction = "assign key"
	// These record a fact about the cell.
	correctionRecordCopy correction = "record copy"
	correctionReportLoss correction = "report loss"
)

func isOwning(row fence.Status) bool {
	return row.State == fence.StateActive || row.State == fence.StateExporting
}

// getCorrection compares the fence row on cell name with the record.
func getCorrection(name string, row fence.Status, tenant authority.Tenant) correction {
	epoch, isRouted := int64(row.Epoch), tenant.GetCell() != ""
	switch {
	case isOwning(row) && (epoch > tenant.GetEpoch() || (epoch == tenant.GetEpoch() && !isRouted)),
		int64(row.Generation) > tenant.GetGeneration(), int64(row.Attempt) > tenant.GetAttempt():
		return correctionAdopt
	case !isRouted && isOwning(row) && slices.Contains(tenant.GetFormerCells(), name):
		return correctionSeal
	case !isRouted:
		return correctionNone
	case tenant.GetCell() == name:
		return getOwnerCorrection(row, tenant)
	case tenant.GetCutover() != nil && tenant.GetJob().GetSource() == name:
		// Until the activation, the attempt can be voided and the source unsealed.
		return correctionWait
	case isOwning(row) && tenant.IsOtherCustomerPossible(name, epoch):
		return correctionFenceDuplicate
	case isOwning(row):
		return correctionSeal
	case tenant.GetJob().GetTarget() == name:
		return correctionNone
	case row.State == fence.StateImporting:
		return correctionEndImport
	case row.State == fence.StateSealed && !slices.Contains(tenant.GetRetainedCells(), name):
		return correctionRecordCopy
	case row.State == fence.StateSealed && tenant.GetJob() == nil && slices.Contains(tenant.GetAbandonedCells(), name):
		return correctionReleaseCopy
	default:
		return correctionNone
	}
}

func getOwnerCorrection(row fence.Status, tenant authority.Tenant) correction {
	isCurrent := int64(row.Epoch) == tenant.GetEpoch()
	switch {
	case isCurrent && row.State == fence.StateExporting && !row.TimelineConfirmed:
		return correctionConfirmTimeline
	case isCurrent && row.State == fence.StateExporting && tenant.GetJob() == nil:
		return correctionEndExport
	case isOwning(row) && int64(row.Epoch) < tenant.FindArrival().GetEpoch()-1:
		return correctionSealOutdated
	case tenant.GetCutover() != nil:
		return correctionWait
	case isCurrent && isOwning(row):
		return correctionNone
	case isCurrent && row.State == fence.StateSealed && int64(row.Attempt) <= tenant.GetAbortedAttempt():
		return correctionUnseal
	case row.State == fence.StateImporting && int64(row.Epoch) == tenant.GetEpoch()-1 && int64(row.Attempt) >= tenant.GetCommittedAttempt():
		return correctionActivate
	case needsReinstatement(row, tenant):
		return correctionReinstate
	case row.State == fence.StateForeign && row.Epoch > 0 && !isCurrent && tenant.GetEpoch() == tenant.GetClaimEpoch():
		if len(tenant.GetDuplicateCells()) > 0 {
			return correctionWait
		}
		return correctionAssignKey
	default:
		return correctionReportLoss
	}
}

// needsReinstatement reports whether the owner's row lacks a rollback since the tenant's arrival. Each has added 2 to the epoch.
func needsReinstatement(row fence.Status, tenant authority.Tenant) bool {
	epoch, arrivalEpoch := int64(row.Epoch), cmp.Or(tenant.FindArrival().GetEpoch(), tenant.GetEpoch()-2)
	return tenant.GetRolledBackAttempt() != 0 && row.State != fence.StateForeign && arrivalEpoch <= epoch && epoch < tenant.GetEpoch() && (tenant.GetEpoch()-epoch)%2 == 0
}

// reconcileCell corrects the fence rows that disagree with the records. isSettled is true if there was none.
func (r *Reconciler) reconcileCell(ctx context.Context, s session) (isSettled bool, err error) {
	rows, err := fence.ListStatuses(ctx, s, fence.StateActive, fence.StateExporting, fence.StateImporting, fence.StateSealed)
	if err != nil {
		return false, err
	}
	rows = append(rows, r.listMissingArrivals(s.name, rows)...)
	var adoptions, urgent, others []fence.Status
	for _, row := range rows {
		switch getCorrection(s.name, row, r.store.GetTenant(row.Tenant)) {
		case correctionNone:
		case correctionAdopt:
			adoptions = append(adoptions, row)
		case correctionConfirmTimeline, correctionSeal, correctionSealOutdated, correctionUnseal, correctionActivate, correctionReinstate:
			urgent = append(urgent, row)
		default:
			others = append(others, row)
		}
	}
	var failures []error
	for _, row := range slices.Concat(urgent, others) {
		if err := r.reconcileTenant(ctx, s, row.Tenant); err != nil && !errors.Is(err, authority.ErrSuperseded) {
			err = fmt.Errorf("tenant %q: %w", row.Tenant, err)
			if s.IsClosed() || ctx.Err() != nil {
				return false, err
			}
			failures = append(failures, err)
		}
	}
	if err := r.adoptRows(ctx, s.name, adoptions); err != nil {
		return false, err
	}
	const maxReportedFailures = 3
	return len(adoptions)+len(urgent)+len(others) == len(failures), errors.Join(failures[:min(len(failures), maxReportedFailures)]...)
}

// checkCopiesRouted fails if the cell has a copy of a tenant that no cell serves.
func (r *Reconciler) checkCopiesRouted(ctx context.Context, s session) error {
	copies, err := fence.ListStatuses(ctx, s, fence.StateSealed, fence.StateImporting)
	copies = slices.DeleteFunc(copies, func(row fence.Status) bool { return r.store.GetTenant(row.Tenant).GetCell() != "" })
	if err != nil || len(copies) == 0 {
		return err
	}
	return fmt.Errorf("tenant %q has a copy here, and no route (%d such tenants in all): run `cellshift cell add` for its owner, "+
		"or, if that was removed for good, `cellshift move revert --accept-lost-writes`", copies[0].Tenant, len(copies))
}

// listMissingArrivals returns a foreign row for each tenant that has moved to cell name and is not among rows, as after a restore to an earlier time.
func (r *Reconciler) listMissingArrivals(name string, rows []fence.Status) (missing []fence.Status) {
	isListed := make(map[domain.TenantKey]bool, len(rows))
	for _, row := range rows {
		isListed[row.Tenant] = true
	}
	for _, tenant := range r.tenants.listTenants(r.tenants.moved) {
		if tenant.GetCell() == name && !isListed[tenant.Key] {
			missing = append(missing, fence.Status{Tenant: tenant.Key, State: fence.StateForeign})
		}
	}
	return missing
}

// adoptForeignCounters raises the counters above those that a purge or an abort under a lost authority has left on the cell.
func (r *Reconciler) adoptForeignCounters(ctx context.Context, s session) error {
	rows, err := fence.ListStatuses(ctx, s, fence.StateForeign)
	if err != nil {
		return err
	}
	return r.adoptRows(ctx, s.name, slices.DeleteFunc(rows, func(row fence.Status) bool {
		return getCorrection(s.name, row, r.store.GetTenant(row.Tenant)) != correctionAdopt
	}))
}

// adoptRows needs no second read of the rows: they are older than each record that it changes.
func (r *Reconciler) adoptRows(ctx context.Context, name string, rows []fence.Status) error {
	if len(rows) == 0 {
		return nil
	}
	guard, err := r.installer.readCellGuard(ctx, name)
	if err != nil {
		return err
	}
	return forEach(ctx, rows, func(ctx context.Context, row fence.Status) error {
		_, err := r.store.UpdateTenant(ctx, row.Tenant, func(tenant authority.Tenant) error {
			if getCorrection(name, row, tenant) == correctionAdopt {
				adoptRow(name, row, tenant)
			}
			return nil
		}, guard)
		return err
	})
}

func adoptRow(name string, row fence.Status, tenant authority.Tenant) {
	if isOwning(row) {
		tenant.Adopt(name, int64(row.Epoch), int64(row.Attempt))
	}
	tenant.RaiseCounters(int64(row.Generation), int64(row.Attempt))
}

// reconcileTenant applies one correction. It reads the record, then the row, then requires the same
// revision of the record, so both held at one instant. The row is written on the connection on
// which it was read, so a correction never reaches a server that was promoted after the read.
func (r *Reconciler) reconcileTenant(ctx context.Context, s session, key domain.TenantKey) error {
	before, err := r.store.Tenants.Read(ctx, string(key))
	if err != nil {
		return err
	}
	row, err := fence.GetStatus(ctx, s, key)
	if err != nil {
		return err
	}
	step := getCorrection(s.name, row, authority.Tenant{Key: key, Tenant: before.Value})
	if step == correctionNone || step == correctionWait || step == correctionAdopt {
		return nil
	}
	isDuplicate := false
	if step == correctionFenceDuplicate {
		schema, err := r.installer.getSchema(ctx, s)
		if err != nil {
			return err
		}
		if isDuplicate, err = hasRootRow(ctx, s, schema, key); err != nil {
			return err
		}
	}
	after, err := r.store.Tenants.Read(ctx, string(key))
	if err != nil || after.Revision != before.Revision {
		return err
	}
	tenant, err := r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
		recordCorrection(step, s.name, row, tenant)
		if isDuplicate {
			tenant.DuplicateCells = authority.SetMembership(tenant.DuplicateCells, s.name, true)
		}
		return nil
	}, r.store.Tenants.NewGuard(string(key), before.Revision))
	if err != nil || tenant.GetEpoch() != before.Value.GetEpoch() || getCorrection(s.name, row, tenant) != step {
		return err
	}
	if step != correctionReportLoss {
		slog.Warn("correcting a fence row", "cell", s.name, "tenant", key, "correction", step, "state", row.State, "epoch", row.Epoch)
	}
	failpoint.Reach("controller/before-correction")
	defer failpoint.Reach("controller/after-correction")
	return r.applyCorrection(ctx, s, step, row, tenant)
}

// recordCorrection makes the change to the record that must precede the change to the cell.
func recordCorrection(step correction, name string, row fence.Status, tenant authority.Tenant) {
	switch step {
	case correctionConfirmTimeline:
		// The deposed primary may hold this attempt's seal.
		tenant.AbortCutover(tenant.GetCutover().GetAttempt())
	case correctionEndExport:
		tenant.Generation++
	case correctionEndImport, correctionRecordCopy:
		if step == correctionEndImport {
			tenant.Generation++
			// Only a mover can delete the rows that violate a foreign key. Its job replaces the correction.
			tenant.ReleaseCopy(name)
			if !row.HasRetainedRows {
				tenant.PartialCells = authority.SetMembership(tenant.PartialCells, name, true)
			}
		}
		if !slices.Contains(tenant.RetainedCells, name) {
			tenant.RetainedCells = slices.Insert(tenant.RetainedCells, 0, name)
		}
	case correctionReleaseCopy:
		tenant.ReleaseCopy(name)
	default:
	}
}

func (r *Reconciler) applyCorrection(ctx context.Context, s session, step correction, row fence.Status, tenant authority.Tenant) error {
	lease := getLease(tenant)
	switch step {
	case correctionConfirmTimeline:
		return fence.ConfirmTimeline(ctx, s.Conn, lease.Tenant, lease.Epoch)
	case correctionSeal:
		return r.sealDepartedTenant(ctx, s, row, lease.Epoch, domain.CellName(tenant.GetCell()))
	case correctionSealOutdated:
		// That is the epoch at which it left, so no later correction unseals it.
		return r.sealDepartedTenant(ctx, s, row, row.Epoch+1, "")
	case correctionFenceDuplicate:
		return fence.RevokeDuplicate(ctx, s.Conn, lease.Tenant, row.Epoch, domain.CellName(tenant.GetCell()))
	case correctionAssignKey:
		return fence.AssignKey(ctx, s.Conn, lease.Tenant, lease.Epoch)
	case correctionUnseal:
		return fence.Unseal(ctx, s.Conn, lease.Tenant, lease.Epoch, row.Attempt)
	case correctionActivate:
		if isIncomplete, err := isArrivalIncomplete(ctx, s, tenant); err != nil {
			return err
		} else if isIncomplete {
			return r.applyCorrection(ctx, s, correctionReportLoss, row, tenant)
		}
		return activateArrival(ctx, s, row, tenant)
	case correctionReinstate:
		return fence.Reinstate(ctx, s.Conn, lease.Tenant, row.Epoch, domain.Attempt(tenant.GetRolledBackAttempt()))
	case correctionEndExport:
		return fence.EndExport(ctx, s.Conn, lease)
	case correctionEndImport:
		return endImport(ctx, s, lease)
	case correctionReportLoss:
		return fmt.Errorf("%w: its fence row is %s at epoch %d, expected active at epoch %d: %s", errInconsistent, row.State, row.Epoch, lease.Epoch, lostTenantRemedy)
	default:
		return nil
	}
}

// lacksCommittedSteps reports whether the owner was recovered to a time between the drain record of its arrival and the steps after the seal.
func lacksCommittedSteps(ctx context.Context, s session, tenant authority.Tenant) (bool, error) {
	return fence.HasPendingSteps(ctx, s.Conn, tenant.Key, domain.Attempt(tenant.GetCommittedAttempt()))
}

// isArrivalIncomplete is lacksCommittedSteps, and also true if the owner has voided its arrival. The forced removal of the source has then completed that attempt.
func isArrivalIncomplete(ctx context.Context, s session, tenant authority.Tenant) (bool, error) {
	if isVoided, err := fence.HasAbortRecord(ctx, s.Conn, tenant.Key, domain.Attempt(tenant.GetCommittedAttempt())); err != nil || isVoided {
		return isVoided, err
	}
	return lacksCommittedSteps(ctx, s, tenant)
}

func activateArrival(ctx context.Context, s session, row fence.Status, tenant authority.Tenant) error {
	isExporting := tenant.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE
	return fence.ForceActivation(ctx, s.Conn, tenant.Key, row.Epoch, domain.Attempt(tenant.GetCommittedAttempt()), isExporting)
}

func getLease(tenant authority.Tenant) fence.Lease {
	return fence.Lease{Tenant: tenant.Key, Epoch: domain.Epoch(tenant.GetEpoch()), Generation: domain.Generation(tenant.GetGeneration())}
}

// endImport takes an import over and ends it. The rows stay, for a purge or another move.
func endImport(ctx context.Context, s session, lease fence.Lease) error {
	if _, err := fence.BeginImport(ctx, s.Conn, lease); err != nil {
		return err
	}
	return fence.EndImport(ctx, s.Conn, lease, true)
}
