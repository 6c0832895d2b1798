package pool

import (
	"errors"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	// minimumShareForProbes is the share from which the router's own queries get separate connections to a primary.
	minimumShareForProbes = 8
	// internalTenant is the queue of those queries in a pool. No key contains a zero byte.
	internalTenant domain.TenantKey = "\x00"
)

// errNoIdleBackend reports that an optional query would have delayed a client.
var errNoIdleBackend = errors.New("no backend is idle")

// runQuery runs the router's own SQL.
func (p *Pool) runQuery(sql string) (rows [][]string, err error) {
	err = p.useBackend(true, func(backend *Backend) (err error) {
		rows, err = backend.Query(sql)
		return err
	})
	return rows, err
}

// queryRow runs sql, which must return exactly one row.
func (p *Pool) queryRow(sql string) ([]string, error) {
	rows, err := p.runQuery(sql)
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}

// useBackend runs work, which must leave no session state, on a probe: a connection that no client uses. If the share
// has no room for one, work borrows a pooled backend. Unless isRequired, it then leaves one idle, or fails with errNoIdleBackend.
func (p *Pool) useBackend(isRequired bool, work func(*Backend) error) error {
	probe, err := p.acquireProbe()
	if err != nil {
		return err
	}
	if probe != nil {
		err = work(probe)
		p.releaseProbe(probe, err == nil)
		return err
	}
	backend, err := p.borrowBackend(isRequired)
	if err != nil {
		return err
	}
	if err := work(backend); err != nil {
		backend.Discard()
		return err
	}
	backend.Relinquish()
	return nil
}

// acquireProbe returns nil if the share has no room.
func (p *Pool) acquireProbe() (*Backend, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for probe := p.takeIdleProbe(); probe != nil; probe = p.takeIdleProbe() {
		if time.Since(probe.releasedAt) < livenessCheckAge || probe.IsSilent() {
			return probe, nil
		}
		p.closeProbe(probe)
	}
	// A client would soon need the connection if the share is small.
	if p.host.openCount >= p.host.share || p.host.share < minimumShareForProbes && p.isPrimary() && len(p.backends) < p.limits.Size {
		return nil, nil
	}
	p.host.openCount++
	p.mutex.Unlock()
	probe, err := openBackend(p.ctx, p.target)
	p.mutex.Lock()
	if err != nil {
		p.host.openCount--
		return nil, err
	}
	p.probes[probe] = false
	return probe, nil
}

func (p *Pool) takeIdleProbe() *Backend {
	var latest *Backend
	for probe, isIdle := range p.probes {
		if isIdle && (latest == nil || probe.releasedAt.After(latest.releasedAt)) {
			latest = probe
		}
	}
	if latest != nil {
		p.probes[latest] = false
	}
	return latest
}

func (p *Pool) releaseProbe(probe *Backend, isUsable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isOpen := p.probes[probe]; !isOpen || !isUsable || p.ctx.Err() != nil {
		p.closeProbe(probe)
		return
	}
	p.probes[probe], probe.releasedAt = true, time.Now()
	p.host.reclaimBackends()
}

func (p *Pool) closeProbe(probe *Backend) {
	if _, isOpen := p.probes[probe]; isOpen {
		delete(p.probes, probe)
		p.closeConnection(probe)
	}
}

// borrowBackend returns a backend with the default settings.
func (p *Pool) borrowBackend(isRequired bool) (*Backend, error) {
	timeout := time.NewTimer(queryTimeout)
	defer timeout.Stop()
	for start := time.Now(); time.Since(start) < queryTimeout; {
		if !isRequired && p.countIdle() < 2 {
			return nil, errNoIdleBackend
		}
		backend, waiter := p.Acquire(Request{Client: &Client{Interrupt: func() {}}, Tenant: internalTenant, IsUrgent: true})
		var err error
		if waiter != nil {
			select {
			case <-waiter.Done:
			case <-timeout.C:
			}
			backend, err = p.FinishWait(waiter)
		}
		if backend != nil {
			err = backend.RunHandOver(DefaultSettings)
		}
		if err != nil && !errors.Is(err, ErrHandOverRefused) {
			return nil, err
		}
		if err == nil && backend != nil {
			return backend, nil
		}
	}
	return nil, fmt.Errorf("no connection to %s became available in %v: %w", p.target.host, queryTimeout, ErrUnavailable)
}

func (p *Pool) countIdle() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.unleased) + len(p.leased)
}
