package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/controller/authority"
)

const (
	// quorumLossDelay exceeds an election, so that an ordinary one opens no sessions.
	quorumLossDelay = 2 * time.Second
	// otherGuardTimeout exceeds the time between two checks of a monitor that works.
	otherGuardTimeout = 5 * time.Second
	// slotCheckText occurs in the statements of readSlotBytes.
	slotCheckText = "pg_ls_replslotdir"
)

// otherSlotGuard follows the other controllers' checks of a cell's slot. Only this controller may have lost the quorum, and its budgets can then be outdated.
type otherSlotGuard struct {
	// checkTime is that of the latest check, on the cell's clock. observeTime is when this process has learned of it.
	checkTime, observeTime time.Time
}

func (other *otherSlotGuard) observeChecks(ctx context.Context, s session) error {
	var checkTime *time.Time
	if err := s.QueryRow(ctx, `SELECT max(query_start) FROM pg_stat_activity
		WHERE datname = current_database() AND usename = session_user AND pid <> pg_backend_pid() AND strpos(query, $1) > 0`, slotCheckText).Scan(&checkTime); err != nil {
		return fmt.Errorf("read the other sessions' checks of the replication slot: %w", err)
	}
	if checkTime != nil && !checkTime.Equal(other.checkTime) {
		other.checkTime, other.observeTime = *checkTime, time.Now()
	}
	return nil
}

// GuardSlotsWithoutQuorum enforces the WAL budgets while this controller has no quorum and no other one enforces them, until ctx ends.
// Every controller but the coordinator runs it, because a coordinator that has failed then gets no successor.
func (f *Fleet) GuardSlotsWithoutQuorum(ctx context.Context) {
	for availableTime := time.Now(); authority.Sleep(ctx, checkInterval); {
		if f.store.IsAvailable() {
			availableTime = time.Now()
		} else if time.Since(availableTime) > quorumLossDelay {
			var guards sync.WaitGroup
			for name := range f.Cells.listDSNs() {
				guards.Go(func() { f.guardSlotUntilQuorum(ctx, string(name)) })
			}
			guards.Wait()
		}
	}
}

func (f *Fleet) guardSlotUntilQuorum(ctx context.Context, name string) {
	for ; ctx.Err() == nil && !f.store.IsAvailable(); authority.Sleep(ctx, publishInterval) {
		err := f.Cells.useCell(ctx, name, func(s session) (err error) {
			slot, other := &slotGuard{fleet: f, neededTime: time.Now()}, otherSlotGuard{observeTime: time.Now()}
			for err == nil && !f.store.IsAvailable() {
				checkContext, cancel := context.WithTimeout(ctx, checkTimeout)
				if err = other.observeChecks(checkContext, s); err == nil && time.Since(other.observeTime) > otherGuardTimeout {
					slot.neededTime = time.Now()
					_, err = slot.enforceBudget(checkContext, s)
				}
				cancel()
				authority.Sleep(ctx, checkInterval)
			}
			return err
		})
		if err != nil {
			slog.Debug("cannot enforce the WAL budget without a quorum", "cell", name, "error", err)
		}
	}
}
