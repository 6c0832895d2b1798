package connquota

import (
	"maps"
	"slices"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// silenceTimeout is the time without a report after which a router is not expected to lower its shares.
	silenceTimeout = 3 * time.Second
	// replacedSilenceTimeout applies once a later router has the same name. It exceeds the interval of the reports, since names need not be unique.
	replacedSilenceTimeout = 750 * time.Millisecond
	// gracePeriod lets every connected router report its shares to a new coordinator.
	gracePeriod = 1500 * time.Millisecond
	// sampleLifetime is the age at which a sample of an unreachable cell no longer shows that a router is alive.
	sampleLifetime = time.Minute
)

type routerID string

type router struct {
	id         routerID
	name       string
	sequence   uint64
	reportTime time.Time
	// isStopped means that the final report has arrived. The entry remains, so that a delayed earlier one has no effect.
	isStopped bool
	// replaceTime is when a router with the same name last started. A later report shows that both run, and makes it zero.
	replaceTime time.Time
	// hasReportedBackend describes the last report.
	hasReportedBackend bool
}

func (r *router) isSilent(now time.Time) bool {
	silence := now.Sub(r.reportTime)
	return silence > silenceTimeout || !r.replaceTime.IsZero() && silence > replacedSilenceTimeout
}

// allocator is one coordinator's state. It reads no clock, and is not safe for concurrent use.
type allocator struct {
	routers  map[routerID]*router
	accounts map[domain.CellName]*account
	// servers has the same value for cells that are databases of one server.
	servers map[domain.CellName]string
	// graceEnd is when shares can change again.
	graceEnd time.Time
}

// newAllocator starts from the copies of an earlier coordinator's accounts.
func newAllocator(copies map[domain.CellName]*authorityv1.CellShares, now time.Time) *allocator {
	a := &allocator{routers: map[routerID]*router{}, accounts: map[domain.CellName]*account{}}
	for cell, saved := range copies {
		current := a.getAccount(cell)
		for id, quota := range saved.GetRouters() {
			entry := current.getGrant(a.getRouter(routerID(id)), now)
			entry.processIDs = quota.GetProcessIds()
			current.setReservation(entry, int(quota.GetReservedCount()))
		}
	}
	if len(copies) > 0 {
		a.startGracePeriod(now)
	}
	return a
}

// startGracePeriod follows a time in which reports could not arrive.
func (a *allocator) startGracePeriod(now time.Time) {
	a.graceEnd = now.Add(gracePeriod)
	for _, known := range a.routers {
		known.reportTime = now
	}
}

func (a *allocator) getRouter(id routerID) *router {
	if a.routers[id] == nil {
		a.routers[id] = &router{id: id}
	}
	return a.routers[id]
}

func (a *allocator) getAccount(cell domain.CellName) *account {
	if a.accounts[cell] == nil {
		a.accounts[cell] = &account{quotaGrants: map[routerID]*quotaGrant{}}
	}
	return a.accounts[cell]
}

// setCells gives each key of servers an account, and deletes the others.
func (a *allocator) setCells(servers map[domain.CellName]string) {
	a.servers = servers
	maps.DeleteFunc(a.accounts, func(cell domain.CellName, _ *account) bool { return servers[cell] == "" })
	for cell := range servers {
		a.getAccount(cell)
	}
}

func (a *allocator) renewQuotas(request *cellshiftv1.RenewSharesRequest, now time.Time) *cellshiftv1.RenewSharesResponse {
	caller := a.getRouter(routerID(request.GetRouterId()))
	response := &cellshiftv1.RenewSharesResponse{Shares: map[string]int32{}, CodeVersions: map[string]*cellshiftv1.CodeVersion{}, RouterCount: int32(len(a.routers))}
	if request.GetSequence() <= caller.sequence {
		return response
	}
	if caller.sequence == 0 {
		a.markReplaced(request.GetRouter(), now)
	}
	caller.name, caller.sequence, caller.reportTime, caller.isStopped = request.GetRouter(), request.GetSequence(), now, request.GetIsFinal()
	caller.replaceTime, caller.hasReportedBackend = time.Time{}, false
	for cell, current := range a.accounts {
		if caller.isStopped {
			current.removeGrant(caller.id)
			continue
		}
		entry := current.getGrant(caller, now)
		current.applyReport(entry, request.GetCells()[string(cell)])
		caller.hasReportedBackend = caller.hasReportedBackend || len(entry.processIDs) > 0
		if current.sampleTime.IsZero() {
			continue
		}
		if current.codeVersion != 0 {
			response.CodeVersions[string(cell)] = &cellshiftv1.CodeVersion{Hash: current.codeVersion, AgeMs: now.Sub(current.sampleTime).Milliseconds() + 1}
		}
		if !now.Before(a.graceEnd) {
			current.grantQuota(entry, now)
			response.Shares[string(cell)] = int32(entry.quota)
		}
	}
	return response
}

