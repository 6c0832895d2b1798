package fleet

import (
	"context"

	"github.com/cellshift/cellshift/internal/data/indexbuild"
)

const indexSwapStep = "deferred indexes"

// requestIndexSwaps wakes runIndexSwapLoop if a backup has kept a move from renaming the indexes that it has built.
func (m *monitor) requestIndexSwaps(ctx context.Context, s session) error {
	isDue, err := indexbuild.HasPostponedSwaps(ctx, s)
	if !isDue {
		m.reportStep(ctx, indexSwapStep, nil)
		return err
	}
	select {
	case m.indexSwaps <- struct{}{}:
	default: // The next request follows the work in progress.
	}
	return nil
}

// runIndexSwapLoop has its own session and no timeout, since it builds an index again if a migration has rewritten the placeholder.
func (m *monitor) runIndexSwapLoop(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.indexSwaps:
			m.reportStep(ctx, indexSwapStep, m.fleet.Cells.useCell(ctx, m.name, func(s session) error { return indexbuild.FinishPostponedSwaps(ctx, s.Conn) }))
		}
	}
}
