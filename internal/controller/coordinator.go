package controller

import (
	"context"
	"log/slog"
	"sync"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

const (
	coordinatorCheckInterval   = 100 * time.Millisecond
	coordinatorRenewalInterval = 400 * time.Millisecond
	coordinatorTimeout         = 1200 * time.Millisecond
)

// runCoordinator runs duties while this controller holds the coordinator's record, until ctx ends.
// It keeps them running without a quorum, so that the WAL budget is still enforced.
func (c *controller) runCoordinator(ctx context.Context, duties ...func(context.Context)) {
	incarnation := c.config.Name + "/" + authority.NewID()
	isHolder := func() bool { return c.store.Coordinator.Get().GetIncarnation() == incarnation }
	for ctx.Err() == nil {
		c.followCoordinator(ctx, incarnation)
		if !isHolder() {
			continue
		}
		slog.Info("became the coordinator")
		c.isCoordinator.Store(true)
		termContext, endTerm := context.WithCancel(ctx)
		var workers sync.WaitGroup
		for _, duty := range duties {
			workers.Go(func() { duty(termContext) })
		}
		for ctx.Err() == nil && isHolder() {
			c.claimCoordinator(ctx, incarnation)
		}
		endTerm()
		workers.Wait()
		c.isCoordinator.Store(false)
	}
}

// followCoordinator returns when the record names another controller than at the call, or ctx ends. This
// controller takes the record over if it expires, or if its holder is cut off from a cell that this one reaches.
func (c *controller) followCoordinator(ctx context.Context, incarnation string) {
	followed := c.store.Coordinator.Get().GetIncarnation()
	ctx, cancel := context.WithCancel(ctx)
	var prober sync.WaitGroup
	defer prober.Wait()
	defer cancel()
	prober.Go(func() { c.fleet.GuardSlotsWithoutQuorum(ctx) })
	prober.Go(func() {
		for c.fleet.Cells.WaitUntilBetterConnected(ctx) {
			slog.Warn("replacing a coordinator that cannot reach a cell", "coordinator", followed)
			if _, err := c.store.Coordinator.Update(ctx, func(record *authorityv1.Coordinator) error {
				if record.GetIncarnation() == followed {
					record.Incarnation, record.Renewal = incarnation, record.GetRenewal()+1
				}
				return nil
			}); err == nil {
				return
			}
		}
	})
	for ctx.Err() == nil && followed != incarnation && c.store.Coordinator.Get().GetIncarnation() == followed {
		c.claimCoordinator(ctx, incarnation)
	}
}

// claimCoordinator renews the record, takes over an expired one, or else waits for the next check.
func (c *controller) claimCoordinator(ctx context.Context, incarnation string) {
	observed := c.store.Coordinator.GetEntry()
	isDue := observed.Revision == 0 || c.store.GetAge(observed.ObserveTime) > coordinatorTimeout
	if observed.Value.GetIncarnation() == incarnation {
		isDue = time.Since(observed.ObserveTime) > coordinatorRenewalInterval
	}
	if isDue && c.store.IsAvailable() {
		if _, err := c.store.Coordinator.Update(ctx, func(record *authorityv1.Coordinator) error {
			if record.GetRenewal() == observed.Value.GetRenewal() {
				record.Incarnation, record.Renewal = incarnation, record.GetRenewal()+1
			}
			return nil
		}); err == nil {
			return
		}
	}
	authority.Sleep(ctx, coordinatorCheckInterval)
}
