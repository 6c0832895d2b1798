package fleet

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/controller/authority"
)

// quorumLossDelay exceeds an election, so that an ordinary one opens no sessions.
const quorumLossDelay = 2 * time.Second

// GuardSlotsWithoutQuorum enforces the WAL budgets while this controller has no quorum, until ctx ends.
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
			slot := &slotGuard{fleet: f, neededTime: time.Now()}
			for err == nil && !f.store.IsAvailable() {
				checkContext, cancel := context.WithTimeout(ctx, checkTimeout)
				_, err = slot.enforceBudget(checkContext, s)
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
