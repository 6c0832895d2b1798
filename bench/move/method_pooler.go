package main

import (
	"context"
	"errors"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/bench/internal/nativepeer"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
)

const (
	poolerMethodName = "pgbouncer"
	// directConnectionCount is the part of max_connections that the poolers leave to other clients.
	directConnectionCount = 100
)

// poolerMethod has one PgBouncer for each router, in front of unfenced cells. It is the peer in the scenario recovery.
type poolerMethod struct {
	copyMethod
	poolers poolerSet
}

func (method *poolerMethod) install(ctx context.Context) error {
	config := method.run.config
	maxConnections, err := strconv.Atoi(config.Settings["max_connections"])
	if err != nil {
		return err
	}
	return method.poolers.startPoolers(ctx, method.run.cluster, config.RouterCount, max((maxConnections-directConnectionCount)/config.RouterCount, 1))
}

func (method *poolerMethod) getClients() workload.Clients {
	return method.getResidentClients(sourceCell)
}

func (method *poolerMethod) getResidentClients(cell history.CellIndex) workload.Clients {
	return method.poolers.getClients(nativepeer.CellDatabases[cell])
}

func (*poolerMethod) move(context.Context, history.TenantID) error {
	return errors.New("method pgbouncer supports only the scenario recovery")
}

func (method *poolerMethod) restartProxies(ctx context.Context) error {
	var restarts errgroup.Group
	for _, pooler := range method.poolers {
		restarts.Go(func() error { return errors.Join(pooler.handle.Kill(ctx), pooler.start(ctx)) })
	}
	return restarts.Wait()
}

func (method *poolerMethod) close() { method.poolers.stopPoolers() }
