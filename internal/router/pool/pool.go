package pool

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	maxDialCount = 16
	// livenessCheckAge is the idle time after which a backend's socket is checked before use.
	livenessCheckAge = 10 * time.Millisecond
	// affinityTimeout is the idle time after which a client's backend is handed over although it is reserved, or the pool is below its base size.
	affinityTimeout = 10 * time.Second
	// requestGap is the time within which a client that runs several queries in a row usually sends the next.
	requestGap = time.Millisecond
	// recallAge is the idle time after which a client records the state of its backend, so that the loss of the backend is harmless.
	recallAge   = 5 * time.Second
	idleTimeout = time.Minute
	// noIdleTimeout makes closeIdle keep every usable backend.
	noIdleTimeout time.Duration = math.MaxInt64
)

// ErrUnavailable reports that a server cannot serve in the requested role now.
var ErrUnavailable = errors.New("server is unavailable")

// Pool holds the backends of one role on one server.
type Pool struct {
	connector
	limits Limits
	host   *host
	// loginNames are custom settings that a new backend is known to have.
	loginNames SettingNames
	// hasDialed is set by each attempt to open a backend.
	hasDialed atomic.Bool
	// isRecordingBackends is set while restoreGuards runs.
	isRecordingBackends atomic.Bool

	// mutex is that of host.
	mutex    *sync.Mutex
	backends map[*Backend]struct{}
	prober
	// unleased and leased are the idle backends. The most recently used is last.
	unleased, leased []*Backend
	// activeCount includes pinnedCount. No backend is both pinned and reserved.
	activeCount, pinnedCount, reservedCount int
	quotas                                  map[domain.TenantKey]*tenantQuota
	// waitingQuotas are served in rotation.
	waitingQuotas []*tenantQuota
	waiterCount   int
	scaler        scaler
	meter         demandMeter
	// generation increases when the defaults of a new session change.
	generation    uint64
	dialCount     int
	minimumSize   int
	isDelayed     bool
	hasDialFailed bool
}

// Limits bound a pool. They omit pinned backends while the router has a share.
type Limits struct {
	// Size is the most backends that the pool opens, if the router's share allows them.
	Size int
	// TenantSize is the most that one tenant holds at a time. The limit falls in proportion as other tenants use the pool.
	TenantSize int
	// MinimumSize raises the number of backends that the pool opens without a queue. With the value of Size, each client keeps a backend and saves
	// the hand-overs. That suits a schema of few tables; with hundreds, the backends' cold caches cost more: see journal/pool-size.md.
	MinimumSize int
}

// Request asks for a backend.
type Request struct {
	Client *Client
	Tenant domain.TenantKey
	// IsUrgent marks a request that has already waited. It precedes its tenant's others, and waits for no new connection if a backend is idle.
	IsUrgent bool
}

func newPool(ctx context.Context, target endpoint, limits Limits, catalog *StateCatalog, server *host) *Pool {
	p := &Pool{
		connector: connector{ctx: ctx, target: target, catalog: catalog}, limits: limits, host: server, mutex: &server.mutex,
		backends: map[*Backend]struct{}{}, quotas: map[domain.TenantKey]*tenantQuota{},
	}
	p.prober, p.scaler.pool, p.meter.pool = prober{pool: p, probes: map[*Backend]bool{}}, p, p
	server.addPool(p)
	return p
}

// isFull reports that the pool can open no further backend.
func (p *Pool) isFull() bool {
	return len(p.backends) >= p.getSize() || p.host.openCount >= p.host.quota
}

// Acquire returns the client's own backend, or another that needs a hand-over, or a waiter that the caller
// must pass to FinishWait. If both results are nil, the client must call Settle and try again.
func (p *Pool) Acquire(request Request) (*Backend, *Waiter) {
	if own := request.Client.lease; own != nil && own.backend.pool != p {
		return nil, nil
	}
	for {
		backend, waiter := p.takeIdle(request)
		if backend == nil || time.Since(backend.releasedAt) < livenessCheckAge || backend.IsSilent() {
			return backend, waiter
		}
		// The input is the end of the connection, or a notification for the backend's client.
		p.mutex.Lock()
		p.deactivateBackend(backend, time.Now())
		p.retireBackend(backend)
		p.serveWaiters()
		p.mutex.Unlock()
	}
}

func (p *Pool) takeIdle(request Request) (*Backend, *Waiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !request.Client.isSettled() {
		return nil, nil
	}
	quota := p.getQuota(request.Tenant)
	if p.canTakeBackend(quota) {
		if backend := p.assignBackend(request, quota); backend != nil {
			return backend, nil
		}
	}
	return nil, p.addWaiter(request, quota)
}

