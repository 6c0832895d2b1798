package pool

import (
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

// settleTimeout bounds the wait for another client's check of a backend.
const settleTimeout = 2 * queryTimeout

// Client is a session as the pools see it. It has a lease on at most one backend, so no older state of its own can reappear.
type Client struct {
	// Interrupt is called, with a pool's mutex held, after IsRecalled or HasLostState has become true.
	Interrupt func()

	// lease belongs to the session's goroutine, and to the pool while the session is queued there.
	lease        *lease
	isRecalled   atomic.Bool
	hasLostState atomic.Bool
	// needsOwnBackend reserves each backend that the client releases. It belongs to the session's goroutine.
	needsOwnBackend bool
	// definedNames are custom settings that the client is known to have assigned at some time. It is nil before getDefinedNames.
	definedNames *SettingNames
}

type leaseState uint8

const (
	// leaseActive means that the client holds the backend.
	leaseActive leaseState = iota
	// leaseIdle means that the backend is in the pool, with the client's state.
	leaseIdle
	// leaseChecking means that another client holds the backend, and has not yet seen the result of the hand-over's check.
	leaseChecking
	// leaseRecalled means that the backend is reserved for the client, which must record its state.
	leaseRecalled
	leaseEnded
)

// lease says whose state a backend has. The mutex of the backend's pool guards it.
type lease struct {
	client  *Client
	backend *Backend
	tenant  domain.TenantKey
	state   leaseState
	// isUsed means that a statement has run since the client last recorded the backend's state.
	isUsed bool
	// risks are those of the catalog since then.
	risks cellcode.Risks
	// hasFailedCheck means that a hand-over has returned the backend to the client.
	hasFailedCheck bool
	// stateChanged is not nil while the client waits in Settle.
	stateChanged chan struct{}
	// waiter is the client's last queued request.
	waiter *Waiter
}

// IsRecalled reports that a backend is reserved for the client until it calls Settle.
func (c *Client) IsRecalled() bool { return c.isRecalled.Load() }

// HasLostState reports that a backend which can have held unrecorded state of the client is gone.
func (c *Client) HasLostState() bool { return c.hasLostState.Load() }

// isSettled reports whether the client may take a backend of the pool in which it has its lease.
func (c *Client) isSettled() bool {
	own := c.lease
	return !c.HasLostState() && (own == nil || own.state != leaseRecalled && (own.state != leaseChecking || own.risks == 0))
}

// Settle prepares the client for a request to next, or for its end if next is nil. It waits for a running check of
// the client's backend. If it returns that backend, the client holds it, and must record the state on it.
func (c *Client) Settle(next *Pool) *Backend {
	own := c.lease
	if own == nil {
		return nil
	}
	backend, p := own.backend, own.backend.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if own.state == leaseChecking && own.risks != 0 {
		own.waitForCheck()
	}
	if own.state == leaseIdle && p != next {
		p.removeIdle(backend)
		if own.getRisks() != 0 {
			p.recallLease(own)
		} else {
			backend.lease, p.unleased = nil, append(p.unleased, backend)
			backend.setReserved(false)
			own.setState(leaseEnded)
			p.serveWaiters()
		}
	}
	switch own.state {
	case leaseRecalled:
		c.isRecalled.Store(false)
		c.needsOwnBackend = c.needsOwnBackend || own.hasFailedCheck
		own.setState(leaseActive)
		return backend
	case leaseIdle:
	default:
		own.setState(leaseEnded)
		c.lease = nil
	}
	return nil
}

// waitForCheck is called with the pool's mutex held.
func (l *lease) waitForCheck() {
	mutex := l.backend.pool.mutex
	for deadline := time.Now().Add(settleTimeout); l.state == leaseChecking; {
		if time.Until(deadline) <= 0 {
			l.revoke()
			return
		}
		stateChanged := make(chan struct{})
		l.stateChanged = stateChanged
		mutex.Unlock()
		select {
		case <-stateChanged:
		case <-time.After(time.Until(deadline)):
		}
		mutex.Lock()
	}
}

func (l *lease) setState(state leaseState) {
	l.state = state
	if l.stateChanged != nil {
		close(l.stateChanged)
		l.stateChanged = nil
	}
}

// getRisks returns the kinds of state that the backend can have without the client's knowledge.
func (l *lease) getRisks() cellcode.Risks {
	if !l.isUsed {
		return 0
	}
	return l.risks | l.backend.pool.catalog.GetRisks()
}

func (l *lease) recordUse(isRecorded bool) {
	l.isUsed = !isRecorded
	if l.risks = l.getRisks(); l.isUsed && l.backend.locks.isPossible {
		l.risks |= cellcode.RiskSessionLock
	}
}

// revoke ends a lease whose backend is closed or reset without a check.
func (l *lease) revoke() {
	if l.getRisks() != 0 {
		l.client.reportLostState()
	}
	l.setState(leaseEnded)
}

func (c *Client) reportLostState() {
	c.hasLostState.Store(true)
	c.Interrupt()
}

// recallLease reserves a backend that no client holds for the client of its lease.
func (p *Pool) recallLease(own *lease) {
	recallCount.Inc()
	p.activateBackend(own.backend, p.getQuota(own.tenant))
	own.setState(leaseRecalled)
	own.client.isRecalled.Store(true)
	own.client.Interrupt()
	if own.waiter != nil {
		p.removeWaiter(own.waiter)
	}
}

// grantLease gives the requesting client a backend that has just left the idle lists.
func (b *Backend) grantLease(request Request) {
	own := request.Client.lease
	if own != nil && own == b.lease {
		own.state, own.tenant, own.waiter = leaseActive, request.Tenant, nil
		return
	}
	if own != nil {
		own.setState(leaseEnded)
	}
	if previous := b.lease; previous != nil {
		previous.state, previous.risks = leaseChecking, previous.getRisks()
	}
	b.previousLease, b.needsHandOver = b.lease, true
	b.setReserved(false)
	b.lease = &lease{client: request.Client, backend: b, tenant: request.Tenant}
	request.Client.lease = b.lease
}

// restorePreviousLease undoes grantLease.
func (b *Backend) restorePreviousLease() {
	if b.lease != nil {
		b.lease.setState(leaseEnded)
	}
	b.lease = nil
	if previous := b.previousLease; previous != nil && previous.state == leaseChecking {
		b.lease = previous
	}
	b.previousLease, b.needsHandOver = nil, false
}
