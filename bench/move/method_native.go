package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/bench/internal/nativepeer"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
)

const (
	readyLag       = 50 * time.Millisecond // A cutover starts only below this replication lag.
	maxPoolerCount = 8                     // More processes would only make the cutover slower.
	nativePoolSize = 32
)

// nativeMethod is PostgreSQL's logical replication with row filters, and PgBouncer's
// PAUSE and RESUME for the cutover. It verifies nothing and fences nothing.
type nativeMethod struct {
	run         *run
	workerCount int
	// isHybrid replaces the built-in table synchronization, which has one worker for each
	// table, by parallel COPY under the slot's exported snapshot.
	isHybrid bool

	// These are set only for a single moving tenant.
	poolers poolerSet
	probe   *probe // From the owner to the other cell.
	owner   history.CellIndex
}

func (method *nativeMethod) configure(options *local.Options) error {
	options.Controllers, options.Movers, options.Routers = 1, 0, 0 // A cluster needs one controller.
	installation, err := pginstall.FindInstallation(method.run.config.BinDirectory)
	if err != nil {
		return err
	}
	if installation.MajorVersion < 16 {
		return fmt.Errorf("the native methods need PostgreSQL 16 or later, not %d: set -pg-bin", installation.MajorVersion)
	}
	maps.Copy(options.Settings, postgres.Settings{
		"max_sync_workers_per_subscription": strconv.Itoa(method.workerCount),
		"max_logical_replication_workers":   "180",
		"wal_retrieve_retry_interval":       "10ms", // The delay between two starts of a worker.
		"scram_iterations":                  "1",    // PAUSE closes the server connections, so the stall includes logins.
	})
	if installation.MajorVersion >= 18 {
		options.Settings["max_active_replication_origins"] = "200"
	}
	return nil
}

func (method *nativeMethod) install(ctx context.Context) (err error) {
	tenants := method.run.dataset.MovingTenants
	if len(tenants) > 1 {
		return nil
	}
	if err := method.poolers.startPoolers(ctx, method.run.cluster, min(method.run.config.RouterCount, maxPoolerCount), nativePoolSize); err != nil {
		return err
	}
	method.probe, err = method.run.openProbe(ctx, tenants[0])
	return err
}

func (method *nativeMethod) getClients() workload.Clients {
	return method.getPoolerClients(nativepeer.PoolerDatabase)
}

func (method *nativeMethod) getResidentClients(cell history.CellIndex) workload.Clients {
	return method.getPoolerClients(nativepeer.CellDatabases[cell])
}

func (method *nativeMethod) getPoolerClients(database string) workload.Clients {
	if len(method.poolers) == 0 {
		return workload.Clients{Access: workload.AccessUnguarded, DSNs: method.run.getUnguardedDSNs()}
	}
	return method.poolers.getClients(database)
}

func (method *nativeMethod) move(ctx context.Context, tenant history.TenantID) error {
	if err := method.replicate(ctx, tenant); err != nil {
		return err
	}
	return method.cutOver(ctx, tenant)
}

func (method *nativeMethod) replicate(ctx context.Context, tenant history.TenantID) error {
	if err := method.createPublication(ctx, tenant, sourceCell); err != nil {
		return err
	}
	synchronize := method.synchronizeTables
	if method.isHybrid {
		synchronize = method.copySnapshot
	}
	if err := synchronize(ctx, tenant); err != nil {
		return err
	}
	if method.run.config.CutoverCount > 1 {
		// With origin = none, replication can run in both directions all the time.
		if err := errors.Join(method.createPublication(ctx, tenant, targetCell), method.createSubscription(ctx, tenant, sourceCell, "copy_data = false")); err != nil {
			return err
		}
	}
	for lag := time.Hour; method.probe != nil && lag > readyLag; {
		start := time.Now()
		if err := method.probe.WaitForReplication(ctx, time.Millisecond); err != nil {
			return err
		}
		lag = time.Since(start)
	}
	return nil
}

func (method *nativeMethod) createPublication(ctx context.Context, tenant history.TenantID, publisher history.CellIndex) error {
	return method.run.executeSQL(ctx, publisher, nativepeer.GetPublicationSQL(method.run.dataset.GetTableNames(), tenant))
}

func (method *nativeMethod) createSubscription(ctx context.Context, tenant history.TenantID, subscriber history.CellIndex, options string) error {
	return method.run.executeSQL(ctx, subscriber, nativepeer.GetSubscriptionSQL(tenant, method.run.getAdminDSN(targetCell-subscriber), options))
}

func (method *nativeMethod) synchronizeTables(ctx context.Context, tenant history.TenantID) error {
	if err := method.createSubscription(ctx, tenant, targetCell, "copy_data = true"); err != nil {
		return err
	}
	conn, err := method.run.connectCell(ctx, targetCell)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	return process.WaitUntil(ctx, func() error { return nativepeer.CheckSynchronized(ctx, conn, tenant) })
}

func (method *nativeMethod) copySnapshot(ctx context.Context, tenant history.TenantID) error {
	conn, err := pgconn.Connect(ctx, string(method.run.getAdminDSN(sourceCell))+"&replication=database")
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	slot, err := pglogrepl.CreateReplicationSlot(ctx, conn, nativepeer.GetReplicationName(tenant), "pgoutput", pglogrepl.CreateReplicationSlotOptions{SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return err
	}
	if err := method.run.copyTenant(ctx, tenant, method.workerCount, slot.SnapshotName); err != nil {
		return err
	}
	return method.createSubscription(ctx, tenant, targetCell, "copy_data = false, create_slot = false")
}

func (method *nativeMethod) cutOver(ctx context.Context, tenant history.TenantID) error {
	if len(method.poolers) == 0 {
		// The tenant is idle. Its slot and worker are needed for the next one. The emptied publication
		// stays, because DROP PUBLICATION can fail a neighbour's concurrent write with "cache lookup failed".
		name := nativepeer.GetReplicationName(tenant)
		emptyPublication := fmt.Sprintf("ALTER PUBLICATION %s DROP TABLE %s", name, strings.Join(method.run.dataset.GetTableNames(), ", "))
		return errors.Join(method.run.executeSQL(ctx, targetCell, "DROP SUBSCRIPTION "+name), method.run.executeSQL(ctx, sourceCell, emptyPublication))
	}
	method.run.experiment.RecordRequest(time.Now())
	method.owner = targetCell - method.owner
	var consoles []*pgconn.PgConn
	for _, pooler := range method.poolers {
		if err := pooler.writeConfiguration(method.owner); err != nil {
			return err
		}
		consoles = append(consoles, pooler.console)
	}
	return nativepeer.CutOver(ctx, consoles, &method.probe.Marker)
}

func (method *nativeMethod) revert(ctx context.Context, tenant history.TenantID) error {
	return method.cutOver(ctx, tenant)
}

func (method *nativeMethod) setPaused(ctx context.Context, tenant history.TenantID, isPaused bool) error {
	action := " ENABLE"
	if isPaused {
		action = " DISABLE"
	}
	return method.run.executeSQL(ctx, targetCell, "ALTER SUBSCRIPTION "+nativepeer.GetReplicationName(tenant)+action)
}

func (*nativeMethod) addFigures(context.Context) error { return nil }

func (method *nativeMethod) close() {
	if method.probe != nil {
		method.probe.close()
	}
	method.poolers.stopPoolers()
}
