package router

import (
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
)

const activationPollInterval = 500 * time.Microsecond

type activationKey struct {
	tenant domain.TenantKey
	group  *pool.Group
}

// activationProbes polls a tenant's next owner until the tenant is active there, once for all waiting sessions.
// If each retried by itself, their refusals would take the processors from the cutover's last steps.
type activationProbes struct {
	mutex   sync.Mutex
	running map[activationKey]chan struct{}
}

// probeActivation returns a channel that is closed when the cell accepts tenant, or else after maxBackoff.
func (s *session) probeActivation(tenant domain.TenantKey, name domain.CellName) <-chan struct{} {
	address, probes := s.router.routes.GetCell(name), &s.router.activationProbes
	if address == nil {
		return nil
	}
	key := activationKey{tenant, s.router.pools.GetGroup(address, s.user)}
	probes.mutex.Lock()
	defer probes.mutex.Unlock()
	if probes.running == nil {
		probes.running = map[activationKey]chan struct{}{}
	}
	if probes.running[key] == nil {
		probes.running[key] = make(chan struct{})
		go s.router.runActivationProbe(key)
	}
	return probes.running[key]
}

func (r *Router) runActivationProbe(key activationKey) {
	isOwned := key.isOwned()
	for start := time.Now(); !isOwned && time.Since(start) < maxBackoff && pg.Sleep(r.ctx, activationPollInterval) == nil; {
		isOwned = key.isOwned()
	}
	probes := &r.activationProbes
	probes.mutex.Lock()
	defer probes.mutex.Unlock()
	close(probes.running[key])
	delete(probes.running, key)
}

// isOwned is also true if the cell cannot answer, so that the sessions find the cause themselves.
func (key activationKey) isOwned() bool {
	rows, err := key.group.QueryPrimary("SELECT cellshift.is_owned(" + pool.EncodeText(string(key.tenant)) + ")")
	return err != nil || rows[0][0] == "t"
}
