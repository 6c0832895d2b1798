package fleet

import (
	"context"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// minimumMoveConnections is what the controllers and one move with one stream need on a cell.
const minimumMoveConnections = 16

// CheckConnections fails if a move would take connections that the clients of a cell need. It opens none itself.
func (f *Fleet) CheckConnections(cells ...string) error {
	for _, name := range cells {
		counts := f.store.FleetStatus.Get().GetCells()[name].GetConnections()
		if counts == nil {
			continue
		}
		// Routers return what exceeds their budget.
		clientCount := int(counts.GetOtherCount() + min(counts.GetRouterCount(), counts.GetBudget()))
		usage := pg.ConnectionUsage{Limit: int(counts.GetLimit())}
		if neededCount := minimumMoveConnections + usage.GetHeadroom(); usage.Limit-clientCount < neededCount {
			return authority.NewError(authority.ErrInvalidState,
				"clients hold %d of the %d connections of cell %s, and a move needs %d free ones: close some, or raise max_connections", clientCount, usage.Limit, name, neededCount)
		}
	}
	return nil
}

func (m *monitor) sampleConnections(ctx context.Context, s session) error {
	start := time.Now()
	usage, err := pg.ReadConnectionUsage(ctx, s)
	if err != nil {
		return err
	}
	notice, err := m.sampleCode(ctx, s)
	summary := m.fleet.Quotas.RecordUsage(domain.CellName(m.name), usage, int64(notice), start)
	m.updateStatus(func(status *authorityv1.CellStatus) { status.Connections = summary })
	return err
}
