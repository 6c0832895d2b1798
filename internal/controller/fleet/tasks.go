package fleet

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/tenancy"
)

var (
	stepSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cellshift_controller_task_seconds_total", Help: "Time that this controller has spent on a periodic task of the cells.",
	}, []string{"task"})
	stepFailures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cellshift_controller_task_failures_total", Help: "Failures of a periodic task of the cells on this controller.",
	}, []string{"task"})
)

func recordStep(name string, duration time.Duration, err error) {
	stepSeconds.WithLabelValues(name).Add(duration.Seconds())
	if failures := stepFailures.WithLabelValues(name); err != nil {
		failures.Inc()
	}
}

// task is a periodic step of the slow loop. Its name appears in the cell's status while it fails, and in the metrics.
type task struct {
	name string
	// interval is zero for a task of every pass. It grows with the task's duration, unless isIntervalFixed.
	interval, timeout time.Duration
	isIntervalFixed   bool
	// A task is skipped until the cell's schema is known, or while the authority has no quorum, if it needs that.
	needsSchema, needsAuthority bool
	// isNeeded, if not nil, says whether there is any work. isUrgent, if not nil, ends the interval early.
	isNeeded, isUrgent func(*slowLoop) bool
	run                func(*slowLoop, context.Context) error
}

// slowTasks run in this order.
var slowTasks = []task{
	{name: "replication role", interval: roleInterval, isIntervalFixed: true, timeout: reconcileTimeout, run: (*slowLoop).checkReplicationRole},
	// A failover ends the session, so the hosts are read again only while a replaced primary has not returned as a standby.
	{name: "hosts", interval: reconcileInterval, timeout: reconcileTimeout, isNeeded: func(l *slowLoop) bool { return l.primaryHostCount != 1 }, run: (*slowLoop).sampleHosts},
	{name: "statistics", interval: statisticsInterval, timeout: reconcileTimeout, run: (*slowLoop).sampleActivity},
	{name: "unguarded writes", timeout: reconcileTimeout, needsSchema: true, run: (*slowLoop).sampleUnguardedWrites},
	{name: "known cells", timeout: reconcileTimeout, needsSchema: true, run: (*slowLoop).recordKnownCells},
	{name: "register", interval: maintenanceInterval, timeout: maintenanceTimeout, needsAuthority: true, isUrgent: (*slowLoop).hasNewClaims, run: (*slowLoop).registerClaims},
	{name: "shared rows", interval: unknownRowsInterval, timeout: assignmentRebuildTimeout, needsSchema: true, needsAuthority: true, run: (*slowLoop).findUnknownRows},
	{name: "migration", interval: maintenanceInterval, timeout: reconcileTimeout, needsAuthority: true, run: (*slowLoop).closeEndedMigration},
	{name: "sequence reserves", interval: maintenanceInterval, timeout: reconcileTimeout, isNeeded: func(l *slowLoop) bool { return !l.needsIDRanges }, run: (*slowLoop).sampleReserves},
	{
		name: "sequences", interval: idRangesInterval, timeout: time.Minute, needsSchema: true, needsAuthority: true,
		isUrgent: func(l *slowLoop) bool { return l.needsIDRanges }, run: (*slowLoop).assignIDRanges,
	},
	{name: "sign-ups", timeout: reconcileTimeout, needsSchema: true, isNeeded: func(l *slowLoop) bool { return l.needsSignUps }, run: (*slowLoop).reconcileSignUps},
	{name: "filter", interval: reconcileInterval, timeout: maintenanceTimeout, needsSchema: true, run: (*slowLoop).maintainFilter},
	// The catalog's digest does not cover changes of roles, views and functions, so this also runs without a new installation.
	{
		name: "guarded roles", interval: roleInterval, timeout: reconcileTimeout, needsSchema: true, needsAuthority: true,
		isUrgent: func(l *slowLoop) bool { return l.schema != l.guardedSchema }, run: (*slowLoop).guardRoles,
	},
	{name: "superuser", interval: roleInterval, timeout: maintenanceTimeout, needsAuthority: true, run: (*slowLoop).switchToCellRole},
}

// slowLoop is the state of slowTasks in one session.
type slowLoop struct {
	monitor *monitor
	fleet   *Fleet
	session session
	// schema is that of the cell's installation before the current task, or nil.
	schema, guardedSchema *tenancy.Schema

	activity     activityMeter
	demand       idrange.DemandMeter
	releasedKeys fence.ReleasedKeyPruner
	// A promoted standby can lack fence rows, so each session registers every tenant again.
	registeredCount, primaryHostCount          int
	recordedCells                              []domain.CellName
	isRoleChecked, needsIDRanges, needsSignUps bool
}

