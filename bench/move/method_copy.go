package main

import (
	"context"
	"errors"

	"github.com/cellshift/cellshift/bench/internal/plaincopy"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
)

var errNoReplication = errors.New("a copy method supports only scenarios that consist of one move for each tenant")

// copyMethod is the limit for any move: parallel binary COPY of a tenant that does not write.
type copyMethod struct {
	run         *run
	streamCount int
}

func (*copyMethod) configure(options *local.Options) error {
	options.Controllers, options.Movers, options.Routers = 1, 0, 0 // A cluster needs one controller.
	return nil
}

func (method *copyMethod) getClients() workload.Clients {
	return workload.Clients{Access: workload.AccessUnguarded, DSNs: method.run.getUnguardedDSNs()}
}

func (method *copyMethod) getResidentClients(history.CellIndex) workload.Clients {
	return method.getClients()
}

func (method *copyMethod) move(ctx context.Context, tenant history.TenantID) error {
	return method.run.copyTenant(ctx, tenant, method.streamCount, "")
}

func (*copyMethod) install(context.Context) error                           { return nil }
func (*copyMethod) replicate(context.Context, history.TenantID) error       { return errNoReplication }
func (*copyMethod) cutOver(context.Context, history.TenantID) error         { return errNoReplication }
func (*copyMethod) revert(context.Context, history.TenantID) error          { return errNoReplication }
func (*copyMethod) setPaused(context.Context, history.TenantID, bool) error { return errNoReplication }
func (*copyMethod) addFigures(context.Context) error                        { return nil }
func (*copyMethod) close()                                                  {}

// copyTenant copies the tenant's rows as of the exported snapshot, or the current rows if it is "".
func (run *run) copyTenant(ctx context.Context, tenant history.TenantID, streamCount int, snapshot string) error {
	return plaincopy.Copier{Dataset: run.dataset, Source: run.getAdminDSN(sourceCell), Target: run.getAdminDSN(targetCell)}.CopyTenant(ctx, tenant, streamCount, snapshot)
}
