package fleet

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/cellrole"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
)

// confirmServer records the cell's server unless it still owns a tenant that has left. Until then, a restored server refuses all tenants.
// The rows are read and the record is written in one session, and so on one server.
func (f *Fleet) confirmServer(ctx context.Context, s session) error {
	if isNeeded, err := fence.NeedsConfirmation(ctx, s.Conn); err != nil || !isNeeded {
		return err
	}
	if err := f.store.Synchronize(ctx); err != nil {
		return err
	}
	rows, err := fence.ListStatuses(ctx, s, fence.StateActive, fence.StateExporting)
	if err != nil {
		return err
	}
	for _, row := range rows {
		tenant := f.store.GetTenant(row.Tenant)
		if slices.Contains([]correction{correctionSeal, correctionSealOutdated, correctionFenceDuplicate}, getCorrection(s.name, row, tenant)) {
			return fmt.Errorf("tenant %q has left, and is not sealed yet", row.Tenant)
		}
		if canLackSeal(s.name, row, tenant) {
			return fmt.Errorf("tenant %q is not sealed, and its cutover to cell %s is not completed: see `cellshift move status`", row.Tenant, tenant.GetJob().GetTarget())
		}
	}
	// The fence admits a key without a row as a sign-up, so a tenant whose arrival is lost needs a row that refuses it.
	lostArrivals := slices.DeleteFunc(f.listMissingArrivals(s.name, rows), func(row fence.Status) bool {
		return !f.store.GetTenant(row.Tenant).HasMovedToOwner()
	})
	if err := fence.Register(ctx, s.Conn, lostArrivals); err != nil {
		return err
	}
	if err := f.fenceUnregisteredDepartures(ctx, s); err != nil {
		return err
	}
	if err := f.demoteFormerHome(ctx, s); err != nil {
		return err
	}
	if err := fence.ConfirmServer(ctx, s.Conn); err != nil || !cellrole.IsCellRole(s.Conn) {
		return err
	}
	// A role of format version 3 lacks this privilege, and the error makes the monitor repair it.
	_, err = s.Exec(ctx, "SELECT pg_stat_file('PG_VERSION')")
	return err
}

// canLackSeal reports whether a restore of cell name can have removed, from an owning row, the seal of an attempt that can still activate its target.
// An unseal records the attempt in the row, and a row with an unconfirmed timeline refuses the tenant by itself.
func canLackSeal(name string, row fence.Status, tenant authority.Tenant) bool {
	attempt := tenant.GetCutover().GetAttempt()
	return tenant.GetJob().GetSource() == name && row.TimelineConfirmed && attempt > max(tenant.GetAbortedAttempt(), int64(row.Attempt))
}

// fenceUnregisteredDepartures gives a row to each tenant that has left the cell, and whose registration a restore has removed.
func (f *Fleet) fenceUnregisteredDepartures(ctx context.Context, s session) error {
	var departed []domain.TenantKey
	for _, tenant := range f.tenants.listTenants(f.tenants.moved) {
		if tenant.GetCell() != s.name && slices.Contains(tenant.GetFormerCells(), s.name) {
			departed = append(departed, tenant.Key)
		}
	}
	keys, err := fence.ListUnregisteredKeys(ctx, s, departed)
	if err != nil || len(keys) == 0 {
		return err
	}
	schema, err := f.getSchema(ctx, s)
	if err != nil {
		return err
	}
	// One with a root row is an old copy, which a foreign fence row would turn into another customer.
	roots, err := fence.ListUnexpectedRoots(ctx, s, schema)
	if err != nil {
		return err
	}
	if _, err := f.sealUnregisteredCopies(ctx, s, roots); err != nil {
		return err
	}
	return f.insertFenceRows(ctx, s, keys)
}
