package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/global"
	"github.com/cellshift/cellshift/internal/pg"
)

const triggerWriteInterval = 5 * time.Second

// runTriggerWriteLoop compares the writes of global deletions' triggers in the home's monitor. It opens sessions only while a cell has such writes.
func (m *monitor) runTriggerWriteLoop(ctx context.Context) {
	for ; ctx.Err() == nil; authority.Sleep(ctx, triggerWriteInterval) {
		m.runStep(ctx, "global trigger writes", maintenanceTimeout, func(ctx context.Context) error {
			if m.fleet.getGlobalHome() != m.name || !m.fleet.hasTriggerWrites.Swap(false) {
				return nil
			}
			// The affected cell's own monitor reports these two errors.
			if err := m.fleet.compareTriggerWrites(ctx); !errors.Is(err, ErrUnreachable) && !errors.Is(err, global.ErrNotCurrent) {
				return err
			}
			return nil
		})
	}
}

func (f *Fleet) compareTriggerWrites(ctx context.Context) error {
	var cells []pg.Querier
	for name, dsn := range f.listDSNs() {
		s, err := f.openCellSession(ctx, string(name), dsn)
		if err != nil {
			return err
		}
		defer pg.Close(s.Conn)
		cells = append(cells, s)
	}
	return global.CompareTriggerWrites(ctx, cells, replicaWaitTimeout)
}

// checkTriggerWrites requests a comparison if the cell of s needs one, and returns its conflicts as an error.
func (f *Fleet) checkTriggerWrites(ctx context.Context, s session) error {
	needsComparison, err := global.CheckTriggerWrites(ctx, s)
	if needsComparison {
		f.hasTriggerWrites.Store(true)
	}
	return err
}
