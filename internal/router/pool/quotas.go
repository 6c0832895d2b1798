package pool

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/typenumber"
)

const (
	renewalInterval     = 500 * time.Millisecond
	renewalTimeout      = 2 * time.Second
	finalRenewalTimeout = 200 * time.Millisecond
	// quotaTimeout is the time without an answer after which a router without a share uses a default.
	quotaTimeout = 2 * time.Second
	// unlistedTimeout is the time with current routes and no first answer that shows an endpoint list without the coordinator.
	unlistedTimeout = 10 * time.Second
	// initialQuota is that default if the controllers have never assigned a share on the cell. Otherwise it is 1.
	initialQuota = 4
	// unlimitedQuota applies while the controllers refuse to assign shares.
	unlimitedQuota = math.MaxInt16
)

var (
	quotaGauge  = newCellGauge("connection_share", "Connections that the router may hold on each server of a cell.")
	openGauge   = newCellGauge("cell_connections", "Connections to the server of a cell on which the router has the most.")
	demandGauge = newCellGauge("connection_demand", "The share that the requests of the last 15 to 30 s have needed.")
)

func newCellGauge(name, help string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "cellshift_router_" + name, Help: help}, []string{"cell"})
}

type hostKey struct {
	cell    domain.CellName
	address string
}

type grant struct {
	quota      int
	answerTime time.Time
}

// quotaClient holds the router's share of each cell's connections, which it renews with the coordinator.
type quotaClient struct {
	// requests has a value if a request has waited since the last receive.
	requests chan struct{}

	mutex        sync.Mutex
	hosts        map[hostKey]*host
	grants       map[domain.CellName]grant
	codeVersions map[domain.CellName]*atomic.Pointer[codeVersion]
	// typeOverrides is replaced only when its content changes.
	typeOverrides atomic.Pointer[typenumber.Overrides]
	// isUnlimited means that the last answer was a refusal to take part.
	isUnlimited bool
	answerTime  time.Time
	// routerCount is zero until the first answer. Pools read it without the mutex, which they must not take after their own.
	routerCount atomic.Int32
	// routesCurrentSince is the last call at which the routes were not current.
	routesCurrentSince time.Time
}

func newQuotaClient() *quotaClient {
	return &quotaClient{
		routesCurrentSince: time.Now(), requests: make(chan struct{}, 1), hosts: map[hostKey]*host{}, grants: map[domain.CellName]grant{},
		codeVersions: map[domain.CellName]*atomic.Pointer[codeVersion]{},
	}
}

func (c *quotaClient) getHost(key hostKey) *host {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hosts[key] == nil {
		created := &host{createTime: time.Now(), requestQuota: c.requestQuota, getRouterCount: c.getRouterCount}
		created.quota = c.getQuota(key.cell, created)
		c.hosts[key] = created
	}
	return c.hosts[key]
}

func (c *quotaClient) requestQuota() {
	select {
	case c.requests <- struct{}{}:
	default:
	}
}

func (c *quotaClient) getQuota(cell domain.CellName, target *host) int {
	switch last, isGranted := c.grants[cell]; {
	case c.isUnlimited:
		return unlimitedQuota
	case !isGranted && time.Since(target.createTime) > quotaTimeout:
		return initialQuota
	case isGranted && time.Since(last.answerTime) > quotaTimeout:
		return max(last.quota, 1)
	default:
		return last.quota
	}
}

// isConnected reports whether the coordinator has answered recently.
func (c *quotaClient) isConnected() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.answerTime) < quotaTimeout
}

// listReports includes each cell with a share, because the coordinator reserves only what a router reports.
func (c *quotaClient) listReports() map[string]*cellshiftv1.ConnectionReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reports, now := map[string]*cellshiftv1.ConnectionReport{}, time.Now()
	for cell, last := range c.grants {
		reports[string(cell)] = &cellshiftv1.ConnectionReport{Share: int32(last.quota)}
	}
	for key, current := range c.hosts {
		if reports[string(key.cell)] == nil {
			reports[string(key.cell)] = &cellshiftv1.ConnectionReport{}
		}
		current.addToReport(reports[string(key.cell)], now)
	}
	for _, report := range reports {
		if c.isUnlimited {
			report.Share = report.GetOpenCount()
		}
	}
	return reports
}

// applyAnswer returns true if a share has fallen, which the router should confirm at once.
func (c *quotaClient) applyAnswer(response *cellshiftv1.RenewSharesResponse, err error, areRoutesCurrent bool) (hasDecreased bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !areRoutesCurrent {
		c.routesCurrentSince = time.Now()
	}
	switch code := connect.CodeOf(err); {
	case err == nil:
		c.isUnlimited, c.answerTime = false, time.Now()
		c.routerCount.Store(max(response.GetRouterCount(), 1))
		for cell, quota := range response.GetShares() {
			hasDecreased = hasDecreased || int(quota) < c.grants[domain.CellName(cell)].quota
			c.grants[domain.CellName(cell)] = grant{quota: int(quota), answerTime: c.answerTime}
		}
	case code == connect.CodeUnimplemented || code == connect.CodePermissionDenied || c.getRouterCount() == 0 && time.Since(c.routesCurrentSince) > unlistedTimeout:
		if !c.isUnlimited {
			slog.Warn("the controllers assign no connections to this router, so only --pool-size limits them", "error", err)
		}
		c.isUnlimited, c.answerTime = true, time.Now()
	}
	for key, current := range c.hosts {
		current.setQuota(c.getQuota(key.cell, current))
	}
	return hasDecreased
}

