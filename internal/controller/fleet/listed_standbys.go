package fleet

import (
	"context"
	"maps"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// runStandbyLoop records the standbys of the cell's DSN in the cell, and again after each restart or promotion of a host.
// It is a loop of its own because a silent host delays it.
func (m *monitor) runStandbyLoop(ctx context.Context) {
	var recorded map[string]pg.ServerStart
	for ; ctx.Err() == nil; authority.Sleep(ctx, reconcileInterval) {
		starts, err := pg.ReadServerStarts(ctx, m.dsn)
		m.runStep(ctx, "standbys", reconcileTimeout, func(ctx context.Context) error {
			if err != nil || recorded != nil && maps.Equal(starts, recorded) {
				return err
			}
			recorded = nil
			var writeErr error
			// The step "connect" reports an unreachable primary.
			if m.fleet.useCell(ctx, m.name, func(s session) error {
				writeErr = fence.RecordListedStandbys(ctx, s.Conn, starts)
				return writeErr
			}) == nil {
				recorded = starts
			}
			if pg.HasCode(writeErr, pgerrcode.UndefinedTable) {
				return nil // The schema has an earlier format version.
			}
			return writeErr
		})
	}
}
