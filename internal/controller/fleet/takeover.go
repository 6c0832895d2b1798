package fleet

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// WaitUntilBetterConnected returns true once this controller reaches a cell that the coordinator does not,
// and misses fewer cells than it. It returns false when ctx ends. It logs in only while the coordinator misses a cell.
func (c *Connector) WaitUntilBetterConnected(ctx context.Context) bool {
	logins := map[domain.CellName]*pg.LoginSeries{}
	for {
		changed := c.store.FleetStatus.GetChangeChannel()
		missedCells := c.listDisconnectedCells()
		maps.DeleteFunc(logins, func(name domain.CellName, _ *pg.LoginSeries) bool { return !slices.Contains(missedCells, name) })
		if len(missedCells) == 0 {
			if !authority.Wait(ctx, changed, publishInterval) {
				return false
			}
			continue
		}
		hasStableCell := false
		for index, err := range c.probeCells(ctx, missedCells) {
			name := missedCells[index]
			if logins[name] == nil {
				logins[name] = &pg.LoginSeries{}
			}
			logins[name].RecordLogin(err, time.Now())
			hasStableCell = hasStableCell || logins[name].IsStable()
		}
		if hasStableCell {
			failures := slices.DeleteFunc(c.probeCells(ctx, slices.Collect(maps.Keys(c.listDSNs()))), func(err error) bool { return err == nil })
			if len(failures) < len(c.listDisconnectedCells()) {
				return ctx.Err() == nil
			}
			clear(logins)
		}
		if !authority.Sleep(ctx, pg.LoginProbeInterval) {
			return false
		}
	}
}

// listDisconnectedCells returns the ready cells on which the coordinator has no session.
func (c *Connector) listDisconnectedCells() []domain.CellName {
	statuses := c.store.FleetStatus.Get().GetCells()
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.listDSNs())), func(name domain.CellName) bool { return !statuses[string(name)].GetIsDisconnected() })
}

// probeCells returns the outcome of a login to each of names.
func (c *Connector) probeCells(ctx context.Context, names []domain.CellName) []error {
	ctx, cancel := context.WithTimeout(ctx, pg.LoginProbeTimeout)
	defer cancel()
	outcomes := make([]error, len(names))
	var logins sync.WaitGroup
	for index, name := range names {
		logins.Go(func() { outcomes[index] = c.useCell(ctx, string(name), func(session) error { return nil }) })
	}
	logins.Wait()
	return outcomes
}