// assignBackend prefers the client's own backend, then one without a client, and then another client's.
func (p *Pool) assignBackend(request Request, quota *tenantQuota) *Backend {
	var backend *Backend
	own := request.Client.lease
	switch {
	case own != nil && own.state == leaseIdle:
		backend = own.backend
	case len(p.unleased) > 0:
		backend = p.unleased[len(p.unleased)-1]
	default:
		if backend = p.findLeased(request.IsUrgent); backend == nil {
			return nil
		}
	}
	p.removeIdle(backend)
	p.activateBackend(backend, quota)
	backend.grantLease(request)
	if request.IsUrgent && request.Tenant != internalTenant {
		p.scaler.sizer.backlogTime = backend.activatedAt
	}
	return backend
}

// findLeased returns nil if the request should wait for a new backend instead of taking another client's.
func (p *Pool) findLeased(isUrgent bool) *Backend {
	if len(p.leased) == 0 {
		return nil
	}
	cannotDial := isUrgent || p.isFull() || p.hasDialFailed
	if cannotDial || p.countSharedBackends() >= p.scaler.getBaseSize() {
		if backend := selectShared(p.leased); backend != nil {
			return backend
		}
	}
	if cannotDial || time.Since(p.leased[0].releasedAt) > affinityTimeout {
		return p.leased[0]
	}
	return nil
}

// selectShared returns the warmest of idle, so that the others stay with their clients and need only those clients' plans.
// It prefers one whose client is not between two consecutive requests. idle starts with the least recently used.
func selectShared(idle []*Backend) (selected *Backend) {
	limit := time.Now().Add(-requestGap)
	for _, backend := range idle {
		if !backend.isReserved && (selected == nil || backend.useCount > selected.useCount && backend.releasedAt.Before(limit)) {
			selected = backend
		}
	}
	return selected
}

func (p *Pool) removeIdle(backend *Backend) {
	list := &p.leased
	if backend.lease == nil {
		list = &p.unleased
	}
	if index := slices.Index(*list, backend); index >= 0 {
		*list = slices.Delete(*list, index, index+1)
	}
}

