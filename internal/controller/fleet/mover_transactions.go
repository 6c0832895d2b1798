package fleet

import (
	"context"
	"log/slog"
	"time"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/pg"
)

// moverSilenceTimeout exceeds a lease, and the time in which a mover ends a pause without the controllers.
const moverSilenceTimeout = 5 * time.Second

// EndMoverTransactions ends the open transactions of tenant's job on its target, unless a later lease has reached that cell.
func (r *Recovery) EndMoverTransactions(ctx context.Context, tenant authority.Tenant) error {
	ctx, cancel := context.WithTimeout(ctx, reconcileTimeout)
	defer cancel()
	err := r.cells.useCell(ctx, tenant.GetJob().GetTarget(), func(target session) error { return fence.EndImportTransactions(ctx, target.Conn, getLease(tenant)) })
	if fence.IsSuperseded(err) {
		return nil
	}
	return err
}

// endSilentMoverSessions releases the table locks and snapshots of hung movers. Their reads hold no lock by which a successor could find them.
func (r *Recovery) endSilentMoverSessions(ctx context.Context, s session) error {
	if !r.store.IsAvailable() {
		return nil
	}
	var liveMoverKeys []string
	for key, entry := range r.store.Movers.List() {
		if r.store.GetAge(entry.ObserveTime) < moverSilenceTimeout {
			liveMoverKeys = append(liveMoverKeys, key)
		}
	}
	sessionCount, err := pg.EndStalledMoverSessions(ctx, s, liveMoverKeys, moverSilenceTimeout)
	if sessionCount > 0 {
		slog.Warn("terminated the transactions of a silent mover", "cell", s.name, "sessions", sessionCount)
	}
	return err
}
