// Package pool owns a router's connections to cells: a pool per server and role, the
// choice of the primary, and the barriers that make reads from a standby consistent.
package pool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	maxDialCount = 16
	redialDelay  = 50 * time.Millisecond
	// livenessCheckAge is the idle time after which a backend's socket is checked before use.
	livenessCheckAge = 2 * time.Millisecond
	// settingsSearchDepth is how many idle backends are searched for one with matching settings.
	settingsSearchDepth = 16
	idleTimeout         = 5 * time.Minute
)

// ErrUnavailable reports that a server cannot serve in the requested role now.
var ErrUnavailable = errors.New("server is unavailable")

// Pool holds the backends of one role on one server.
type Pool struct {
	ctx    context.Context
	target endpoint
	limits Limits

	mutex       sync.Mutex
	backends    map[*Backend]struct{}
	idle        []*Backend // The most recently used is last.
	dialCount   int
	minimumSize int
	isDelayed   bool
	tenantUsage map[domain.TenantKey]int
	waiters     []*Waiter
}

// Limits bound a pool.
type Limits struct {
	// Size is the most backends that the pool opens.
	Size int
	// TenantSize is the most that one tenant holds at a time.
	TenantSize int
}

// Waiter is a queued request for a backend.
type Waiter struct {
	// Done is closed when the request has succeeded or failed.
	Done chan struct{}

	tenant  domain.TenantKey
	backend *Backend
	err     error
}

func (w *Waiter) signalDone() { close(w.Done) }

func newPool(ctx context.Context, target endpoint, limits Limits) *Pool {
	return &Pool{ctx: ctx, target: target, limits: limits, backends: map[*Backend]struct{}{}, tenantUsage: map[domain.TenantKey]int{}}
}

// Acquire returns an idle backend, preferably one with the settings. Otherwise it
// returns a waiter, which the caller must pass to FinishWait. task, unless nil, is woken when the waiter is done.
func (p *Pool) Acquire(tenant domain.TenantKey, settings *Settings) (*Backend, *Waiter) {
	for {
		backend, waiter := p.takeIdle(tenant, settings)
		if backend == nil || time.Since(backend.releasedAt) < livenessCheckAge || backend.IsSilent() {
			return backend, waiter
		}
		backend.Discard()
	}
}

func (p *Pool) takeIdle(tenant domain.TenantKey, settings *Settings) (*Backend, *Waiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 || p.tenantUsage[tenant] >= p.limits.TenantSize {
		waiter := &Waiter{Done: make(chan struct{}), tenant: tenant}
		p.waiters = append(p.waiters, waiter)
		p.startDials()
		return nil, waiter
	}
	last := len(p.idle) - 1
	for index := last; index >= 0 && index > last-settingsSearchDepth; index-- {
		if p.idle[index].settings == settings.script {
			return p.assignIdle(index, tenant), nil
		}
	}
	return p.assignIdle(last, tenant), nil
}

func (p *Pool) assignIdle(index int, tenant domain.TenantKey) *Backend {
	backend := p.idle[index]
	p.idle = slices.Delete(p.idle, index, index+1)
	backend.tenant = tenant
	p.tenantUsage[tenant]++
	return backend
}

// FinishWait withdraws waiter. Both results are nil if it was still queued.
func (p *Pool) FinishWait(waiter *Waiter) (*Backend, error) {
	select {
	case <-waiter.Done:
	default:
		p.mutex.Lock()
		p.waiters = slices.DeleteFunc(p.waiters, func(queued *Waiter) bool { return queued == waiter })
		p.mutex.Unlock()
	}
	return waiter.backend, waiter.err
}

// Release returns an idle backend without session state to its pool.
func (b *Backend) Release() {
	p := b.pool
	b.releasedAt = time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endUsage(b)
	if _, isOpen := p.backends[b]; isOpen {
		p.idle = append(p.idle, b)
	}
	p.serveWaiters()
}