// Release returns a backend without an open transaction to its pool. The client keeps its lease.
// isRecorded means that the client has read the backend's state since its last statement.
func (b *Backend) Release(isRecorded bool) {
	p := b.pool
	b.releasedAt = time.Now()
	if b.Unnamed != nil && len(b.Unnamed.SQL) > maxIdleUnnamedSize {
		b.Unnamed = nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !b.needsHandOver {
		b.lease.recordUse(isRecorded)
		b.setPinned(false)
		b.setReserved(b.needsReservation())
	}
	p.releaseBackend(b)
}

// Relinquish is Release for a client that needs none of the backend's state any more.
func (b *Backend) Relinquish() {
	p := b.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	b.lease.setState(leaseEnded)
	b.lease, b.releasedAt = nil, time.Now()
	b.setReserved(false)
	p.releaseBackend(b)
}

func (p *Pool) releaseBackend(backend *Backend) {
	p.deactivateBackend(backend, backend.releasedAt)
	_, isOpen := p.backends[backend]
	switch {
	case !isOpen:
		p.closeBackend(backend)
	case backend.generation != p.generation || backend.isSurplus:
		p.retireBackend(backend)
	case backend.lease == nil:
		p.unleased = append(p.unleased, backend)
	default:
		backend.lease.setState(leaseIdle)
		p.leased = append(p.leased, backend)
	}
	if p.host.openCount > p.host.quota || p.host.isCheckScheduled {
		p.host.reclaimBackends()
	}
	p.serveWaiters()
}

// Discard closes a backend that the caller holds. The server rolls back its transaction.
func (b *Backend) Discard() {
	p := b.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deactivateBackend(b, time.Now())
	p.closeBackend(b)
	p.serveWaiters()
}

// retireBackend closes a backend that no client holds and no list contains, unless its client must first record its state.
func (p *Pool) retireBackend(backend *Backend) {
	if backend.lease != nil && backend.lease.getRisks() != 0 {
		p.recallLease(backend.lease)
	} else {
		p.closeBackend(backend)
	}
}

// closeBackend also ends the lease of a backend that no client holds.
func (p *Pool) closeBackend(backend *Backend) {
	if backend.quota == nil && backend.lease != nil {
		backend.lease.revoke()
		backend.lease = nil
	}
	backend.setReserved(false)
	if _, isOpen := p.backends[backend]; isOpen {
		delete(p.backends, backend)
		backendCount.Dec()
		p.closeConnection(backend)
	}
}

func (p *Pool) closeConnection(backend *Backend) {
	p.host.openCount--
	// Closing a TLS connection writes to it, which can block.
	go func() { _ = backend.Close() }()
}

// countMissingBackends counts the waiters that could use a new backend, or what minimumSize lacks.
func (p *Pool) countMissingBackends() int {
	count := 0
	for _, quota := range p.waitingQuotas {
		if p.canTakeBackend(quota) {
			count += min(len(quota.waiters), p.limits.TenantSize+p.countExempt(quota.pinnedCount)-quota.activeCount)
		}
	}
	return min(max(min(len(p.backends)+count, p.scaler.getTargetSize()), p.minimumSize), p.getSize()) - len(p.backends)
}

// startDials opens the missing backends for which the host has room.
func (p *Pool) startDials() {
	h := p.host
	if !p.isDelayed && h.openCount < h.quota {
		limit := maxDialCount
		if p.hasDialFailed {
			limit = 1
		}
		for count := min(p.countMissingBackends(), limit); p.dialCount < count && h.openCount < h.quota; p.dialCount++ {
			h.openCount++
			go p.dialBackend(p.generation)
		}
	}
	if p.waiterCount > 0 && (h.openCount >= h.quota || h.quota < p.getSize()) {
		h.scheduleCheck()
	}
}

func (p *Pool) dialBackend(generation uint64) {
	backend, err := p.openCheckedBackend()
	var roundTrip time.Duration
	if err == nil {
		if roundTrip, err = backend.measureRoundTrip(); err != nil {
			_ = backend.Close() // err is the cause.
		}
	}
	p.hasDialed.Store(true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialCount--
	p.hasDialFailed = err != nil
	if err != nil {
		p.handleDialFailure(err)
		return
	}
	backend.pool, backend.releasedAt, backend.generation = p, time.Now(), generation
	p.backends[backend] = struct{}{}
	p.scaler.sizer.delay.recordBaseline(backend.releasedAt, roundTrip)
	backendCount.Inc()
	switch {
	case p.ctx.Err() != nil:
		p.closeBackend(backend)
		p.failWaiters(ErrUnavailable)
		return
	case generation != p.generation:
		p.closeBackend(backend)
	default:
		p.unleased = append(p.unleased, backend)
	}
	p.serveWaiters()
	p.startDials()
}

func (p *Pool) handleDialFailure(err error) {
	dialFailureCount.Inc()
	p.host.openCount--
	p.minimumSize = 0
	// While some backend is open, as at the server's connection limit, waiters can still be served.
	if len(p.backends) == 0 {
		p.failWaiters(err)
	}
	if !p.isDelayed {
		p.isDelayed = true
		time.AfterFunc(redialRate.getRandomInterval(p.host.getRouterCount()), func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.isDelayed = false
			p.startDials()
		})
	}
	p.serveWaiters()
}

// closeBackends closes every backend, also those in use, and fails the waiters.
func (p *Pool) closeBackends() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for backend := range p.backends {
		p.closeBackend(backend)
	}
	for probe := range p.probes {
		p.closeProbe(probe)
	}
	p.unleased, p.leased, p.minimumSize = nil, nil, 0
	p.failWaiters(ErrUnavailable)
}

// replaceBackends makes sure that no later request gets a backend that is open now.
func (p *Pool) replaceBackends() {
	p.mutex.Lock()
	p.generation++
	p.loginNames.names.Store(nil)
	p.mutex.Unlock()
	p.closeIdle(0)
}

// closeIdle closes the backends that have been unused for timeout, and returns how many remain open.
func (p *Pool) closeIdle(timeout time.Duration) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for probe, isIdle := range p.probes {
		if isIdle && time.Since(probe.releasedAt) >= timeout {
			p.closeProbe(probe)
		}
	}
	// Warm sets minimumSize again while a tenant still moves here.
	warmCount := p.minimumSize
	p.minimumSize = 0
	for _, backend := range slices.Concat(p.unleased, p.leased) {
		age := time.Since(backend.releasedAt)
		backend.setReserved(backend.isReserved && age <= affinityTimeout)
		isExpired := timeout == 0 || age >= timeout && len(p.backends) > warmCount
		if isExpired || age >= recallAge && backend.lease != nil && backend.lease.getRisks() != 0 || !backend.IsSilent() {
			p.removeIdle(backend)
			p.retireBackend(backend)
		}
	}
	p.scaler.sizer.shrink(time.Now())
	if timeout != noIdleTimeout {
		p.scaler.closeSurplusBackends()
	}
	p.removeUnusedQuotas()
	p.serveWaiters()
	return len(p.backends) + p.dialCount
}
