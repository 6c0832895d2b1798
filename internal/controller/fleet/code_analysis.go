package fleet

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

// sampleCode analyzes the cell's code if its version has changed, and stores the result there for the routers. It returns 0 after a failure.
// Without the current event triggers the cell has no version, so each call analyzes it.
func (m *monitor) sampleCode(ctx context.Context, s session) (cellcode.Notice, error) {
	query := cellcode.NewQuery(ctx, s.PgConn())
	known, _ := m.fleet.codeContents.LoadOrStore(m.name, cellcode.Content{})
	state, err := cellcode.ReadState(query, cellcode.AllRoles, known.(cellcode.Content))
	if pg.HasCode(err, pgerrcode.UndefinedTable) {
		return 0, nil // The slow loop has yet to install this release's fence.
	} else if err != nil {
		return 0, err
	}
	m.reportStep(ctx, "event triggers", m.requestEventTriggers(state))
	analysis := state.Stored
	if analysis == nil || !analysis.IsCurrent(state.Stamp) {
		// The sample's timeout detects a hung server. A large catalog on a busy one needs more, or each router would analyze it.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), reconcileTimeout)
		defer cancel()
		query = cellcode.NewQuery(ctx, s.PgConn())
		if analysis, err = cellcode.Analyze(query); err != nil {
			return 0, err
		}
	}
	m.fleet.codeContents.Store(m.name, analysis.Content)
	if stored := state.Stored; stored == nil || stored.CatalogState != analysis.CatalogState || stored.GetHash() != analysis.GetHash() {
		if err := analysis.Store(query); err != nil {
			return 0, err
		}
	}
	return cellcode.NewNotice(analysis, state.DefaultsHash), nil
}

// requestEventTriggers has a superuser's DSN replace missing or outdated event triggers, as after an upgrade. Without one, it returns what the operator must do.
func (m *monitor) requestEventTriggers(state cellcode.State) error {
	if state.CatalogState != "" {
		return nil
	}
	if m.fleet.store.Cells.Get(m.name).GetRoleDsn() == "" {
		return fmt.Errorf("the cell lacks this release's event triggers, which moves need, and which keep routers from reading its lock table at each hand-over: %s", fence.EventTriggerRemedy)
	}
	select {
	case m.roleRepairs <- struct{}{}:
	default: // The next sample repeats the request.
	}
	return nil
}
