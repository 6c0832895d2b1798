package mover

import (
	"context"
	"sync"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/global"
)

// globalLinks has the cancel function of each running replication of the global tables.
type globalLinks map[global.Link]context.CancelFunc

// reconcile starts and stops links to match assigned, which is nil if another mover has the job.
func (links globalLinks) reconcile(ctx context.Context, assigned *cellshiftv1.GlobalReplication, running *sync.WaitGroup) {
	convertCell := func(access *cellshiftv1.CellAccess) global.Cell {
		return global.Cell{Name: domain.CellName(access.GetName()), DSN: domain.DSN(access.GetDsn())}
	}
	isAssigned := map[global.Link]bool{}
	for _, replica := range assigned.GetReplicas() {
		link := global.Link{Home: convertCell(assigned.GetHome()), Replica: convertCell(replica), PollInterval: global.GetPollInterval(len(assigned.GetReplicas()))}
		if isAssigned[link] = true; links[link] == nil {
			linkContext, cancel := context.WithCancel(ctx)
			links[link] = cancel
			running.Go(func() { global.Replicate(linkContext, link) })
		}
	}
	for link, cancel := range links {
		if !isAssigned[link] {
			cancel()
			delete(links, link)
		}
	}
}
