package fleet

import (
	"context"
	"maps"
	"slices"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/pg"
)

// samplePrimaryHosts updates CellStatus.primary_hosts, and returns their number. A host that does not answer keeps its last role.
// A primary that has returned as a standby loses its slot.
func (m *monitor) samplePrimaryHosts(ctx context.Context) (hostCount int, err error) {
	isPrimaryByHost, err := pg.ReadHostRoles(ctx, m.dsn)
	if err != nil {
		return 0, err
	}
	m.updateStatus(func(status *authorityv1.CellStatus) {
		for _, host := range status.GetPrimaryHosts() {
			if _, hasAnswered := isPrimaryByHost[host]; !hasAnswered {
				isPrimaryByHost[host] = true
			}
		}
		maps.DeleteFunc(isPrimaryByHost, func(_ string, isPrimary bool) bool { return !isPrimary })
		status.PrimaryHosts = slices.Sorted(maps.Keys(isPrimaryByHost))
	})
	if len(isPrimaryByHost) == 1 {
		err = pg.DropStandbySlots(ctx, m.dsn)
	}
	return len(isPrimaryByHost), err
}
