package main

import (
	"context"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/bench/internal/harness"
)

// request is one unit of an application's work, such as the statements of an HTTP request.
type request struct {
	tenant  int
	isWrite bool
	// namesTenant is false for the unfenced server, and for a connection that keeps its tenant.
	namesTenant bool
}

// client is one connection of an application server. It checks every result.
type client interface {
	runRequests(ctx context.Context, requests []request) error
	closeConnection()
}

// compareClients measures the primary's CPU time per request, and keeps each subject's connections open for all rounds.
// changesTenant gives each request a Zipf-distributed tenant, unless the measured tenant is the moving one.
func (b *benchmark) compareClients(ctx context.Context, current state, name string, changesTenant bool, connect func(s *subject, index int) (client, error)) error {
	clients := map[*subject][]client{}
	for _, s := range b.subjects {
		for index := range b.clientCount {
			created, err := connect(s, index)
			if err != nil {
				return err
			}
			defer created.closeConnection()
			clients[s] = append(clients[s], created)
		}
	}
	changesTenant = changesTenant && current.tenant != movingTenant
	for _, load := range b.workloads {
		err := b.compareSubjects(current.name+" "+name+" "+load.name, "µs", func(s *subject, round int) (float64, error) {
			// Every subject gets the same requests in a round.
			random := rand.New(rand.NewPCG(1, uint64(round)))
			tenants := rand.NewZipf(random, 1.1, 1, tenantsPerCell-movingTenant-1)
			requests := make([]request, b.transactionCount)
			for index := range requests {
				requests[index] = request{tenant: current.tenant, isWrite: load.drawIsWrite(random)}
				if changesTenant {
					requests[index].tenant, requests[index].namesTenant = movingTenant+1+int(tenants.Uint64()), s.cluster != nil
				}
			}
			return measureRequests(ctx, s.getGroup(current).GetPrimary().GetProcess().GetPID(), clients[s], requests)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// measureRequests divides requests among clients, and returns the microseconds that process pid and its children use for each.
func measureRequests(ctx context.Context, pid int, clients []client, requests []request) (float64, error) {
	before, err := harness.ReadCPUTimes(pid)
	if err != nil {
		return 0, err
	}
	var tasks errgroup.Group
	for index, current := range clients {
		tasks.Go(func() error {
			return current.runRequests(ctx, requests[index*len(requests)/len(clients):(index+1)*len(requests)/len(clients)])
		})
	}
	if err := tasks.Wait(); err != nil {
		return 0, err
	}
	after, err := harness.ReadCPUTimes(pid)
	return (after[pid] - before[pid]) * 1e6 / float64(len(requests)), err
}
