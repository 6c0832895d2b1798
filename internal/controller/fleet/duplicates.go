package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const maxListedDuplicates = 10

// isDuplicateOn reports whether a root row with the tenant's key on cell name would be another customer's.
func isDuplicateOn(name string, tenant authority.Tenant) bool {
	return tenant.GetCell() != "" && tenant.GetCell() != name && !slices.Contains(tenant.GetRetainedCells(), name)
}

// checkUniqueKeys fails if the database of s has a root row with the key of another cell's tenant. It does not change that database.
func (f *Fleet) checkUniqueKeys(ctx context.Context, s session, schema *tenancy.Schema, hasFence bool) error {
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
	f.DiscoverTenants(ctx)
	if err := f.store.Synchronize(ctx); err != nil {
		return err
	}
	var duplicates []string
	for _, key := range keys {
		tenant := f.store.GetTenant(key)
		// A fence row that refuses writes, or has another epoch, marks a copy of a tenant that has moved.
		row, isRegistered := rows[key]
		if isDuplicateOn(s.name, tenant) && (!isRegistered || isOwning(row) && int64(row.Epoch) == tenant.GetEpoch()) {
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
func (f *Fleet) listPendingClaims(name string) (keys []domain.TenantKey) {
	for _, tenant := range f.tenants.listTenants(f.tenants.pending) {
		if tenant.GetCell() == name {
			keys = append(keys, tenant.Key)
		}
	}
	return keys
}

// confirmClaims publishes the routes of keys, which cell name has claimed, or records them as duplicates. The mirror must have the claims.
func (f *Fleet) confirmClaims(ctx context.Context, name string, keys []domain.TenantKey) error {
	if len(keys) == 0 {
		return nil
	}
	failpoint.Reach("controller/before-confirm-claim")
	otherCells := f.fenceKeysOnOtherCells(ctx, name, keys)
	err := forEach(ctx, keys, func(ctx context.Context, key domain.TenantKey) error {
		_, err := f.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
			tenant.ConfirmClaim(otherCells[key])
			return nil
		})
		if len(otherCells[key]) > 0 {
			slog.Warn("a tenant key exists on two cells and is not routed", "tenant", key, "owner", name, "cells", otherCells[key])
		}
		return err
	})
	return errors.Join(err, f.store.Synchronize(ctx))
}

// fenceKeysOnOtherCells makes the cells other than name refuse keys, and returns the cells of each root row that is not registered there.
// It skips a cell that does not answer, so that sign-ups do not depend on every cell: its monitor finds the row later.
func (f *Fleet) fenceKeysOnOtherCells(ctx context.Context, name string, keys []domain.TenantKey) map[domain.TenantKey][]string {
	var others []string
	for other := range f.listDSNs() {
		if string(other) != name && !f.IsUnreachable(string(other)) {
			others = append(others, string(other))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var mutex sync.Mutex
	cells := map[domain.TenantKey][]string{}
	_ = forEach(ctx, others, func(ctx context.Context, other string) error {
		err := f.useCell(ctx, other, func(s session) error {
			schema, err := f.getSchema(ctx, s)
			if err != nil {
				return err
			}
			if err := f.insertFenceRows(ctx, s, keys); err != nil {
				return err
			}
			if err := fence.WaitForSignUps(ctx, s.Conn); err != nil {
				return err
			}
			roots, err := fence.ListUnexpectedRoots(ctx, s, schema)
			if err == nil && slices.ContainsFunc(roots, func(root domain.TenantKey) bool { return slices.Contains(keys, root) }) {
				err = f.insertFenceRows(ctx, s, keys) // The first registration can have missed the root row, whose children need the fence.
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, key := range roots {
				cells[key] = append(cells[key], other)
			}
			return err
		})
		if err != nil {
			slog.Warn("cannot search a cell for the keys of new tenants, which are routed meanwhile", "error", err)
		}
		return nil
	})
	return cells
}

// clearDuplicates routes a tenant again once its second root row is gone. roots is the result of fence.ListUnexpectedRoots.
func (f *Fleet) clearDuplicates(ctx context.Context, s session, schema *tenancy.Schema, roots []domain.TenantKey) error {
	for _, tenant := range f.ListDuplicateTenants() {
		if !slices.Contains(tenant.GetDuplicateCells(), s.name) || slices.Contains(roots, tenant.Key) {
			continue
		}
		if err := fence.Register(ctx, s.Conn, []fence.Status{newFenceRow(s.name, tenant)}); err != nil {
			return err
		}
		status, err := fence.GetStatus(ctx, s, tenant.Key)
		if err != nil {
			return err
		}
		hasRow, err := hasRootRow(ctx, s, schema, tenant.Key)
		if err != nil {
			return err
		}
		if hasRow || status.State != fence.StateForeign {
			continue
		}
		if _, err := f.store.UpdateTenant(ctx, tenant.Key, func(tenant authority.Tenant) error {
			tenant.DuplicateCells = authority.SetMembership(tenant.DuplicateCells, s.name, false)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
