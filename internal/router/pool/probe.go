package pool

import (
	"errors"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	// minimumQuotaForProbes is the share from which the router's own queries get separate connections to a primary.
	minimumQuotaForProbes = 8
	// internalTenant is the queue of those queries in a pool. No key contains a zero byte.
	internalTenant domain.TenantKey = "\x00"
)

// errNoIdleBackend reports that an optional query would have delayed a client.
var errNoIdleBackend = errors.New("no backend is idle")

// prober runs the router's own queries on the server of a pool, whose mutex guards it.
type prober struct {
	pool *Pool
	// probes are the connections for those queries. The value is true for an idle one.
	probes map[*Backend]bool
}

// runQuery runs the router's own SQL.
func (r *prober) runQuery(sql string) (rows [][]string, err error) {
	err = r.useBackend(true, func(backend *Backend) (err error) {
		rows, err = backend.Query(sql)
		return err
	})
	return rows, err
}

// queryRow runs sql, which must return exactly one row.
func (r *prober) queryRow(sql string) ([]string, error) {
	rows, err := r.runQuery(sql)
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}

// useBackend runs work, which must leave no session state, on a probe: a connection that no client uses. If the share
// has no room for one, work borrows a pooled backend. Unless isRequired, it then leaves one of several idle, or fails with errNoIdleBackend.
func (r *prober) useBackend(isRequired bool, work func(*Backend) error) error {
	probe, err := r.acquireProbe()
	if err != nil {
		return err
	}
	if probe != nil {
		err = work(probe)
		r.releaseProbe(probe, err == nil)
		return err
	}
	backend, err := r.borrowBackend(isRequired)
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
func (r *prober) acquireProbe() (*Backend, error) {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	for probe := r.takeIdleProbe(); probe != nil; probe = r.takeIdleProbe() {
		if time.Since(probe.releasedAt) < livenessCheckAge || probe.IsSilent() {
			return probe, nil
		}
		r.closeProbe(probe)
	}
	// A client would soon need the connection if the share is small.
	if r.pool.host.openCount >= r.pool.host.quota || r.pool.host.quota < minimumQuotaForProbes && r.pool.isPrimary() && len(r.pool.backends) < r.pool.limits.Size {
		return nil, nil
	}
	r.pool.host.openCount++
	r.pool.mutex.Unlock()
	probe, err := r.pool.openOwnRoleBackend()
	r.pool.mutex.Lock()
	if err != nil {
		r.pool.host.openCount--
		return nil, err
	}
	r.probes[probe] = false
	return probe, nil
}

func (r *prober) takeIdleProbe() *Backend {
	var latest *Backend
	for probe, isIdle := range r.probes {
		if isIdle && (latest == nil || probe.releasedAt.After(latest.releasedAt)) {
			latest = probe
		}
	}
	if latest != nil {
		r.probes[latest] = false
	}
	return latest
}

func (r *prober) releaseProbe(probe *Backend, isUsable bool) {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	if _, isOpen := r.probes[probe]; !isOpen || !isUsable || r.pool.ctx.Err() != nil {
		r.closeProbe(probe)
		return
	}
	r.probes[probe], probe.releasedAt = true, time.Now()
	r.pool.host.reclaimBackends()
}

func (r *prober) closeProbe(probe *Backend) {
	if _, isOpen := r.probes[probe]; isOpen {
		delete(r.probes, probe)
		r.pool.closeConnection(probe)
	}
}

// borrowBackend returns a backend with the default settings.
func (r *prober) borrowBackend(isRequired bool) (*Backend, error) {
	timeout := time.NewTimer(queryTimeout)
	defer timeout.Stop()
	for start := time.Now(); time.Since(start) < queryTimeout; {
		if !isRequired && !r.hasSpareBackend() {
			return nil, errNoIdleBackend
		}
		backend, waiter := r.pool.Acquire(Request{Client: &Client{Interrupt: func() {}}, Tenant: internalTenant, IsUrgent: true})
		var err error
		if waiter != nil {
			select {
			case <-waiter.Done:
			case <-timeout.C:
			}
			backend, err = r.pool.FinishWait(waiter)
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
	return nil, fmt.Errorf("no connection to %s became available in %v: %w", r.pool.target.host, queryTimeout, ErrUnavailable)
}

func (r *prober) hasSpareBackend() bool {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	return len(r.pool.unleased)+len(r.pool.leased) >= min(max(len(r.pool.backends), 1), 2)
}
