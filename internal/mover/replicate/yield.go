package replicate

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	yieldRenewalInterval = throttle.YieldDuration / 2
	// After yieldBurstCount renewals, a run suspends the cells' bulk work for at most one part in yieldTimeDivisor, since attempts can fail for hours.
	yieldBurstCount, yieldTimeDivisor = 20, 4
)

func newYieldLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(yieldTimeDivisor*throttle.YieldDuration), yieldBurstCount)
}

// suspendBulkWork leaves both cells to their clients until throttle.YieldDuration after the call of resume.
// It does nothing for a tenant with few writes, whose cutovers would otherwise halt a batch of moves.
func (loop *roundLoop) suspendBulkWork(ctx context.Context) (resume func()) {
	if !loop.isTenantBusy.Load() {
		return func() {}
	}
	renewDeadline := func() {
		if loop.yieldLimiter.Allow() {
			loop.throttle.YieldToCutover()
		}
	}
	renewDeadline()
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for pg.Sleep(ctx, yieldRenewalInterval) == nil {
			renewDeadline()
		}
	})
	return func() {
		cancel()
		renewer.Wait()
		renewDeadline()
	}
}
