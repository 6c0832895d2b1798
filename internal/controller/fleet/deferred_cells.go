package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
)

// deferredCells are the cells of a lost authority that have restarted since its last confirmation, and so can have been restored.
// They stay in the state ADDING, without routes, while a cell to which a tenant can have moved is not registered. No fence names
// a cell that is newer than its backup, so the wait also needs the operator's statement that all cells are added.
type deferredCells struct {
	// rows holds the fence rows by cell.
	rows          map[string][]fence.Status
	missingOwners []domain.CellName
	// isFleetComplete is true if the operator has stated it, and there is no missing owner.
	isFleetComplete bool
}

// readDeferredRows returns the fence rows of the cell of s if it is a deferred cell, and otherwise nil.
func (c *Connector) readDeferredRows(ctx context.Context, s session) ([]fence.Status, error) {
	if isInstalled, err := hasFenceSchema(ctx, s); err != nil || !isInstalled {
		return nil, err
	}
	if isOutdated, err := fence.HasOutdatedConfirmation(ctx, s.Conn); err != nil || !isOutdated {
		return nil, err
	}
	rows, err := fence.ListStatuses(ctx, s)
	if err != nil || !slices.ContainsFunc(rows, func(row fence.Status) bool { return isOwning(row) && c.store.GetTenant(row.Tenant).GetEpoch() == 0 }) {
		return nil, err
	}
	return rows, nil
}

func (c *Connector) readDeferredRowsByName(ctx context.Context, name string) (rows []fence.Status, err error) {
	record := c.store.Cells.Get(name)
	if record.GetState() != authorityv1.CellState_CELL_STATE_ADDING {
		return nil, nil
	}
	err = useRecord(ctx, name, record, func(s session) (err error) {
		rows, err = c.readDeferredRows(ctx, s)
		return err
	})
	return rows, err
}

func (c *Connector) isDeferredCell(ctx context.Context, name string) (bool, error) {
	rows, err := c.readDeferredRowsByName(ctx, name)
	return rows != nil, err
}

// readDeferredCells uses added for its own cell. An unreachable cell in the state ADDING counts as not registered.
func (a *Admin) readDeferredCells(ctx context.Context, added session) (deferredCells, error) {
	deferred := deferredCells{rows: map[string][]fence.Status{}}
	isRegistered := map[domain.CellName]bool{"": true}
	for name, entry := range a.store.Cells.List() {
		var rows []fence.Status
		var err error
		switch {
		case entry.Value.GetState() != authorityv1.CellState_CELL_STATE_ADDING:
		case name == added.name:
			rows, err = a.cells.readDeferredRows(ctx, added)
		default:
			rows, err = a.cells.readDeferredRowsByName(ctx, name)
		}
		if err != nil && (name == added.name || !errors.Is(err, ErrUnreachable)) {
			return deferred, fmt.Errorf("read the fence of cell %s: %w", name, err)
		}
		isRegistered[domain.CellName(name)] = err == nil
		if rows != nil {
			deferred.rows[name] = rows
		}
	}
	missingOwners := map[domain.CellName]bool{}
	for _, rows := range deferred.rows {
		for _, row := range rows {
			if !isOwning(row) && !isRegistered[row.Owner] {
				missingOwners[row.Owner] = true
			}
		}
	}
	if len(deferred.rows) > 0 {
		knownCells, err := a.cells.readKnownCells(ctx, added)
		if err != nil {
			return deferred, err
		}
		for _, name := range knownCells {
			if !isRegistered[name] {
				missingOwners[name] = true
			}
		}
	}
	deferred.missingOwners = slices.Sorted(maps.Keys(missingOwners))
	return deferred, nil
}

// adoptDeferredCells routes each tenant of the deferred cells to the one with the highest epoch, if the fleet is complete.
func (a *Admin) adoptDeferredCells(ctx context.Context, added session, isLastCell bool) (deferredCells, error) {
	deferred, err := a.readDeferredCells(ctx, added)
	deferred.isFleetComplete = isLastCell && len(deferred.missingOwners) == 0
	if err != nil || !deferred.isFleetComplete || len(deferred.rows) == 0 {
		return deferred, err
	}
	rowsByCell := maps.Clone(deferred.rows)
	if isInstalled, err := hasFenceSchema(ctx, added); err != nil {
		return deferred, err
	} else if isInstalled {
		if rowsByCell[added.name], err = fence.ListStatuses(ctx, added); err != nil {
			return deferred, err
		}
	}
	highestEpochs := map[domain.TenantKey]domain.Epoch{}
	for _, rows := range rowsByCell {
		for _, row := range rows {
			if isOwning(row) {
				highestEpochs[row.Tenant] = max(highestEpochs[row.Tenant], row.Epoch)
			}
		}
	}
	for name, rows := range rowsByCell {
		latestRows := slices.DeleteFunc(slices.Clone(rows), func(row fence.Status) bool { return !isOwning(row) || row.Epoch < highestEpochs[row.Tenant] })
		if err := a.reconciler.adoptRows(ctx, name, latestRows); err != nil {
			return deferred, err
		}
	}
	return deferred, a.store.Synchronize(ctx)
}

// setUpDeferredCells finishes `cell add` for the deferred cells other than addedName, if the fleet is complete.
func (a *Admin) setUpDeferredCells(ctx context.Context, deferred deferredCells, addedName string) error {
	for _, name := range slices.Sorted(maps.Keys(deferred.rows)) {
		if name == addedName || !deferred.isFleetComplete {
			continue
		}
		record := a.store.Cells.Get(name)
		if err := useRecord(ctx, name, record, func(s session) error { return a.setUpCell(ctx, s, GetSessionDSN(record)) }); err != nil {
			return fmt.Errorf("set up cell %s (repeat `cellshift cell add` for it): %w", name, err)
		}
	}
	return nil
}

// listWaitProblems returns a warning if deferred cells remain.
func (deferred deferredCells) listWaitProblems() []*cellshiftv1.Problem {
	if deferred.isFleetComplete || len(deferred.rows) == 0 {
		return nil
	}
	targets, remedy := "a cell that is not added yet", "run `cellshift cell add` for every other cell, with --finish-recovery for the last; if there is none, repeat this command with that flag"
	if len(deferred.missingOwners) > 0 {
		targets = fmt.Sprintf("cells %q", deferred.missingOwners)
		remedy = "run `cellshift cell add` for the missing cells, with --finish-recovery for the last; if they are gone for good, " +
			"run DELETE FROM cellshift.confirmed_server on each waiting cell as an administrator, and repeat its `cellshift cell add`"
	}
	return []*cellshiftv1.Problem{{
		Check: "recovery", Remedy: remedy,
		Description: fmt.Sprintf("the tenants of cells %q have no routes yet: those servers have restarted, and can have missed a move to %s",
			slices.Sorted(maps.Keys(deferred.rows)), targets),
	}}
}
