package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// confirmServer records the cell's server unless it still owns a tenant that has left. Until then, a restored server refuses all tenants.
// The rows are read and the record is written in one session, and so on one server.
func (r *Registrar) confirmServer(ctx context.Context, s session) error {
	if isNeeded, err := fence.NeedsConfirmation(ctx, s.Conn); err != nil || !isNeeded {
		return err
	}
	if err := r.store.Synchronize(ctx); err != nil {
		return err
	}
	rows, err := fence.ListStatuses(ctx, s, fence.StateActive, fence.StateExporting, fence.StateSealed)
	if err != nil {
		return err
	}
	for _, row := range rows {
		tenant := r.store.GetTenant(row.Tenant)
		if slices.Contains([]correction{correctionSeal, correctionSealOutdated, correctionFenceDuplicate}, getCorrection(s.name, row, tenant)) {
			return fmt.Errorf("tenant %q has left, and is not sealed yet", row.Tenant)
		}
		if canLackSeal(s.name, row, tenant) {
			return fmt.Errorf("tenant %q is not sealed, and its cutover to cell %s is not completed: see `cellshift move status`", row.Tenant, tenant.GetJob().GetTarget())
		}
	}
	// The fence admits a key without a row as a sign-up, so a tenant whose arrival is lost needs a row that refuses it.
	lostArrivals := slices.DeleteFunc(r.reconciler.listMissingArrivals(s.name, rows), func(row fence.Status) bool {
		return !r.store.GetTenant(row.Tenant).HasMovedToOwner()
	})
	if err := fence.Register(ctx, s.Conn, lostArrivals); err != nil {
		return err
	}
	if err := r.fenceUnrecordedDepartures(ctx, s); err != nil {
		return err
	}
	if err := r.installer.demoteFormerHome(ctx, s); err != nil {
		return err
	}
	// A restored home can lack a replica, for which the release of a deleted global key must wait. A backup from an earlier format version lacks the table.
	if err := fence.AddKnownCells(ctx, s.Conn, r.cells.listReadyCellNames()); err != nil && !pg.HasCode(err, pgerrcode.UndefinedTable) {
		return err
	}
	if err := fence.ConfirmServer(ctx, s.Conn); err != nil || !cellrole.IsCellRole(s.Conn) {
		return err
	}
	// A role of format version 3 lacks this privilege, and the error makes the monitor repair it.
	_, err = s.Exec(ctx, "SELECT pg_stat_file('PG_VERSION')")
	return err
}

// canLackSeal reports whether a restore of cell name can have removed from row the seal of an attempt that can still activate its target.
// A row that an earlier attempt has sealed lacks the shared rows of the later one. An unseal records the attempt in the row,
// and a row with an unconfirmed timeline refuses the tenant by itself.
func canLackSeal(name string, row fence.Status, tenant authority.Tenant) bool {
	attempt := tenant.GetCutover().GetAttempt()
	return tenant.GetJob().GetSource() == name && row.TimelineConfirmed && attempt > max(tenant.GetAbortedAttempt(), int64(row.Attempt))
}

// getMaxFormerEpoch returns the last epoch at which former owner name can have owned tenant.
func getMaxFormerEpoch(name string, tenant authority.Tenant) domain.Epoch {
	arrival := tenant.FindArrival()
	epoch := cmp.Or(arrival.GetEpoch(), tenant.GetEpoch()) - 1
	if previous := arrival.GetPreviousCell(); previous != "" && previous != name {
		epoch--
	}
	return domain.Epoch(epoch)
}

// fenceUnrecordedDepartures fences each tenant that has left the cell, and whose registration or latest arrival a restore can have removed.
func (r *Registrar) fenceUnrecordedDepartures(ctx context.Context, s session) error {
	var departures []fence.Departure
	for _, tenant := range r.tenants.listTenants(r.tenants.moved) {
		if tenant.GetCell() != s.name && slices.Contains(tenant.GetFormerCells(), s.name) {
			departures = append(departures, fence.Departure{Tenant: tenant.Key, MaxEpoch: getMaxFormerEpoch(s.name, tenant), CommittedAttempt: domain.Attempt(tenant.GetCommittedAttempt())})
		}
	}
	departures, err := fence.ListUnrecordedDepartures(ctx, s, departures)
	if err != nil || len(departures) == 0 {
		return err
	}
	keys := sliceutil.Map(departures, func(departure fence.Departure) domain.TenantKey { return departure.Tenant })
	schema, err := r.installer.getSchema(ctx, s)
	if err != nil {
		return err
	}
	if len(assignment.ListTables(schema)) > 0 {
		if err := assignment.FenceUnknownRows(ctx, s.Conn, keys...); err != nil {
			return err
		}
	}
	// One with a root row is an old copy, which a foreign fence row would turn into another customer.
	roots, err := fence.ListUnexpectedRoots(ctx, s, schema)
	if err != nil {
		return err
	}
	if _, err := r.sealUnregisteredCopies(ctx, s, roots); err != nil {
		return err
	}
	if err := r.insertFenceRows(ctx, s, keys); err != nil {
		return err
	}
	return fence.RecordDepartures(ctx, s.Conn, departures)
}