// recordCodeVersions applies the answer to a call that began at start.
func (c *quotaClient) recordCodeVersions(versions map[string]*cellshiftv1.CodeVersion, start time.Time) {
	for cell, version := range versions {
		c.getCodeVersion(domain.CellName(cell)).Store(&codeVersion{hash: version.GetHash(), sampleTime: start.Add(-time.Duration(version.GetAgeMs()) * time.Millisecond)})
	}
}

func (c *quotaClient) getCodeVersion(cell domain.CellName) *atomic.Pointer[codeVersion] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.codeVersions[cell] == nil {
		c.codeVersions[cell] = &atomic.Pointer[codeVersion]{}
	}
	return c.codeVersions[cell]
}

func (c *quotaClient) getRouterCount() int { return int(c.routerCount.Load()) }

// removeCells forgets the cells for which isRemoved holds.
func (c *quotaClient) removeCells(isRemoved func(domain.CellName) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.hosts, func(key hostKey, _ *host) bool { return isRemoved(key.cell) })
	maps.DeleteFunc(c.codeVersions, func(cell domain.CellName, _ *atomic.Pointer[codeVersion]) bool { return isRemoved(cell) })
	maps.DeleteFunc(c.grants, func(cell domain.CellName, last grant) bool {
		// The share of a new cell can arrive before its address.
		return time.Since(last.answerTime) > quotaTimeout && isRemoved(cell)
	})
}

// renewQuotas calls the coordinator until ctx ends. It returns the function that gives the shares up.
func (c *quotaClient) renewQuotas(ctx context.Context, coordinator cellshiftv1connect.RouteServiceClient, name string, areRoutesCurrent func() bool) (returnQuotas func()) {
	id, sequence := rand.Text()[:12], uint64(0)
	call := func(ctx context.Context, timeout time.Duration, request *cellshiftv1.RenewSharesRequest) (*cellshiftv1.RenewSharesResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		sequence++
		request.RouterId, request.Router, request.Sequence = id, name, sequence
		return coordinator.RenewShares(ctx, request)
	}
	for hasFailed := false; ctx.Err() == nil; {
		reports, start := c.listReports(), time.Now()
		recordMetrics(reports)
		response, err := call(ctx, renewalTimeout, &cellshiftv1.RenewSharesRequest{Cells: reports})
		if err == nil {
			c.recordTypeOverrides(response.GetTypeOverrides().GetNumbers())
		}
		c.recordCodeVersions(response.GetCodeVersions(), start)
		hasDecreased, isConnected := c.applyAnswer(response, err, areRoutesCurrent()), c.isConnected()
		if !isConnected && !hasFailed && ctx.Err() == nil {
			slog.Warn("the coordinator does not answer, so the router keeps its last shares of the cells' connections", "error", err)
		}
		hasFailed = !isConnected
		if !hasDecreased {
			c.waitForRenewal(ctx, reports)
		}
	}
	return func() {
		// After a failure, the coordinator finds that the router's backends are gone.
		_, _ = call(context.WithoutCancel(ctx), finalRenewalTimeout, &cellshiftv1.RenewSharesRequest{IsFinal: true})
	}
}

// waitForRenewal returns when the next call is due. reported is the content of the last one.
func (c *quotaClient) waitForRenewal(ctx context.Context, reported map[string]*cellshiftv1.ConnectionReport) {
	start, timer := time.Now(), time.NewTimer(renewalInterval)
	defer timer.Stop()
	// A pause must not delay the periodic call.
	for pg.Sleep(ctx, min(demandReportRate.getInterval(c.getRouterCount()), renewalInterval-time.Since(start))) == nil {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			return
		case <-c.requests:
		}
		for cell, report := range c.listReports() {
			urgentInterval := urgentRenewalRate.getInterval(c.getRouterCount())
			if report.GetShare() == 0 {
				// A slow cell does not cause this, and the router serves nobody on it.
				urgentInterval = urgentRenewalRate.minInterval
			}
			hasRisen := report.GetDemand() > reported[cell].GetDemand() || report.GetMinimumDemand() > reported[cell].GetMinimumDemand()
			if hasRisen && report.GetShare() < report.GetDemand() || report.GetShare() < report.GetMinimumDemand() && time.Since(start) >= urgentInterval {
				return
			}
		}
	}
}

func recordMetrics(reports map[string]*cellshiftv1.ConnectionReport) {
	for cell, report := range reports {
		quotaGauge.WithLabelValues(cell).Set(float64(report.GetShare()))
		openGauge.WithLabelValues(cell).Set(float64(report.GetOpenCount()))
		demandGauge.WithLabelValues(cell).Set(float64(report.GetDemand()))
	}
}
