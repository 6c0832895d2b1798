package pool

import (
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	// PreparedEndQueue replaces the tenant of a request that ends a prepared transaction. Such a transaction holds locks
	// without a backend, so the clients that wait for those can hold all backends. No tenant's key contains a zero byte.
	PreparedEndQueue domain.TenantKey = "\x00prepared"
	// overflowDelay is how long such a request waits for a full pool before the pool exceeds its limits.
	overflowDelay = 100 * time.Millisecond
)

// isExemptFromLimits lets one request of PreparedEndQueue at a time take any idle backend.
func (q *tenantQuota) isExemptFromLimits() bool { return q.endsPrepared && q.activeCount == 0 }

// startOverflowDial opens one backend beyond the pool's size and the share, if a request of PreparedEndQueue gets no other.
// No tenant can hold that many, and the release of a backend above the share closes it.
func (p *Pool) startOverflowDial(now time.Time) {
	index := slices.IndexFunc(p.waitingQuotas, (*tenantQuota).isExemptFromLimits)
	if index < 0 || !p.isFull() || p.dialCount > 0 || p.isDelayed || now.Sub(p.waitingQuotas[index].waiters[0].startTime) < overflowDelay {
		return
	}
	// The first queue gets the new backend.
	p.waitingQuotas[0], p.waitingQuotas[index] = p.waitingQuotas[index], p.waitingQuotas[0]
	p.host.openCount++
	p.dialCount++
	go p.dialBackend(p.generation)
}
