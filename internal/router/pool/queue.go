package pool

import (
	"maps"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
)

// tenantQuota is one tenant's use of a pool. The pool's mutex guards it.
type tenantQuota struct {
	// activeCount includes pinnedCount.
	activeCount, pinnedCount int
	waiters                  []*Waiter
	// endsPrepared is true for PreparedEndQueue.
	endsPrepared bool
}

// Waiter is a queued request for a backend.
type Waiter struct {
	// Done is closed when the request has left the queue.
	Done chan struct{}

	request   Request
	startTime time.Time
	quota     *tenantQuota
	backend   *Backend
	err       error
}

func (p *Pool) getQuota(tenant domain.TenantKey) *tenantQuota {
	quota := p.quotas[tenant]
	if quota == nil {
		quota = &tenantQuota{endsPrepared: tenant == PreparedEndQueue}
		p.quotas[tenant] = quota
	}
	return quota
}

func (p *Pool) removeUnusedQuotas() {
	maps.DeleteFunc(p.quotas, func(_ domain.TenantKey, quota *tenantQuota) bool {
		return quota.activeCount == 0 && len(quota.waiters) == 0
	})
}

// canTakeBackend limits a tenant to a multiple of the unused capacity, so that busy tenants always leave some for the next.
// The multiple gives TenantSize to a tenant that is alone, or the same fraction of a smaller share.
func (p *Pool) canTakeBackend(quota *tenantQuota) bool {
	isBelowLimit := func(heldCount, capacity int) bool {
		return heldCount*(p.limits.Size-p.limits.TenantSize) < p.limits.TenantSize*(capacity-p.activeCount)
	}
	return quota.isExemptFromLimits() || isBelowLimit(quota.activeCount-p.countExempt(quota.pinnedCount), p.getSize()) && isBelowLimit(quota.activeCount, p.host.quota)
}

// countExempt returns how many of pinnedCount backends are outside Limits. Only a share can take its place as their bound.
func (p *Pool) countExempt(pinnedCount int) int {
	if p.host.quota == unlimitedQuota {
		return 0
	}
	return pinnedCount
}

// getSize returns the most backends that the pool opens, if the share allows them.
func (p *Pool) getSize() int { return p.limits.Size + p.countExempt(p.pinnedCount) }

// SetPinned records whether the holder keeps the backend between its transactions. Such a backend is mostly idle, so it leaves Limits to the others.
func (b *Backend) SetPinned(isPinned bool) {
	b.pool.mutex.Lock()
	defer b.pool.mutex.Unlock()
	b.setPinned(isPinned)
	b.pool.serveWaiters()
}

func (b *Backend) setPinned(isPinned bool) {
	if isPinned == b.isPinned {
		return
	}
	change := -1
	if isPinned {
		change = 1
	}
	b.isPinned, b.quota.pinnedCount, b.pool.pinnedCount = isPinned, b.quota.pinnedCount+change, b.pool.pinnedCount+change
	b.setReserved(false)
	b.pool.scaler.recordLoad(time.Now())
}

func (p *Pool) activateBackend(backend *Backend, quota *tenantQuota) {
	backend.quota, backend.activatedAt = quota, time.Now()
	quota.activeCount++
	p.activeCount++
	p.meter.demand.recordValue(p.activeCount)
	p.scaler.recordLoad(backend.activatedAt)
}

// deactivateBackend also undoes the grant of a lease whose hand-over has not succeeded.
func (p *Pool) deactivateBackend(backend *Backend, now time.Time) {
	backend.setPinned(false)
	backend.quota.activeCount--
	p.activeCount--
	p.scaler.recordLoad(now)
	backend.quota = nil
	if backend.needsHandOver {
		backend.restorePreviousLease()
	}
}

func (p *Pool) addWaiter(request Request, quota *tenantQuota) *Waiter {
	waiter := &Waiter{Done: make(chan struct{}), request: request, startTime: time.Now(), quota: quota}
	p.waiterCount++
	if len(quota.waiters) == 0 {
		p.waitingQuotas = append(p.waitingQuotas, quota)
	}
	if request.IsUrgent {
		index := slices.IndexFunc(quota.waiters, func(queued *Waiter) bool { return !queued.request.IsUrgent })
		if index < 0 {
			index = len(quota.waiters)
		}
		quota.waiters = slices.Insert(quota.waiters, index, waiter)
	} else {
		quota.waiters = append(quota.waiters, waiter)
	}
	if own := request.Client.lease; own != nil {
		own.waiter = waiter
	}
	p.scaler.recordLoad(waiter.startTime)
	p.scaler.growForQueue(waiter.startTime, 0)
	p.startDials()
	return waiter
}

// removeWaiter closes waiter.Done, unless the waiter has already left the queue.
func (p *Pool) removeWaiter(waiter *Waiter) {
	quota := waiter.quota
	switch index := slices.Index(quota.waiters, waiter); {
	case index < 0:
		return
	case index == 0:
		quota.waiters[0], quota.waiters = nil, quota.waiters[1:]
	default:
		quota.waiters = slices.Delete(quota.waiters, index, index+1)
	}
	if len(quota.waiters) == 0 {
		index := slices.Index(p.waitingQuotas, quota)
		p.waitingQuotas = slices.Delete(p.waitingQuotas, index, index+1)
	}
	p.waiterCount--
	if p.waiterCount == 0 {
		p.scaler.recordLoad(time.Now())
	}
	close(waiter.Done)
}

// getLongestWait returns zero without a waiter. skipsLimitedTenants skips the tenants that are at their limit.
func (p *Pool) getLongestWait(skipsLimitedTenants bool) (longest time.Duration) {
	for _, quota := range p.waitingQuotas {
		if !skipsLimitedTenants || p.canTakeBackend(quota) {
			longest = max(longest, time.Since(quota.waiters[0].startTime))
		}
	}
	return longest
}

// FinishWait withdraws waiter. If both results are nil, it was still queued, or the client must call Settle.
func (p *Pool) FinishWait(waiter *Waiter) (*Backend, error) {
	select {
	case <-waiter.Done:
	default:
		p.mutex.Lock()
		p.removeWaiter(waiter)
		p.mutex.Unlock()
	}
	return waiter.backend, waiter.err
}

// serveWaiters gives idle backends to the waiting tenants in rotation, and opens more if they do not suffice.
func (p *Pool) serveWaiters() {
	for index := 0; index < len(p.waitingQuotas) && len(p.unleased)+len(p.leased) > 0; {
		quota := p.waitingQuotas[index]
		waiter := quota.waiters[0]
		if !p.canTakeBackend(quota) {
			index++
			continue
		}
		if waiter.request.Client.isSettled() {
			waiter.backend = p.assignBackend(waiter.request, quota)
			if waiter.backend == nil {
				index++
				continue
			}
			waiter.backend.needsDelaySample = waiter.request.Tenant != internalTenant && p.scaler.sizer.needsDelaySample(waiter.backend.activatedAt)
			p.waitingQuotas = append(slices.Delete(p.waitingQuotas, index, index+1), quota)
		}
		p.removeWaiter(waiter)
	}
	if len(p.waitingQuotas) > 0 {
		p.startDials()
	}
}

func (p *Pool) failWaiters(err error) {
	for len(p.waitingQuotas) > 0 {
		waiter := p.waitingQuotas[0].waiters[0]
		waiter.err = err
		p.removeWaiter(waiter)
	}
}
