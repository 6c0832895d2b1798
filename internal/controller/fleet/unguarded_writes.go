package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

const (
	unguardedWriteLifetime = 10 * time.Minute
	// maxUnguardedTenants bounds a cell's part of the fleet's status, which is one record.
	maxUnguardedTenants = 32
)

func (m *monitor) sampleUnguardedWrites(ctx context.Context, s session) error {
	writes, err := fence.TakeUnguardedWrites(ctx, s)
	m.updateStatus(func(status *authorityv1.CellStatus) {
		maps.DeleteFunc(status.GetUnguardedWrites(), func(_ string, write *authorityv1.UnguardedWrite) bool {
			return time.Since(write.GetTime().AsTime()) > unguardedWriteLifetime
		})
		for _, write := range writes {
			if status.UnguardedWrites == nil {
				status.UnguardedWrites = map[string]*authorityv1.UnguardedWrite{}
			}
			if key := string(write.Tenant); status.UnguardedWrites[key] != nil || len(status.UnguardedWrites) < maxUnguardedTenants {
				status.UnguardedWrites[key] = &authorityv1.UnguardedWrite{IsRefused: write.IsRefused, Session: write.Session, Time: timestamppb.Now()}
			}
		}
	})
	return err
}

// ListWarnings describes the tenant's recent unguarded writes on its owner, its move's target and its old copies.
func (i *Inspector) ListWarnings(tenant authority.Tenant) (warnings []string) {
	cells := slices.Concat(tenant.GetRetainedCells(), []string{tenant.GetCell(), tenant.GetJob().GetTarget()})
	slices.Sort(cells)
	for _, name := range slices.Compact(cells) {
		write := i.store.FleetStatus.Get().GetCells()[name].GetUnguardedWrites()[string(tenant.Key)]
		switch timeText := write.GetTime().AsTime().Format(time.TimeOnly + " MST"); {
		case write == nil:
		case write.GetIsRefused():
			warnings = append(warnings, fmt.Sprintf("at %s, cell %s refused a write to the tenant's fenced copy by %s; "+
				"if that is a cell-wide job, give its table hide_unowned or filter it with cellshift.is_owned, and otherwise connect it through a router", timeText, name, write.GetSession()))
		default:
			warnings = append(warnings, fmt.Sprintf("at %s, %s wrote the tenant on cell %s without the guard, so after a cutover it would read stale rows; "+
				"connect it through a router, or call cellshift.check_owner in each transaction", timeText, write.GetSession(), name))
		}
	}
	return warnings
}
