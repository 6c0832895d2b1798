package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const maxListedDuplicates = 10

// isDuplicateOn reports whether a root row with the tenant's key on cell name would be another customer's.
func isDuplicateOn(name string, tenant authority.Tenant) bool {
	return tenant.GetCell() != "" && tenant.GetCell() != name && !slices.Contains(tenant.GetRetainedCells(), name)
}

// checkUniqueKeys fails if the database of s has a root row with the key of another cell's tenant. It does not change that database.
func (r *Registrar) checkUniqueKeys(ctx context.Context, s session, schema *tenancy.Schema, hasFence bool) error {
	keys, err := fence.ListRoots(ctx, s, schema)
	if err != nil || len(keys) == 0 {
		return err
	}
	rows := map[domain.TenantKey]fence.Status{}
	if hasFence {
		statuses, err := fence.ListStatuses(ctx, s, fence.StateActive, fence.StateExporting, fence.StateImporting, fence.StateSealed)
		if err != nil {
			return err
		}
		for _, status := range statuses {
			rows[status.Tenant] = status
		}
	}
	r.DiscoverTenants(ctx)
	if err := r.store.Synchronize(ctx); err != nil {
		return err
	}
	var duplicates []string
	for _, key := range keys {
		tenant := r.store.GetTenant(key)
		// A fence row that refuses writes, or is from before a move, marks a copy of a tenant that has moved.
		row, isRegistered := rows[key]
		if isDuplicateOn(s.name, tenant) && (!isRegistered || isOwning(row) && tenant.IsOtherCustomerPossible(s.name, int64(row.Epoch))) {
			duplicates = append(duplicates, fmt.Sprintf("%q (cell %s)", key, tenant.GetCell()))
		}
	}
	if len(duplicates) == 0 {
		return nil
	}
	return authority.NewError(authority.ErrInvalidState,
		"cell %s was not added: table %s has duplicate tenant keys, which other cells own (%d in all): %s; "+
			"change the key of these tenants or delete their rows in one of the two databases, or remove the cells and "+
			"make a column that is unique across them the root's key",
		s.name, schema.Root.Name, len(duplicates), strings.Join(duplicates[:min(len(duplicates), maxListedDuplicates)], ", "))
}

// listPendingClaims returns the keys of cell name that confirmClaims has yet to check.
func (r *Registrar) listPendingClaims(name string) (keys []domain.TenantKey) {
	for _, tenant := range r.tenants.listTenants(r.tenants.pending) {
		if tenant.GetCell() == name {
			keys = append(keys, tenant.Key)
		}
	}
	return keys
}

// checkClaimsConfirmed fails if a new key of cell name has waited for its route for longer than one search can take.
func (r *Registrar) checkClaimsConfirmed(name string) error {
	keys := slices.DeleteFunc(r.listPendingClaims(name), func(key domain.TenantKey) bool {
		return time.Since(r.store.Tenants.GetEntry(string(key)).ObserveTime) < discoveryTimeout
	})
	if len(keys) == 0 {
		return nil
	}
	return fmt.Errorf("the new tenant %q has no route (%d such tenants in all) until every other cell is reachable and has no prepared sign-up", slices.Min(keys), len(keys))
}

// confirmClaims publishes the routes of keys, which the cell of s has claimed, or records them as duplicates. The mirror must have the claims.
// While another cell cannot be searched, it only publishes the keys that no other cell can have generated.
func (r *Registrar) confirmClaims(ctx context.Context, s session, schema *tenancy.Schema, keys []domain.TenantKey) error {
	if len(keys) == 0 {
		return nil
	}
	failpoint.Reach("controller/before-confirm-claim")
	otherCells, err := r.fenceKeysOnOtherCells(ctx, s.name, keys)
	if err != nil {
		slog.Debug("cannot search a cell for the keys of new tenants; only generated keys are routed meanwhile", "error", err)
		if keys, err = filterGeneratedKeys(ctx, s, schema, keys); err != nil {
			return err
		}
	}
	contested := slices.DeleteFunc(slices.Clone(keys), func(key domain.TenantKey) bool { return len(otherCells[key]) == 0 })
	var ownRoots []domain.TenantKey
	if len(contested) > 0 {
		if ownRoots, err = fence.FilterRoots(ctx, s, schema, contested); err != nil {
			return err
		}
	}
	// The cell's row precedes the route. One other cell with a root row can win the claim.
	if err := r.insertAllFenceRows(ctx, s, slices.DeleteFunc(slices.Clone(keys), func(key domain.TenantKey) bool { return len(otherCells[key]) == 1 })); err != nil {
		return err
	}
	err = forEach(ctx, keys, func(ctx context.Context, key domain.TenantKey) error {
		_, err := r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
			tenant.ConfirmClaim(otherCells[key], slices.Contains(ownRoots, key))
			return nil
		})
		return err
	})
	if err := errors.Join(err, r.store.Synchronize(ctx)); err != nil {
		return err
	}
	for _, key := range contested {
		if owner := r.store.GetTenant(key).GetCell(); owner == s.name {
			slog.Warn("a tenant key exists on two cells and is not routed", "tenant", key, "owner", owner, "cells", otherCells[key])
		} else if err := r.transferClaim(ctx, s, schema, key); err != nil {
			return err
		}
	}
	return nil
}

