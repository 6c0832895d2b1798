package authority

import (
	"context"
	"errors"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
)

var errRestoreSuperseded = NewError(ErrSuperseded, "another `cellshift restore` or a `cellshift cell add` has superseded this restore")

// RestoreClaim is the right of one request to fill an authority that has no cells. A later claim ends it, and so does a cell.
type RestoreClaim struct {
	store *Store
	// isLatest holds until the next claim, and hasNoRemoval until the next `cell remove`.
	isLatest, hasNoRemoval Guard
}

// ClaimRestore supersedes the restores in progress, which may be stalled. The transmissions of one request share their claim.
func (s *Store) ClaimRestore(ctx context.Context, requestID string) (*RestoreClaim, error) {
	if _, err := s.restoreClaims.Update(ctx, "", func(claim *authorityv1.Document) error {
		claim.Content = []byte(requestID)
		return nil
	}, s.Cells.newUnchangedGuard(0)); err != nil {
		return nil, describeLostClaim(err)
	}
	entry, err := s.restoreClaims.Read(ctx, "")
	if err != nil {
		return nil, err
	}
	if string(entry.Value.GetContent()) != requestID {
		return nil, errRestoreSuperseded
	}
	return &RestoreClaim{store: s, isLatest: s.restoreClaims.NewGuard("", entry.Revision), hasNoRemoval: s.RemovedCells.newUnchangedGuard(entry.Revision)}, nil
}

func describeLostClaim(err error) error {
	if errors.Is(err, ErrSuperseded) {
		return errRestoreSuperseded
	}
	return err
}

// ListGuards returns the guards that every write of the restore to the authority needs.
func (claim *RestoreClaim) ListGuards() []Guard {
	return []Guard{claim.isLatest, claim.hasNoRemoval, claim.store.Cells.newUnchangedGuard(0)}
}

// CheckHeld fails if the claim has ended. Otherwise no move has run since the claim, so what the restore has read from the cells is current.
func (claim *RestoreClaim) CheckHeld(ctx context.Context) error {
	return claim.commitWrites(ctx)
}

func (claim *RestoreClaim) commitWrites(ctx context.Context, writes ...clientv3.Op) error {
	response, err := claim.store.commitTransaction(ctx, listConditions(claim.ListGuards()), writes)
	if err == nil && !response.Succeeded {
		return errRestoreSuperseded
	}
	return err
}

// WriteBackup stores the records of backup. The cells come last, because nothing acts on the
// other records while there is no cell: an interrupted call can be repeated.
// A tenant's changes of phase since its record in originalTenants become webhook events.
func (claim *RestoreClaim) WriteBackup(ctx context.Context, backup *authorityv1.Backup, originalTenants map[string]*authorityv1.Tenant) error {
	s, guards := claim.store, claim.ListGuards()
	tenancy, tenancyError := s.Tenancy.table.newPut("", backup.GetTenancy())
	ledger, ledgerError := s.IDAllocations.table.newPut("", backup.GetLedger())
	settings, settingsError := s.Settings.table.newPut("", backup.GetSettings())
	overrides, overridesError := s.TypeOverrides.table.newPut("", backup.GetTypeOverrides())
	if err := errors.Join(tenancyError, ledgerError, settingsError, overridesError); err != nil {
		return err
	}
	for _, put := range []clientv3.Op{tenancy, ledger, settings, overrides} { // Together they could exceed etcd's request size.
		if err := claim.commitWrites(ctx, put); err != nil {
			return err
		}
	}
	if err := errors.Join(
		writeValues(ctx, s.AuditEvents, backup.GetAuditEvents(), nil, guards),
		writeValues(ctx, s.EarlierMoves, backup.GetEarlierMoves(), nil, guards),
		s.Synchronize(ctx), // The events need the webhook's URL in the mirror.
		writeValues(ctx, s.Tenants, backup.GetTenants(), originalTenants, guards),
	); err != nil {
		return describeLostClaim(err)
	}
	return claim.writeCells(ctx, backup.GetCells())
}

// writeCells ends the claim with the first cell. No restore can be repeated after that, so a cancellation does not omit the others.
func (claim *RestoreClaim) writeCells(ctx context.Context, cells map[string]*authorityv1.Cell) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, guards := context.WithoutCancel(ctx), claim.ListGuards()
	for _, name := range slices.Sorted(maps.Keys(cells)) {
		_, isStored, err := claim.store.Cells.swapRecord(ctx, name, 0, cells[name], cells[name], guards)
		if err != nil {
			return err
		}
		if !isStored {
			return errRestoreSuperseded
		}
		guards = []Guard{claim.isLatest, claim.hasNoRemoval}
	}
	return nil
}

// writeValues stores each record unless its key has been written since the call began, so that a repeated write has no side effects.
func writeValues[M Record](ctx context.Context, table *Table[M], values, originalValues map[string]M, guards []Guard) error {
	existing, err := table.ReadAll(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(WriteConcurrency)
	for key, value := range values {
		group.Go(func() error {
			previous, hasOriginal := originalValues[key]
			if !hasOriginal {
				previous = value
			}
			_, isStored, err := table.swapRecord(ctx, key, existing[key].Revision, previous, value, guards)
			if err == nil && !isStored {
				return errRestoreSuperseded
			}
			return err
		})
	}
	return group.Wait()
}
