package fleet

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

func (c *Connector) listReadyCellNames() []domain.CellName {
	return slices.Sorted(maps.Keys(c.listDSNs()))
}

// updateKnownCells runs update on the ready cells that answer. The monitors repeat a missed addition.
// The home's monitor repeats a missed deletion of a replica. Any other only makes a recovery without a backup ask for the removed cell.
func (c *Connector) updateKnownCells(ctx context.Context, update func(context.Context, session) error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	if err := c.useReadyCells(ctx, func(s session) error { return update(ctx, s) }); err != nil {
		slog.Warn("cannot update the list of cells on every cell", "error", err)
	}
}

// readKnownCells returns the names that any reachable cell has recorded, with repetitions. It uses added for its own cell.
func (c *Connector) readKnownCells(ctx context.Context, added session) (names []domain.CellName, err error) {
	appendNames := func(s session) error {
		recorded, err := fence.ListKnownCells(ctx, s.Conn)
		names = append(names, recorded...)
		return err
	}
	for name, entry := range c.store.Cells.List() {
		if name == added.name {
			err = appendNames(added)
		} else {
			err = useRecord(ctx, name, entry.Value, appendNames)
		}
		if err != nil && !errors.Is(err, ErrUnreachable) {
			return nil, err
		}
	}
	return names, nil
}

// listUnregisteredCells returns the cells that the cell of s knows and the authority lacks: missing ones, as during a recovery, and those whose removal s has missed.
func (c *Connector) listUnregisteredCells(ctx context.Context, s session) (missing, removed []domain.CellName, err error) {
	names, err := fence.ListKnownCells(ctx, s.Conn)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range slices.DeleteFunc(names, func(name domain.CellName) bool { return c.store.Cells.Get(string(name)) != nil }) {
		switch removal, err := c.store.RemovedCells.Read(ctx, string(name)); {
		case err != nil:
			return nil, nil, err
		case removal.Revision != 0:
			removed = append(removed, name)
		default:
			missing = append(missing, name)
		}
	}
	return missing, removed, nil
}

// checkNoCellMissing fails if a migration of the ready cells would skip one that a recovery has yet to add.
func (c *Connector) checkNoCellMissing(ctx context.Context) error {
	if len(c.listDSNs()) == 0 {
		return authority.NewError(authority.ErrInvalidState, "no cell is registered, so none would be migrated: run `cellshift cell add` for every cell")
	}
	return c.useReadyCells(ctx, func(s session) error {
		missing, _, err := c.listUnregisteredCells(ctx, s)
		if err != nil || len(missing) == 0 {
			return err
		}
		return authority.NewError(authority.ErrInvalidState, "cell %[1]s is not registered, and would miss the migration: run `cellshift cell add` for it, "+
			"or, if it is gone for good, DELETE FROM cellshift.known_cell WHERE name = '%[1]s' on cell %[2]s", missing[0], s.name)
	})
}