// transferClaim closes key on the cell of s, and opens it on the cell that has won its claim. The monitors would do that some seconds later.
func (r *Registrar) transferClaim(ctx context.Context, s session, schema *tenancy.Schema, key domain.TenantKey) error {
	if err := r.reconciler.reconcileTenant(ctx, s, key); err != nil {
		return err
	}
	if err := r.clearDuplicate(ctx, s, schema, r.store.GetTenant(key)); err != nil {
		return err
	}
	return r.cells.useCell(ctx, r.store.GetTenant(key).GetCell(), func(owner session) error { return r.reconciler.reconcileTenant(ctx, owner, key) })
}

// filterGeneratedKeys returns those of keys that are UUIDs, or that the root table's sequence has issued from the cell's own share.
func filterGeneratedKeys(ctx context.Context, s session, schema *tenancy.Schema, keys []domain.TenantKey) ([]domain.TenantKey, error) {
	if schema.RootKey.Type == "uuid" {
		return keys, nil
	}
	base, last, err := idrange.ReadIssuedRange(ctx, s, schema.Root.OID, schema.RootKey.Name)
	return slices.DeleteFunc(slices.Clone(keys), func(key domain.TenantKey) bool {
		value, err := strconv.ParseInt(string(key), 10, 64)
		return err != nil || value <= base || value > last
	}), err
}

// fenceKeysOnOtherCells makes the cells other than name refuse keys, and returns the cells of each root row that is not registered there.
// If it fails, the result lacks a cell that does not answer, or that has a prepared sign-up.
func (r *Registrar) fenceKeysOnOtherCells(ctx context.Context, name string, keys []domain.TenantKey) (map[domain.TenantKey][]string, error) {
	var others []string
	var failures []error
	for other := range r.cells.listDSNs() {
		switch {
		case string(other) == name:
		case r.cells.IsUnreachable(string(other)):
			failures = append(failures, fmt.Errorf("cell %s is %w", other, ErrUnreachable))
		default:
			others = append(others, string(other))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var mutex sync.Mutex
	cells := map[domain.TenantKey][]string{}
	err := forEach(ctx, others, func(ctx context.Context, other string) error {
		err := r.cells.useCell(ctx, other, func(s session) error {
			schema, err := r.installer.getSchema(ctx, s)
			if err != nil {
				return err
			}
			if err := r.insertFenceRows(ctx, s, keys); err != nil {
				return err
			}
			if err := fence.WaitForSignUps(ctx, s.Conn); err != nil {
				return err
			}
			roots, err := fence.ListUnexpectedRoots(ctx, s, schema)
			if err == nil && slices.ContainsFunc(roots, func(root domain.TenantKey) bool { return slices.Contains(keys, root) }) {
				err = r.insertFenceRows(ctx, s, keys) // The first registration can have missed the root row, whose children need the fence.
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, key := range roots {
				cells[key] = append(cells[key], other)
			}
			return err
		})
		mutex.Lock()
		defer mutex.Unlock()
		failures = append(failures, err)
		return nil
	})
	return cells, errors.Join(append(failures, err)...)
}

// clearDuplicates routes a tenant again once its second root row is gone. roots is the result of fence.ListUnexpectedRoots.
func (r *Registrar) clearDuplicates(ctx context.Context, s session, schema *tenancy.Schema, roots []domain.TenantKey) error {
	for _, tenant := range r.tenants.ListDuplicateTenants() {
		if slices.Contains(tenant.GetDuplicateCells(), s.name) && !slices.Contains(roots, tenant.Key) {
			if err := r.clearDuplicate(ctx, s, schema, tenant); err != nil {
				return err
			}
		}
	}
	return nil
}

// clearDuplicate does nothing unless the cell of s refuses the tenant's key, and has no root row with it.
func (r *Registrar) clearDuplicate(ctx context.Context, s session, schema *tenancy.Schema, tenant authority.Tenant) error {
	if err := fence.Register(ctx, s.Conn, []fence.Status{newFenceRow(s.name, tenant)}); err != nil {
		return err
	}
	status, err := fence.GetStatus(ctx, s, tenant.Key)
	if err != nil || status.State != fence.StateForeign {
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if err := fence.WaitForSignUps(waitContext, s.Conn); err != nil {
		return err
	}
	if hasRow, err := hasRootRow(ctx, s, schema, tenant.Key); err != nil || hasRow {
		return err
	}
	_, err = r.store.UpdateTenant(ctx, tenant.Key, func(tenant authority.Tenant) error {
		tenant.DuplicateCells = authority.SetMembership(tenant.DuplicateCells, s.name, false)
		return nil
	})
	return err
}
