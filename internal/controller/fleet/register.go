package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	rowsPerRegistration = 20000
	lookupTimeout       = 2 * time.Second
	discoveryTimeout    = 10 * time.Second
	// maxCreatedKeyBytes leaves room for the other columns of the fence's indexes, whose entries have at most 2,704 bytes.
	maxCreatedKeyBytes = 2000
)

// Registrar gives each tenant key to one cell, and fences it on the others.
type Registrar struct {
	store      *authority.Store
	tenants    *TenantIndex
	cells      *Connector
	installer  *Installer
	reconciler *Reconciler
	// lookupSlots limits the lookups of unknown keys.
	lookupSlots *semaphore.Weighted
}

// claimRootRows registers the root rows that have no fence row. A key that another cell owns
// is recorded as a duplicate, and is fenced here like every key of another cell.
func (r *Registrar) claimRootRows(ctx context.Context, s session, schema *tenancy.Schema) error {
	keys, err := fence.ListUnexpectedRoots(ctx, s, schema)
	if err != nil {
		return err
	}
	keys, err = r.sealUnregisteredCopies(ctx, s, keys)
	if err != nil {
		return err
	}
	if err := r.clearDuplicates(ctx, s, schema, keys); err != nil {
		return err
	}
	unrecorded := slices.DeleteFunc(slices.Clone(keys), func(key domain.TenantKey) bool {
		return slices.Contains(r.store.GetTenant(key).GetDuplicateCells(), s.name)
	})
	if err := r.claimKeys(ctx, s.name, unrecorded); err != nil {
		return err
	}
	if err := r.insertAllFenceRows(ctx, s, keys); err != nil {
		return err
	}
	if err := r.confirmClaims(ctx, s, schema, r.listPendingClaims(s.name)); err != nil {
		return err
	}
	return r.restoreDeletedTenants(ctx, s, schema)
}

// sealUnregisteredCopies seals those of keys that the cell has owned before, and has no fence row for: it was restored
// to a time before their registration. It returns the other keys.
func (r *Registrar) sealUnregisteredCopies(ctx context.Context, s session, keys []domain.TenantKey) (others []domain.TenantKey, err error) {
	for _, key := range keys {
		tenant, isCopy := r.store.GetTenant(key), false
		if slices.Contains(tenant.GetFormerCells(), s.name) {
			row, err := fence.GetStatus(ctx, s, key)
			if err != nil {
				return nil, err
			}
			isCopy = row.Epoch == 0
		}
		if !isCopy {
			others = append(others, key)
		} else if err := fence.ForceSeal(ctx, s.Conn, key, domain.Epoch(tenant.GetEpoch()), domain.CellName(tenant.GetCell())); err != nil {
			return nil, err
		}
	}
	return others, nil
}

func (r *Registrar) claimKeys(ctx context.Context, name string, keys []domain.TenantKey) error {
	if len(keys) == 0 {
		return nil
	}
	guard, err := r.installer.readCellGuard(ctx, name)
	if err != nil {
		return err
	}
	// `cell add` has just compared the keys of a cell that is not ready.
	dsns := r.cells.listDSNs()
	_, isReady := dsns[domain.CellName(name)]
	err = forEach(ctx, keys, func(ctx context.Context, key domain.TenantKey) error {
		tenant, err := r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
			if isReady && len(dsns) > 1 {
				tenant.ClaimPending(name)
			} else {
				tenant.Claim(name)
			}
			if isDuplicateOn(name, tenant) {
				tenant.DuplicateCells = authority.SetMembership(tenant.DuplicateCells, name, true)
			}
			return nil
		}, guard)
		if duplicates := tenant.GetDuplicateCells(); len(duplicates) > 0 {
			slog.Warn("a tenant key exists on two cells and is not routed", "tenant", key, "owner", tenant.GetCell(), "cells", duplicates)
		}
		return err
	})
	failpoint.Reach("controller/after-claim")
	return errors.Join(err, r.store.Synchronize(ctx))
}

// insertFenceRows is insertAllFenceRows without the cell's own pending claims. Their rows would admit a sign-up with a key that another cell can have accepted.
func (r *Registrar) insertFenceRows(ctx context.Context, s session, keys []domain.TenantKey) error {
	return r.insertAllFenceRows(ctx, s, slices.DeleteFunc(slices.Clone(keys), func(key domain.TenantKey) bool {
		tenant := r.store.GetTenant(key)
		return tenant.GetIsClaimPending() && tenant.GetCell() == s.name
	}))
}

