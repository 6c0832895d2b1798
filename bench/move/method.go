package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/time/rate"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
)

const cellshiftMethodName = "cellshift"

// method is a way to move a tenant from the source to the target.
type method interface {
	// configure adjusts the cluster before its creation.
	configure(*local.Options) error
	// install prepares the seeded cells.
	install(context.Context) error
	// getClients returns the access mode and the DSNs for the moving tenants.
	getClients() workload.Clients
	// getResidentClients returns the same for the tenants that stay on a cell.
	getResidentClients(history.CellIndex) workload.Clients
	// move returns when the target owns the tenant. Like cutOver and revert, it records the cutover's request in run.experiment.
	move(context.Context, history.TenantID) error
	// replicate starts a move, and returns when it is ready for cutOver.
	replicate(context.Context, history.TenantID) error
	cutOver(context.Context, history.TenantID) error
	// revert returns the tenant to its previous owner.
	revert(context.Context, history.TenantID) error
	setPaused(ctx context.Context, tenant history.TenantID, isPaused bool) error
	// addFigures adds the figures that only this method has.
	addFigures(context.Context) error
	close()
}

// newMethod checks that the method supports the configuration, and starts nothing.
func newMethod(name string, run *run) (method, error) {
	if name == cellshiftMethodName {
		return &cellshiftMethod{run: run, progressLog: rate.Sometimes{Interval: progressInterval}}, nil
	}
	if name == poolerMethodName {
		return &poolerMethod{copyMethod: copyMethod{run: run}}, nil
	}
	kind, countText, _ := strings.Cut(name, "-")
	workerCount, err := strconv.Atoi(countText)
	if err != nil || workerCount < 1 || kind != "native" && kind != "hybrid" && kind != "copy" {
		return nil, fmt.Errorf("unknown method %q: expected cellshift, pgbouncer, native-N, hybrid-N or copy-N", name)
	}
	moving := &run.config.Moving
	if kind == "copy" {
		// A plain copy cannot follow changes.
		moving.WritesPerSecond, moving.ReadsPerSecond = 0, 0
		return &copyMethod{run: run, streamCount: workerCount}, nil
	}
	if moving.TenantCount > 1 && moving.WritesPerSecond+moving.ReadsPerSecond > 0 {
		return nil, fmt.Errorf("method %s supports several moving tenants only with -writes 0 -reads 0", name)
	}
	return &nativeMethod{run: run, workerCount: workerCount, isHybrid: kind == "hybrid"}, nil
}