// Discard closes a backend that the caller holds. The server rolls back its transaction.
func (b *Backend) Discard() {
	p := b.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endUsage(b)
	p.closeBackend(b)
	p.serveWaiters()
	p.startDials()
}

func (p *Pool) endUsage(backend *Backend) {
	if count := p.tenantUsage[backend.tenant]; count > 1 {
		p.tenantUsage[backend.tenant] = count - 1
	} else {
		delete(p.tenantUsage, backend.tenant)
	}
}

func (p *Pool) closeBackend(backend *Backend) {
	if _, isOpen := p.backends[backend]; isOpen {
		delete(p.backends, backend)
		backendCount.Dec()
		// Closing a TLS connection writes to it, which can block.
		go func() { _ = backend.Close() }()
	}
}

// serveWaiters gives idle backends to the oldest waiters whose tenants are below their limit.
func (p *Pool) serveWaiters() {
	for index := 0; index < len(p.waiters) && len(p.idle) > 0; {
		waiter := p.waiters[index]
		if p.tenantUsage[waiter.tenant] >= p.limits.TenantSize {
			index++
			continue
		}
		if index == 0 {
			p.waiters[0], p.waiters = nil, p.waiters[1:]
		} else {
			p.waiters = slices.Delete(p.waiters, index, index+1)
		}
		waiter.backend = p.assignIdle(len(p.idle)-1, waiter.tenant)
		waiter.signalDone()
	}
}

// startDials opens a backend for each waiter that could use one, and up to minimumSize.
func (p *Pool) startDials() {
	capacity := min(p.limits.Size-len(p.backends), maxDialCount)
	if p.isDelayed || p.dialCount >= capacity {
		return
	}
	demand := 0
	for _, waiter := range p.waiters {
		if p.tenantUsage[waiter.tenant] < p.limits.TenantSize {
			demand++
		}
	}
	for ; p.dialCount < min(capacity, max(demand, p.minimumSize-len(p.backends))); p.dialCount++ {
		go p.dialBackend()
	}
}

func (p *Pool) dialBackend() {
	backend, err := openBackend(p.ctx, p.target)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialCount--
	if err != nil {
		p.handleDialFailure(err)
		return
	}
	backend.pool, backend.releasedAt = p, time.Now()
	p.backends[backend] = struct{}{}
	backendCount.Inc()
	if p.ctx.Err() != nil {
		p.closeBackend(backend)
		p.failWaiters(ErrUnavailable)
		return
	}
	p.idle = append(p.idle, backend)
	p.serveWaiters()
	p.startDials()
}

func (p *Pool) handleDialFailure(err error) {
	dialFailureCount.Inc()
	p.minimumSize = 0
	// While some backend is open, as at the server's connection limit, waiters can still be served.
	if len(p.backends) == 0 {
		p.failWaiters(err)
	}
	if !p.isDelayed {
		p.isDelayed = true
		time.AfterFunc(redialDelay, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.isDelayed = false
			p.startDials()
		})
	}
}

func (p *Pool) failWaiters(err error) {
	for _, waiter := range p.waiters {
		waiter.err = err
		waiter.signalDone()
	}
	p.waiters = nil
}

// closeBackends closes every backend, also those in use, and fails the waiters.
func (p *Pool) closeBackends() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for backend := range p.backends {
		p.closeBackend(backend)
	}
	p.idle, p.minimumSize = nil, 0
	p.failWaiters(ErrUnavailable)
}

// closeIdle closes the backends that have been unused for timeout, and returns how many remain open.
func (p *Pool) closeIdle(timeout time.Duration) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minimumSize = 0
	p.idle = slices.DeleteFunc(p.idle, func(backend *Backend) bool {
		isExpired := time.Since(backend.releasedAt) >= timeout || !backend.IsSilent()
		if isExpired {
			p.closeBackend(backend)
		}
		return isExpired
	})
	return len(p.backends) + p.dialCount
}
