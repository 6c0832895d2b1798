package fleet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	publishInterval = time.Second
	// The fast loop notices a failover within checkInterval, or checkTimeout if the old primary hangs.
	checkInterval    = 200 * time.Millisecond
	checkTimeout     = 1500 * time.Millisecond
	reconnectDelay   = 100 * time.Millisecond
	reconcileTimeout = 10 * time.Second
	// The intervals of periodic work. Each grows, up to sixfold, to dutyFactor times the work's duration.
	reconcileInterval   = 5 * time.Second
	maintenanceInterval = 500 * time.Millisecond
	connectionsInterval = time.Second
	statisticsInterval  = 2 * time.Second
	idRangesInterval    = 10 * time.Second
	roleInterval        = 10 * time.Second
	dutyFactor          = 40
	maintenanceTimeout  = 5 * time.Minute

	connectStep = "connect"
)

// monitor holds two sessions on one cell: a fast loop for what a tenant or the source's disk
// waits for, and a slow loop for everything that can block on an application's locks.
// The target of a move has a third one, for its replication slot.
type monitor struct {
	fleet  *Fleet
	name   string
	dsn    domain.DSN
	cancel context.CancelFunc

	mutex    sync.Mutex
	status   *authorityv1.CellStatus
	failures map[string]string
	// roleRepairs receives a value after an error that repairRole can resolve.
	roleRepairs chan struct{}
	indexSwaps  chan struct{}
	evictions   evictionSchedule
}

