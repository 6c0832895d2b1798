package fleet

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
)

func (f *Fleet) listReadyCellNames() []domain.CellName {
	return slices.Sorted(maps.Keys(f.listDSNs()))
}

// updateKnownCells runs update on the ready cells that answer. The monitors repeat a missed addition.
// The home's monitor repeats a missed deletion of a replica. Any other only makes a recovery without a backup ask for the removed cell.
func (f *Fleet) updateKnownCells(ctx context.Context, update func(context.Context, session) error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	if err := f.useReadyCells(ctx, func(s session) error { return update(ctx, s) }); err != nil {
		slog.Warn("cannot update the list of cells on every cell", "error", err)
	}
}

// recordKnownCells writes the names of the ready cells unless they equal recorded, its previous result for s.
func (m *monitor) recordKnownCells(ctx context.Context, s session, recorded []domain.CellName) []domain.CellName {
	names := m.fleet.listReadyCellNames()
	addNames := func(ctx context.Context) error { return fence.AddKnownCells(ctx, s.Conn, names) }
	if slices.Equal(names, recorded) || !m.runStep(ctx, "known cells", reconcileTimeout, addNames) {
		return recorded
	}
	return names
}

// readKnownCells returns the names that any reachable cell has recorded, with repetitions. It uses added for its own cell.
func (f *Fleet) readKnownCells(ctx context.Context, added session) (names []domain.CellName, err error) {
	appendNames := func(s session) error {
		recorded, err := fence.ListKnownCells(ctx, s.Conn)
		names = append(names, recorded...)
		return err
	}
	for name, entry := range f.store.Cells.List() {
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