// insertAllFenceRows gives the cell a row for each of keys that has none. A stale mirror is harmless:
// a cell that a tenant has moved to or from has a row, and fence.Register never changes one.
func (r *Registrar) insertAllFenceRows(ctx context.Context, s session, keys []domain.TenantKey) error {
	for batch := range slices.Chunk(keys, rowsPerRegistration) {
		var rows []fence.Status
		for _, key := range batch {
			tenant := r.store.GetTenant(key)
			// If the tenant has moved here, a missing row means that the cell has lost its data.
			hasMovedHere := tenant.GetCell() == s.name && tenant.HasMovedToOwner()
			if tenant.IsKeyReserved() && !hasMovedHere {
				rows = append(rows, newFenceRow(s.name, tenant))
			}
		}
		if err := registerStorableRows(ctx, s, rows); err != nil {
			return err
		}
	}
	return nil
}

// registerStorableRows omits a key that exceeds an index's limit. An earlier release has claimed such keys, which no root row can have.
func registerStorableRows(ctx context.Context, s session, rows []fence.Status) error {
	err := fence.Register(ctx, s.Conn, rows)
	switch half := len(rows) / 2; {
	case !pg.HasCode(err, pgerrcode.ProgramLimitExceeded):
		return err
	case half > 0:
		return errors.Join(registerStorableRows(ctx, s, rows[:half]), registerStorableRows(ctx, s, rows[half:]))
	case len(rows[0].Tenant) <= maxCreatedKeyBytes:
		return err
	}
	return nil
}

func newFenceRow(name string, tenant authority.Tenant) fence.Status {
	row := fence.Status{Tenant: tenant.Key, State: fence.StateForeign, Epoch: domain.Epoch(tenant.GetEpoch()), Owner: domain.CellName(tenant.GetCell())}
	if tenant.GetCell() == name {
		row.State = fence.StateActive
	}
	return row
}

func hasRootRow(ctx context.Context, s session, schema *tenancy.Schema, key domain.TenantKey) (exists bool, err error) {
	query := fmt.Sprintf(`SELECT EXISTS (SELECT FROM %s root WHERE %s)`, schema.Root.GetRelation(), schema.Root.GetOwnedPredicate("root", key))
	if err := s.QueryRow(ctx, query).Scan(&exists); err != nil {
		return false, fmt.Errorf("look up the root row of tenant %q: %w", key, err)
	}
	return exists, nil
}

// ReadRootKeys returns the set of keys that have a root row on the cell.
func (r *Registrar) ReadRootKeys(ctx context.Context, name string) (map[domain.TenantKey]bool, error) {
	hasRow := map[domain.TenantKey]bool{}
	return hasRow, r.cells.useCell(ctx, name, func(s session) error {
		schema, err := r.installer.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		keys, err := fence.ListRoots(ctx, s, schema)
		for _, key := range keys {
			hasRow[key] = true
		}
		return err
	})
}

// DiscoverTenants registers now what the coordinator would register within a second. It skips unreachable cells.
func (r *Registrar) DiscoverTenants(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	if err := r.cells.useReadyCells(ctx, func(s session) error {
		schema, err := r.installer.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		return r.claimRootRows(ctx, s, schema)
	}); err != nil {
		slog.Warn("cannot look for new tenants", "error", err)
	}
}

// NormalizeKey returns the canonical spelling of text, such as 7 for 007, or text if no cell can tell.
func (r *Registrar) NormalizeKey(ctx context.Context, text string) domain.TenantKey {
	key := domain.TenantKey(text)
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if r.lookupSlots.Acquire(ctx, 1) != nil {
		return key
	}
	defer r.lookupSlots.Release(1)
	for name := range r.cells.listDSNs() {
		if r.cells.IsUnreachable(string(name)) {
			continue
		}
		_ = r.cells.useCell(ctx, string(name), func(s session) error { // An invalid key stays as it is, and is not found.
			normalized, err := r.normalizeKey(ctx, s, text)
			if err == nil {
				key = normalized
			}
			return err
		})
		break
	}
	return key
}

// getSchema returns the schema of the last installation, which a migration can have outdated.
func (i *Installer) getSchema(ctx context.Context, s session) (*tenancy.Schema, error) {
	if schema := i.getInstallation(s.name).schema; schema != nil {
		return schema, nil
	}
	return i.ensureInstalled(ctx, s)
}

func (r *Registrar) normalizeKey(ctx context.Context, s session, text string) (domain.TenantKey, error) {
	schema, err := r.installer.getSchema(ctx, s)
	if err != nil {
		return "", err
	}
	key, err := schema.NormalizeTenantKey(ctx, s, text)
	if err != nil && !s.IsClosed() {
		return "", authority.NewError(authority.ErrInvalidArgument, "%w", err)
	}
	return key, err
}

