package controller

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

func newGaugeDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("cellshift_controller_"+name, help, labels, nil)
}

// Every controller reports the same state of the fleet, so queries take the maximum over instances.
var (
	readyGauge            = newGaugeDescription("ready", "1 if this controller has a quorum.")
	coordinatorGauge      = newGaugeDescription("coordinator", "1 if this controller schedules moves and monitors the cells.")
	watchersGauge         = newGaugeDescription("route_watchers", "Route streams that this controller serves.")
	moversGauge           = newGaugeDescription("movers", "Movers whose lease is current.")
	reverseJobsGauge      = newGaugeDescription("reverse_jobs", "Running reverse replication jobs.")
	cutoversGauge         = newGaugeDescription("cutovers_in_progress", "Attempts that are not completed.")
	duplicatesGauge       = newGaugeDescription("duplicate_tenants", "Tenant keys that exist on two cells.")
	webhookGauge          = newGaugeDescription("webhook_backlog", "Changes of phase that the webhook has not received.")
	tenantsGauge          = newGaugeDescription("cell_tenants", "Tenants that a cell owns.", "cell")
	reachableGauge        = newGaugeDescription("cell_reachable", "1 if the coordinator is connected to a cell's primary.", "cell")
	cellErrorGauge        = newGaugeDescription("cell_error", "1 if a cell's maintenance or reconciliation fails.", "cell")
	retainedGauge         = newGaugeDescription("cell_retained_wal_bytes", "WAL that a cell's replication slot retains.", "cell")
	globalLagGauge        = newGaugeDescription("cell_global_lag_seconds", "Age of a cell's replica of the global tables.", "cell")
	globalLogGauge        = newGaugeDescription("cell_global_log_entries", "Entries in the home's log of changed global rows.", "cell")
	connectionsGauge      = newGaugeDescription("cell_connections", "Connections to a cell's primary, by their holder.", "cell", "holder")
	connectionLimitGauge  = newGaugeDescription("cell_connection_limit", "Connections that a cell's primary accepts from ordinary roles.", "cell")
	connectionBudgetGauge = newGaugeDescription("cell_connection_budget", "Connections of a cell that the routers divide.", "cell")
	connectionDemandGauge = newGaugeDescription("cell_connection_demand", "The sum of the routers' demands for a cell's connections.", "cell")
	budgetGauge           = newGaugeDescription("wal_budget_bytes", "The fleet's WAL budget per cell.")
)

type metrics struct {
	controller      *controller
	recoveries      *prometheus.CounterVec
	attempts        *prometheus.CounterVec
	pauses          prometheus.Histogram
	webhookFailures prometheus.Counter
	moves           *prometheus.GaugeVec
	copyAudits      *prometheus.GaugeVec
}

func registerMetrics(c *controller) *metrics {
	m := &metrics{
		controller: c,
		recoveries: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "cellshift_controller_cutover_recoveries_total", Help: "Attempts that this controller finished in place of a mover.",
		}, []string{"committed"}),
		attempts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "cellshift_controller_cutover_attempts_total", Help: "Completed attempts.",
		}, []string{"committed"}),
		pauses: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "cellshift_controller_cutover_pause_seconds", Help: "Write pause of each attempt that a mover completed.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
		}),
		webhookFailures: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "cellshift_controller_webhook_failures_total", Help: "Failed calls of the webhook.",
		}),
		moves: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "cellshift_controller_moves", Help: "Tenants by the phase of their latest move.",
		}, []string{"phase"}),
		copyAudits: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "cellshift_controller_copy_audits", Help: "Old copies that are not purged, by the state of their audit.",
		}, []string{"state"}),
	}
	for state := cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING; state <= cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_WAIVED; state++ {
		m.getCopyAuditGauge(state)
	}
	for phase := cellshiftv1.Phase_PHASE_QUEUED; phase <= cellshiftv1.Phase_PHASE_FAILED; phase++ {
		m.moves.WithLabelValues(authority.GetPhaseName(phase))
	}
	for _, isCommitted := range []string{"false", "true"} {
		m.recoveries.WithLabelValues(isCommitted)
		m.attempts.WithLabelValues(isCommitted)
	}
	c.store.Tenants.Observe(m.observeTenants)
	// Tests run several controllers in one process, and only the first has metrics.
	_ = prometheus.Register(m)
	return m
}

func (m *metrics) unregisterCollectors() {
	prometheus.Unregister(m)
}

func (m *metrics) countRecovery(isCommitted bool) {
	m.recoveries.WithLabelValues(strconv.FormatBool(isCommitted)).Inc()
}

