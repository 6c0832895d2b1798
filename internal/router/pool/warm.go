package pool

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/wire"
)

// Workload describes what a tenant will ask of a pool after its cutover.
type Workload struct {
	BackendCount int
	// Statements are grouped by the settings under which they were prepared.
	Statements map[*Settings][]*Statement
	// Version changes whenever Statements does.
	Version uint64
}

// Warm starts to open the workload's backends, and prepares its statements on the
// idle ones, one backend at a time. warmed records the work done by earlier calls. isIdle means that this call has found nothing to do.
func (p *Pool) Warm(workload Workload, warmed map[*Backend]uint64) (isIdle bool) {
	p.catalog.Refresh()
	p.mutex.Lock()
	count := min(workload.BackendCount, p.limits.TenantSize)
	// Above the base size, the tenant shares the backends of the cell's other clients.
	p.minimumSize = max(p.minimumSize, min(count+len(p.leased), max(count, p.scaler.getBaseSize())+p.pinnedCount+p.reservedCount))
	p.scaler.sizer.growTo(count)
	p.meter.demand.recordValue(count)
	p.host.reclaimBackends()
	p.startDials()
	isIdle = p.dialCount == 0
	p.mutex.Unlock()
	for {
		backend := p.takeCold(func(backend *Backend) bool {
			// Another tenant's move or traffic has often prepared the same statements.
			if warmed[backend] != workload.Version && backend.hasPreparedAll(workload) {
				warmed[backend] = workload.Version
			}
			return warmed[backend] != workload.Version
		})
		if backend == nil {
			return isIdle
		}
		if isIdle = false; !backend.runWorkload(workload, warmed[backend] == 0) {
			return false
		}
		warmed[backend] = workload.Version
	}
}

// CountBackends returns the number of pooled connections to the primary.
func (g *Group) CountBackends() int {
	primary, err := g.GetPrimary()
	if err != nil {
		return 0
	}
	primary.mutex.Lock()
	defer primary.mutex.Unlock()
	return len(primary.backends)
}

// CountNeededBackends is CountBackends without those that only a short queue has opened.
func (g *Group) CountNeededBackends() int {
	primary, err := g.GetPrimary()
	if err != nil {
		return 0
	}
	primary.mutex.Lock()
	defer primary.mutex.Unlock()
	return min(len(primary.backends), max(primary.scaler.sizer.neededCount, primary.scaler.getBaseSize())+primary.reservedCount)
}

func (p *Pool) hasWaiters() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.waiterCount > 0
}

// takeCold takes a client's backend only if another client would.
func (p *Pool) takeCold(isCold func(*Backend) bool) *Backend {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isShared := p.isFull() || p.countSharedBackends() >= p.scaler.getBaseSize()
	for _, backend := range slices.Concat(p.unleased, p.leased) {
		if (backend.lease == nil || isShared && !backend.isReserved) && isCold(backend) {
			p.removeIdle(backend)
			p.activateBackend(backend, p.getQuota(""))
			backend.grantLease(Request{Client: &Client{Interrupt: func() {}}})
			return backend
		}
	}
	return nil
}

func (b *Backend) hasPreparedAll(workload Workload) bool {
	for _, statements := range workload.Statements {
		if slices.ContainsFunc(statements, func(statement *Statement) bool { return b.prepared[statement.Name] == nil }) {
			return false
		}
	}
	return true
}

// runWorkload gives the backend up. It returns false if it has stopped for a waiting request.
func (b *Backend) runWorkload(workload Workload, isFirstPass bool) (isFinished bool) {
	for settings, statements := range workload.Statements {
		b.needsHandOver = true
		if b.RunHandOver(settings) != nil {
			return true
		}
		var err error
		if !b.hasPassedFullCheck && isFirstPass {
			// This loads the fence's language handler and its catalog entries.
			_, err = b.Query("SELECT cellshift.is_owned(NULL)")
		}
		for index := 0; index < len(statements) && (err == nil || IsStatementError(err)); index++ {
			if b.prepared[statements[index].Name] != nil {
				continue
			}
			// Each call prepares one statement at least.
			if err = b.prepareNow(statements[index]); err == nil && b.pool.hasWaiters() {
				b.Relinquish()
				return false
			}
		}
		if err != nil && !IsStatementError(err) {
			b.Discard()
			return true
		}
	}
	b.Relinquish()
	return true
}

// IsStatementError reports whether err came from a server that keeps the connection open.
func IsStatementError(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && !wire.IsFatal(serverError)
}
