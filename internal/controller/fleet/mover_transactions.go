package fleet

import (
	"context"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/fence"
)

// EndMoverTransactions ends the open transactions of tenant's job on its target, unless a later lease has reached that cell.
func (f *Fleet) EndMoverTransactions(ctx context.Context, tenant authority.Tenant) error {
	ctx, cancel := context.WithTimeout(ctx, reconcileTimeout)
	defer cancel()
	err := f.useCell(ctx, tenant.GetJob().GetTarget(), func(target session) error { return fence.EndImportTransactions(ctx, target.Conn, getLease(tenant)) })
	if fence.IsSuperseded(err) {
		return nil
	}
	return err
}
