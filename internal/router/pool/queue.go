package pool

import (
	"maps"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
)

// tenantShare is one tenant's use of a pool. The pool's mutex guards it.
type tenantShare struct {
	activeCount int
	waiters     []*Waiter
}

// Waiter is a queued request for a backend.
type Waiter struct {
	// Done is closed when the request has left the queue.
	Done chan struct{}

	request   Request
	startTime time.Time
	share     *tenantShare
	backend   *Backend
	err       error
}

func (p *Pool) getShare(tenant domain.TenantKey) *tenantShare {
	share := p.shares[tenant]
	if share == nil {
		share = &tenantShare{}
		p.shares[tenant] = share
	}
	return share
}

func (p *Pool) removeUnusedShares() {
	maps.DeleteFunc(p.shares, func(_ domain.TenantKey, share *tenantShare) bool {
		return share.activeCount == 0 && len(share.waiters) == 0
	})
}

// canAdmit limits a tenant to a multiple of the unused capacity, so that busy tenants always leave some for the next.
// The multiple gives TenantSize to a tenant that is alone, or the same fraction of a smaller share.
func (p *Pool) canAdmit(share *tenantShare) bool {
	return share.activeCount*(p.limits.Size-p.limits.TenantSize) < p.limits.TenantSize*(min(p.limits.Size, p.host.share)-p.activeCount)
}

func (p *Pool) activateBackend(backend *Backend, share *tenantShare) {
	backend.share, backend.activatedAt = share, time.Now()
	share.activeCount++
	p.activeCount++
	p.demand.recordValue(p.activeCount)
}

// deactivateBackend also undoes the grant of a lease whose hand-over has not succeeded.
func (p *Pool) deactivateBackend(backend *Backend) {
	backend.share.activeCount--
	p.activeCount--
	backend.share = nil
	if backend.needsHandOver {
		backend.restorePreviousLease()
	}
}

func (p *Pool) addWaiter(request Request, share *tenantShare) *Waiter {
	waiter := &Waiter{Done: make(chan struct{}), request: request, startTime: time.Now(), share: share}
	p.waiterCount++
	if len(share.waiters) == 0 {
		p.waitingShares = append(p.waitingShares, share)
	}
	if request.IsUrgent {
		index := slices.IndexFunc(share.waiters, func(queued *Waiter) bool { return !queued.request.IsUrgent })
		if index < 0 {
			index = len(share.waiters)
		}
		share.waiters = slices.Insert(share.waiters, index, waiter)
	} else {
		share.waiters = append(share.waiters, waiter)
	}
	if own := request.Client.lease; own != nil {
		own.waiter = waiter
	}
	p.startDials()
	return waiter
}

// removeWaiter closes waiter.Done, unless the waiter has already left the queue.
func (p *Pool) removeWaiter(waiter *Waiter) {
	share := waiter.share
	switch index := slices.Index(share.waiters, waiter); {
	case index < 0:
		return
	case index == 0:
		share.waiters[0], share.waiters = nil, share.waiters[1:]
	default:
		share.waiters = slices.Delete(share.waiters, index, index+1)
	}
	if len(share.waiters) == 0 {
		index := slices.Index(p.waitingShares, share)
		p.waitingShares = slices.Delete(p.waitingShares, index, index+1)
	}
	p.waiterCount--
	p.recordWait(waiter)
	close(waiter.Done)
}

// getLongestWait returns zero without a waiter. isAdmittedOnly skips the tenants that are at their limit.
func (p *Pool) getLongestWait(isAdmittedOnly bool) (longest time.Duration) {
	for _, share := range p.waitingShares {
		if !isAdmittedOnly || p.canAdmit(share) {
			longest = max(longest, time.Since(share.waiters[0].startTime))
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
	for index := 0; index < len(p.waitingShares) && len(p.unleased)+len(p.leased) > 0; {
		share := p.waitingShares[index]
		waiter := share.waiters[0]
		if !p.canAdmit(share) {
			index++
			continue
		}
		if waiter.request.Client.isSettled() {
			waiter.backend = p.assignBackend(waiter.request, share)
			if waiter.backend == nil {
				index++
				continue
			}
			p.waitingShares = append(slices.Delete(p.waitingShares, index, index+1), share)
		}
		p.removeWaiter(waiter)
	}
	if len(p.waitingShares) > 0 {
		p.startDials()
	}
}

func (p *Pool) failWaiters(err error) {
	for len(p.waitingShares) > 0 {
		waiter := p.waitingShares[0].waiters[0]
		waiter.err = err
		p.removeWaiter(waiter)
	}
}