// CreateTenant claims a key for a cell, and returns when the cell accepts the tenant's writes.
// It fails if another cell has a root row with that key.
func (r *Registrar) CreateTenant(ctx context.Context, text, name string) (tenant authority.Tenant, err error) {
	if err := r.cells.CheckAcceptsTenants(name); err != nil {
		return tenant, err
	}
	err = r.cells.useCell(ctx, name, func(s session) error {
		key, err := r.normalizeKey(ctx, s, text)
		if err != nil {
			return err
		}
		if len(key) > maxCreatedKeyBytes {
			return authority.NewError(authority.ErrInvalidArgument, "the tenant key has %d bytes, expected at most %d", len(key), maxCreatedKeyBytes)
		}
		guard, err := r.installer.readCellGuard(ctx, name)
		if err != nil {
			return err
		}
		row, err := fence.GetStatus(ctx, s, key)
		if err != nil {
			return err
		}
		tenant, err = r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
			if err := r.checkKeyAvailable(tenant, name, row); err != nil {
				return err
			}
			tenant.ClaimPending(name)
			if tenant.Cell != name {
				return authority.NewError(authority.ErrInvalidState, "tenant %q already exists on cell %s", key, tenant.Cell)
			}
			tenant.IsDeleted = false
			return nil
		}, guard)
		if err != nil {
			return err
		}
		failpoint.Reach("controller/after-claim")
		if err := r.store.Synchronize(ctx); err != nil {
			return err
		}
		if err := r.insertFenceRows(ctx, s, []domain.TenantKey{key}); err != nil || !tenant.GetIsClaimPending() {
			return err
		}
		schema, err := r.installer.getSchema(ctx, s)
		if err != nil {
			return err
		}
		return r.confirmClaims(ctx, s, schema, []domain.TenantKey{key})
	})
	if err != nil || !tenant.GetIsClaimPending() {
		return tenant, err
	}
	switch tenant = r.store.GetTenant(tenant.Key); {
	case tenant.GetIsClaimPending():
		return tenant, authority.NewError(authority.ErrTryLater,
			"the key %q is claimed, and is routed when every other cell has confirmed that it has no sign-up with it: see `cellshift cell list`, and repeat the command", tenant.Key)
	case tenant.GetCell() != name:
		return tenant, authority.NewError(authority.ErrInvalidState, "tenant %q already exists on cell %s", tenant.Key, tenant.GetCell())
	}
	return tenant, tenant.CheckUnique()
}

// checkKeyAvailable fails if the key of tenant is reserved for another cell than name, whose fence has row.
func (r *Registrar) checkKeyAvailable(tenant authority.Tenant, name string, row fence.Status) error {
	owner, isForeignHere := tenant.Cell, row.Epoch > 0 && !isOwning(row)
	// Its owner was removed, and `cell add` has found no root row there since.
	if removedOwner := tenant.GetArrival().GetCell(); owner == "" && tenant.GetIsReleased() && len(tenant.RetainedCells) == 0 {
		if _, err := r.cells.GetReadyCell(removedOwner); err == nil {
			if removedOwner != name {
				return authority.NewError(authority.ErrInvalidState, "the key of tenant %q is reserved for cell %s: create it there, and move it", tenant.Key, removedOwner)
			}
			owner = removedOwner
		}
	}
	switch {
	// Other cells still fence the key of a tenant whose cell was removed, or is unknown to a new authority.
	case owner == "" && tenant.Epoch > 0, tenant.Cell == "" && isForeignHere:
		return authority.NewError(authority.ErrInvalidState, "tenant %q belongs to a cell that is not registered: add that cell again", tenant.Key)
	case tenant.IsDeleted && owner != name:
		return authority.NewError(authority.ErrInvalidState, "the key of the deleted tenant %q is reserved for cell %s: create it there, and move it", tenant.Key, owner)
	}
	return nil
}

// CheckCells brings the fence of both cells of a move up to date, and fails if target
// holds an unrelated root row with the tenant's key, which a mover would take for an old copy.
func (r *Registrar) CheckCells(ctx context.Context, tenant authority.Tenant, target string) error {
	return forEach(ctx, []string{tenant.GetCell(), target}, func(ctx context.Context, name string) error {
		return r.cells.useCell(ctx, name, func(s session) error {
			schema, err := r.installer.ensureInstalled(ctx, s)
			if err != nil {
				return err
			}
			if name != target {
				return cmp.Or(r.insertFenceRows(ctx, s, []domain.TenantKey{tenant.Key}), r.reconciler.CheckNotLost(ctx, tenant))
			}
			status, err := fence.GetStatus(ctx, s, tenant.Key)
			if err != nil || status.State != fence.StateForeign {
				return err
			}
			hasRow, err := hasRootRow(ctx, s, schema, tenant.Key)
			if hasRow {
				duplicate := tenant.Clone()
				duplicate.DuplicateCells = []string{target}
				return duplicate.CheckUnique()
			}
			return err
		})
	})
}