func (m *metrics) observeTenants(changes []authority.Change[*authorityv1.Tenant]) {
	for _, change := range changes {
		previous, current := change.Previous.Value, change.Current.Value
		if move := previous.GetMove(); move != nil {
			m.moves.WithLabelValues(authority.GetPhaseName(move.GetPhase())).Dec()
		}
		if move := current.GetMove(); move != nil {
			m.moves.WithLabelValues(authority.GetPhaseName(move.GetPhase())).Inc()
		}
		m.countCopyAudits(previous, -1)
		m.countCopyAudits(current, 1)
		if attempts := current.GetMove().GetAttempts(); previous.GetCutover() != nil && current.GetCutover() == nil && len(attempts) > 0 {
			last := attempts[len(attempts)-1]
			m.attempts.WithLabelValues(strconv.FormatBool(last.GetCommitted())).Inc()
			if last.Timeline != nil {
				m.pauses.Observe(last.GetTimeline().GetPauseMs() / 1000)
			}
		}
	}
}

func (m *metrics) countCopyAudits(tenant *authorityv1.Tenant, delta float64) {
	for _, audit := range tenant.GetCopyAudits() {
		if slices.Contains(tenant.GetRetainedCells(), audit.GetCell()) {
			m.getCopyAuditGauge(audit.GetState()).Add(delta)
		}
	}
}

func (m *metrics) getCopyAuditGauge(state cellshiftv1.CopyAuditState) prometheus.Gauge {
	return m.copyAudits.WithLabelValues(strings.ToLower(strings.TrimPrefix(state.String(), "COPY_AUDIT_STATE_")))
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, collector := range m.listCollectors() {
		collector.Describe(descriptions)
	}
	for _, description := range []*prometheus.Desc{
		readyGauge, coordinatorGauge, watchersGauge, moversGauge, reverseJobsGauge, cutoversGauge, duplicatesGauge,
		webhookGauge, tenantsGauge, reachableGauge, cellErrorGauge, retainedGauge, budgetGauge, globalLagGauge, globalLogGauge,
		connectionsGauge, connectionLimitGauge, connectionBudgetGauge, connectionDemandGauge,
	} {
		descriptions <- description
	}
}

func (m *metrics) listCollectors() []prometheus.Collector {
	return []prometheus.Collector{m.recoveries, m.attempts, m.pauses, m.webhookFailures, m.moves, m.copyAudits}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	for _, collector := range m.listCollectors() {
		collector.Collect(output)
	}
	c := m.controller
	report := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	var moverCount, reverseCount, cutoverCount float64
	for _, mover := range c.scheduler.ListMovers() {
		moverCount += convertFlag(mover.GetAlive())
	}
	for _, tenant := range c.fleet.Tenants.ListTenantsWithJob() {
		reverseCount += convertFlag(tenant.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE)
		cutoverCount += convertFlag(tenant.GetCutover() != nil)
	}
	report(readyGauge, convertFlag(c.store.IsAvailable()))
	report(coordinatorGauge, convertFlag(c.isCoordinator.Load()))
	report(watchersGauge, float64(c.hub.CountSubscribers()))
	report(moversGauge, moverCount)
	report(reverseJobsGauge, reverseCount)
	report(cutoversGauge, cutoverCount)
	report(duplicatesGauge, float64(len(c.fleet.Tenants.ListDuplicateTenants())))
	report(webhookGauge, float64(len(c.store.PhaseEvents.List())))
	report(budgetGauge, float64(c.store.GetSettings().GetWalBudgetBytes()))
	for name, cell := range c.describeCells() {
		report(tenantsGauge, float64(cell.GetTenantCount()), name)
		report(reachableGauge, convertFlag(cell.GetReachable()), name)
		report(cellErrorGauge, convertFlag(cell.GetError() != ""), name)
		report(retainedGauge, float64(cell.GetRetainedWalBytes()), name)
		if counts := cell.GetConnections(); counts != nil {
			report(connectionsGauge, float64(counts.GetRouterCount()), name, "router")
			report(connectionsGauge, float64(counts.GetCellshiftCount()), name, "cellshift")
			report(connectionsGauge, float64(counts.GetOtherCount()), name, "other")
			report(connectionLimitGauge, float64(counts.GetLimit()), name)
			report(connectionBudgetGauge, float64(counts.GetBudget()), name)
			report(connectionDemandGauge, float64(counts.GetDemand()), name)
		}
		if status := cell.GetGlobalTables(); status.GetIsHome() {
			report(globalLogGauge, float64(status.GetLogEntryCount()), name)
		} else if status != nil {
			report(globalLagGauge, status.GetLagSeconds(), name)
		}
	}
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