func (m *monitor) runSlowLoop(ctx context.Context, s session) {
	loop := &slowLoop{monitor: m, fleet: m.fleet, session: s, releasedKeys: fence.ReleasedKeyPruner{Conn: s.Conn}, needsIDRanges: true}
	schedules := make([]schedule, len(slowTasks))
	for !s.IsClosed() {
		claimed := m.fleet.Tenants.claimed.GetChannel()
		for index, current := range slowTasks {
			loop.runIfDue(ctx, current, &schedules[index])
		}
		// The sleep merges a burst of claims into one pass.
		if !authority.Wait(ctx, claimed, maintenanceInterval) || !authority.Sleep(ctx, 5*time.Millisecond) {
			return
		}
	}
}

func (l *slowLoop) runIfDue(ctx context.Context, current task, next *schedule) {
	l.schema = l.fleet.Installer.getInstallation(l.session.name).schema
	switch {
	case current.needsSchema && l.schema == nil, current.needsAuthority && !l.fleet.store.IsAvailable(), current.isNeeded != nil && !current.isNeeded(l):
	case next.isDue() || current.isUrgent != nil && current.isUrgent(l):
		start := time.Now()
		l.monitor.runStep(ctx, current.name, current.timeout, func(ctx context.Context) error { return current.run(l, ctx) })
		if current.isIntervalFixed {
			start = time.Now()
		}
		next.postponeStep(start, current.interval)
	}
}

func (l *slowLoop) checkReplicationRole(ctx context.Context) error {
	isComplete, err := l.monitor.checkReplicationRole(ctx, l.session, !l.isRoleChecked)
	l.isRoleChecked = l.isRoleChecked || isComplete
	return err
}

func (l *slowLoop) sampleHosts(ctx context.Context) (err error) {
	l.primaryHostCount, err = l.monitor.samplePrimaryHosts(ctx)
	return err
}

func (l *slowLoop) sampleActivity(ctx context.Context) error {
	return l.activity.sampleActivity(ctx, l.session, l.monitor.updateStatus)
}

func (l *slowLoop) sampleUnguardedWrites(ctx context.Context) error {
	return l.monitor.sampleUnguardedWrites(ctx, l.session)
}

func (l *slowLoop) recordKnownCells(ctx context.Context) error {
	names := l.fleet.Cells.listReadyCellNames()
	if slices.Equal(names, l.recordedCells) {
		return nil
	}
	err := fence.AddKnownCells(ctx, l.session.Conn, names)
	if err == nil {
		l.recordedCells = names
	}
	return err
}

func (l *slowLoop) hasNewClaims() bool { return len(l.fleet.Tenants.listClaims()) > l.registeredCount }

func (l *slowLoop) registerClaims(ctx context.Context) error {
	claims := l.fleet.Tenants.listClaims()
	err := l.monitor.registerTenants(ctx, l.session, claims[l.registeredCount:])
	if err == nil {
		l.registeredCount = len(claims)
	}
	return err
}

func (l *slowLoop) findUnknownRows(ctx context.Context) error {
	return l.fleet.Reconciler.findUnknownRows(ctx, l.session, l.schema)
}

func (l *slowLoop) closeEndedMigration(ctx context.Context) error {
	return l.fleet.Admin.closeEndedMigration(ctx, l.session)
}

func (l *slowLoop) sampleReserves(ctx context.Context) error {
	isLow, err := idrange.HasLowReserve(ctx, l.session.Conn)
	hasDemand, demandErr := l.demand.RecordDemand(ctx, l.session.Conn)
	l.needsIDRanges = isLow || hasDemand
	return cmp.Or(err, demandErr)
}

func (l *slowLoop) assignIDRanges(ctx context.Context) error {
	l.needsIDRanges, l.needsSignUps = false, true
	return l.fleet.Reconciler.assignIDRanges(ctx, l.session.name, l.schema)
}

func (l *slowLoop) reconcileSignUps(ctx context.Context) error {
	l.needsSignUps = false
	return l.fleet.Registrar.reconcileSignUps(ctx, l.session, l.schema)
}

func (l *slowLoop) maintainFilter(ctx context.Context) error {
	conn := l.session.Conn
	return errors.Join(fence.ClearPredicates(ctx, conn), fence.RefreshKeyZones(ctx, conn), l.releasedKeys.PruneKeys(ctx), l.monitor.requestIndexSwaps(ctx, l.session))
}

func (l *slowLoop) guardRoles(ctx context.Context) error {
	l.guardedSchema = l.schema
	if err := l.fleet.Installer.guardRoles(ctx, l.session, false); err != nil {
		return err
	}
	return checkRolesOfOldCopies(ctx, l.session, l.schema)
}

func (l *slowLoop) switchToCellRole(ctx context.Context) error {
	if !l.session.needsRole() {
		return nil
	}
	return lockInstallation(ctx, l.session, func() error { return l.fleet.Cells.switchToCellRole(ctx, l.session) })
}
