package fleet

import (
	"context"
	"slices"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/idrange"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func (f *Fleet) assignShares(ctx context.Context, name string, schema *tenancy.Schema) error {
	return idrange.AssignShares(ctx, authority.LedgerStore{Store: f.store}, domain.CellName(name), f.listDSNs(), schema)
}

// replaceRestoredShares precedes the confirmation of a restored server that has lost a tenant's departure or arrival. Routers refuse the
// server until a departed tenant's seal, so none of their clients gets an ID that the tenant has taken along.
func (f *Fleet) replaceRestoredShares(ctx context.Context, s session) error {
	if isNeeded, err := fence.NeedsConfirmation(ctx, s.Conn); err != nil || !isNeeded || !f.store.IsAvailable() {
		return err
	}
	rows, err := fence.ListStatuses(ctx, s, fence.StateActive, fence.StateExporting)
	if err != nil || !f.hasLostMove(s.name, rows) {
		return err
	}
	// A timeout closes its session, and the seal needs s.
	return f.useCell(ctx, s.name, func(other session) error {
		schema, err := f.getSchema(ctx, other)
		if err != nil {
			return err
		}
		return f.assignShares(ctx, s.name, schema)
	})
}

// hasLostMove reports whether owningRows of cell name precede a tenant's departure or arrival.
func (f *Fleet) hasLostMove(name string, owningRows []fence.Status) bool {
	return slices.ContainsFunc(owningRows, func(row fence.Status) bool {
		step := getCorrection(name, row, f.store.GetTenant(row.Tenant))
		return step == correctionSeal || step == correctionSealOutdated
	}) || slices.ContainsFunc(f.listMissingArrivals(name, owningRows), func(row fence.Status) bool {
		return f.store.GetTenant(row.Tenant).HasMovedToOwner()
	})
}
