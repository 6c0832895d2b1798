package pool

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/util/backoff"
)

const (
	// waitCheckInterval is how long a request waits for a full host before the router asks for a larger share.
	waitCheckInterval = 10 * time.Millisecond
	// maxWaitCheckInterval is reached while requests wait at every check, by when the coordinator knows the demand.
	maxWaitCheckInterval = 160 * time.Millisecond
	// roleSwitchDelay is how long a request waits before a backend that another role uses is closed for it.
	roleSwitchDelay = 30 * time.Millisecond
	// roleTimeSlice is how much longer than another role's requests it waits if both have too few backends.
	roleTimeSlice = 100 * time.Millisecond
)

// host keeps the connections of all roles to one server of a cell within the router's share.
type host struct {
	createTime time.Time
	// requestQuota makes the router report its demand. It does not block.
	requestQuota   func()
	getRouterCount func() int
	role           sharedRole

	// mutex also guards the pools.
	mutex sync.Mutex
	pools []*Pool
	quota int
	// openCount counts the pools' backends, probes and dials. It exceeds share only until enough backends are released.
	openCount        int
	isCheckScheduled bool
	// failedCheckCount counts the consecutive checks that have found a request waiting.
	failedCheckCount int
}

func (h *host) addPool(p *Pool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pools = append(h.pools, p)
}

func (h *host) removePool(p *Pool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pools = slices.DeleteFunc(h.pools, func(other *Pool) bool { return other == p })
}

func (h *host) setQuota(quota int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.quota = quota
	h.servePools()
}

// servePools offers free connections to the smallest pool first.
func (h *host) servePools() {
	h.reclaimBackends()
	for _, p := range slices.SortedFunc(slices.Values(h.pools), func(a, b *Pool) int { return cmp.Compare(len(a.backends), len(b.backends)) }) {
		p.serveWaiters()
	}
}

// scheduleCheck is called while the share makes a request wait.
func (h *host) scheduleCheck() {
	if h.isCheckScheduled {
		return
	}
	h.isCheckScheduled = true
	if h.quota == 0 {
		h.requestQuota()
	}
	time.AfterFunc(backoff.GetDelay(waitCheckInterval, maxWaitCheckInterval, h.failedCheckCount), func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if slices.ContainsFunc(h.pools, func(p *Pool) bool { return p.getLongestWait(false) >= waitCheckInterval }) {
			h.failedCheckCount++
			h.requestQuota()
		} else {
			h.failedCheckCount = 0
		}
		h.isCheckScheduled = false
		h.servePools()
	})
}

// reclaimBackends closes idle connections that exceed the share, or that another pool needs more.
func (h *host) reclaimBackends() {
	for h.openCount > h.quota {
		if !h.closeOneIdle(func(*Pool) bool { return true }) {
			return
		}
	}
	for _, recipient := range h.pools {
		if h.openCount == h.quota && recipient.needsBackend() && h.closeOneIdle(func(donor *Pool) bool { return donor.yieldsTo(recipient) }) {
			recipient.startDials()
		}
	}
}

// closeOneIdle closes a probe, or else a backend of a pool for which isDonor holds. It also returns
// false if the backend's client must first record its state, after which its release repeats the call.
func (h *host) closeOneIdle(isDonor func(*Pool) bool) bool {
	var selected *Backend
	for _, p := range h.pools {
		if probe := p.takeIdleProbe(); probe != nil {
			p.closeProbe(probe)
			return true
		}
		// Each list starts with its least recently used backend.
		for _, idle := range [][]*Backend{p.unleased, p.leased} {
			if len(idle) > 0 && (selected == nil || idle[0].releasedAt.Before(selected.releasedAt)) && isDonor(p) {
				selected = idle[0]
			}
		}
	}
	if selected == nil {
		return false
	}
	previousCount := h.openCount
	selected.pool.removeIdle(selected)
	selected.pool.retireBackend(selected)
	return h.openCount < previousCount
}

// needsBackend reports whether the pool would open its next connection if the host had room.
func (p *Pool) needsBackend() bool {
	return p.dialCount == 0 && !p.isDelayed && p.countMissingBackends() > 0
}

// yieldsTo reports whether an idle backend of the pool should be closed for recipient.
func (p *Pool) yieldsTo(recipient *Pool) bool {
	if p == recipient {
		return false
	}
	if len(p.backends) > p.meter.demand.getValue() {
		return true
	}
	wait, ownWait := recipient.getLongestWait(true), p.getLongestWait(true)
	return wait >= roleSwitchDelay && (ownWait == 0 || len(p.backends) > len(recipient.backends)+1 || wait-ownWait >= roleTimeSlice)
}