// RunMonitors monitors every ready cell and publishes their status, until ctx ends. The coordinator runs it.
func (f *Fleet) RunMonitors(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	monitors := map[string]*monitor{}
	for {
		changed, connectionChanged := f.store.Cells.Changed.GetChannel(), f.connectionChanged.GetChannel()
		cells := f.Cells.listDSNs()
		for name, m := range monitors {
			if cells[domain.CellName(name)] != m.dsn {
				m.cancel()
				delete(monitors, name)
			}
		}
		fleetStatus := &authorityv1.FleetStatus{Cells: map[string]*authorityv1.CellStatus{}}
		for name, dsn := range cells {
			if monitors[string(name)] == nil {
				monitors[string(name)] = f.startMonitor(ctx, string(name), dsn, &workers)
			}
			fleetStatus.Cells[string(name)] = monitors[string(name)].getStatus()
		}
		if !proto.Equal(fleetStatus, f.store.FleetStatus.Get()) {
			if err := f.store.FleetStatus.Put(ctx, fleetStatus); err != nil && ctx.Err() == nil {
				slog.Warn("the cells' status was not published; the next pass repeats it", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-connectionChanged:
		case <-time.After(publishInterval):
		}
	}
}

func (f *Fleet) startMonitor(ctx context.Context, name string, dsn domain.DSN, workers *sync.WaitGroup) *monitor {
	m := &monitor{fleet: f, name: name, dsn: dsn, status: &authorityv1.CellStatus{Reachable: true, IsDisconnected: true}, failures: map[string]string{}}
	m.roleRepairs, m.indexSwaps = make(chan struct{}), make(chan struct{})
	m.status.PrimaryHosts = f.store.FleetStatus.Get().GetCells()[name].GetPrimaryHosts()
	ctx, m.cancel = context.WithCancel(ctx)
	workers.Go(func() { m.runRoleLoop(ctx) })
	workers.Go(func() { m.keepSession(ctx, m.runFastLoop) })
	workers.Go(func() { m.keepSession(ctx, m.runSlowLoop) })
	workers.Go(func() { m.runTargetSlotLoop(ctx) })
	workers.Go(func() { m.runGlobalLoop(ctx) })
	workers.Go(func() { m.runIndexSwapLoop(ctx) })
	return m
}

// keepSession runs loop again on a new session each time that it loses one.
func (m *monitor) keepSession(ctx context.Context, loop func(context.Context, session)) {
	for ; ctx.Err() == nil; authority.Sleep(ctx, reconnectDelay) {
		s, err := m.waitForSession(ctx, func(err error) {
			m.updateStatus(func(status *authorityv1.CellStatus) { status.Reachable = err == nil })
			m.reportStep(ctx, connectStep, err)
		})
		if err == nil {
			loop(ctx, s)
			pg.Close(s.Conn)
		}
	}
}

func (m *monitor) runRoleLoop(ctx context.Context) {
	for ; ctx.Err() == nil; authority.Sleep(ctx, reconcileInterval) {
		select {
		case <-ctx.Done():
		case <-time.After(6 * roleInterval): // No step has needed a repair for its longest interval.
			m.reportStep(ctx, "role", nil)
		case <-m.roleRepairs:
			m.runStep(ctx, "role", maintenanceTimeout, func(ctx context.Context) error { return m.fleet.Cells.repairRole(ctx, m.name) })
		}
	}
}

// setDisconnected publishes at once whether the fast loop has a session, since another controller may have to take over.
func (m *monitor) setDisconnected(isDisconnected bool) {
	m.updateStatus(func(status *authorityv1.CellStatus) { status.IsDisconnected = isDisconnected })
	m.fleet.connectionChanged.Notify()
}

func (m *monitor) runFastLoop(ctx context.Context, s session) {
	m.setDisconnected(false)
	defer m.setDisconnected(true)
	slot := &slotGuard{fleet: m.fleet, neededTime: time.Now()}
	// A failover ends the session, so each session starts with a reconciliation.
	var reconciliation, sampling, routeCheck schedule
	lacksRoutes := false
	checkRoutes := func() {
		defer routeCheck.postponeStep(time.Now(), checkInterval)
		lacksRoutes = !m.runStep(ctx, "routes", reconcileTimeout, func(ctx context.Context) error {
			return cmp.Or(m.fleet.Reconciler.checkCopiesRouted(ctx, s), m.fleet.Registrar.checkClaimsConfirmed(m.name))
		})
	}
	areIDRangesChecked := false
	for !s.IsClosed() {
		if !areIDRangesChecked && reconciliation.isDue() {
			areIDRangesChecked = m.runStep(ctx, "restored shares", reconcileTimeout, func(ctx context.Context) error { return m.fleet.Reconciler.replaceRestoredIDRanges(ctx, s) })
		}
		if sampling.isDue() || m.fleet.Quotas.NeedsSample(domain.CellName(m.name)) {
			m.runStep(ctx, "connections", checkTimeout, func(ctx context.Context) error {
				defer sampling.postponeStep(time.Now(), connectionsInterval)
				return m.sampleConnections(ctx, s)
			})
			m.runStep(ctx, "lock waits", checkTimeout, func(ctx context.Context) error { return m.sampleLockWaits(ctx, s) })
		}
		// Without the ping, a partition could go unnoticed for reconcileTimeout.
		if reconciliation.isDue() && m.fleet.store.IsAvailable() && !failpoint.IsEnabled("controller/postpone-reconciliation") && m.runStep(ctx, "ping", checkTimeout, s.Ping) {
			var isSettled bool
			m.runStep(ctx, "reconcile", reconcileTimeout, func(ctx context.Context) (err error) {
				defer reconciliation.postponeStep(time.Now(), reconcileInterval)
				isSettled, err = m.fleet.Reconciler.reconcileCell(ctx, s)
				return err
			})
			m.runStep(ctx, "confirm", reconcileTimeout, func(ctx context.Context) error { return m.fleet.Registrar.confirmServer(ctx, s) })
			checkRoutes()
			if !isSettled {
				reconciliation = schedule{}
			}
		} else if lacksRoutes && routeCheck.isDue() && m.fleet.store.IsAvailable() {
			checkRoutes() // The next reconciliation can be 30 s away, and `cell list` would show the error until then.
		}
		m.runStep(ctx, "slot", checkTimeout, func(ctx context.Context) error {
			retainedBytes, err := slot.enforceBudget(ctx, s)
			m.updateStatus(func(status *authorityv1.CellStatus) { status.RetainedWalBytes = retainedBytes })
			return err
		})
		if s.IsClosed() || !authority.Sleep(ctx, checkInterval) {
			return
		}
	}
}

// registerTenants claims the keys of new root rows, and gives the cell a fence row for each of claims.
func (m *monitor) registerTenants(ctx context.Context, s session, claims []domain.TenantKey) error {
	schema, installError := m.fleet.Installer.ensureInstalled(ctx, s)
	if installError != nil {
		// A tenancy file that a migration has outdated must not stop sign-ups.
		schema = m.fleet.Installer.getInstallation(m.name).schema
		if schema == nil || s.IsClosed() || errors.Is(installError, errRoleChanged) {
			return installError
		}
	}
	if len(claims) > rowsPerRegistration {
		if err := m.fleet.bulkSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.fleet.bulkSlots.Release(1)
	}
	if err := m.fleet.Registrar.claimRootRows(ctx, s, schema); err != nil {
		return errors.Join(installError, err)
	}
	return errors.Join(installError, m.fleet.Registrar.insertFenceRows(ctx, s, claims))
}

// runStep reports whether work has succeeded.
func (m *monitor) runStep(ctx context.Context, step string, timeout time.Duration, work func(context.Context) error) bool {
	stepContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	err := work(stepContext)
	recordStep(step, time.Since(start), err)
	m.reportStep(ctx, step, err)
	return err == nil
}

// reportStep logs a step's failure once, and keeps it for the cell's status until the step succeeds.
func (m *monitor) reportStep(ctx context.Context, step string, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil || ctx.Err() != nil || errors.Is(err, errRoleChanged) {
		delete(m.failures, step)
		return
	}
	if needsRoleRepair(m.fleet.store.Cells.Get(m.name), err) {
		select {
		case m.roleRepairs <- struct{}{}:
		default: // The step fails again if the repair in progress does not resolve it.
		}
	}
	if m.failures[step] == "" {
		slog.Warn("cell maintenance failed", "cell", m.name, "step", step, "error", err)
	}
	m.failures[step] = err.Error()
}

func (m *monitor) updateStatus(change func(*authorityv1.CellStatus)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change(m.status)
}

func (m *monitor) getStatus() *authorityv1.CellStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := proto.CloneOf(m.status)
	status.Error = describeFailures(m.failures)
	return status
}

// describeFailures names every step that has failed. Without a connection, the other failures are outdated or follow from that.
func describeFailures(failures map[string]string) string {
	if failure := failures[connectStep]; failure != "" {
		return failure
	}
	var descriptions []string
	for _, step := range slices.Sorted(maps.Keys(failures)) {
		descriptions = append(descriptions, step+": "+failures[step])
	}
	return strings.Join(descriptions, "; ")
}

// schedule is the next time of a periodic step. Its zero value is due.
type schedule struct{ next time.Time }

func (s *schedule) isDue() bool {
	return !time.Now().Before(s.next)
}

// postponeStep keeps an expensive step from using more than a small fraction of a core of the cell.
func (s *schedule) postponeStep(start time.Time, interval time.Duration) {
	s.next = time.Now().Add(min(max(interval, dutyFactor*time.Since(start)), 6*interval))
}