// markReplaced lets a router that was killed and started again get its shares back without the whole silenceTimeout.
// A stopped router has returned its shares, and its entry must outlast its delayed reports.
func (a *allocator) markReplaced(name string, now time.Time) {
	for _, known := range a.routers {
		if name != "" && known.name == name && !known.isStopped {
			known.replaceTime = now
		}
	}
}

// needsSample reports whether a router was replaced after the last sample of cell, which showed its backends.
func (a *allocator) needsSample(cell domain.CellName) bool {
	if current := a.accounts[cell]; current != nil {
		for _, entry := range current.quotaGrants {
			if len(entry.processIDs) > 0 && entry.router.replaceTime.After(current.sampleTime) {
				return true
			}
		}
	}
	return false
}

func (a *allocator) recordUsage(cell domain.CellName, usage pg.ConnectionUsage, start time.Time) *cellshiftv1.CellConnections {
	if a.servers[cell] == "" {
		return nil
	}
	cellCount, routerIDs := a.listRouterProcessIDs(cell)
	return a.accounts[cell].recordUsage(usage, start, cellCount, routerIDs)
}

// listRouterProcessIDs returns the number of cells on the server of cell, and the routers' backends on that server.
func (a *allocator) listRouterProcessIDs(cell domain.CellName) (cellCount int, routerIDs map[pg.ProcessID]bool) {
	routerIDs = map[pg.ProcessID]bool{}
	for other, server := range a.servers {
		if server != a.servers[cell] {
			continue
		}
		cellCount++
		for _, entry := range a.accounts[other].quotaGrants {
			for _, id := range entry.processIDs {
				routerIDs[id] = true
			}
		}
	}
	return cellCount, routerIDs
}

// removeDeadRouters releases the shares of each silent router of which no cell has a backend. A replaced one that has lost all its backends need not be silent yet.
// A router that is paused or cut off from the controllers keeps its backends, and thus all its shares.
func (a *allocator) removeDeadRouters(now time.Time) {
	for id, known := range a.routers {
		isReplaced := !known.replaceTime.IsZero() && known.hasReportedBackend
		if !known.isSilent(now) && !isReplaced || !known.isStopped && a.hasBackend(known, now) {
			continue
		}
		delete(a.routers, id)
		for _, current := range a.accounts {
			current.removeGrant(id)
		}
	}
}

func (a *allocator) hasBackend(known *router, now time.Time) bool {
	for _, current := range a.accounts {
		isReachable := now.Sub(current.sampleTime) < sampleLifetime || now.Sub(known.reportTime) < sampleLifetime
		if entry := current.quotaGrants[known.id]; entry != nil && len(entry.processIDs) > 0 && isReachable {
			return true
		}
	}
	return false
}

// copyAccounts returns the argument of a later newAllocator.
func (a *allocator) copyAccounts() map[domain.CellName]*authorityv1.CellShares {
	copies := map[domain.CellName]*authorityv1.CellShares{}
	for cell, current := range a.accounts {
		copies[cell] = &authorityv1.CellShares{Routers: map[string]*authorityv1.RouterShare{}}
		for id, entry := range current.quotaGrants {
			copies[cell].Routers[string(id)] = &authorityv1.RouterShare{ReservedCount: int32(entry.reservedCount), ProcessIds: slices.Sorted(slices.Values(entry.processIDs))}
		}
	}
	return copies
}
