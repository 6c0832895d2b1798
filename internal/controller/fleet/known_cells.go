package fleet

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/cell/fence"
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
