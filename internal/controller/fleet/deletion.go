package fleet

import (
	"context"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// DeleteTenant removes the route of a tenant that has no root row. It changes no cell, so a root row
// that is inserted during or after the call is accepted, and restoreDeletedTenants restores its route.
func (r *Registrar) DeleteTenant(ctx context.Context, tenant authority.Tenant) error {
	if tenant.GetIsDeleted() {
		return nil
	}
	if err := tenant.CheckRoute(); err != nil {
		return err
	}
	return r.cells.useCell(ctx, tenant.GetCell(), func(s session) error {
		schema, err := r.installer.ensureInstalled(ctx, s)
		if err != nil {
			return err
		}
		hasRow, err := hasRootRow(ctx, s, schema, tenant.Key)
		if err != nil {
			return err
		}
		if hasRow {
			return authority.NewError(authority.ErrInvalidState, "tenant %q still has a row in %s: delete its data with the application first", tenant.Key, schema.Root.Name)
		}
		_, err = r.store.UpdateTenant(ctx, tenant.Key, func(current authority.Tenant) error { return current.MarkDeleted(tenant.GetEpoch()) })
		return err
	})
}

// restoreDeletedTenants restores the routes of the cell's deleted tenants that have a root row again.
func (r *Registrar) restoreDeletedTenants(ctx context.Context, s session, schema *tenancy.Schema) error {
	var deleted []domain.TenantKey
	for _, tenant := range r.tenants.listTenants(r.tenants.deleted) {
		if tenant.GetCell() == s.name {
			deleted = append(deleted, tenant.Key)
		}
	}
	if len(deleted) == 0 {
		return nil
	}
	restored, err := fence.FilterRoots(ctx, s, schema, deleted)
	if err != nil {
		return err
	}
	return forEach(ctx, restored, func(ctx context.Context, key domain.TenantKey) error {
		_, err := r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
			tenant.IsDeleted = false
			return nil
		})
		return err
	})
}
