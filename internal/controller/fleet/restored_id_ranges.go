package fleet

import (
	"context"
	"slices"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func (r *Reconciler) assignIDRanges(ctx context.Context, name string, schema *tenancy.Schema) error {
	return idrange.AssignIDRanges(ctx, authority.IDAllocationStore{Store: r.store}, domain.CellName(name), r.cells.listDSNs(), schema)
}

// replaceRestoredIDRanges precedes the confirmation of a restored server that has lost a tenant's departure or arrival. Routers refuse the
// server until a departed tenant's seal, so none of their clients gets an ID that the tenant has taken along.
func (r *Reconciler) replaceRestoredIDRanges(ctx context.Context, s session) error {
	if isNeeded, err := fence.NeedsConfirmation(ctx, s.Conn); err != nil || !isNeeded || !r.store.IsAvailable() {
		return err
	}
	rows, err := fence.ListStatuses(ctx, s, fence.StateActive, fence.StateExporting)
	if err != nil || !r.hasLostMove(s.name, rows) {
		return err
	}
	// A timeout closes its session, and the seal needs s.
	return r.cells.useCell(ctx, s.name, func(other session) error {
		schema, err := r.installer.getSchema(ctx, other)
		if err != nil {
			return err
		}
		return r.assignIDRanges(ctx, s.name, schema)
	})
}

// hasLostMove reports whether owningRows of cell name precede a tenant's departure or arrival.
func (r *Reconciler) hasLostMove(name string, owningRows []fence.Status) bool {
	return slices.ContainsFunc(owningRows, func(row fence.Status) bool {
		step := getCorrection(name, row, r.store.GetTenant(row.Tenant))
		return step == correctionSeal || step == correctionSealOutdated
	}) || slices.ContainsFunc(r.listMissingArrivals(name, owningRows), func(row fence.Status) bool {
		return r.store.GetTenant(row.Tenant).HasMovedToOwner()
	})
}
