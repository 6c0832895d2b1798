package pool

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"math"
	mathrand "math/rand/v2"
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
	"github.com/cellshift/cellshift/internal/typenumber"
)

const (
	renewalInterval = 500 * time.Millisecond
	// urgentRenewalInterval applies while requests wait and the demand is unchanged. A higher demand is reported at once.
	urgentRenewalInterval = 200 * time.Millisecond
	minRenewalInterval    = 5 * time.Millisecond
	renewalTimeout        = 2 * time.Second
	finalRenewalTimeout   = 200 * time.Millisecond
	// shareTimeout is the time without an answer after which a router without a share uses a default.
	shareTimeout = 2 * time.Second
	// unlistedTimeout is the time with current routes and no first answer that shows an endpoint list without the coordinator.
	unlistedTimeout = 10 * time.Second
	// initialShare is that default if the controllers have never assigned a share on the cell. Otherwise it is 1.
	initialShare = 4
	// unlimitedShare applies while the controllers refuse to assign shares.
	unlimitedShare = math.MaxInt16
	// loginDelayPerRouter spreads the routers' login checks, up to maxLoginDelay.
	loginDelayPerRouter = 5 * time.Millisecond
	maxLoginDelay       = time.Second
)

var (
	shareGauge  = newCellGauge("connection_share", "Connections that the router may hold on each server of a cell.")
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
	share      int
	answerTime time.Time
}

// shareClient holds the router's share of each cell's connections, which it renews with the coordinator.
type shareClient struct {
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
	// routerCount is zero until the first answer.
	routerCount int
	// routesCurrentSince is the last call at which the routes were not current.
	routesCurrentSince time.Time
}

func newShareClient() *shareClient {
	return &shareClient{
		routesCurrentSince: time.Now(), requests: make(chan struct{}, 1), hosts: map[hostKey]*host{}, grants: map[domain.CellName]grant{},
		codeVersions: map[domain.CellName]*atomic.Pointer[codeVersion]{},
	}
}

func (c *shareClient) getHost(key hostKey) *host {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hosts[key] == nil {
		created := &host{createTime: time.Now(), requestShare: c.requestShare}
		created.share = c.getShare(key.cell, created)
		c.hosts[key] = created
	}
	return c.hosts[key]
}

func (c *shareClient) requestShare() {
	select {
	case c.requests <- struct{}{}:
	default:
	}
}

func (c *shareClient) getShare(cell domain.CellName, target *host) int {
	switch last, isGranted := c.grants[cell]; {
	case c.isUnlimited:
		return unlimitedShare
	case !isGranted && time.Since(target.createTime) > shareTimeout:
		return initialShare
	case isGranted && time.Since(last.answerTime) > shareTimeout:
		return max(last.share, 1)
	default:
		return last.share
	}
}

// isConnected reports whether the coordinator has answered recently.
func (c *shareClient) isConnected() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.answerTime) < shareTimeout
}

// listReports includes each cell with a share, because the coordinator reserves only what a router reports.
func (c *shareClient) listReports() map[string]*cellshiftv1.ConnectionReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reports, now := map[string]*cellshiftv1.ConnectionReport{}, time.Now()
	for cell, last := range c.grants {
		reports[string(cell)] = &cellshiftv1.ConnectionReport{Share: int32(last.share)}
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
func (c *shareClient) applyAnswer(response *cellshiftv1.RenewSharesResponse, err error, areRoutesCurrent bool) (hasDecreased bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !areRoutesCurrent {
		c.routesCurrentSince = time.Now()
	}
	switch code := connect.CodeOf(err); {
	case err == nil:
		c.isUnlimited, c.answerTime, c.routerCount = false, time.Now(), max(int(response.GetRouterCount()), 1)
		for cell, share := range response.GetShares() {
			hasDecreased = hasDecreased || int(share) < c.grants[domain.CellName(cell)].share
			c.grants[domain.CellName(cell)] = grant{share: int(share), answerTime: c.answerTime}
		}
	case code == connect.CodeUnimplemented || code == connect.CodePermissionDenied || c.routerCount == 0 && time.Since(c.routesCurrentSince) > unlistedTimeout:
		if !c.isUnlimited {
			slog.Warn("the controllers assign no connections to this router, so only --pool-size limits them", "error", err)
		}
		c.isUnlimited, c.answerTime = true, time.Now()
	}
	for key, current := range c.hosts {
		current.setShare(c.getShare(key.cell, current))
	}
	return hasDecreased
}

// recordCodeVersions applies the answer to a call that began at start.
func (c *shareClient) recordCodeVersions(versions map[string]*cellshiftv1.CodeVersion, start time.Time) {
	for cell, version := range versions {
		c.getCodeVersion(domain.CellName(cell)).Store(&codeVersion{hash: version.GetHash(), sampleTime: start.Add(-time.Duration(version.GetAgeMs()) * time.Millisecond)})
	}
}

func (c *shareClient) getCodeVersion(cell domain.CellName) *atomic.Pointer[codeVersion] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.codeVersions[cell] == nil {
		c.codeVersions[cell] = &atomic.Pointer[codeVersion]{}
	}
	return c.codeVersions[cell]
}

func (c *shareClient) getRouterCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.routerCount
}

// removeCells forgets the cells for which isRemoved holds.
func (c *shareClient) removeCells(isRemoved func(domain.CellName) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.hosts, func(key hostKey, _ *host) bool { return isRemoved(key.cell) })
	maps.DeleteFunc(c.codeVersions, func(cell domain.CellName, _ *atomic.Pointer[codeVersion]) bool { return isRemoved(cell) })
	maps.DeleteFunc(c.grants, func(cell domain.CellName, last grant) bool {
		// The share of a new cell can arrive before its address.
		return time.Since(last.answerTime) > shareTimeout && isRemoved(cell)
	})
}

// renewShares calls the coordinator until ctx ends. It returns the function that gives the shares up.
func (c *shareClient) renewShares(ctx context.Context, coordinator cellshiftv1connect.RouteServiceClient, name string, areRoutesCurrent func() bool) (returnShares func()) {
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
func (c *shareClient) waitForRenewal(ctx context.Context, reported map[string]*cellshiftv1.ConnectionReport) {
	start, timer := time.Now(), time.NewTimer(renewalInterval)
	defer timer.Stop()
	for pg.Sleep(ctx, minRenewalInterval) == nil {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			return
		case <-c.requests:
		}
		for cell, report := range c.listReports() {
			hasRisen := report.GetDemand() > reported[cell].GetDemand() || report.GetMinimumDemand() > reported[cell].GetMinimumDemand()
			if hasRisen && report.GetShare() < report.GetDemand() || report.GetShare() < report.GetMinimumDemand() && time.Since(start) >= urgentRenewalInterval {
				return
			}
		}
	}
}

func recordMetrics(reports map[string]*cellshiftv1.ConnectionReport) {
	for cell, report := range reports {
		shareGauge.WithLabelValues(cell).Set(float64(report.GetShare()))
		openGauge.WithLabelValues(cell).Set(float64(report.GetOpenCount()))
		demandGauge.WithLabelValues(cell).Set(float64(report.GetDemand()))
	}
}

// GetLoginDelay returns a random time for which a login check should wait. Its connection is
// outside the share, because it must be new and must not replace a prepared one, and all routers start it together.
func (m *Manager) GetLoginDelay() time.Duration {
	return mathrand.N(1 + min(time.Duration(m.shares.getRouterCount())*loginDelayPerRouter, maxLoginDelay))
}
