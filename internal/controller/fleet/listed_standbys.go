package fleet

import (
	"context"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// runStandbyLoop keeps the cell's record of the standbys in its DSN current. A restart, a promotion or a restore can outdate it.
// It is a loop of its own because a silent host delays it.
func (m *monitor) runStandbyLoop(ctx context.Context) {
	isRecorded := false
	for ; ctx.Err() == nil; authority.Sleep(ctx, reconcileInterval) {
		starts, err := pg.ReadServerStarts(ctx, m.dsn)
		m.runStep(ctx, "standbys", reconcileTimeout, func(ctx context.Context) error {
			if err != nil || isRecorded && len(starts) == 0 {
				return err
			}
			var writeErr error
			// The step "connect" reports an unreachable primary.
			if m.fleet.useCell(ctx, m.name, func(s session) error {
				writeErr = fence.RecordListedStandbys(ctx, s.Conn, starts)
				return writeErr
			}) == nil {
				isRecorded = true
			}
			if pg.HasCode(writeErr, pgerrcode.UndefinedTable) {
				return nil // The schema has an earlier format version.
			}
			return writeErr
		})
	}
}
